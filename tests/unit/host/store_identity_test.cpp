#include "host/store_identity.hpp"

#include <gmock/gmock.h>

#include "fakes/test_cluster.hpp"
#include "history/store_marks.hpp"
#include "os/cluster_files.hpp"
#include "unit/host/scratch.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class StoreIdentities : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(store_file(home / "key", {}, Readers::owner)); }
  Expected<AdoptedStore> adopt() { return adopt_store(test.cluster(), config, home); }
  void put(const ObjectName& name) const {
    ASSERT_TRUE(directory_writer(config.store)->create(name, bytes_of("x")).is_stored());
  }

  Scratch scratch;
  fakes::TestCluster test;
  fs::path home = scratch.path;
  AgentConfig config{.seat = 1, .role = Role::vault, .store = scratch.path / "stores" / "seat1"};
  ObjectName segment{{ObjectKind::segment, {0, 0}, Digest{1}}};
};

TEST_F(StoreIdentities, AUsedStoreIsNotMadeAnew) {
  EXPECT_FALSE(adopt().value().is_replacement);
  fs::remove_all(config.store);
  EXPECT_THAT(adopt().error().message, HasSubstr("is missing"));
  EXPECT_FALSE(fs::exists(config.store));
  fs::create_directory(config.store);
  EXPECT_TRUE(adopt().value().is_replacement);
}

TEST_F(StoreIdentities, OfTwoSeatsThatMarkedOneStoreTogetherTheHigherIsToldToMove) {
  EXPECT_EQ(adopt().value().trouble, "");
  put(owner_mark(test.cluster().id(), 2));
  put(owner_mark(Digest{1}, 0));
  EXPECT_EQ(adopt().value().trouble, "");
  config.seat = 2;
  EXPECT_THAT(adopt().value().trouble, HasSubstr("seat 1 uses"));
}

TEST_F(StoreIdentities, ANewStoreIsNotFilledUntilItIsMarkedSo) {
  StoreIdentity identity(test.cluster(), config, home);
  EXPECT_EQ(identity.adopt().value().contents, StoreContents::empty);
  put(segment);
  EXPECT_EQ(adopt().value().contents, StoreContents::partial);
  ASSERT_TRUE(identity.mark_filled());
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
}

TEST_F(StoreIdentities, AStoreFromBeforeTheMarksCountsAtOnceButNotInPlaceOfAnother) {
  put(segment);
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
  fs::remove_all(config.store / "owner");
  EXPECT_EQ(adopt().value().contents, StoreContents::partial);
}

TEST_F(StoreIdentities, AnOldCopyIsNewAgainUntilItIsRefilled) {
  const auto put_segments = [&](SegmentNumber first, SegmentNumber end) {
    for (; first < end; ++first) put({{ObjectKind::segment, {0, first}, Digest{1}}});
  };
  const fs::path copy = scratch.path / "copy";
  put_segments(253, 255);
  ASSERT_EQ(adopt().value().contents, StoreContents::filled);
  fs::copy(config.store, copy, fs::copy_options::recursive);
  put_segments(255, 257);
  ASSERT_EQ(adopt().value().contents, StoreContents::filled);
  fs::remove_all(config.store);
  fs::rename(copy, config.store);
  EXPECT_EQ(adopt().value().contents, StoreContents::partial);
  put_segments(257, 260);
  StoreIdentity identity(test.cluster(), config, home);
  EXPECT_EQ(identity.adopt().value().contents, StoreContents::partial) << "new segments prove nothing";
  ASSERT_TRUE(identity.mark_filled());
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
  fs::remove(config.store / key_of({{ObjectKind::segment, {0, 259}, Digest{1}}}));
  EXPECT_EQ(adopt().value().contents, StoreContents::filled) << "one lost file is no old copy";
}

TEST_F(StoreIdentities, AnOldCopyIsNewAgainAfterAnEmptyStoreToo) {
  const fs::path copy = scratch.path / "copy";
  for (SegmentNumber number = 0; number < 5; ++number) {
    put({{ObjectKind::segment, {0, number}, Digest{1}}});
    ASSERT_EQ(adopt().value().contents, StoreContents::filled);
    if (number == 0) fs::copy(config.store, copy, fs::copy_options::recursive);
  }
  fs::remove_all(config.store);
  fs::create_directory(config.store);
  ASSERT_EQ(adopt().value().contents, StoreContents::empty);
  fs::remove_all(config.store);
  fs::rename(copy, config.store);
  EXPECT_EQ(adopt().value().contents, StoreContents::partial);
}

// The store has twelve segments, and its backup one. A second host shares it.
class ReplacedStores : public StoreIdentities {
 protected:
  void SetUp() override {
    StoreIdentities::SetUp();
    fs::create_directory(other_home);
    ASSERT_TRUE(store_file(other_home / "key", {}, Readers::owner));
    for (SegmentNumber number = 0; number < 12; ++number) {
      put({{ObjectKind::segment, {0, number}, Digest{1}}});
      // The other host sees more of them.
      if (number < 4) ASSERT_EQ(adopt().value().contents, StoreContents::filled);
      ASSERT_EQ(seen_by_other(), StoreContents::filled);
      if (number == 0) fs::copy(config.store, backup, fs::copy_options::recursive);
    }
  }
  StoreContents seen_by_other() { return adopt_store(test.cluster(), config, other_home).value().contents; }
  void empty_store() const {
    for (const char* folder : {"owner", "segment"}) fs::remove_all(config.store / folder);
  }
  void restore_backup() const {
    fs::copy(backup, config.store, fs::copy_options::recursive | fs::copy_options::skip_existing);
  }

  fs::path other_home = scratch.path / "other";
  fs::path backup = scratch.path / "backup";
};

TEST_F(ReplacedStores, ABackupThatIsCopiedIntoTheEmptyDirectoryIsNew) {
  empty_store();
  ASSERT_EQ(adopt().value().contents, StoreContents::empty);
  restore_backup();
  EXPECT_EQ(adopt().value().contents, StoreContents::partial);
}

TEST_F(ReplacedStores, ABackupIsNewEachTimeThatItIsRestored) {
  for (int round = 0; round < 2; ++round) {
    empty_store();
    restore_backup();
    EXPECT_EQ(adopt().value().contents, StoreContents::partial) << round;
  }
}

TEST_F(ReplacedStores, AShorterStoreThatOneHostAcceptsCountsAtBoth) {
  empty_store();
  StoreIdentity identity(test.cluster(), config, home);
  ASSERT_EQ(identity.adopt().value().contents, StoreContents::empty);
  ASSERT_EQ(seen_by_other(), StoreContents::empty);
  ASSERT_TRUE(identity.accept());
  EXPECT_EQ(seen_by_other(), StoreContents::filled);
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
}

TEST_F(StoreIdentities, AnAcceptedStoreRemembersWhereItsSegmentsEnded) {
  StoreIdentity identity(test.cluster(), config, home);
  EXPECT_EQ(identity.adopt().value().accepted_below, std::nullopt);
  put({{ObjectKind::segment, {0, 700}, Digest{1}}});
  ASSERT_TRUE(identity.accept());
  put({{ObjectKind::segment, {0, 701}, Digest{1}}});
  EXPECT_EQ(adopt().value().contents, StoreContents::filled);
  EXPECT_EQ(adopt().value().accepted_below, 701U);
}

TEST_F(StoreIdentities, AnAcceptanceReachesAsFarAsTheJournalInWhichALossWasReported) {
  StoreIdentity identity(test.cluster(), config, home);
  ASSERT_TRUE(identity.adopt());
  ASSERT_TRUE(identity.note_journal(1'000'000, true)) << "a lie";
  ASSERT_TRUE(identity.note_journal(7, false));
  ASSERT_TRUE(identity.note_journal(9, false));
  ASSERT_TRUE(identity.accept());
  EXPECT_EQ(adopt().value().accepted_below, 7U);
}

TEST_F(StoreIdentities, AnotherSeatsOrClustersStoreIsRefusedAndLeftAlone) {
  for (const ObjectName& mark : {filled_mark(test.cluster().id(), 2), owner_mark(Digest{7}, 1)}) {
    fs::remove_all(config.store);
    put(mark);
    EXPECT_THAT(adopt().error().message, HasSubstr("another seat's or cluster's"));
    EXPECT_FALSE(fs::exists(config.store / key_of(owner_mark(test.cluster().id(), 1))));
  }
}

TEST_F(StoreIdentities, NothingIsWrittenOrAcknowledgedOnceThePathLeadsElsewhere) {
  StoreIdentity identity(test.cluster(), config, home);
  const auto writer =
      pinned_writer(directory_writer(config.store), config.store, identity.adopt().value().place);
  EXPECT_FALSE(writer->create(filled_mark(test.cluster().id(), 1), bytes_of("x")).is_stored());
  ASSERT_TRUE(writer->create(segment, bytes_of("x")).is_stored());
  fs::rename(config.store, scratch.path / "old");
  EXPECT_FALSE(writer->create(segment, bytes_of("x")).is_stored());
  EXPECT_FALSE(identity.mark_filled());
  EXPECT_FALSE(fs::exists(config.store));
  put(segment);
  EXPECT_FALSE(writer->sync(segment).is_stored());
}

}  // namespace
}  // namespace keelhold
