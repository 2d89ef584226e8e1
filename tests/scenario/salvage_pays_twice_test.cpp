// `recover` after a view change in which a locked block gave way, and its payment was replaced.

#include "consensus/cut.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

// The real protocol throughout, and no key is stolen. Only seat 3 locks a block that pays key 1. The next
// view decides another, which cancels that key, and the gateway pays by key 2. Then seats 0 and 1 are lost.
class VoidAndReplaced : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(stage().keys.read_request(1, {ReadMember{}})), "ok");
    stage().run_for(50ms);
    height = last_header().height + 1;
    // A block's lanes are executed from this seat on.
    const auto first = static_cast<Seat>(height.value % 4 % 3);
    drop([](Seat, Seat to, const PeerMessage& message) {
      const auto* prepare = as<Prepare>(message);
      return to != 3 && prepare != nullptr && prepare->ballot.view == View{};
    });
    const GatewayRequest payment = order(1, 500);
    submit((first + 1) % 3, TestCluster::gateway_key(1), payment);
    stage().run_for(10ms);
    drop([](Seat from, Seat to, const PeerMessage&) { return from == 3 || to == 3; });
    submit(first, TestCluster::gateway_key(1), call(1, CancelKey{}));
    stage().run_for(10ms);
    log = numbered_name(log_prefix, list_numbered(disk(), log_prefix).value().back());
    hole_begins = log_end();
    ASSERT_TRUE(eventually([&] { return result_of(payment).has_value(); }));
    ASSERT_EQ(outcome_of(payment), "known") << "key 1 is cancelled";
    stage().run_for(50ms);
    hole_ends = log_end();
    ASSERT_EQ(settle_at_seat_0(order(2, 500)), "ok");
    stage().run_for(50ms);
    cut_all_power();
    ASSERT_EQ(received({0, 1, 2}).value(), 500U);
  }

  fakes::MemoryFiles& disk() { return machines(2).incumbent()->disk().files; }

  u64 log_end() {
    const Bytes& bytes = *disk().peek(log);
    return bytes.rend() - std::find_if(bytes.rbegin(), bytes.rend(), [](u8 byte) { return byte != 0; });
  }

  void make_hole() {
    Bytes bytes = *disk().peek(log);
    ASSERT_LT(hole_ends - hole_begins, 12 * kib)
        << "three sectors, since the new view locks a whole pipeline again";
    std::fill(&bytes[hole_begins], &bytes[hole_ends], 0);
    disk().put(log, bytes);
  }

  Expected<Amount> received(std::initializer_list<Seat> seats, std::optional<Seat> trusted = {}) {
    return salvage_from(disks_of(seats), trusted).map([](const Salvaged& salvaged) {
      return salvaged.ledger.state().accounts()[3].balance - 1000;
    });
  }

  void expect_refused_or_paid_once() {
    const auto paid = received({2, 3});
    EXPECT_LE(paid.value_or(0), 500U) << "one payment of 500 was made twice";
  }

  Height height;
  std::string log;
  u64 hole_begins = 0;
  u64 hole_ends = 0;
};

TEST_F(VoidAndReplaced, ControlIntactLogsDoNotPayTwice) {
  expect_refused_or_paid_once();
  EXPECT_EQ(received({2, 3}, 2).value(), 500U);
}

TEST_F(VoidAndReplaced, AHoleInAnHonestLogDoesNotPayTwice) {
  make_hole();
  expect_refused_or_paid_once();
}

TEST_F(VoidAndReplaced, ASeatThatLeavesABlockOutOfItsLogDoesNotPayTwice) {
  const Remains own = read_remains(stage().cluster(), disks_of({2})).value();
  FrameBuilder frame(1, 0);
  frame.add(LogStart{stage().cluster().id(), 2, Incarnation{1}});
  for (const auto& [digest, batch] : own.batches) frame.add(OrderingRecord{batch});
  for (const auto& [at, held] : own.locks) {
    if (at != height) frame.add(OrderingRecord{held.lock});
  }
  for (const u64 number : list_numbered(disk(), log_prefix).value_or(std::vector<u64>{}))
    ASSERT_TRUE(disk().remove(numbered_name(log_prefix, number)));
  ASSERT_TRUE(write_atomically(disk(), log, frame.finish()));
  if (const auto salvaged = salvage_from(disks_of({2, 3})))
    EXPECT_THAT(salvaged->descent.flaws, testing::IsEmpty()) << "set-up: both logs pass for intact";
  expect_refused_or_paid_once();
}

// Both seats are honest and intact, so `recover`'s question, which was "not broken into", fits either.
TEST_F(VoidAndReplaced, TrustingTheHonestSeatWithTheOlderLockDoesNotUndoWhatTheOtherExecuted) {
  const auto refused = salvage_from(disks_of({2, 3}), 3);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("seats {2} have executed another"));
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({2, 3}), 2)));
}

// Its word for the later block says nothing of the one that its log has lost.
TEST_F(VoidAndReplaced, TrustingTheSeatWithTheHoleDoesNotPayTwice) {
  make_hole();
  const Salvaged salvaged = salvage_from(disks_of({2, 3}), 2).value();
  EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, 1500U);
  EXPECT_EQ(std::ranges::count(salvaged.left_out.calls, KeyDigest{2}, &Call::key), 1);
}

}  // namespace
}  // namespace keelhold::sim
