#pragma once

#include "os/descriptor.hpp"
#include "os/event_loop.hpp"

namespace keelhold {

// Reads a sandboxed process's standard error, line by line. The process never gets the agent's own, so it can
// neither speak as the agent nor fill the host's log: beyond its allowance it is not listened to.
class LogRelay {
 public:
  static constexpr std::size_t line_bytes = 512;
  static constexpr std::size_t burst_lines = 300;
  static constexpr std::size_t lines_per_second = 50;

  LogRelay(EventLoop& loop, Descriptor pipe, std::function<void(std::string_view line)> on_line);

  // The process has ended. Passes on its last words.
  void finish();

 private:
  bool read_some();
  void on_readable();
  void end_line();
  void refill();

  EventLoop& loop_;
  Descriptor pipe_;
  std::function<void(std::string_view)> on_line_;
  std::string line_;
  std::size_t allowance_ = burst_lines;
  u64 dropped_ = 0;
  bool ended_ = false;
  Watch watch_;
  Timer refill_timer_;
};

}  // namespace keelhold
