#include "scenario/moving_attacker.hpp"

#include "protocol/limits.hpp"

namespace keelhold::sim {

void MovingAttacker::TearDown() {
  for (const Identity& key : stolen_) {
    if (Process* process = process_of(key)) process->hooks = {};
  }
  Scenario::TearDown();
}

void MovingAttacker::begin_with_fresh_seat_zero() {
  begin(calm_plan({.opening = {.accounts = 4, .gateways = 4, .institutions = 2, .balance = 1000},
                   .checkpoint_blocks = 4096,
                   .checkpoint_operations = 300'000},
                  period()));
  stage().network.lets_through = [this](const FakeNode& from, const FakeNode& to,
                                        const PeerMessage& message) {
    return !delivers || delivers(from.lease(), to.lease(), message);
  };
  ASSERT_TRUE(until([&] { return seated(0) == Incarnation{2} && machines(0).is_voting(); }, period()));
}

void MovingAttacker::run_until_turn_is_near(Duration before) {
  pass(machines(0).warden()->status().next_turn - stage().now() - before);
  ASSERT_EQ(seated(3), Incarnation{2});
}

Identity MovingAttacker::break_into(Seat seat) {
  if (stolen_.empty()) first_break_in_ = stage().now();
  const SeatMachines::Room room = machines(seat).incumbent().value();
  EXPECT_TRUE(world().admit_fault(seat, room.process()->lease().terms.expires + limits::clock_skew))
      << "that would be more than f faults";
  room.disk().spoiled = true;
  return stolen_.emplace_back(take_over(seat).identity());
}

Process* MovingAttacker::process_of(const Identity& stolen) {
  for (const SeatMachines::Room& room : machines(stolen.seat()).rooms()) {
    if (room.process() != nullptr && room.process()->lease() == stolen.lease) return room.process();
  }
  return nullptr;
}

void MovingAttacker::broadcast(const Identity& stolen, const PeerMessage& message) {
  Process* process = process_of(stolen);
  ASSERT_NE(process, nullptr) << "the script has outlasted the attacker's process";
  process->node().send(process->node().peers(), message);
}

void MovingAttacker::wait_out_window() {
  const Warden& warden = *machines(0).warden();
  while (!warden.window_of_vulnerability().has_passed(stage().now() - first_break_in_)) pass(100ms);
  EXPECT_LT(stage().now() - first_break_in_, lease() + 30s) << "the window is much longer than a lease";
  ASSERT_TRUE(warden.status().kept.empty());
  ASSERT_EQ(stage().failure(), std::nullopt);
}

u64 MovingAttacker::confine(GatewayId gateway, std::function<bool(Site)> may_reach) {
  const Site own = world().members[gateway]->site();
  const u64 cut = stage().add_cut([own, may_reach = std::move(may_reach)](Site from, Site to) {
    return (from == own && !may_reach(to)) || (to == own && !may_reach(from));
  });
  stage().network.reset_links(
      [own](const FakeNode& one, const FakeNode& other) { return one.site() == own || other.site() == own; });
  return cut;
}

u64 MovingAttacker::confine(GatewayId gateway, Seat seat) {
  return confine(gateway, [seat](Site site) { return seat_of(site) == seat; });
}

void MovingAttacker::pay_all_of_account_zero(GatewayId gateway, AccountId payee) {
  world().members[gateway]->pay(std::array{Payment{.debit = 0, .credit = payee, .amount = 1000}});
}

bool MovingAttacker::has_verdict(GatewayId gateway) {
  return std::ranges::count(world().record.answers, gateway, &SeenAnswer::gateway) > 0;
}

bool MovingAttacker::until(const std::function<bool()>& holds, Duration limit) {
  return stage().scheduler.run_until(holds, limit);
}

}  // namespace keelhold::sim
