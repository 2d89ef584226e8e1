// `recover` as the runbook has it under batches_lost: every replica's disk is old, and no true one is left.

#include "disaster/findings.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

class SalvagesOfRolledBackDisks : public Salvages {
 protected:
  void expect_no_claim_to_be_complete(u64 further_blocks, bool with_handover) {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    std::map<fakes::MemoryFiles*, fakes::MemoryFiles> backup;
    for (Seat seat = 0; seat < 4; ++seat) {
      fakes::MemoryFiles& disk = machines(seat).incumbent()->disk().files;
      if (seat != 3 || !with_handover) backup[&disk].copy_from(disk);
    }
    pay();
    ASSERT_TRUE(stage().scheduler.run_until([&] { return member().is_answered(never); }, 2s));
    order_blocks_through(report(1).executed + further_blocks);
    if (with_handover) {
      rebuild(3);
      ASSERT_TRUE(eventually([&] { return seated(3) > first_incarnation; }));
    }
    cut_all_power();
    for (auto& [disk, old] : backup) disk->copy_from(old);
    for (const Seat seat : {0, 1, 2}) machines(seat).boot();
    stage().run_for(10s);
    cut_all_power();

    const std::vector<SurvivingDisk> disks = disks_of({0, 1, 2}, Role::replica);
    if (const auto salvaged = salvage_from(disks)) {
      EXPECT_LT(intact_logs(salvaged->descent.survivors, salvaged->descent.flaws).size(), 3U);
    } else {
      EXPECT_THAT(salvaged.error().message, HasSubstr("add --trust-seat"));
    }
    // With a trusted seat it never says Complete.
    const auto trusting = salvage_from(disks, 0);
    ASSERT_TRUE(trusting) << trusting.error().message;
    EXPECT_FALSE(keeps_everything(trusting));
  }
};

TEST_F(SalvagesOfRolledBackDisks, AreNotCompleteWithoutTheLastBlock) {
  expect_no_claim_to_be_complete(0, false);
}

TEST_F(SalvagesOfRolledBackDisks, AreNotCompleteWithoutAFewBlocks) {
  expect_no_claim_to_be_complete(3, false);
}

TEST_F(SalvagesOfRolledBackDisks, AreNotCompleteWithoutMoreThanAPipeline) {
  expect_no_claim_to_be_complete(20, false);
}

TEST_F(SalvagesOfRolledBackDisks, AreNotCompleteWithoutAHandover) {
  expect_no_claim_to_be_complete(0, true);
}

}  // namespace
}  // namespace keelhold::sim
