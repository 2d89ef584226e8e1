#include <gtest/gtest.h>

#include "unit/history/mixed_journal.hpp"

namespace keelhold::history_test {
namespace {

using Status = OfferResult::Status;

class Admitting : public testing::Test, protected MixedJournal {
 protected:
  Admitting() : MixedJournal(4) { grow_to(21 * 16 + 5); }

  Status admit(const Offer& offered) { return checker.admit(offered, fakes::start_of_time).status; }
  Offer segment_offer(SegmentNumber number) const { return offer(ObjectKind::segment, {0, number}); }

  fakes::MemoryFiles files;
  FileStore store{files};
  Checker checker{test.cluster(), store, store};
};

TEST_F(Admitting, StoresWhatAnOperatorsCommandWouldAndNothingTwice) {
  for (int round = 0; round < 2; ++round) {
    for (SegmentNumber number = 0; number < sealed(); ++number) {
      ASSERT_EQ(admit(segment_offer(number)), Status::stored);
      for (NodeId page = shape.over(number, 1); shape.end_segment(page) == number + 1;
           page = shape.parent(page)) {
        ASSERT_EQ(admit(offer(ObjectKind::page, page)), Status::stored);
        ASSERT_EQ(admit(offer(ObjectKind::index, page)), Status::stored);
      }
    }
  }
  fakes::MemoryFiles expected;
  FileStore built(expected);
  fill(built);
  ASSERT_EQ(files.names(), expected.names());
  for (const std::string& name : files.names()) EXPECT_EQ(*files.peek_synced(name), *expected.peek(name));
}

TEST_F(Admitting, TakesOnlyAHeaderThatFPlusOneLiveSeatsAttest) {
  Offer offered = segment_offer(3);
  EXPECT_EQ(checker.admit(offered, fakes::start_of_time + 21min).status, Status::unattested);
  offered.attested.endorsements.back() = offered.attested.endorsements.front();
  EXPECT_EQ(admit(offered), Status::unattested);
  offered.attested.endorsements.pop_back();
  EXPECT_EQ(admit(offered), Status::unattested);
  EXPECT_TRUE(files.names().empty());
}

TEST_F(Admitting, RefusesEveryChangeToAnOffer) {
  for (const Offer& good : {segment_offer(3), offer(ObjectKind::page, {1, 2})}) {
    const Bytes encoded = encode(good);
    for (std::size_t at = 0; at < encoded.size() - encoded_size(good.attested.endorsements); ++at) {
      Bytes changed = encoded;
      changed[at] ^= static_cast<u8>(1 << (at % 8));
      if (const auto offered = decode<Offer>(changed)) {
        ASSERT_NE(admit(*offered), Status::stored) << "byte " << at;
      }
    }
  }
  EXPECT_TRUE(files.names().empty());
}

// The last four nodes below such a page add up to its root, but are no children of a whole page.
TEST_F(Admitting, RefusesAPageThatIsNotFull) {
  grow_to(23 * 16 + 5);
  MerkleTree tail;
  for (Position position = 23 * 16; position < tree.size(); ++position) tail.append(tree.leaf(position));
  Offer offered{.kind = ObjectKind::page,
                .node = {1, 5},
                .children = {node({0, 20}).root, node({0, 21}).root, node({0, 22}).root, tail.root()},
                .path = {node({1, 4}).root, node({2, 0}).root},
                .attested = attested()};
  EXPECT_EQ(admit(offered), Status::refused);
}

TEST_F(Admitting, AnIndexWaitsForAllItsChildrenAndAPageDoesNot) {
  for (const SegmentNumber number : {4, 5, 7}) ASSERT_EQ(admit(segment_offer(number)), Status::stored);
  EXPECT_EQ(admit(offer(ObjectKind::page, {1, 1})), Status::stored);
  EXPECT_EQ(admit(offer(ObjectKind::index, {1, 1})), Status::refused);
  ASSERT_EQ(admit(segment_offer(6)), Status::stored);
  EXPECT_EQ(admit(offer(ObjectKind::index, {1, 1})), Status::stored);
}

TEST_F(Admitting, ARepairAddsOneCopyALeaseAndChangesNothing) {
  ASSERT_EQ(admit(segment_offer(3)), Status::stored);
  const ObjectId id = object_with_rows(node({0, 3}));
  files.put(file_name_of({id, 0}), Bytes(500, 1));
  EXPECT_EQ(admit(segment_offer(3)), Status::stored);
  EXPECT_EQ(*files.peek(file_name_of({id, 0})), Bytes(500, 1));
  files.put(file_name_of({id, 1}), Bytes(500, 2));
  EXPECT_EQ(admit(segment_offer(3)), Status::refused);
  EXPECT_EQ(Checker(test.cluster(), store, store).admit(segment_offer(3), fakes::start_of_time).status,
            Status::stored);
  EXPECT_EQ(files.names().size(), 3U);
}

TEST_F(Admitting, AFailedWriteLeavesNoObject) {
  files.fail_after(1);
  EXPECT_EQ(admit(segment_offer(3)), Status::unwritable);
  EXPECT_TRUE(store.copies(object_with_rows(node({0, 3}))).value().empty());
}

}  // namespace
}  // namespace keelhold::history_test
