#pragma once

#include "base/runtime.hpp"

namespace keelhold {

// Lines on standard error, written by a thread of their own: when that falls behind, lines are dropped and
// nobody waits. Debug lines appear only if KEELHOLD_DEBUG is set. Any thread may use it.
class Logger {
 public:
  explicit Logger(const std::string& name);
  ~Logger();

  void write(Severity severity, std::string_view line);

  // Says why, and ends the process at once with `status`. No destructor runs.
  [[noreturn]] void exit(int status, std::string_view reason);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keelhold
