#pragma once

#include "base/own_pauses.hpp"
#include "net/pipe_channel.hpp"
#include "os/logic_loop.hpp"
#include "os/spawn.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {

// The host's witness, as its agent runs it. It is started again whenever it ends or hangs, and dies with the
// agent. It needs nothing from the agent meanwhile, so an agent that stands still delays no vote.
class WitnessProcess {
 public:
  // `config` is the agent's own file. `owners` are of the copies on the disk, for until the witness reports.
  WitnessProcess(LogicLoop& loop, std::filesystem::path program, std::filesystem::path config,
                 const Expected<std::vector<CopyOwner>>& owners)
      : loop_(loop),
        program_(std::move(program)),
        config_(std::move(config)),
        report_{.owners = owners.value_or(std::vector<CopyOwner>{})},
        knows_owners_(owners.has_value()) {}

  Time poll();
  // Not while copies that could not be read would pass for none, with a witness that seems well.
  bool can_report() const { return knows_owners_ || !report().trouble.empty(); }
  WitnessReport report() const;
  std::optional<IpAddress> flooded_from() const { return running_ ? running_->flooded_from : std::nullopt; }

 private:
  struct Running {
    explicit Running(ProcessHandle started) : handle(std::move(started)) {}

    ProcessHandle handle;
    std::optional<IpAddress> flooded_from;
    std::optional<Watch> ending;
    std::optional<ControlChannel<FromWitnessProcess, std::monostate>> channel;
  };

  Expected<> start();
  void on_ended(std::string reason);

  LogicLoop& loop_;
  const std::filesystem::path program_;
  const std::filesystem::path config_;
  std::unique_ptr<Running> running_;
  WitnessReport report_;
  bool knows_owners_;
  std::string last_end_;
  u32 failures_ = 0;  // processes in a row that never reported
  Time heard_ = loop_.now();
  Time waiting_since_ = never;  // for a report of the running process, unless it has been killed
  OwnPauses pauses_{loop_.now()};
  Time next_start_;
};

}  // namespace keelhold
