#pragma once

#include <deque>

#include "base/runtime.hpp"
#include "client/core/deadlines.hpp"
#include "gateway/old_outbox.hpp"
#include "gateway/problems.hpp"

namespace keelhold {

// Reads an OldOutbox on another thread. Each `done` runs once, by its deadline even if the disk hangs.
// A read that fails is tried again by the next call. An outbox that is missing, old or damaged stays refused.
class OutboxReader {
 public:
  using Open = std::function<Expected<OldOutbox>()>;
  template <class T>
  using Done = std::function<void(OrProblem<T>)>;

  // `open` blocks. The reader outlives its jobs.
  OutboxReader(Runtime& runtime, Deadlines& deadlines, Open open)
      : runtime_(runtime),
        deadlines_(deadlines),
        file_(std::make_shared<LazyFile>(LazyFile{std::move(open)})) {}
  OutboxReader(const OutboxReader&) = delete;
  OutboxReader& operator=(const OutboxReader&) = delete;

  void find(std::string key, Time deadline, Done<std::optional<OldKey>> done);
  void trace(TransferId id, Time deadline, Done<std::optional<OldRecord>> done);

  bool is_unsafe() const { return unsafe_.has_value(); }

 private:
  // Only the one job that runs may touch it.
  struct LazyFile {
    Open open;
    std::optional<Expected<OldOutbox>> outbox;
  };

  struct Read {
    Time deadline;
    std::function<void(const Expected<OldOutbox>&)> work;
    std::function<void()> report;
  };

  template <class T>
  void read(std::function<Expected<T>(const OldOutbox&)> query, Time deadline, Done<T> done);
  void start_job();
  Problem problem_for(const Error& error);

  Runtime& runtime_;
  Deadlines& deadlines_;
  std::shared_ptr<LazyFile> file_;
  std::deque<Read> waiting_;
  bool is_reading_ = false;
  std::optional<Problem> unsafe_;
};

}  // namespace keelhold
