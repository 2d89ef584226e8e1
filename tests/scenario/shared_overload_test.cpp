// Every replica's machine is saturated. A successor's is no faster, and it only saves the work of voting, so
// it gains slowly.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// The last seat's turn comes after two minutes, and its lease ends 30 s later. A successor's timeout is 15 s.
class SharedOverloads : public Scenario {
 protected:
  static constexpr Seat rebuilt = 3;
  static constexpr Duration period = 2min;
  static constexpr Duration voters_cost = 45ms;  // of a block, of which there are 20 a second
  static constexpr Duration successors_cost = 30ms;

  // The ledger is large enough for checkpoints to come only by the count of blocks.
  void begin_overload(Duration before_turn, u64 checkpoint_blocks) {
    begin(calm_plan({.opening = {.accounts = 100'000, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = checkpoint_blocks,
                     .checkpoint_operations = 300'000},
                    period));
    turn_ = machines(rebuilt).warden()->status().next_turn;
    stage().run_for(turn_ - before_turn - stage().now());
  }

  // Returns how long after its turn the seat had a new replica, or else the time at which its lease ended.
  Duration overload_through_the_rebuild() {
    constexpr GatewayId gateway = 1;
    const std::vector<LedgerRead> reads{ReadBalance{1}};
    const Time lease_ends = replica(rebuilt).lease().terms.expires;
    for (Time next_read; stage().now() < lease_ends && seated(rebuilt) == first_incarnation;
         stage().run_for(step_)) {
      step_ = 2ms;
      for (Seat seat = 0; seat < 4; ++seat) {
        for (const SeatMachines::Room& room : machines(seat).rooms()) {
          if (room.process() != nullptr && room.process()->replica() != nullptr) charge(*room.process());
        }
      }
      if (stage().now() < next_read) continue;
      next_read = stage().now() + 50ms;
      submit(1, TestCluster::gateway_key(gateway), stage().keys.read_request(gateway, reads));
    }
    return stage().now() - turn_;
  }

  // Called for the rebuilt seat's successor, while it has a state.
  std::function<void(Process&)> on_successor = [](Process& /*successor*/) {};

 private:
  // The process stands still for the blocks that it has executed since the last call.
  void charge(Process& process) {
    const LeaseTerms& terms = process.lease().terms;
    const ReplicaReport now = process.replica()->report();
    Account& account = accounts_.try_emplace(terms.key, Account{now.executed}).first->second;
    const u64 blocks = now.executed.value - std::exchange(account.executed, now.executed).value;
    const bool is_successor = terms.incarnation > seated(terms.seat);
    if (is_successor && now.phase != ReplicaPhase::fetching) on_successor(process);
    const bool has_jumped =
        std::exchange(account.was_fetching, now.pieces_total > 0) && now.pieces_total == 0;
    // In longer steps it would replay everything before it is charged.
    if (is_successor && now.phase != ReplicaPhase::ready && stage().now() + 2ms >= account.busy_until)
      step_ = 50us;
    // Handshakes with paused peers would make the moment of the successor's first fetch a matter of chance.
    const bool is_linking = !is_successor && stage().now() > turn_ && stage().now() < turn_ + 300ms;
    if (blocks == 0 || has_jumped || is_linking) return;
    account.busy_until = std::max(account.busy_until, stage().now()) +
                         static_cast<int>(blocks) * (is_successor ? successors_cost : voters_cost);
    process.runtime().pause_for(account.busy_until - stage().now());
  }

  struct Account {
    Height executed;
    bool was_fetching = false;
    Time busy_until;
  };

  Time turn_;
  Duration step_{};
  std::map<PublicKey, Account> accounts_;
};

TEST_F(SharedOverloads, ASuccessorThatGainsOutlastsItsTimeoutAndNoLeaseEnds) {
  begin_overload(14s, 4096);
  const Duration took = overload_through_the_rebuild();
  EXPECT_GT(took, 18s) << "it was not slow";
  EXPECT_EQ(seated(rebuilt), Incarnation{2});
  EXPECT_TRUE(settles());
}

TEST_F(SharedOverloads, ABacklogThatOutlastsTheSlackEndsNoLease) {
  begin_overload(25s, 4096);
  overload_through_the_rebuild();
  const Incarnation at_end_of_lease = seated(rebuilt);
  EXPECT_TRUE(settles());
  const KnownBug known("R1440");
  EXPECT_EQ(at_end_of_lease, Incarnation{2});
}

// The next checkpoint comes a few seconds after its start.
TEST_F(SharedOverloads, OneThatIsFarBehindJumpsToANewerCheckpoint) {
  begin_overload(25s, 600);
  EXPECT_LT(overload_through_the_rebuild(), 15s);
  EXPECT_EQ(seated(rebuilt), Incarnation{2});
  EXPECT_TRUE(settles());
}

TEST_F(SharedOverloads, OneWhoseJumpGetsNoPiecesGoesOnReplaying) {
  begin_overload(10s, 240);
  bool has_tried = false;
  on_successor = [&](Process& successor) {
    successor.hooks.from_peer = [&](PeerId /*from*/, PeerMessage& message) {
      has_tried = has_tried || is<Piece>(message);
      return !is<Piece>(message);
    };
  };
  overload_through_the_rebuild();
  EXPECT_TRUE(has_tried);
  EXPECT_EQ(seated(rebuilt), Incarnation{2});
  replica(rebuilt).hooks = {};
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
