// `recover` when the disk of an earlier incarnation is among the survivors.

#include "disaster/trail.hpp"
#include "fakes/fake_store.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

// The attacker held seat 2, whose disk outlived its wipe. It has moved on to seat 1 since.
class SalvagesWithAnOldDisk : public Salvages {
 protected:
  void SetUp() override {
    begin();
    pay_for(100ms);
    stage().run_for(1s);
    old.copy_from(machines(2).incumbent()->disk().files);
    forged.emplace(newest_checkpoint(2));
    rebuild(2);
    ASSERT_TRUE(eventually([&] { return seated(2) == Incarnation{2} && machines(2).is_voting(); }));
    pay_for(100ms);
    stage().run_for(1s);
    cut_all_power();
    disks = disks_of({0, 1, 2, 3});
    disks.push_back({2, &old});
  }

  std::array<fakes::MemoryFiles*, 2> attackers_disks() {
    return {&old, &machines(1).incumbent()->disk().files};
  }

  void expect_nothing_minted() {
    const auto refused = salvage_from(disks);
    ASSERT_FALSE(refused) << "the ledger has " << refused->ledger.state().counters().money;
    EXPECT_THAT(refused.error().message, HasSubstr("seats {1, 2} claim"));
    for (const Seat trusted : {0, 2}) {
      const auto salvaged = salvage_from(disks, trusted);
      ASSERT_TRUE(keeps_everything(salvaged));
      EXPECT_EQ(salvaged->ledger.state().counters().money, 4000);
    }
  }

  fakes::MemoryFiles old;
  std::optional<StateMachine> forged;
  std::vector<SurvivingDisk> disks;
};

TEST_F(SalvagesWithAnOldDisk, ItDoesNoHarmIfItIsHonest) {
  EXPECT_TRUE(keeps_everything(salvage_from(disks)));
}

TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoCheckpointFromAfterItsHandover) {
  const auto [minting, batch] = minting_block(forged->height() + 1, Epoch{}, forged->chain().tips);
  forged->execute(minting, {batch});
  for (u64 serial = 2; forged->ledger().journal().size() <= last_header().journal_size; ++serial)
    mint_one(*forged, serial);
  while (forged->height() <= last_header().height || forged->chain().last_checkpoint != forged->height())
    forged->execute(Block{.height = forged->height() + 1}, {});
  for (fakes::MemoryFiles* files : attackers_disks())
    ASSERT_TRUE(CheckpointFile::write(*files, forged->height(), forged->snapshot()));
  for (const SealedSegment& segment : forged->ledger().journal().take_sealed())
    ASSERT_TRUE(fakes::put_segment(stage().cluster(), *attackers_disks()[1], segment));
  expect_nothing_minted();
}

// A log has room for millions of guesses at where the cluster will stop.
TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoBlockFromAfterItsHandover) {
  const Remains remains = read_remains(stage().cluster(), disks).value();
  const Chain chain = follow_trail(stage().cluster(), remains, {}).state->chain();
  const auto [block, batch] = minting_block(chain.header.height + 1, chain.terms.epoch, chain.tips);
  for (const Seat seat : {1, 2}) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage().cluster().id(), seat, chain.terms.roster[seat]});
    frame.add(FetchedBatch{batch});
    frame.add(LoggedBlock{block});
    ASSERT_TRUE(
        write_atomically(*attackers_disks()[2 - seat], numbered_name(log_prefix, 1000), frame.finish()));
  }
  expect_nothing_minted();
}

TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoLock) {
  const Remains remains = read_remains(stage().cluster(), disks).value();
  const Chain chain = follow_trail(stage().cluster(), remains, {}).state->chain();
  const auto [block, batch] = minting_block(chain.header.height + 1, chain.terms.epoch, chain.tips);
  for (const Seat seat : {1, 2})
    forge_log(*attackers_disks()[2 - seat], seat,
              {OrderingRecord{batch}, forged_lock(block, View{9}, chain.terms.roster)});
  const auto refused = salvage_from(disks);
  ASSERT_FALSE(refused) << "the ledger has " << refused->ledger.state().counters().money;
  EXPECT_THAT(refused.error().message, HasSubstr("nobody signed"));
}

// Nothing on a vault's disk says that it is an old one.
TEST_F(SalvagesWithAnOldDisk, ItConfirmsNoSegmentBeyondTheLogs) {
  const Remains remains = read_remains(stage().cluster(), disks).value();
  StateMachine state = std::move(follow_trail(stage().cluster(), remains, {}).state.value());
  for (u64 serial = 1; serial <= stage().cluster().segment_entries(); ++serial) mint_one(state, serial);
  const SealedSegment segment = state.ledger().journal().take_sealed().at(0);
  for (fakes::MemoryFiles* files : attackers_disks())
    ASSERT_TRUE(fakes::put_segment(stage().cluster(), *files, segment));
  const auto refused = salvage_from(disks);
  ASSERT_FALSE(refused) << "the ledger has " << refused->ledger.state().counters().money;
  EXPECT_THAT(refused.error().message, HasSubstr("nothing confirms"));
  EXPECT_FALSE(salvage_from(disks, 0));
  std::erase_if(disks, [](const SurvivingDisk& disk) { return disk.seat == 1; });
  EXPECT_EQ(salvage_from(disks, 0).value().ledger.state().counters().money, 4000);
}

// No replica's disk is left to show that the attacker's replica in seat 2 was replaced.
TEST_F(SalvagesWithAnOldDisk, AVaultsDiskCannotPassForAReplicas) {
  const auto [minting, batch] = minting_block(forged->height() + 1, Epoch{}, forged->chain().tips);
  forged->execute(minting, {batch});
  for (u64 serial = 2; forged->ledger().journal().size() <= last_header().journal_size; ++serial)
    mint_one(*forged, serial);
  fakes::MemoryFiles present_vault;
  for (fakes::MemoryFiles* files : {&old, &present_vault})
    ASSERT_TRUE(CheckpointFile::write(*files, forged->height(), forged->snapshot()));
  for (const SealedSegment& segment : forged->ledger().journal().take_sealed())
    ASSERT_TRUE(fakes::put_segment(stage().cluster(), present_vault, segment));
  disks = disks_of({0, 2, 3}, Role::vault);
  disks.push_back({2, &old, Role::vault});
  disks.push_back({1, &present_vault, Role::vault});
  const auto refused = salvage_from(disks);
  ASSERT_FALSE(refused) << "the ledger has " << refused->ledger.state().counters().money << ", and "
                        << refused->descent.proved_size << " of " << refused->descent.journal_size
                        << " entries are proved";
  EXPECT_THAT(refused.error().message, HasSubstr("nothing confirms"));
  EXPECT_EQ(salvage_from(disks, 0).value().ledger.state().counters().money, 4000);
}

}  // namespace
}  // namespace keelhold::sim
