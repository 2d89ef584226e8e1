#pragma once

#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace keelhold {

enum class Queue : u8 {
  compute,     // in parallel; the caller is waiting, as for signatures
  log,         // one job at a time, in order; the caller is waiting, as for the vote log
  execute,     // one job at a time; the caller is waiting, as for a block
  supply,      // in parallel; a replica that is behind is waiting
  bulk_write,  // one job at a time, in order; a caller may come to wait, as when checkpoints pile up
  bulk_read,   // in parallel; in the background
  store,       // many at once, since most of each is waiting for a store
};

enum class Severity : u8 { debug, info, warning };

// All that pure logic knows of the world, besides its messages and its Files. A real process and the
// simulator each supply one. Only the logic's own thread may call it.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Never goes back.
  virtual Time now() = 0;
  virtual u64 random() = 0;

  // Runs `work` elsewhere, then `done` on the logic's thread, never before submit() has returned. `work`
  // may use Files and what it captured, and nothing that the logic changes meanwhile.
  virtual void submit(Queue queue, std::function<void()> work, std::function<void()> done) = 0;

  virtual void log(Severity severity, std::string_view line) = 0;

  // Stops the process for good, as after a failed sync. It may return, but nothing more gets out.
  virtual void halt(const Error& reason) = 0;

  // submit(), handing what `work` returns to `done`.
  template <class Work, class Done>
  void run(Queue queue, Work work, Done done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
    submit(
        queue, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  }

  template <class... Args>
  void info(fmt::format_string<Args...> format, Args&&... args) {
    log(Severity::info, fmt::format(format, std::forward<Args>(args)...));
  }

  template <class... Args>
  void warn(fmt::format_string<Args...> format, Args&&... args) {
    log(Severity::warning, fmt::format(format, std::forward<Args>(args)...));
  }
};

}  // namespace keelhold
