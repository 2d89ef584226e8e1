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

// W290: no replica runs between the rollback and the recovery, so no log shows it.
class SalvagesOfUnstartedOldDisks : public Salvages {
 protected:
  void roll_back_a_transfer(u64 further_blocks) {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    std::map<fakes::MemoryFiles*, fakes::MemoryFiles> backup;
    for (Seat seat = 0; seat < 4; ++seat) {
      fakes::MemoryFiles& disk = machines(seat).incumbent()->disk().files;
      backup[&disk].copy_from(disk);
    }
    pay();
    ASSERT_TRUE(stage().scheduler.run_until([&] { return member().is_answered(never); }, 2s));
    order_blocks_through(report(1).executed + further_blocks);
    cut_all_power();
    for (auto& [disk, old] : backup) disk->copy_from(old);
  }

  bool says_complete(const std::vector<SurvivingDisk>& disks) {
    const auto salvaged = salvage_from(disks);
    return salvaged && witnessed_logs(salvaged->descent.survivors, salvaged->descent.flaws).size() >= 3;
  }
};

TEST_F(SalvagesOfUnstartedOldDisks, TheWitnessesShowALostBlock) {
  roll_back_a_transfer(0);
  EXPECT_FALSE(says_complete(disks_and_witnesses_of({0, 1, 2, 3})));
}

TEST_F(SalvagesOfUnstartedOldDisks, TheWitnessesShowThatMoreThanAPipelineIsLost) {
  roll_back_a_transfer(20);
  EXPECT_FALSE(says_complete(disks_and_witnesses_of({0, 1, 2, 3})));
  // The founding says so too, if operators go on all the same.
  const auto trusting = salvage_from(disks_and_witnesses_of({0, 1, 2, 3}), 0);
  ASSERT_TRUE(trusting) << trusting.error().message;
  for (Seat seat = 0; seat < 4; ++seat)
    EXPECT_THAT(trusting->descent.flaws, testing::Contains(LogFlaw{seat, LogFlaw::Kind::unfollowed}));
}

TEST_F(SalvagesOfUnstartedOldDisks, AreNotCompleteWithoutTheirWitnesses) {
  roll_back_a_transfer(0);
  EXPECT_FALSE(says_complete(disks_of({0, 1, 2, 3})));
}

TEST_F(SalvagesOfUnstartedOldDisks, TrueDisksAreCompleteWithAllWitnessesButOne) {
  begin();
  pay_for(200ms);
  cut_all_power();
  const auto without = [&](std::size_t lost) {
    std::vector<SurvivingDisk> disks = disks_of({0, 1, 2});
    for (const Seat seat : {0, 1, 2}) {
      const std::vector<Host*> witnesses = machines(seat).witnesses();
      for (Host* host : std::span(witnesses).subspan(lost)) disks.push_back({seat, &host->witness().files});
    }
    return disks;
  };
  EXPECT_FALSE(says_complete(without(2)));
  EXPECT_TRUE(says_complete(without(1)));
  EXPECT_TRUE(keeps_everything(salvage_from(without(1))));
}

TEST_F(SalvagesOfRolledBackDisks, AnOldCopyDoesNotStandInForADiskThatLostItsLease) {
  begin();
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) > first_incarnation && machines(1).is_voting(); }));
  stage().run_for(2s);
  fakes::MemoryFiles& disk = machines(1).incumbent()->disk().files;
  fakes::MemoryFiles old;
  old.copy_from(disk);
  ASSERT_TRUE(settles());
  cut_all_power();
  std::vector<SurvivingDisk> disks = disks_of({0, 1, 2});
  disks.push_back({1, &old});
  const auto intact = [&] {
    const Descent descent = salvage_from(disks).value().descent;
    return intact_logs(descent.survivors, descent.flaws);
  };
  EXPECT_THAT(intact(), testing::ElementsAre(0, 1, 2));
  ASSERT_TRUE(disk.remove("lease"));
  EXPECT_THAT(intact(), testing::ElementsAre(0, 2));
}

}  // namespace
}  // namespace keelhold::sim
