#include "host/witness_process.hpp"

#include <unistd.h>

#include <csignal>

namespace keelhold {
namespace {

// It doubles while the process cannot start, since each attempt says why in the log.
constexpr Duration restart_delay = 50ms;
constexpr u32 max_doublings = 6;
// Long enough for a restart, or one slow sync, to raise no alarm.
constexpr Duration silent_after = 3s;
constexpr Duration hung_after = 15s;

}  // namespace

Time WitnessProcess::poll() {
  const Time now = loop_.now();
  if (pauses_.look(now)) {
    pauses_.discount(heard_);
    pauses_.discount(waiting_since_);
  }
  if (!running_ && now >= next_start_) {
    if (const Expected<> started = start(); !started) on_ended(started.error().message);
  }
  if (running_ && now - hung_after >= waiting_since_) {
    loop_.warn("killing the witness, which does not report");
    running_->handle.signal(SIGKILL);
    waiting_since_ = never;
  }
  return std::min(now + OwnPauses::beat, running_ ? never : next_start_);
}

Expected<> WitnessProcess::start() {
  auto input = Pipe::open();
  KEELHOLD_TRY(input);
  auto output = Pipe::open();
  KEELHOLD_TRY(output);
  auto handle = spawn({.program = program_,
                       .arguments = {own_program(), "witness", "--config", config_},
                       .descriptors = {input->read.get(), output->write.get(), STDERR_FILENO}});
  KEELHOLD_TRY(handle);
  waiting_since_ = loop_.now();
  running_ = std::make_unique<Running>(std::move(*handle));
  running_->ending.emplace(loop_, running_->handle.descriptor(),
                           [this] { on_ended(describe_exit(running_->handle.reap())); });
  const auto on_report = [this](FromWitnessProcess said) {
    report_ = std::move(said.report);
    knows_owners_ = true;
    running_->flooded_from = said.flooded_from;
    last_end_.clear();
    failures_ = 0;
    heard_ = waiting_since_ = loop_.now();
  };
  running_->channel.emplace(loop_, std::move(output->read), std::move(input->write), on_report,
                            [](const Error& /*reason*/) {});
  return {};
}

void WitnessProcess::on_ended(std::string reason) {
  loop_.warn("the witness ended, and will be started again: {}", reason);
  last_end_ = std::move(reason);
  running_.reset();
  next_start_ = loop_.now() + restart_delay * (1 << failures_);
  failures_ = std::min(failures_ + 1, max_doublings);
}

WitnessReport WitnessProcess::report() const {
  WitnessReport report = report_;
  if (loop_.now() > heard_ + silent_after)
    report.trouble = last_end_.empty() ? "it does not report" : "it keeps ending: " + last_end_;
  return report;
}

}  // namespace keelhold
