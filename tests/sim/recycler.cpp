#include "sim/recycler.hpp"

#include "sim/seat_machines.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration ask_beat = 1s;
constexpr Duration answer_beat = 20ms;
constexpr Duration answer_limit = 5s;

}  // namespace

Recycler::Recycler(Stage& stage, SeatMachines& seat) : stage_(stage), seat_(seat) {
  after(ask_beat, [this] { ask(); });
}

void Recycler::kill() {
  ++kills_;
  report_ = {};
  after(ask_beat, [this] { ask(); });
}

void Recycler::after(Duration delay, std::function<void()> step) {
  stage_.scheduler.after(delay, [this, kills = kills_, step = std::move(step)] {
    if (kills == kills_) step();
  });
}

void Recycler::ask() {
  if (seat_.warden() == nullptr) return after(ask_beat, [this] { ask(); });
  seat_.warden()->on_recycler_report(over_the_wire(report_));
  await_answer(seat_.warden_starts(), stage_.now() + answer_limit);
}

void Recycler::await_answer(u64 warden, Time deadline) {
  if (seat_.warden() == nullptr || warden != seat_.warden_starts() || stage_.now() > deadline)
    return after(ask_beat, [this] { ask(); });
  if (!seat_.warden_runtime()->running() || !seat_.warden()->has_answer_for_recycler())
    return after(answer_beat, [=, this] { await_answer(warden, deadline); });
  report_ = {};
  const std::optional<HostId> host = seat_.warden()->status().recycling.value.to_replace;
  if (!host) return after(ask_beat, [this] { ask(); });
  after(stage_.random().between(1ms, max_step), [=, this] { destroy(*host); });
}

void Recycler::destroy(HostId host) {
  Host& machine = *seat_.hosts().at(host);
  for (const auto& other : seat_.hosts()) {
    if (other.get() != &machine && other->is_destroyed())
      stage_.fail("seat {} has two hosts destroyed at once", seat_.seat());
  }
  for (Bay bay = 0; bay < machine.bays(); ++bay) {
    // Junk that a thief of a warden's key has put there since has no lease.
    const bool may_have_junk = stage_.counts().contains("wardens stolen");
    const bool has_disk =
        machine.role() == Role::replica &&
        (machine.disk(bay).last_lease || (!may_have_junk && !machine.disk(bay).files.names().empty()));
    if (has_disk || machine.aside() || machine.process(bay) != nullptr)
      stage_.fail("host {}/{} is destroyed with a disk or a process", seat_.seat(), host);
  }
  stage_.note("host {}/{} is destroyed", seat_.seat(), host);
  machine.destroy();
  after(stage_.random().between(1ms, max_step), [=, this] { make(host); });
  if (on_destroyed) on_destroyed(host);
}

void Recycler::make(HostId host) {
  const auto key = stage_.random().bytes<32>();
  const bool fails = stage_.random().percent(failure_percent);
  if (!fails || stage_.random().percent(50)) seat_.hosts().at(host)->make_anew(key);
  if (fails) {
    report_.trouble = "the program failed";
  } else {
    report_.made = {host, key};
    stage_.count("hosts replaced");
  }
  ask();
}

}  // namespace keelhold::sim
