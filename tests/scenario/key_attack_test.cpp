// Stolen and retired keys, and attacks on what the cluster remembers.

#include "protocol/limits.hpp"
#include "scenario/attacks.hpp"
#include "sim/audit.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

TEST_F(Attacks, RetiredKeysOfEverySeatAnswerAGatewayThatSlept) {
  begin(4, 8s);
  const Time stolen_at = stage().now();
  std::vector<Identity> retired;
  for (Seat seat = 0; seat < 4; ++seat) retired.push_back(replica(seat).identity());
  member().crash();
  stage().run_for(lease() + limits::clock_skew);
  member().boot();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));

  Process& door = take_over(find_door());
  int forgeries = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* answer = std::get_if<Answer>(&message)) {
      falsify(answer->result);
      forge(*answer, stage().cluster(), retired);
      // Nothing but the leases is wrong with it.
      forgeries += Trust(stage().cluster()).verify(*answer, stolen_at) ? 1 : 0;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(forgeries, 0);
}

TEST_F(Attacks, KeysOfOneSeatAfterAnotherTellALaggardOfABlockThatNeverWas) {
  begin();
  constexpr Seat laggard = 3;
  drop([](Seat /*from*/, Seat to, const PeerMessage& /*message*/) { return to == laggard; });
  pay();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  const ReplicaReport before = report(laggard);
  ASSERT_LT(before.executed, report(1).executed);

  const auto lie_as = [&](Seat seat, Duration lease_left) {
    const PeerId link = ~PeerId{0} - seat;
    const Time granted = stage().now() + lease_left - lease();
    Replica& victim = *replica(laggard).replica();
    victim.on_peer_up(link, stage().keys.identity(seat, Role::replica, seated(seat), granted).lease);
    victim.on_peer_message(link, Blocks{{Block{before.epoch, before.executed + 1}}});
    victim.on_peer_down(link);
    replica(laggard).runtime().wake();
    stage().run_for(200ms);
  };
  // One seat's lease is live at a time. What was said under it stays in the laggard's memory.
  lie_as(0, 100ms);
  lie_as(1, 1s);
  lie_as(2, -1ms);
  EXPECT_EQ(report(laggard).executed, before.executed);
  heal();
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return report(laggard).journal_size == report(1).journal_size; }));
}

TEST_F(Attacks, EverythingIsOffForLongerThanALeaseAndOneSeatDeniesWhatItSaw) {
  begin(4, 60s);
  // Only seats 2 and 3 learn that the payment is decided, which is enough for it to be saved.
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to < 2 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  const Call call = stage().keys.call(other_gateway, {MakeTransfer{1, 0, 5}});
  world().record.note_sent(call, stage().now());
  const CallResult saved = ask_as_other_gateway(2, {{call}}).calls.at(0);
  world().record.answers.push_back(
      {other_gateway, {call.book, call.key}, {call.operations}, stage().now(), {PayStatus::decided, saved}});
  restart({0, 1, 2, 3}, lease() + 10s);
  heal();

  ASSERT_TRUE(eventually([&] { return machines(3).incumbent()->process() != nullptr; }));
  Process& liar = take_over(3);
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (is<Attestation>(message) || is<Blocks>(message)) return;
    if (const auto* change = as<SignedViewChange>(message)) {
      message =
          OrderingMessage(SignedViewChange{{change->change.epoch, change->change.view}, change->endorsement});
      sign_again(message, stage().cluster(), liar.identity());
    }
    liar.node().send_to(peer, message);
  };
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, AStolenWardenGainsLittleByFetchingUnderEverNewKeys) {
  begin();
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  PeerId link = ~PeerId{0};
  const auto pieces_served = [&](bool changes_key) {
    int pieces = 0;
    stage().on_send = [&](const FakeNode&, const PeerMessage& message) {
      pieces += is<Piece>(message) ? 1 : 0;
    };
    const Time began = stage().now();
    for (int round = 0; round < 100; ++round) {
      Replica& victim = *replica(1).replica();
      const Time granted = changes_key ? stage().now() : began;
      victim.on_peer_up(--link, stage().keys.identity(3, Role::replica, seated(3), granted).lease);
      for (int count = 0; count < 4; ++count) victim.on_peer_message(link, FetchPiece{checkpoint, 0});
      replica(1).runtime().wake();
      stage().run_for(5ms);
      victim.on_peer_down(link);
    }
    stage().on_send = nullptr;
    stage().run_for(15s);
    return pieces;
  };
  const int under_one_key = pieces_served(false);
  EXPECT_GT(under_one_key, 0);
  EXPECT_LT(pieces_served(true), 5 * under_one_key);
}

TEST_F(Attacks, TheStoresAreEmptiedOneAfterAnother) {
  begin();
  member().pay(std::vector(100, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(settles());
  const std::vector<Entry> journal = read_journal(stage(), 10s).value();
  ASSERT_TRUE(eventually([&] { return report(0).archive.safe_below == report(0).archive.sealed; }));
  for (Seat seat = 0; seat < 8; ++seat) {
    SeatMachines& victim = machines(seat % 4);
    for (const SeatMachines::Room& room : victim.rooms()) {
      if (room.host->role() == Role::vault) room.host->crash(room.bay, "its host was broken into");
    }
    victim.store().wipe();
    ASSERT_FALSE(holds_history(stage().cluster(), victim.store(), journal));
    ASSERT_TRUE(eventually([&] { return holds_history(stage().cluster(), victim.store(), journal); }));
  }
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
