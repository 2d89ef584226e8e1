#pragma once

#include "base/runtime.hpp"
#include "history/journal_tree.hpp"
#include "history/stored_history.hpp"

namespace keelhold {

// Answers requests from this process's own store or disk, without blocking. The requests are untrusted.
class LocalHistory {
 public:
  struct Hooks {
    // Called inside a job, so on any thread.
    std::function<std::shared_ptr<const Cover>()> cover;
    // A request has met something that should be there, and is not, or not intact.
    std::function<void(const Flaw&)> on_flaw;
    // If given, a look-up that begins in such a segment finds nothing at once, without waiting for a thread.
    std::function<bool(SegmentNumber)> lacks;
  };

  LocalHistory(Runtime& runtime, Queue queue, StoredHistory& stored, const JournalTree& tree, Hooks hooks)
      : runtime_(runtime), queue_(queue), stored_(stored), tree_(tree), hooks_(std::move(hooks)) {}

  // Each calls `done` once: later, but see Hooks::lacks.
  void read(const FetchRoots& request, std::function<void(Roots)> done);
  void read(const FetchChunks& request, std::function<void(Chunks)> done);
  // The paths go as far up as this process knows.
  void look_up(const Sought& sought, std::function<void(StoredHistory::Findings)> done);

 private:
  Shortfall shortfall_from(const std::optional<Flaw>& flaw) const;

  Runtime& runtime_;
  Queue queue_;
  StoredHistory& stored_;
  const JournalTree& tree_;
  Hooks hooks_;
};

// The most chunks that one reply has.
u64 chunks_per_slice(TreeShape shape);

}  // namespace keelhold
