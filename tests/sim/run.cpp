#include "sim/run.hpp"

#include "sim/audit.hpp"
#include "sim/nemesis.hpp"
#include "sim/workload.hpp"

namespace keelhold::sim {
namespace {

// How long the cluster may take over each step once the faults have ended. They are generous, because what
// is checked here is that it never gets stuck.
constexpr Duration answer_limit = 90s;
constexpr Duration rebuild_limit = 180s;
constexpr Duration history_limit = 120s;
// A transfer is awaited from when it is in the outbox.
constexpr Duration saving_time = 1s;

void expect(World& world, std::string_view what, Duration limit, const std::function<bool()>& holds) {
  constexpr Duration step = 100ms;
  Stage& stage = world.stage;
  for (const Time deadline = stage.now() + limit; !stage.failure() && !holds(); stage.run_for(step)) {
    if (stage.now() < deadline) continue;
    stage.fail("no progress: {} after {:g} s{}", what, in_seconds(limit), world.describe_seats());
  }
}

void await_answers(World& world) {
  const Time asked_by = world.stage.now() + saving_time;
  expect(world, "a request is unanswered", answer_limit, [&] {
    return std::ranges::all_of(world.members,
                               [&](const auto& member) { return member->is_answered(asked_by); });
  });
}

void await_rebuilds(World& world, const Roster& before) {
  expect(world, "a seat is not rebuilt", rebuild_limit, [&] {
    return std::ranges::all_of(world.seats, [&](const auto& seat) {
      return world.stage.watch.seated(seat->seat()) > before[seat->seat()] && seat->is_voting() &&
             std::ranges::none_of(seat->rooms(), [](const auto& room) { return room.disk().spoiled; });
    });
  });
}

void audit(World& world) {
  Stage& stage = world.stage;
  if (stage.failure()) return;
  const auto journal = read_journal(stage, history_limit);
  if (!journal) return stage.fail("{}{}", journal.error().message, world.describe_seats());
  if (const auto checked = check_record(world.plan.shape.opening, world.record, *journal); !checked) {
    return stage.fail("{}", checked.error().message);
  }
  expect(world, "a vault lacks a sealed segment", history_limit, [&] {
    return std::ranges::all_of(
        world.seats, [&](const auto& seat) { return holds_history(stage.cluster(), *seat, *journal); });
  });
  stage.count("segments sealed", journal->size() / stage.cluster().segment_entries());
  stage.count("handovers", stage.watch.newest()->epoch.value);
  if (world.record.verdicts.empty() || world.record.reads.empty()) stage.fail("the run exercised nothing");
}

}  // namespace

RunResult run_seed(u64 seed, Verbosity verbosity) {
  World world(seed, draw_plan(seed), verbosity);
  Stage& stage = world.stage;
  stage.note("seed {}: {}", seed, describe(world.plan));
  Workload workload(world);
  Nemesis nemesis(world);
  while (!stage.failure() && stage.now() < world.storm_ends) stage.run_for(world.storm_ends - stage.now());

  nemesis.calm();
  Roster before;
  for (Seat seat = 0; seat < world.seats.size(); ++seat) before.push_back(stage.watch.seated(seat));
  workload.ease_off();
  await_answers(world);
  nemesis.end_attacks();
  await_rebuilds(world, before);

  workload.finish();
  await_answers(world);
  audit(world);

  stage.count("simulated seconds", static_cast<u64>(in_seconds(stage.scheduler.elapsed())));
  stage.count("messages", stage.network.messages_sent());
  return {stage.failure(), stage.network.trace(), stage.counts()};
}

}  // namespace keelhold::sim
