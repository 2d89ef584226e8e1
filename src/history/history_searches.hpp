#pragma once

#include <set>

#include "history/late_replies.hpp"
#include "history/local_history.hpp"
#include "history/search_window.hpp"
#include "history/source_round.hpp"

namespace keelhold {

// Gets things out of sealed segments, wherever they are: this disk first, then one source after another, the
// likeliest first. A silent source holds up the next only briefly. All that comes out has the agreed root.
class HistorySearches {
 public:
  using Id = u64;

  // The entries from one that has been found, to the end of its slice. Its path proves them.
  struct RunFrom {
    FoundEntry first;
  };
  using Target = std::variant<Sought, RunFrom>;

  // Empty if nobody had it.
  struct Found {
    std::vector<FoundEntry> entries;  // each path has all whole siblings that were sealed
    Bytes run;                        // to the end of its slice
  };

  HistorySearches(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                  const Neighbours& neighbours, const JournalTree& tree, LocalHistory& local);

  // `done` is called later, once, unless the search is cancelled. In a crowd the payer with the fewest
  // running goes first, and of its searches the one with the lowest `place`. A search that has waited long
  // finds nothing: what was begun is finished, and the rest costs no work.
  // Payments wait for the pages of a book, so a payer's searches for those take turns with its others.
  Id start(const Target& target, InstitutionId payer, u64 place, bool is_for_book,
           std::function<void(Found)> done);
  void cancel(Id id);

  void on_reply(PeerId peer, const LookedUp& reply);
  void on_reply(PeerId peer, const Chunks& reply);
  Time poll(std::size_t most_steps);

 private:
  static constexpr Duration longest_wait_to_start = 1s;
  static constexpr Duration untried_source = 5ms;
  static constexpr Duration next_source_after = 100ms;
  static constexpr Duration last_source_patience = 1s;

  struct Asked {
    Neighbour source;
    Time at;
    bool answered = false;  // and being verified
  };

  struct Search {
    Target target;
    InstitutionId payer = 0;
    u64 place = 0;
    std::function<void(Found)> done;
    LateReplies::Key key;
    SourceRound sources;
    std::map<PeerId, Asked> asked;  // and not heard out yet
    bool last_wait = false;
    Time wake = never;
    Time started;
  };

  // One payer's searches that have not started, by place.
  class WaitingSearches {
   public:
    using Ticket = std::pair<u64, Id>;

    void add(Ticket ticket, bool is_for_book) { (is_for_book ? for_books_ : others_).insert(ticket); }
    bool erase(Ticket ticket) { return for_books_.erase(ticket) + others_.erase(ticket) > 0; }
    bool contains(Ticket ticket) const { return for_books_.contains(ticket) || others_.contains(ticket); }
    bool empty() const { return for_books_.empty() && others_.empty(); }
    // For these two, it must not be empty.
    Ticket oldest() const;
    Id take_next();

   private:
    std::set<Ticket> for_books_;
    std::set<Ticket> others_;
    bool last_was_for_book_ = false;
  };

  struct Payer {
    WaitingSearches waiting;
    std::size_t running = 0;
  };

  // Null if no search may start now.
  Payer* next_payer();
  void on_due(Id id);
  std::optional<SegmentNumber> segment_of(const Target& target) const;
  void search_here(Id id, Search& search);
  FetchChunks request_for(Id id, const RunFrom& run) const;
  std::optional<PeerId> next_source(const Search& search) const;
  void move_on(Id id);
  Duration patience() const;
  void wake_at(Id id, Search& search, Time when);
  // Null unless a search waits for it.
  template <class Reply>
  Search* take_answer(PeerId peer, const Reply& reply);

  // No peer means this disk.
  void judge(Id id, std::optional<PeerId> peer, std::vector<FoundEntry> entries);
  void judge(Id id, std::optional<PeerId> peer, const Chunks& reply);
  void conclude(Id id, std::optional<PeerId> peer, Found found, bool lied);
  void finish(Id id, Found found);

  const Cluster& cluster_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  const JournalTree& tree_;
  LocalHistory& local_;
  Reputations reputations_;
  LateReplies late_;

  Id last_id_ = 0;
  std::map<Id, Search> searches_;
  std::map<InstitutionId, Payer> payers_;
  std::size_t running_ = 0;
  SearchWindow window_;
  std::set<std::pair<Time, Id>> wakes_;
};

}  // namespace keelhold
