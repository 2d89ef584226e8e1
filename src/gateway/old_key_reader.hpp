#pragma once

#include <variant>

#include "base/runtime.hpp"
#include "client/core/deadlines.hpp"
#include "gateway/old_key_file.hpp"
#include "gateway/problems.hpp"

namespace keelhold {

// An OldKeyFile for the gateway's thread. Each `done` runs once, by its deadline even if the disk hangs. Once
// the file is open, a new key is answered at once, from memory.
class OldKeyReader {
 public:
  using Open = std::function<Expected<OldKeyFile>()>;
  using Shared = std::shared_ptr<const OldKeyFile>;
  template <class T>
  using Done = std::function<void(OrProblem<T>)>;

  // `open` blocks. The reader outlives its jobs.
  OldKeyReader(Runtime& runtime, Deadlines& deadlines, Open open)
      : runtime_(runtime), deadlines_(deadlines), open_(std::move(open)) {}
  OldKeyReader(const OldKeyReader&) = delete;
  OldKeyReader& operator=(const OldKeyReader&) = delete;

  void with_file(Time deadline, Done<Shared> done);
  void find(std::string key, Time deadline, Done<OldKeyMatch> done);

  bool is_unsafe() const { return std::holds_alternative<Unsafe>(state_); }

 private:
  // At first, and after a read or a write has failed. The next call opens the file.
  struct Closed {};
  // A job opens the file, and perhaps converts the outbox.
  struct Opening {
    std::vector<std::shared_ptr<Waiter<OrProblem<Shared>>>> waiters;
  };
  // The outbox is missing, old or damaged. This lasts until the gateway restarts.
  struct Unsafe {
    Problem problem;
  };

  void on_opened(Expected<OldKeyFile> file);

  Runtime& runtime_;
  Deadlines& deadlines_;
  Open open_;
  std::variant<Closed, Opening, Shared, Unsafe> state_;
};

}  // namespace keelhold
