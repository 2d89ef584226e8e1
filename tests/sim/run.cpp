#include "sim/run.hpp"

#include "sim/audit.hpp"
#include "sim/clock_faults.hpp"
#include "sim/gateway_faults.hpp"
#include "sim/lost_seats.hpp"
#include "sim/moving_attacker.hpp"
#include "sim/nemesis.hpp"
#include "sim/operators.hpp"
#include "sim/outages.hpp"
#include "sim/recovery_drills.hpp"
#include "sim/renewal.hpp"
#include "sim/restores.hpp"
#include "sim/seat_stores.hpp"
#include "sim/segment_faults.hpp"
#include "sim/siege_watch.hpp"
#include "sim/slow_syncs.hpp"
#include "sim/stalling_attacker.hpp"
#include "sim/warden_thief.hpp"
#include "sim/wipe_watch.hpp"
#include "sim/workload.hpp"

namespace keelhold::sim {
namespace {

// How long the cluster may take over each step once the faults have ended. They are generous, because what
// is checked here is that it never gets stuck.
constexpr Duration answer_limit = 90s;
constexpr Duration rebuild_limit = 180s;
constexpr Duration history_limit = 120s;
constexpr Duration siege_wait_limit = 5s;
constexpr Duration promised_rebuild_gap = 20min;
constexpr Duration operators_look = 3s;
constexpr Duration step = 100ms;

// If the limit passes, `is_known_bug` may begin it again, once.
void expect(World& world, std::string_view what, Duration limit, const std::function<bool()>& holds,
            std::function<bool()> is_known_bug = {}) {
  Stage& stage = world.stage;
  for (Time deadline = stage.now() + limit; !stage.failure() && !holds(); stage.run_for(step)) {
    if (stage.now() < deadline) continue;
    if (is_known_bug && std::exchange(is_known_bug, nullptr)()) {
      deadline = stage.now() + limit;
      continue;
    }
    stage.fail("no progress: {} after {:g} s{}", what, in_seconds(limit), world.describe_seats());
  }
}

bool is_answered(const World& world, Time asked_by) {
  return std::ranges::all_of(world.members,
                             [&](const auto& member) { return member->is_answered(asked_by); });
}

// Promise 4. Only a day's run lasts long enough to break it.
class RebuildWatch {
 public:
  explicit RebuildWatch(Stage& stage) : stage_(stage), seated_(stage.cluster().seats(), {{}, stage.now()}) {}

  void check() {
    for (Seat seat = 0; seat < seated_.size(); ++seat) {
      auto& [incarnation, since] = seated_[seat];
      if (std::exchange(incarnation, stage_.watch.seated(seat)) != stage_.watch.seated(seat))
        since = stage_.now();
      if (stage_.now() - since > promised_rebuild_gap) stage_.fail("seat {} was not rebuilt in time", seat);
    }
  }

 private:
  Stage& stage_;
  std::vector<std::pair<Incarnation, Time>> seated_;
};

void weather_storm(World& world, SiegeWatch& siege) {
  Stage& stage = world.stage;
  RebuildWatch rebuilds(stage);
  while (!stage.failure() && stage.now() < world.storm_ends) {
    stage.run_for(step);
    if (world.plan.is_siege) rebuilds.check();
    siege.check();
    const Time overdue = stage.now() - siege_wait_limit;
    if (!world.plan.is_siege || overdue < start_of_time || is_answered(world, overdue)) continue;
    stage.fail("stalled by at most f faulty seats for {:g} s{}", in_seconds(siege_wait_limit),
               world.describe_seats());
  }
}

void await_answers(World& world) {
  const Time asked_by = world.stage.now();
  expect(world, "a request is unanswered", answer_limit, [&] { return is_answered(world, asked_by); });
}

void await_rebuilds(World& world, const Roster& before) {
  // On the default schedule a seat's turn may be further off than the usual limit.
  const Duration limit = world.plan.wardens.period < rebuild_limit ? rebuild_limit : promised_rebuild_gap;
  expect(world, "a seat is not rebuilt", limit, [&] {
    return std::ranges::all_of(world.seats, [&](const auto& seat) {
      return world.stage.watch.seated(seat->seat()) > before[seat->seat()] && seat->is_voting() &&
             std::ranges::none_of(seat->rooms(), [](const auto& room) { return room.disk().spoiled; });
    });
  });
}

// A new vault in the attacker's hands may refuse to serve. That fault ends only with its lease.
Time end_of_hostile_vaults(const World& world) {
  Time end = world.stage.now();
  for (const auto& seat : world.seats) {
    for (const SeatMachines::Room& room : seat->rooms()) {
      const Lease& lease = *room.disk().last_lease;
      if (lease.terms.role == Role::vault && room.process() != nullptr && world.stage.watch.is_stolen(lease))
        end = std::max(end, lease.terms.expires);
    }
  }
  return end;
}

void await_renewal(World& world, Renewal& renewal, Duration limit) {
  Stage& stage = world.stage;
  for (const Time deadline = end_of_hostile_vaults(world) + limit; !stage.failure(); stage.run_for(step)) {
    const std::optional<std::string> missing = renewal.missing();
    if (!missing) return;
    if (stage.now() >= deadline)
      stage.fail("late rebuild: {} after {:g} s{}", *missing, in_seconds(limit), world.describe_seats());
  }
}

// As the runbook says under seats_awaited. With every seat back and sound, or a blocking set sure, nobody may need the
// word.
void give_the_word_when_asked(World& world) {
  world.stage.scheduler.after(operators_look, [&world] {
    give_the_word_when_asked(world);
    if (std::ranges::none_of(world.seats, &SeatMachines::awaits_seats)) return;
    const auto is_out = [&](const auto& seat) {
      return world.is_faulty(seat->seat()) || seat->lacks_copies();
    };
    const auto is_sure = [&](const auto& seat) {
      return !is_out(seat) && seat->is_voting() &&
             seat->incumbent().value().process()->replica()->report().disk.is_sure.value;
    };
    if (std::ranges::none_of(world.seats, is_out) ||
        std::cmp_greater_equal(std::ranges::count_if(world.seats, is_sure), world.stage.cluster().blocking_set()))
      return;
    for (const auto& seat : world.seats) seat->confirm_disks_if_asked();
  });
}

void audit(World& world, const Operators& operators, const RecoveryDrills& drills) {
  Stage& stage = world.stage;
  if (stage.failure()) return;
  const auto journal = read_journal(stage, history_limit);
  if (!journal) return stage.fail("{}{}", journal.error().message, world.describe_seats());
  if (const auto checked = check_record(world.plan.shape.opening, world.record, *journal); !checked) {
    return stage.fail("{}", checked.error().message);
  }
  if (const auto checked = check_operator_record(operators.record(), *journal); !checked) {
    return stage.fail("{}", checked.error().message);
  }
  if (const auto checked = check_house_record(world.plan.shape.opening, operators.house_record(), *journal);
      !checked) {
    return stage.fail("{}", checked.error().message);
  }
  if (const auto checked = drills.check(*journal); !checked) return stage.fail("{}", checked.error().message);
  expect(world, "a store lacks a sealed segment", history_limit, [&] {
    return std::ranges::all_of(world.seats, [&](const auto& seat) {
      return std::ranges::all_of(stores_of(*seat), [&](MemoryFiles* store) {
        return holds_history(stage.cluster(), *store, *journal);
      });
    });
  });
  for (const Entry& entry : *journal) {
    if (entry.verdict == Verdict::ok) stage.count(fmt::format("entries: {}", to_string(entry.type())));
    if (entry.verdict != Verdict::ok) stage.count(fmt::format("declines: {}", to_string(entry.verdict)));
  }
  stage.count("segments sealed", journal->size() / stage.cluster().segment_entries());
  stage.count("handovers", stage.watch.newest()->epoch.value - stage.watch.newest()->era);
  stage.count("eras begun", stage.watch.newest()->era);
  if (world.record.answers.empty() || world.record.reads.empty()) stage.fail("the run exercised nothing");
}

RunResult run_plan(u64 seed, const Plan& plan, Verbosity verbosity) {
  World world(seed, plan, verbosity);
  Stage& stage = world.stage;
  stage.note("seed {}: {}", seed, describe(world.plan));
  Workload workload(world);
  Nemesis nemesis(world);
  MovingAttacker mover(world);
  SegmentWatch segments(world);
  SegmentFaults segment_faults(world);
  const WipeWatch wipes(world);
  SlowSyncs slow_syncs(world);
  Operators operators(world);
  if (plan.has_operators) operators.begin();
  operators.let_root_delegate();
  GatewayFaults careless(world);
  ClockFaults clock_faults(world);
  RecoveryDrills drills(world, nemesis.disks(), seed);
  WardenThief thief(world);
  Outages outages(world, nemesis.disks());
  StallingAttacker staller(world);
  LostSeats lost(world);
  SiegeWatch siege(world);
  weather_storm(world, siege);

  siege.end();
  lost.calm();
  staller.calm();
  outages.calm();
  thief.calm();
  nemesis.calm();
  segment_faults.calm();
  clock_faults.calm();
  mover.withdraw();
  slow_syncs.calm();
  operators.calm();
  give_the_word_when_asked(world);
  Roster before;
  for (Seat seat = 0; seat < world.seats.size(); ++seat) before.push_back(stage.watch.seated(seat));
  Renewal renewal(world);
  workload.ease_off();
  const Time calm_since = stage.now();
  expect(
      world, "a request is unanswered", answer_limit + outages.grace(),
      [&] { return is_answered(world, calm_since); }, [&] { return outages.end_known_stall(); });
  nemesis.end_attacks();
  // A process's time stays ahead for this long after its machine's clock has been set right.
  const Duration slewing = plan.has_clock_faults ? 2 * limits::clock_skew * limits::clock_slew : 0s;
  await_renewal(world, renewal, slewing + plan.shape.max_lease + outages.grace());
  await_rebuilds(world, before);
  expect(world, "a store is not whole", rebuild_limit, [&] { return segment_faults.has_healed(); });
  expect(world, "a seat is not whole after wrong clocks", rebuild_limit,
         [&] { return clock_faults.has_healed(); });
  expect(world, "a seat is not whole after a stolen warden", rebuild_limit,
         [&] { return thief.has_healed(); });
  expect(world, "a gateway of the careless member lacks an answer", answer_limit,
         [&] { return careless.has_healed(); });
  operators.finish();
  workload.finish();
  await_answers(world);
  audit(world, operators, drills);

  stage.count("simulated seconds", static_cast<u64>(in_seconds(stage.scheduler.elapsed())));
  stage.count("messages", stage.network.messages_sent());
  return {stage.failure(), stage.network.trace(), stage.counts()};
}

}  // namespace

RunResult run_seed(u64 seed, Verbosity verbosity, Sizes sizes) {
  return run_plan(seed, draw_plan(seed, sizes), verbosity);
}

RunResult run_restores(u64 seed, Verbosity verbosity, Sizes sizes) {
  World world(seed, draw_restores_plan(seed, sizes), verbosity);
  Stage& stage = world.stage;
  stage.note("seed {}: {}", seed, describe(world.plan));
  Workload workload(world);
  Nemesis nemesis(world);
  const WipeWatch wipes(world);
  Restores restores(world);
  stage.run_for(world.plan.storm);

  restores.calm();
  nemesis.calm();
  workload.finish();
  const Time calm_since = stage.now();
  const auto serves = [&] { return is_answered(world, calm_since); };
  while (!stage.failure() && !serves() && stage.now() < calm_since + answer_limit) stage.run_for(step);
  if (!stage.failure() && !serves() && restores.has_exceeded_f()) {
    expect(world, "no alarm names a step", answer_limit, [&] { return restores.is_recovery_asked_for(); });
    restores.recover();
  } else {
    expect(world, "a request is unanswered", step, serves);
    expect(world, "a seat does not vote again", rebuild_limit,
           [&] { return std::ranges::all_of(world.seats, &SeatMachines::is_voting); });
    // An entry that executes meanwhile can reach a feed, and so the record.
    auto journal = read_journal(stage, history_limit);
    while (journal && journal->size() < stage.watch.newest()->journal_size)
      journal = read_journal(stage, history_limit);
    const auto checked = journal.and_then([&](const std::vector<Entry>& entries) {
      return check_record(world.plan.shape.opening, world.record, entries);
    });
    if (!checked) stage.fail("{}{}", checked.error().message, world.describe_seats());
  }
  return {stage.failure(), stage.network.trace(), stage.counts()};
}

RunResult run_fresh_hosts(u64 seed, Verbosity verbosity, Sizes sizes) {
  Plan plan = draw_plan(seed, sizes);
  plan.wardens.fresh_hosts = true;
  plan.shape.replica_hosts = 4;
  if (plan.wardens.doors > 0) plan.shape.door_hosts = plan.wardens.doors + 2;
  return run_plan(seed, plan, verbosity);
}

RunResult run_day(u64 seed) {
  const Plan plan = day_plan();
  RunResult result = run_plan(seed, plan, Verbosity::quiet);
  const auto periods = static_cast<u64>(plan.storm / plan.wardens.period);
  if (!result.failure && result.counts["holds renewed"] + 1 < periods)
    result.failure = "the attacker did not keep its hold";
  return result;
}

}  // namespace keelhold::sim
