#pragma once

#include <set>

#include "history/checker.hpp"
#include "history/journal_tree.hpp"
#include "history/neighbours.hpp"

namespace keelhold {

// Copies the journal's tail from the seat's replica into its store, whenever no segment has been sealed for a
// while. So it does nothing on a busy ledger. It believes nothing and checks nothing: the checker does that.
class TailCopier {
 public:
  // A vault may end just before a copy, and its successor waits as long again. That stays below a minute.
  static constexpr Duration max_interval = 20s;

  // `lifetime` is about how long this vault will run.
  TailCopier(Seat seat, Duration lifetime, Runtime& runtime, PeerLinks& peers, const Neighbours& neighbours,
             const JournalTree& tree, Intake& intake);

  void on_top(PeerId peer, const JournalTop& top);
  void on_chunks(PeerId peer, const Chunks& reply);
  Time poll();

 private:
  struct Idle {};
  // A successor may still be catching up, so each of the seat's replicas is asked for its top.
  struct Asking {
    std::set<PeerId> asked;
    PeerId source{};
    std::optional<JournalTop> furthest;
  };
  struct Fetching {
    PeerId source{};
    JournalTop top;
  };
  struct Offering {};

  void ask();
  void begin_fetch(Asking asking);
  void fetch_or_offer();
  void offer(JournalTop top);
  void try_again();
  u64 held_entries() const { return ends_.size(); }
  void keep_only(u64 count);

  Seat seat_;
  Duration interval_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  const JournalTree& tree_;
  Intake& intake_;
  std::variant<Idle, Asking, Fetching, Offering> state_;
  Time next_step_;
  Time asked_at_;
  SegmentNumber seen_sealed_ = 0;
  // What has been fetched of the segment that is open, so that a copy fetches only what is new.
  SegmentNumber segment_ = 0;
  Bytes entries_;
  std::vector<std::size_t> ends_;  // of each entry
};

}  // namespace keelhold
