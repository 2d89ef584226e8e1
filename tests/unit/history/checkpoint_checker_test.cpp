#include "history/checkpoint_checker.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_store.hpp"
#include "unit/history/mixed_journal.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

struct StoredCheckpoints : testing::Test {
  static Bytes piece(u8 fill) { return encode(Snapshot{std::make_shared<const Bytes>(1000, fill)}); }

  // Of two pieces: piece(height) and piece(height + 100).
  ManifestOffer offer(u8 height, const std::vector<Seat>& seats = {0, 1}) const {
    ManifestOffer made{{Height{height}, {sha256({piece(height)}), sha256({piece(height + 100)})}}};
    for (const Seat seat : seats)
      made.endorsements.push_back(test.identity(seat).endorse(test.cluster(), digest_of(made.manifest)));
    return made;
  }

  void restart() { checker.emplace(test.cluster(), store, store, period); }
  Status admit(const CheckpointOffer& one) { return checker->admit(one, now).status; }

  bool stores_whole(u8 height) {
    return admit(offer(height)) == Status::stored && admit(PieceOffer{piece(height)}) == Status::stored &&
           admit(PieceOffer{piece(height + 100)}) == Status::stored;
  }

  Expected<Snapshot> read_newest() {
    return read_checkpoint(
        checkpoints_of_slot(test.cluster().id(), checkpoint_slots(store)->at(0), store)->at(0), store);
  }

  void SetUp() override { restart(); }

  static constexpr Duration period = 5s;
  fakes::TestCluster test;
  fakes::MemoryFiles files;
  FileStore store{files};
  Time now = fakes::start_of_time;
  std::optional<CheckpointChecker> checker;
};

TEST_F(StoredCheckpoints, OneIsTakenInEachPeriod) {
  EXPECT_EQ(admit(IsCheckpointWanted{}), Status::wanted);
  EXPECT_TRUE(stores_whole(1));
  restart();
  EXPECT_EQ(admit(IsCheckpointWanted{}), Status::stored);
  EXPECT_EQ(admit(offer(2)), Status::refused);
  now += period;
  EXPECT_TRUE(stores_whole(2));
  EXPECT_EQ(*read_newest().value().at(1), Bytes(1000, 102));
}

TEST_F(StoredCheckpoints, OneThatWasMisdatedDoesNotCountWhenItsPeriodComes) {
  now += 2 * period;
  ASSERT_TRUE(stores_whole(1));
  now -= period;
  ASSERT_TRUE(stores_whole(2));
  now += period;
  EXPECT_TRUE(stores_whole(3));
  restart();
  EXPECT_EQ(admit(offer(4)), Status::refused);
}

TEST_F(StoredCheckpoints, NorDoesOneFromALeapOfOnePeriod) {
  ASSERT_TRUE(stores_whole(1));
  now += period;
  ASSERT_TRUE(stores_whole(2));
  now -= period;
  restart();
  EXPECT_EQ(admit(IsCheckpointWanted{}), Status::stored);
  now += period;
  restart();
  EXPECT_TRUE(stores_whole(3));
  restart();
  EXPECT_EQ(admit(offer(4)), Status::refused);
}

TEST_F(StoredCheckpoints, OneThatIsDamagedOrGoneIsWantedAgainAndRepaired) {
  ASSERT_TRUE(stores_whole(1));
  for (const std::string& file : files.names()) {
    for (const bool is_gone : {true, false}) {
      if (is_gone) {
        ASSERT_TRUE(files.remove(file));
      } else {
        files.flip_bit(file, 0);
      }
      restart();
      for (int question = 0; question < 2; ++question) admit(IsCheckpointWanted{});
      EXPECT_EQ(admit(IsCheckpointWanted{}), Status::wanted) << file;
      ASSERT_TRUE(stores_whole(1)) << file;
      EXPECT_TRUE(read_newest()) << file;
      for (int question = 0; question < 3; ++question) EXPECT_EQ(admit(IsCheckpointWanted{}), Status::stored);
    }
  }
}

TEST_F(StoredCheckpoints, AFailedReadIsNotDamage) {
  ASSERT_TRUE(stores_whole(1));
  files.set_unreadable([] { return true; });
  for (int question = 0; question < 3; ++question) EXPECT_EQ(admit(IsCheckpointWanted{}), Status::stored);
}

TEST_F(StoredCheckpoints, APeriodWaitsForOneThatComesAfterItsEnd) {
  const Time first = checker->admit(IsCheckpointWanted{}, now).wanted_since;
  now += 2 * period;
  EXPECT_EQ(checker->admit(IsCheckpointWanted{}, now).wanted_since, first);
  EXPECT_TRUE(stores_whole(1));
  EXPECT_EQ(checker->admit(IsCheckpointWanted{}, now).wanted_since, first + 2 * period);
  EXPECT_TRUE(stores_whole(2));
  EXPECT_EQ(admit(offer(3)), Status::refused);
  EXPECT_EQ(*read_newest().value().at(1), Bytes(1000, 102));
}

TEST_F(StoredCheckpoints, AWriteThatWasOnlyAcknowledgedIsSentAgain) {
  struct Proxy final : FileStore {
    using FileStore::FileStore;
    WriteResult create(const ObjectName& name, ByteView bytes) override {
      return is_down || seen.insert(name).second ? WriteResult{} : FileStore::create(name, bytes);
    }
    std::set<ObjectName> seen;
    bool is_down = true;
  } proxy(files);
  checker.emplace(test.cluster(), store, proxy, period);
  EXPECT_EQ(admit(offer(1)), Status::unwritable);
  proxy.is_down = false;
  EXPECT_TRUE(stores_whole(1));
  EXPECT_TRUE(read_newest());
}

TEST_F(StoredCheckpoints, NothingGetsInWithoutEnoughLiveSeats) {
  ManifestOffer changed = offer(1);
  changed.manifest.pieces[0] = sha256({piece(7)});
  for (const ManifestOffer& one : {offer(1, {2}), offer(1, {2, 2}), changed})
    EXPECT_EQ(admit(one), Status::unattested);
  EXPECT_EQ(admit(PieceOffer{piece(7)}), Status::refused);
  now += 24h;
  EXPECT_EQ(admit(offer(1)), Status::unattested);
  EXPECT_TRUE(files.names().empty());
}

TEST_F(StoredCheckpoints, OnlyTheNextPieceIsTaken) {
  ASSERT_EQ(admit(offer(1)), Status::stored);
  EXPECT_EQ(admit(PieceOffer{piece(7)}), Status::refused);
  EXPECT_EQ(admit(PieceOffer{piece(101)}), Status::refused);
  EXPECT_EQ(files.names().size(), 1U);
  EXPECT_EQ(admit(IsCheckpointWanted{}), Status::wanted);
  EXPECT_FALSE(read_newest());
}

TEST_F(StoredCheckpoints, NoNumberOfCheckersBeginsMoreThanAFewInAPeriod) {
  for (u8 height = 0; height < 20; ++height) {
    restart();
    admit(offer(height));
    admit(PieceOffer{piece(height)});
  }
  EXPECT_EQ(files.names().size(), 2 * CheckpointChecker::max_attempts);
  now += period;
  EXPECT_TRUE(stores_whole(21));
}

TEST_F(StoredCheckpoints, NoFlippedBitIsBelieved) {
  ASSERT_TRUE(stores_whole(1));
  const Bytes intact = encode(read_newest().value());
  for (const std::string& file : files.names()) {
    for (u64 bit = 0; bit < 8 * files.peek(file)->size(); ++bit) {
      files.flip_bit(file, bit);
      const auto pages = read_newest();
      EXPECT_TRUE(!pages || encode(*pages) == intact);
      files.flip_bit(file, bit);
    }
  }
}

}  // namespace
}  // namespace keelhold
