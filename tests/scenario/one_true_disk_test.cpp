// Three replicas' disks come back from long ago. Their witnesses are true, and so is the fourth disk.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using OneTrueDisk = Scenario;

TEST_F(OneTrueDisk, IsEnoughThoughItHasOnlyTheBatchesOfTheLastBlocks) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  std::map<MemoryFiles*, MemoryFiles> backups;
  for (const Seat seat : {0, 1, 2}) {
    MemoryFiles& files = machines(seat).incumbent().value().disk().files;
    backups[&files].copy_from(files);
  }
  const u64 interval = world().plan.shape.checkpoint_blocks;
  ASSERT_NO_FATAL_FAILURE(order_blocks_through(Height{6 * interval + 2}));
  stage().run_for(1s);
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
    return to == 3 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  ASSERT_NO_FATAL_FAILURE(order_blocks_through(report(3).executed + 3));
  for (const auto& seat : world().seats) seat->cut_power();
  for (const auto& [files, old] : backups) files->copy_from(old);
  heal();
  for (const auto& seat : world().seats) seat->boot();
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
