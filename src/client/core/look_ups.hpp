#pragma once

#include <deque>
#include <unordered_map>

#include "client/core/deadlines.hpp"
#include "client/core/replies.hpp"

namespace keelhold {

// The ids whose last word a gateway is fetching, or has just fetched. A look-up outlives the call that began
// it, and all calls about one id share it, so that a retry goes on where the last try stopped. A last word
// never changes, so one that was kept is as true as a fresh one.
class LookUps {
 public:
  struct Asker {
    std::function<void(TransferReply)> found;
    std::function<bool()> is_wanted;
  };

  // No new look-up begins while this many are unfinished, or while this many are kept in all.
  static constexpr std::size_t backlog_max = 16'384;
  static constexpr std::size_t kept_max = 262'144;
  // From when its id was last asked about, or its last word came.
  static constexpr Duration keeping_time = 30s;
  // A last word stays this much longer while there is room. A caller with many batches to retry may take
  // minutes to come back to the first.
  static constexpr Duration extra_time = 1h;

  LookUps(Runtime& runtime, Deadlines& deadlines) : runtime_(runtime), deadlines_(deadlines) {}

  // Calls that wait for room. One whose deadline passes there has begun no work, and must come back.
  std::size_t in_line() const { return line_.size(); }

  // If the look-up is new, `fetch` runs once there is room. It must lead to finish() or give_up().
  void join(TransferId id, Asker asker, std::function<void()> fetch) {
    Call call{id, std::move(asker), std::move(fetch), polls_};
    if (entries_.contains(id)) return admit(std::move(call));
    line_.push_back(std::move(call));
  }

  bool is_wanted(TransferId id) const { return entries_.contains(id) && !entries_.at(id).last_word; }

  void finish(TransferId id, const TransferReply& last_word) {
    if (!is_wanted(id)) return;
    Entry& entry = entries_.at(id);
    entry.last_word = last_word;
    entry.kept_until = runtime_.now() + keeping_time;
    --unfinished_;
    for (const Asker& asker : std::exchange(entry.askers, {})) asker.found(last_word);
  }

  // The id has no last word yet. Its askers are told `unknown`, and the next call begins anew.
  void give_up(TransferId id) {
    if (!is_wanted(id)) return;
    const auto entry = entries_.extract(id);
    --unfinished_;
    for (const Asker& asker : entry.mapped().askers) asker.found({{.id = id}});
  }

  void poll(WakeTime& wake) {
    if (runtime_.now() >= next_sweep_) sweep();
    ++polls_;
    while (!line_.empty() && unfinished_ < backlog_max && entries_.size() < kept_max) admit_next_calls();
    if (!entries_.empty()) wake.offer(next_sweep_);
  }

 private:
  struct Entry {
    std::optional<TransferReply> last_word;
    std::vector<Asker> askers;
    Time kept_until;

    void drop_absent_askers() {
      std::erase_if(askers, [](const Asker& asker) { return !asker.is_wanted(); });
    }
  };

  struct Call {
    TransferId id = 0;
    Asker asker;
    std::function<void()> fetch;
    u64 poll = 0;  // the one after which it was made
  };

  // Those that were made together, so that a batch is taken whole. If many batches each got a part, those
  // parts could fill the room and none be completed.
  void admit_next_calls() {
    const u64 poll = line_.front().poll;
    for (std::size_t left = backlog_max; left > 0 && !line_.empty() && line_.front().poll == poll; --left) {
      Call call = std::move(line_.front());
      line_.pop_front();
      if (call.asker.is_wanted()) admit(std::move(call));
    }
  }

  void admit(Call call) {
    const auto [found, is_new] = entries_.try_emplace(call.id);
    Entry& entry = found->second;
    entry.kept_until = runtime_.now() + keeping_time;
    if (entry.last_word) {
      deadlines_.add(runtime_.now(), std::bind_front(std::move(call.asker.found), *entry.last_word));
      return;
    }
    entry.drop_absent_askers();
    entry.askers.push_back(std::move(call.asker));
    if (!is_new) return;
    ++unfinished_;
    call.fetch();
  }

  void sweep() {
    std::erase_if(line_, [](const Call& call) { return !call.asker.is_wanted(); });
    const Time now = runtime_.now();
    next_sweep_ = now + 1s;
    const bool has_room = entries_.size() < kept_max - backlog_max;
    for (auto next = entries_.begin(); next != entries_.end();) {
      Entry& entry = next->second;
      entry.drop_absent_askers();
      if (!entry.askers.empty()) entry.kept_until = now + keeping_time;
      const bool has_lapsed = now >= entry.kept_until + (entry.last_word && has_room ? extra_time : 0s);
      if (has_lapsed && !entry.last_word) --unfinished_;
      next = has_lapsed ? entries_.erase(next) : std::next(next);
    }
  }

  Runtime& runtime_;
  Deadlines& deadlines_;
  std::unordered_map<TransferId, Entry> entries_;
  std::size_t unfinished_ = 0;
  std::deque<Call> line_;
  u64 polls_ = 0;
  Time next_sweep_;
};

}  // namespace keelhold
