#include "host/agent.hpp"

#include <utility>

#include "base/overloaded.hpp"
#include "protocol/clock_refusal.hpp"
#include "protocol/limits.hpp"
#include "protocol/trace.hpp"

namespace keelhold {
namespace {

constexpr Duration busy_beat = 100ms;
constexpr Duration idle_beat = 500ms;
static_assert(idle_beat <= OwnPauses::beat);
// A process that outlasts its kill by this long is stuck in the kernel, as on a disk that hangs.
constexpr Duration dying_patience = 10s;
// So many of a process's changes of state are reported at once. Later ones wait for the beat, or a process
// that kept changing could flood the warden through its agent.
constexpr u32 prompt_changes = 16;

// Reports are passed on to the warden, in a message of limited size.
void drop_oversized_counts(DoorReport& report) {
  if (report.waits.counts.size() > WaitHistogram::buckets) report.waits = {};
  for (StageTotals* totals : {&report.stages, &report.slowest_stages}) {
    if (totals->microseconds.size() > stage_count) *totals = {};
  }
  if (report.flooders.size() > max_flooders) report.flooders = {};
}

void drop_oversized_counts(ReplicaReport& report) {
  // A later release's replica may count more kinds than this agent knows.
  constexpr std::size_t max_kinds = 64;
  drop_oversized_counts(report.door);
  if (report.disk.witnesses.size() > WitnessLimits::max_witnesses) report.disk.witnesses = {};
  const Observations& seen = report.observations;
  if (std::max(seen.peers.size(), seen.links.size()) > limits::seats) report.observations = {};
  for (std::vector<u64>* counts : {&report.leader_changes, &report.ledger.entries}) {
    if (counts->size() > max_kinds) *counts = {};
  }
}

}  // namespace

Agent::Agent(Bay bays, Runtime& runtime, Machine& machine)
    : bay_count_(bays), runtime_(runtime), machine_(machine), pauses_(runtime.now()) {
  for (Bay bay = 0; bay < bays; ++bay) {
    if (!machine.is_empty(bay)) look_into(bay);
  }
}

void Agent::look_into(Bay bay) {
  bays_[bay].empty = machine_.is_empty(bay);
  std::ignore = look_for_fork(bay);  // it is asked again before the disk is used
}

Expected<> Agent::look_for_fork(Bay bay) {
  return machine_.has_fork_notice(bay).map([&](bool is_there) { bays_[bay].forked = is_there; });
}

void Agent::look_for_set_aside() {
  const Expected<bool> found = machine_.has_set_aside();
  if (found) has_set_aside_ = *found;
  if (!std::exchange(is_blind_, !found) && !found)
    runtime_.warn("a disk may be set aside here: {}", found.error().message);
}

void Agent::on_new_warden() {
  for (auto& [bay, state] : bays_) {
    state.serial = state.crashed_serial = 0;
    state.pending = BayOrder{bay, 0, Kill{}};
  }
}

void Agent::on_warden_message(const ToAgent& message) {
  std::visit(Overloaded{[&](const BayOrder& order) { on_order(order); },
                        [&](const Relay& relay) { on_relay(relay); },
                        [&](const WardenRecord& record) { on_record(record); },
                        [&](const AskState& /*ask*/) { news_ = is_asked_for_state_ = true; },
                        [&](const SignedAddressList& addresses) { machine_.allow(addresses); }},
             message);
}

void Agent::on_order(const BayOrder& order) {
  if (order.bay >= bay_count_) return;
  BayState& state = bays_[order.bay];
  if (order.serial <= state.serial) return;
  state.serial = order.serial;
  state.pending = order;
  news_ = true;
}

void Agent::on_relay(const Relay& relay) {
  Process* process = process_in(relay.bay);
  if (process == nullptr || process->serial != relay.serial) return;
  if (const auto* grant = std::get_if<Grant>(&relay.message)) {
    if (process->report.granted || process->report.key != grant->lease.terms.key) return;
    // The lease was signed after the process began, and before now. If this host's clock says otherwise, it
    // would end the lease at the wrong time, and the process would misdate blocks.
    const Time starts = grant->lease.terms.starts;
    if (starts < process->began - 2 * limits::clock_skew || starts > runtime_.now() + 2 * limits::clock_skew)
      return kill(relay.bay, bays_[relay.bay], clock_refusal);
    process->report.granted = true;
    process->heard = runtime_.now();
    process->deadline = grant->lease.terms.expires;
  } else {
    if (!process->report.granted || std::holds_alternative<FinalCopy>(relay.message)) return;
    if (const auto* drain = std::get_if<Drain>(&relay.message)) process->report.draining = drain->within > 0s;
  }
  machine_.tell(relay.bay, relay.message);
  // With its grant this process may vote, so no later one must be told.
  if (std::holds_alternative<Grant>(relay.message)) {
    if (const auto outline = std::exchange(bays_[relay.bay].final_copy, std::nullopt))
      machine_.tell(relay.bay, FinalCopy{*outline});
  }
  news_ = true;
}

void Agent::on_record(const WardenRecord& record) {
  // A warden that could name a later term would keep its successor from ever saving a state.
  if (record.term != machine_.warden_term()) return;
  const WardenRecord latest = unsaved_records_.empty() ? machine_.saved_record() : unsaved_records_.back();
  if (record.term == latest.term && record.generation <= latest.generation) return;
  // A record can be large, so only the latest waits behind a slow disk.
  if (unsaved_records_.size() > 1) unsaved_records_.pop_back();
  unsaved_records_.push_back(record);
  if (unsaved_records_.size() == 1) machine_.save_record(record);
}

void Agent::on_record_saved(const Expected<>& outcome) {
  unsaved_records_.pop_front();
  if (!unsaved_records_.empty()) machine_.save_record(unsaved_records_.front());
  if (!outcome) runtime_.warn("cannot record the warden's state: {}", outcome.error().message);
  news_ = true;
}

void Agent::on_process_message(Bay bay, FromProcess message) {
  Process* process = process_in(bay);
  if (process == nullptr) return;
  process->heard = runtime_.now();
  ProcessReport& known = process->report;
  const auto note_change = [&] {
    if (process->changes == prompt_changes) return;
    ++process->changes;
    news_ = true;
  };
  std::visit(Overloaded{[&](const Born& born) {
                          if (known.key) return;
                          known.key = born.key;
                          known.release = born.release;
                          known.pid = machine_.pid(bay);
                          news_ = true;
                        },
                        [&](ReplicaReport& report) {
                          // It can be of any size, and wardens ask replicas for it themselves.
                          report.evidence.clear();
                          if (known.granted) bays_[bay].final_copy = report.disk.final_copy;
                          report.disk.final_copy.reset();
                          drop_oversized_counts(report);
                          if (!known.replica || known.replica->phase != report.phase) note_change();
                          known.replica = std::move(report);
                        },
                        [&](VaultReport& report) {
                          cut_lists(report);
                          if (report.census == Census::complete) machine_.mark_store_filled(bay);
                          if (!known.vault || known.vault->serving != report.serving ||
                              (known.vault->damaged.empty() && !report.damaged.empty()))
                            note_change();
                          known.vault = std::move(report);
                        },
                        [&](DoorReport& report) {
                          drop_oversized_counts(report);
                          if (!known.door || known.door->serving != report.serving) note_change();
                          known.door = std::move(report);
                        }},
             message);
}

void Agent::on_exit(Bay bay, std::string reason) {
  BayState& state = bays_[bay];
  if (state.process && !state.process->killed) {
    runtime_.warn("the process in bay {} ended: {}", bay, reason);
    state.trouble = std::move(reason);
    // A process ends by itself as its lease does.
    if (runtime_.now() < state.process->deadline - 2 * limits::clock_skew)
      state.crashed_serial = state.process->serial;
  }
  state.process.reset();
  std::ignore = look_for_fork(bay);
  news_ = true;
}

void Agent::on_unfit(Bay bay, std::string_view why) {
  if (process_in(bay) != nullptr) kill(bay, bays_[bay], why);
}

void Agent::on_wiped(Bay bay, const Expected<>& outcome) {
  BayState& state = bays_[bay];
  state.wiping = false;
  state.empty = outcome.has_value();
  if (state.forked) has_set_aside_ = machine_.has_set_aside().value_or(true);
  state.forked = state.forked && !outcome;
  if (!outcome) state.trouble = outcome.error().message;
  runtime_.info("bay {}: {}", bay, outcome ? "wiped" : state.trouble);
  news_ = true;
}

Time Agent::poll() {
  const Time now = runtime_.now();
  pauses_.look(now);
  bool running = false;
  bool is_stuck = false;
  Time wake = never;
  for (auto& [bay, state] : bays_) {
    if (state.process && now >= state.process->deadline) {
      kill(bay, state, state.process->report.granted ? "its lease ended" : "it got no lease");
    }
    if (state.pending) carry_out(bay, state);
    if (!state.process) continue;
    running = true;
    pauses_.discount(state.process->heard);
    if (!state.process->killed) wake = std::min(wake, state.process->deadline);
    if (!is_stuck_) pauses_.discount(state.process->killed_at);
    is_stuck = is_stuck || (state.process->killed && now > state.process->killed_at + dying_patience);
  }
  // Such a host is of no more use than one that is down, and the warden knows how to do without those.
  if (std::exchange(is_stuck_, is_stuck) != is_stuck && is_stuck)
    runtime_.warn("a killed process does not end, so a disk may hang: not reporting until it does");
  if (is_stuck) return std::min(wake, now + busy_beat);
  if (std::exchange(news_, false) || now >= next_report_) {
    // A disk that could not be read counts as full, so look again until the warden has a use for it.
    for (const auto& [bay, state] : bays_) {
      if (state.serial == 0 && !state.empty && !state.process && !state.wiping) look_into(bay);
    }
    // An idle host may be destroyed on this report's word. One that has never known stays silent.
    if (!running || has_set_aside_ != false) look_for_set_aside();
    if (has_set_aside_.has_value()) machine_.report_to_warden(report(now));
    next_report_ = now + (running ? busy_beat : idle_beat);
  }
  return std::min(wake, next_report_);
}

Agent::Process* Agent::process_in(Bay bay) {
  const auto found = bays_.find(bay);
  if (found == bays_.end() || !found->second.process || found->second.process->killed) return nullptr;
  return &*found->second.process;
}

void Agent::kill(Bay bay, BayState& state, std::string_view why) {
  if (std::exchange(state.process->killed, true)) return;
  runtime_.info("killing the process in bay {}: {}", bay, why);
  state.process->killed_at = runtime_.now();
  state.trouble = why;
  machine_.kill(bay);
}

// Every order waits until the bay's process is gone, so a disk never has two.
void Agent::carry_out(Bay bay, BayState& state) {
  if (state.process) return kill(bay, state, "the warden ordered it");
  if (state.wiping) return;
  const auto* wanted = std::get_if<Start>(&state.pending->action);
  if (wanted != nullptr && !machine_.prepare(bay, *wanted)) return;
  const BayOrder order = *std::exchange(state.pending, std::nullopt);
  state.trouble.clear();
  state.unproven.reset();
  news_ = true;
  if (const Expected<> looked = look_for_fork(bay); !looked && !std::holds_alternative<Kill>(order.action)) {
    state.trouble = looked.error().message;
    return runtime_.warn("leaving bay {} as it is: {}", bay, state.trouble);
  }
  if (const auto* start = std::get_if<Start>(&order.action)) {
    if (state.forked) {
      state.trouble = "its replica has found a fork, so the disk is never used again";
      return;
    }
    const auto image = machine_.start(bay, *start);
    if (!image) {
      state.trouble = image.error().message;
      return runtime_.warn("cannot start {} in bay {}: {}", start->variant, bay, state.trouble);
    }
    runtime_.info("started {} in bay {}", start->variant, bay);
    const Time now = runtime_.now();
    const Time deadline = now + longest_wait_for_lease(*start, machine_.is_empty(bay));
    state.empty = false;
    state.process = Process{order.serial, {.image = *image}, now, deadline, now};
  } else if (const auto* wipe = std::get_if<Wipe>(&order.action)) {
    // A vault has no disk, so files in its bay are somebody else's, and do not keep the next vault from it.
    if (is_vault_host_ && !machine_.is_empty(bay)) {
      bays_with_files_.insert(bay);
      state.empty = true;
      return;
    }
    if (wipe->journal == DiskJournal::disputed && !machine_.is_empty(bay)) state.forked = true;
    wipe_or_set_aside(bay, state, wipe->journal);
  } else if (order.serial == 0) {
    look_into(bay);
  }
}

void Agent::wipe_or_set_aside(Bay bay, BayState& state, DiskJournal journal) {
  if (!state.forked && journal == DiskJournal::unchecked) {
    const auto mark = machine_.journal_mark(bay);
    if (!mark) return on_wiped(bay, tl::unexpected(mark.error()));
    state.unproven = *mark;
    if (state.unproven) return;
  }
  state.wiping = true;
  if (!state.forked) return machine_.wipe(bay);
  runtime_.warn("bay {} may prove a fork, so its disk is set aside", bay);
  machine_.set_aside(bay);
}

AgentReport Agent::report(Time now) {
  AgentReport report{machine_.approved_variants(), machine_.has_sandbox(), {}, {.clock = now}};
  report.witness = machine_.witness_report();
  report.record = machine_.saved_record();
  report.has_set_aside = has_set_aside_.value_or(true);
  report.store = machine_.store_report().value_or(StoreReport{});
  std::erase_if(bays_with_files_, [&](Bay bay) { return machine_.is_empty(bay); });
  report.store.has_files_in_bays = !bays_with_files_.empty();
  if (!std::exchange(is_asked_for_state_, false)) report.record.contents = {};
  for (const auto& [bay, state] : bays_) {
    BayReport& entry = report.bays.emplace_back(
        BayReport{bay, state.serial, state.pending || state.wiping, state.empty, {}, state.trouble});
    entry.forked = state.forked;
    entry.busy = entry.busy || state.unproven;
    if (!state.pending) entry.unproven = state.unproven;
    entry.crashed = state.serial != 0 && state.crashed_serial == state.serial;
    if (state.process && state.process->serial == state.serial) {
      entry.process = state.process->report;
      entry.process->silent_for = std::max(now - state.process->heard, Duration{0});
    }
  }
  return report;
}

}  // namespace keelhold
