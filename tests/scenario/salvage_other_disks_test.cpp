// `recover` weighs all that survives of a seat: witnesses that have outlived its log, and disks that were
// being wiped.

#include "disaster/findings.hpp"
#include "history/file_store.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

using testing::ElementsAre;

// Three seats are rolled back together with their witnesses. Of the fourth, only true witnesses are left.
class SalvagesBesideLoneWitnesses : public Salvages {
 protected:
  void expect_refusal_after(u64 further_blocks) {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    std::map<fakes::MemoryFiles*, fakes::MemoryFiles> backup;
    for (Seat seat = 0; seat < 3; ++seat) {
      backup.try_emplace(&machines(seat).incumbent()->disk().files);
      for (const auto& host : machines(seat).hosts()) backup.try_emplace(&host->witness().files);
    }
    for (auto& [disk, old] : backup) old.copy_from(*disk);
    ASSERT_TRUE(settles());
    stage().run_for(50ms);
    order_blocks_through(report(1).executed + further_blocks);
    cut_all_power();
    std::vector<SurvivingDisk> disks = disks_and_witnesses_of({0, 1, 2});
    for (const auto& host : machines(3).hosts()) disks.push_back({3, &host->witness().files});
    EXPECT_TRUE(keeps_everything(salvage_from(disks)));

    for (auto& [disk, old] : backup) disk->copy_from(old);
    const auto salvaged = salvage_from(disks);
    ASSERT_FALSE(salvaged);
    EXPECT_THAT(salvaged.error().message, HasSubstr("the witnesses of seats {3} show blocks"));
    EXPECT_EQ(salvage_from(disks, 0).value().descent.trusted, 0);
  }
};

TEST_F(SalvagesBesideLoneWitnesses, AreRefutedByALock) {
  expect_refusal_after(0);
}

TEST_F(SalvagesBesideLoneWitnesses, AreRefutedByAHeight) {
  expect_refusal_after(20);
}

class SalvagesAmidAWipe : public Salvages {
 protected:
  void stop_after_a_rebuild() {
    begin();
    ASSERT_TRUE(settles());
    retired.copy_from(machines(1).incumbent()->disk().files);
    rebuild(1);
    ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation && machines(1).is_voting(); }));
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    cut_all_power();
  }

  static void empty(fakes::MemoryFiles& disk, std::string_view prefix) {
    for (const std::string& name : disk.names()) {
      if (name.starts_with(prefix)) disk.put(name, {});
    }
  }

  std::vector<Seat> intact_among(std::vector<SurvivingDisk> disks) {
    disks.push_back({1, &retired});
    const Descent descent = salvage_from(disks).value().descent;
    return intact_logs(descent.survivors, descent.flaws);
  }

  fakes::MemoryFiles retired;
};

TEST_F(SalvagesAmidAWipe, DoNotChargeTheSeatWithItsRetiredDisk) {
  stop_after_a_rebuild();
  empty(retired, log_prefix);
  EXPECT_THAT(intact_among(disks_of({0, 1, 2})), ElementsAre(0, 1, 2));
}

TEST_F(SalvagesAmidAWipe, PassOverANamelessDiskOnlyIfWitnessesShowAllVotes) {
  stop_after_a_rebuild();
  empty(retired, "");
  EXPECT_THAT(intact_among(disks_and_witnesses_of({0, 1, 2})), ElementsAre(0, 1, 2));
  EXPECT_THAT(intact_among(disks_of({0, 1, 2})), ElementsAre(0, 2));
}

TEST_F(SalvagesAmidAWipe, StillChargeTheSeatWithItsSeatedDisk) {
  stop_after_a_rebuild();
  empty(retired, log_prefix);
  machines(1).incumbent()->disk().files.put(numbered_name(log_prefix, 1000), {});
  EXPECT_THAT(intact_among(disks_and_witnesses_of({0, 1, 2})), ElementsAre(0, 2));
}

class StoreThatListsOnce final : public StoreReader {
 public:
  explicit StoreThatListsOnce(Files& files) : store_(files) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    return store_.read(copy, offset, size);
  }
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override { return store_.copies(id); }
  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override {
    if (kind != ObjectKind::segment) return {};
    if (std::exchange(has_listed_, true)) return unreadable(failure("the service is busy"));
    return store_.list(kind, level, visit);
  }

 private:
  FileStore store_;
  bool has_listed_ = false;
};

using SalvagesOfABusyStore = Salvages;

TEST_F(SalvagesOfABusyStore, DoNotCallAFailedListingDamage) {
  begin();
  pay_for(2s);
  stage().run_for(2s);
  cut_all_power();
  ASSERT_TRUE(salvage_from(disks_of({0}, Role::vault), 0));
  StoreThatListsOnce store(machines(0).store());
  const auto salvaged = salvage_from({{0, nullptr, Role::vault, &store}}, 0);
  ASSERT_FALSE(salvaged);
  EXPECT_THAT(salvaged.error().message, HasSubstr("the service is busy"));
}

}  // namespace
}  // namespace keelhold::sim
