#include "host/master.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "host/warden_record.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

// It can make no new file.
struct FullDisk : Files {
  explicit FullDisk(Files& files) : under(files) {}

  Expected<std::shared_ptr<File>> create(const std::string& /*name*/) override { return failure("no space"); }
  Expected<std::shared_ptr<File>> open(const std::string& name) override { return under.open(name); }
  Expected<std::vector<std::string>> list() override { return under.list(); }
  Expected<> rename(const std::string& from, const std::string& to) override {
    return under.rename(from, to);
  }
  Expected<> remove(const std::string& name) override { return under.remove(name); }
  Expected<> sync_names() override { return under.sync_names(); }

  Files& under;
};

struct Masters : testing::Test {
  Master start(Files& home) const { return Master::load(keys.cluster(), 1, home).value(); }

  bool calls(Master& master, const SigningKey& key, const SignedWardenList& shown) const {
    return master.admits(key.public_key(), encode(WardenHello{keys.cluster().id(), shown}));
  }

  bool successor_calls(Master& master) const {
    return calls(master, TestCluster::later_warden_key(1, 1), keys.replace_warden(1));
  }

  const TestCluster keys;
  fakes::MemoryFiles files;
};

TEST_F(Masters, AHostFollowsOnlyTheOperatorsAndNeverGoesBack) {
  const auto admits = [&](const SigningKey& key, const SignedWardenList& shown) {
    Master master = start(files);
    const bool admitted = calls(master, key, shown);
    EXPECT_TRUE(master.save());
    return admitted;
  };
  const SignedWardenList first = keys.replace_warden(1);
  const SignedWardenList second = keys.replace_warden(1, first.list);
  EXPECT_TRUE(admits(TestCluster::warden_key(1), {}));
  EXPECT_FALSE(admits(TestCluster::warden_key(2), {}));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(1, 1), {first.list, {first.signatures[0]}}));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(2, 1), keys.replace_warden(2)));
  EXPECT_TRUE(admits(TestCluster::warden_key(1), {}));

  EXPECT_TRUE(admits(TestCluster::later_warden_key(1, 1), first));
  EXPECT_FALSE(admits(TestCluster::warden_key(1), {}));
  EXPECT_TRUE(admits(TestCluster::later_warden_key(1, 2), second));
  EXPECT_FALSE(admits(TestCluster::later_warden_key(1, 1), first));
}

TEST_F(Masters, AnUnreadableListDoesNotBringBackTheFirstWarden) {
  start(files);
  // From the listing on, the opening, the size, or the reads.
  for (int good_looks = 0; good_looks < 4; ++good_looks) {
    files.set_unreadable([left = good_looks]() mutable { return left-- <= 0; });
    EXPECT_FALSE(Master::load(keys.cluster(), 1, files)) << good_looks;
  }
}

TEST_F(Masters, AFullDiskDoesNotKeepAHostFromWitnessingItsWardensState) {
  const Digest cluster = keys.cluster().id();
  ASSERT_EQ(load_warden_record(files, cluster).value(), WardenRecord{});
  FullDisk full(files);
  const WardenRecord record{.term = 1, .generation = 7, .wardens = keys.replace_warden(1)};
  ASSERT_TRUE(save_warden_record(full, cluster, record));
  EXPECT_EQ(load_warden_record(full, cluster).value(), record);
}

TEST_F(Masters, AStateOfAnySizeIsKeptAndOnAFullDiskAtLeastItsRecord) {
  const Digest cluster = keys.cluster().id();
  WardenRecord record{.generation = 1, .contents = Bytes(300 * kib, 1)};
  ASSERT_TRUE(save_warden_record(files, cluster, record));
  FullDisk full(files);
  record = {.generation = 2, .contents = Bytes(400 * kib, 2)};
  ASSERT_TRUE(save_warden_record(full, cluster, record));
  EXPECT_TRUE(load_warden_record(full, cluster).value() == record);
  ASSERT_TRUE(save_warden_record(full, cluster, {.generation = 3, .contents = Bytes(1 * mib, 3)}));
  EXPECT_TRUE(load_warden_record(full, cluster).value() == WardenRecord{.generation = 3});
}

TEST_F(Masters, AFullDiskDoesNotKeepAReplacedWardenInOffice) {
  start(files);
  FullDisk full(files);
  Master master = start(full);
  EXPECT_TRUE(successor_calls(master));
  EXPECT_TRUE(master.save());
  files.cut_power();
  files.repair();
  EXPECT_EQ(start(full).warden().term, 1U);
}

TEST_F(Masters, AFailingDiskDoesNotEither) {
  Master master = start(files);
  files.fail_after(0);
  EXPECT_TRUE(successor_calls(master));
  EXPECT_FALSE(master.save());
  EXPECT_FALSE(calls(master, TestCluster::warden_key(1), {}));
  files.repair();
  EXPECT_TRUE(master.save());
  EXPECT_EQ(start(files).warden().term, 1U);
}

TEST_F(Masters, EachStartRepairsTheFile) {
  Master master = start(files);
  ASSERT_TRUE(successor_calls(master) && master.save());
  for (const u64 bit : {u64{0}, 8 * files.peek("warden")->size() / 2}) {
    files.flip_bit("warden", bit);
    Master again = start(files);
    EXPECT_TRUE(again.save());
    EXPECT_EQ(again.warden().term, 1U);
  }
}

}  // namespace
}  // namespace keelhold
