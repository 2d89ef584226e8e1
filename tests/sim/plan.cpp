#include "sim/plan.hpp"

#include "protocol/limits.hpp"
#include "sim/moving_attacker.hpp"
#include "sim/outages.hpp"
#include "sim/stalling_attacker.hpp"
#include "sim/warden_thief.hpp"
#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

using fakes::Random;

fakes::ClusterShape draw_shape(Random& random) {
  const u64 size = random.below(100);
  return {.seats = static_cast<Seat>(size < 82   ? 4
                                     : size < 98 ? 7
                                                 : 10),
          .replica_hosts = random.one_of<u16>({3, 3, 4}),
          .vault_hosts = random.one_of<u16>({2, 3}),
          .opening = {.accounts = random.one_of<u64>({4, 12, 12, 9000}),
                      .gateways = static_cast<u32>(random.between(2, 4)),
                      .institutions = 2,
                      .balance = 100},
          .min_handover_gap = random.one_of<Duration>({0s, 1s}),
          .segment_bits = random.one_of<u8>({4, 4, 6}),
          .checkpoint_blocks = random.one_of<u64>({2, 5, 16, 64, 4096}),
          .checkpoint_operations = random.one_of<u64>({10, 100, 300'000})};
}

std::vector<Fault> draw_faults(Random& random) {
  std::vector<Fault> faults;
  const u64 share = random.one_of<u64>({20, 50, 80});
  while (faults.empty()) {
    for (u8 kind = 0; kind <= static_cast<u8>(highest(Fault{})); ++kind) {
      if (random.percent(share)) faults.insert(faults.end(), random.between(1, 4), Fault{kind});
    }
  }
  return faults;
}

}  // namespace

Plan draw_plan(u64 seed, Sizes sizes) {
  Random random(~seed);
  Plan plan{.shape = draw_shape(random)};
  if (sizes == Sizes::with_spares) plan.shape.seats = random.one_of<Seat>({6, 6, 6, 8, 9});
  plan.wardens = {.period = Schedule::shortest_turn * plan.shape.seats * random.one_of({1, 1, 2}),
                  .origin = fakes::start_of_time,
                  .kill_first = random.percent(10),
                  .scrub_bytes_per_second = random.one_of<u64>({20'000'000, 20'000'000, 4'000'000})};
  plan.shape.max_lease = Schedule(plan.wardens, plan.shape.seats).lease();
  plan.skew = random.one_of<Duration>({0s, 50ms, limits::clock_skew});
  const auto delay = random.one_of<Duration>({200us, 2ms, 15ms});
  plan.weather = {.shortest_delay = delay / random.one_of({2, 10}), .longest_delay = delay};
  plan.job_times = {.longest_job = random.one_of<Duration>({100us, 1ms, 5ms}),
                    .slow_jobs_per_mille = random.one_of<u64>({0, 0, 2, 10})};
  plan.request_gap = random.one_of<Duration>({150ms, 400ms, 1500ms});
  plan.burst = random.one_of<u64>({1, 2, 6});
  plan.storm = random.between(3s, 20s);
  plan.fault_gap = random.one_of<Duration>({150ms, 500ms, 1500ms});
  plan.faults = draw_faults(random);
  plan.is_siege = random.percent(sizes == Sizes::with_spares ? 40 : 12);
  if (plan.is_siege) {
    plan.wardens.kill_first = false;
    plan.faults = {Fault::attack, Fault::attack, Fault::attack, Fault::force_handover};
  }
  plan.has_segment_faults = !plan.is_siege && random.percent(20);
  // Long enough for a stolen lease to end, and the attacker to move on.
  if (random.percent(plan.is_siege ? 40 : 3)) plan.storm += plan.shape.max_lease;
  draw_moving_attacker(seed, plan);
  // Most of them cut all power, which leaves other faults little time to go deep.
  if (!plan.is_siege && plan.break_ins == 0 && random.percent(30)) {
    for (const Fault fault : {Fault::fail_reads, Fault::flip_bits, Fault::old_disks}) {
      if (random.percent(60)) plan.faults.insert(plan.faults.end(), random.between(1, 6), fault);
    }
  }
  plan.has_operators = plan.break_ins == 0 && random.percent(33);
  if (Random(seed ^ 0x3e2510).percent(plan.has_operators ? 60 : 15))
    plan.shape.opening_version = first_ledger_version;
  plan.has_careless_member = !plan.is_siege && plan.break_ins == 0 && Random(seed).percent(25);
  if (plan.has_careless_member) ++plan.shape.opening.gateways;
  Random books(seed ^ 0xb00c5);
  plan.has_every_operation = books.percent(50);
  if (plan.has_careless_member && books.percent(90)) plan.shape.remembered_calls = books.below(5);
  plan.has_clock_faults = !plan.is_siege && plan.break_ins == 0 && random.percent(20);
  draw_warden_thief(seed, plan);
  if (Random doors(seed ^ 0xd0025); doors.percent(75)) {
    plan.wardens.doors = doors.one_of<u16>({1, 1, 2});
    plan.shape.door_hosts = plan.wardens.doors + 1;
  }
  draw_stalling_attacker(seed, plan);
  draw_outages(seed, plan);
  // Replicas are then often full. The first seeds keep their payments flowing through the stores' faults.
  if (seed > 300 && plan.has_segment_faults && Random(seed ^ 0xf011).percent(50))
    plan.wardens.unsafe_history_bytes = 4096;
  plan.shares_stores = plan.outages || !Random(seed ^ 0x5704e).percent(30);
  return plan;
}

Plan calm_plan(const fakes::ClusterShape& shape, Duration period) {
  Plan plan{.shape = shape, .wardens = {.period = period, .origin = fakes::start_of_time}};
  plan.shape.max_lease = Schedule(plan.wardens, shape.seats).lease();
  return plan;
}

Plan day_plan() {
  Plan plan = calm_plan({.opening = {.accounts = 12, .gateways = 4, .institutions = 2, .balance = 100},
                         .segment_bits = 12,
                         .checkpoint_blocks = 4096,
                         .checkpoint_operations = 300'000});
  plan.skew = limits::clock_skew;
  plan.request_gap = 4s;
  plan.most_transfers_per_gateway = 100'000;
  plan.storm = 24h;
  plan.fault_gap = 1min;
  plan.faults = {Fault::attack};
  plan.is_siege = true;
  plan.held_seat = 0;
  return plan;
}

std::string describe(const Plan& plan) {
  return fmt::format(
      "{} seats, rebuilt every {:g} s{}, leases of {:g} s, clocks off by {:g} s, delays to {:g} s, "
      "a checkpoint every {} blocks or {} operations, {} for {:.1f} s",
      plan.shape.seats, in_seconds(plan.wardens.period), plan.wardens.kill_first ? " (kill first)" : "",
      in_seconds(plan.shape.max_lease), in_seconds(plan.skew), in_seconds(plan.weather.longest_delay),
      plan.shape.checkpoint_blocks, plan.shape.checkpoint_operations, plan.is_siege ? "a siege" : "faults",
      in_seconds(plan.storm));
}

}  // namespace keelhold::sim
