// An alarm must name the trouble that there is, and no other.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

class MisleadingAlarms : public StoreScenario {
 protected:
  bool leads_to_recover_within(Duration length) {
    for (const Time end = stage().now() + length; stage().now() < end; stage().run_for(100ms)) {
      for (Seat seat = 0; seat < 4; ++seat) {
        if (machines(seat).warden() == nullptr) continue;
        for (const Alarm& alarm : status(seat).alarms) {
          if (alarm.detail.find("keelhold recover") != std::string::npos) return true;
        }
      }
    }
    return false;
  }

  // Only seat 3 has the last `blocks`, and nothing of that kind leaves it until heal().
  template <class Slow>
  void restart_with_one_true_disk(u64 blocks) {
    begin();
    ASSERT_TRUE(settles());
    std::map<MemoryFiles*, MemoryFiles> backups;
    for (const Seat seat : {0, 1, 2}) {
      MemoryFiles& files = machines(seat).incumbent().value().disk().files;
      backups[&files].copy_from(files);
    }
    order_blocks_through(report(1).executed + blocks);
    stage().run_for(1s);
    for (const auto& seat : world().seats) seat->cut_power();
    for (const auto& [files, old] : backups) files->copy_from(old);
    drop([](Seat from, Seat /*to*/, const PeerMessage& message) {
      return from == 3 && (is<Slow>(message) || !std::holds_alternative<RecoveryMessage>(message));
    });
    for (const auto& seat : world().seats) seat->boot();
  }
};

void stall_bulk_writes(FakeRuntime& runtime, Duration length) {
  const auto usual = runtime.options();
  runtime.options().shortest_job = runtime.options().longest_job = length;
  runtime.submit(Queue::bulk_write, [] {}, [] {});
  runtime.options() = usual;
}

TEST_F(MisleadingAlarms, SlowCheckpointsAreNotCalledLostBatches) {
  begin(calm_plan({.opening = opening, .checkpoint_blocks = 4}));
  for (const Seat seat : {0, 1, 2}) stall_bulk_writes(replica(seat).runtime(), 30s);
  bool was_raised = false;
  for (const Time end = stage().now() + 30s; stage().now() < end; stage().run_for(200ms)) {
    pay();
    for (Seat seat = 0; seat < 4; ++seat) was_raised |= has_alarm(seat, "batches_lost");
  }
  ASSERT_TRUE(settles()) << "nothing was lost";
  EXPECT_FALSE(was_raised);
}

TEST_F(MisleadingAlarms, BatchesThatAreSlowToComeAreNotCalledLost) {
  restart_with_one_true_disk<Contents>(2);
  EXPECT_FALSE(leads_to_recover_within(70s));
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(MisleadingAlarms, ACheckpointThatIsSlowToComeIsNotCalledLost) {
  restart_with_one_true_disk<Piece>(200);
  EXPECT_FALSE(leads_to_recover_within(70s));
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(MisleadingAlarms, ASeatThatNeverSendsWhatItClaimsHidesNoLossForLong) {
  restart_with_one_true_disk<Contents>(2);
  EXPECT_TRUE(leads_to_recover_within(3min));
  heal();
  restart_with_one_true_disk<Piece>(200);
  EXPECT_TRUE(leads_to_recover_within(3min));
}

TEST_F(MisleadingAlarms, BatchesBehindStalledLinksAreNotCalledLost) {
  begin();
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
    return to == 3 && !is<Standing>(message) && !is<Echo>(message) && !is<Blocks>(message);
  });
  order_blocks_through(report(1).executed + 1);
  stage().run_for(500ms);
  drop([](Seat /*from*/, Seat /*to*/, const PeerMessage& /*message*/) { return true; });
  stage().network.reset_links([](const FakeNode& /*one*/, const FakeNode& /*other*/) { return true; });
  EXPECT_FALSE(leads_to_recover_within(70s));
  EXPECT_TRUE(report(3).disk.missing_block);
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(MisleadingAlarms, WitnessesThatAreSlowToAnswerAreNotSaidToHaveLostTheVotes) {
  begin();
  for (const auto& seat : world().seats) seat->cut_power();
  for (const auto& seat : world().seats) {
    seat->boot();
    for (const std::size_t index : {0, 1}) seat->witnesses().at(index)->witness().runtime()->pause_for(12s);
  }
  EXPECT_FALSE(leads_to_recover_within(15s));
  EXPECT_TRUE(settles());
}

TEST_F(MisleadingAlarms, ASeatThatIsSlowToStartLeadsNobodyToRecover) {
  begin();
  for (const auto& seat : world().seats) seat->cut_power();
  machines(3).incumbent().value().disk().reading_time = 25s;
  for (const auto& seat : world().seats) seat->boot();
  EXPECT_FALSE(leads_to_recover_within(20s));
  EXPECT_TRUE(machines(0).awaits_seats());
  EXPECT_TRUE(settles());
}

TEST_F(MisleadingAlarms, ASeatThatNeverComesBackDoesInTheEnd) {
  begin();
  for (const auto& seat : world().seats) seat->cut_power();
  for (const Seat seat : {0, 1, 2}) machines(seat).boot();
  EXPECT_FALSE(leads_to_recover_within(2min));
  EXPECT_TRUE(leads_to_recover_within(20s));
}

TEST_F(MisleadingAlarms, AClockThatStopsRebuildsIsNamed) {
  begin();
  const Incarnation first = seated(1);
  for (const auto& host : machines(1).hosts()) {
    if (host->role() == Role::replica && host.get() != machines(1).incumbent().value().host)
      host->set_clock(4800ms);
  }
  stage().run_for(2s);
  rebuild(1);
  stage().run_for(30s);
  EXPECT_TRUE(seated(1) > first || has_alarm(1, "clock_wrong"));
}

}  // namespace
}  // namespace keelhold::sim
