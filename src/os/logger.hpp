#pragma once

#include <variant>

#include "base/runtime.hpp"

namespace keelhold {

using LogFields = std::vector<std::pair<std::string_view, std::variant<u64, std::string>>>;

// Who is writing.
struct LogSource {
  std::string process;  // "warden", "agent", "gateway", ...
  LogFields fields;     // in each of its lines
  // A sandboxed process is not believed about who it is. It writes "level message", and its agent says the
  // rest.
  bool through_agent = false;
};

// Lines of JSON on standard error, written by a thread of their own: when that falls behind, lines are
// dropped and nobody waits. Debug lines appear only if KEELHOLD_DEBUG is 1. Any thread may use it.
//
//   {"time":"2027-01-04T18:15:46.123456Z","level":"info","process":"warden","seat":2,"message":"..."}
class Logger {
 public:
  explicit Logger(LogSource source);
  ~Logger();

  void write(Severity severity, std::string_view message, const LogFields& fields = {});

  // Passes on a line that `process` wrote for its agent. The line may hold anything.
  void relay(std::string_view process, std::string_view line, const LogFields& fields);

  // Says why, and ends the process at once with `status`. No destructor runs.
  [[noreturn]] void exit(int status, std::string_view reason);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keelhold
