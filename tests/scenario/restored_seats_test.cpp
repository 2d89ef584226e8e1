// Whole seats come back from snapshots: each replica's disk together with its witnesses' copies. Nobody is
// hostile, and one true disk exists throughout.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class RestoredSeats : public Scenario {
 protected:
  void back_up_replica(Seat seat) { back_up(machines(seat).incumbent()->disk().files); }

  void back_up_seat(Seat seat) {
    back_up_replica(seat);
    for (Host* host : machines(seat).witnesses()) back_up(host->witness().files);
  }

  void cut_all_power_and_restore() {
    for (const auto& seat : world().seats) seat->cut_power();
    for (const auto& [files, old] : backups_) files->copy_from(old);
  }

  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

  // It outlives TearDown(), which reports what the simulator's watch has seen.
  std::optional<KnownBug> known_bug;

 private:
  void back_up(MemoryFiles& files) { backups_[&files].copy_from(files); }

  std::map<MemoryFiles*, MemoryFiles> backups_;
};

TEST_F(RestoredSeats, TwoWaitForTheOnlySeatThatHasAConfirmedTransfer) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  for (const Seat seat : {0, 1}) back_up_seat(seat);
  drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from == 3 || to == 3; });
  pay();
  ASSERT_TRUE(is_answered_within(3s));
  cut_all_power_and_restore();
  heal();
  for (const Seat seat : {0, 1, 3}) machines(seat).boot();

  known_bug.emplace("W720");
  member().read(0);
  EXPECT_FALSE(is_answered_within(30s));
  ASSERT_EQ(stage().failure(), std::nullopt);
  machines(2).boot();
  EXPECT_TRUE(settles());
}

TEST_F(RestoredSeats, OneTrueDiskIsEnoughHoweverOldTheOthersAre) {
  begin();
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  for (const Seat seat : {0, 1, 2}) back_up_replica(seat);
  ASSERT_NO_FATAL_FAILURE(
      order_blocks_through(report(1).executed + 20 * world().plan.shape.checkpoint_blocks));
  cut_all_power_and_restore();
  for (const auto& seat : world().seats) seat->boot();
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
