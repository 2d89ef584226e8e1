#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/core/tool_shell.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

// The machine on which operators and auditors run their commands.
inline constexpr Site tool_site = 4 * first_outside_site;

// One run of a command whose calls block, such as an audit. It has a thread only for the sake of its stack:
// that thread and the scheduler's take turns, so a seed still gives one run.
class Tool final : public ToolShell {
 public:
  // Returns once `command` first waits.
  Tool(Stage& stage, Duration skew, std::function<void(Tool&)> command);
  // Every wait of a command that is still running fails at once.
  ~Tool() override;

  bool has_ended() const { return ended_; }
  // A wait has failed, so the command has an excuse for failing too.
  bool has_timed_out() const { return timed_out_; }

  Runtime& runtime() override { return runtime_; }
  std::unique_ptr<Links> links_for(const SigningKey& key) override;
  bool run_until(const std::function<Time()>& poll, const std::function<bool()>& is_done,
                 Duration patience) override;

 private:
  enum class Turn : u8 { scheduler, command };

  struct Wait {
    const std::function<Time()>& poll;
    const std::function<bool()>& is_done;
    Time deadline;
  };

  Time poll();
  void let_command_run();
  void give(Turn turn);
  void await(Turn turn);

  FakeRuntime runtime_;
  FakeNode node_;
  std::optional<Wait> wait_;
  bool killed_ = false;
  bool ended_ = false;
  bool timed_out_ = false;
  std::mutex mutex_;
  std::condition_variable turn_changed_;
  Turn turn_ = Turn::scheduler;
  std::thread thread_;
};

}  // namespace keelhold::sim
