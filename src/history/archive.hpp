#pragma once

#include "base/files.hpp"
#include "base/runtime.hpp"
#include "history/announcer.hpp"
#include "history/journal_queries.hpp"
#include "history/recent_segments.hpp"
#include "history/segment_fetcher.hpp"
#include "history/segment_server.hpp"
#include "history/tail_server.hpp"
#include "history/top_server.hpp"
#include "ledger/ledger.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// A replica's dealings with history. It keeps each sealed segment on disk, with the pages that it closes,
// until 2f + 1 seats' stores hold them. It fetches the ones that it should hold and lacks, tells vaults the
// top of the tree, and proves old entries to gateways. None of this ever delays a vote. Its files are named
// "segment_*", "page_*" and "dropped-below-*".
class Archive {
 public:
  Archive(const Cluster& cluster, const Identity& identity, Runtime& runtime, Files& files, PeerLinks& peers,
          CallerLinks& callers, TopServer::NewestAttested newest_attested);
  Archive(const Archive&) = delete;
  Archive& operator=(const Archive&) = delete;

  // The replica has live state, from its disk or from peers, or has jumped to newer state. `ledger` stays
  // valid until the next call.
  void on_state(const Ledger& ledger);

  // In order; again for the same segment when the log is replayed. The write is submitted to
  // Queue::bulk_write before this returns, so a later checkpoint never reaches the disk before it.
  void on_sealed(SealedSegment segment);

  void on_peer_up(PeerId peer, const Lease& lease);
  void on_peer_down(PeerId peer);
  void on_message(PeerId peer, const HistoryMessage& message);

  // ForwardedQueries has checked that the caller may see this. Each gets one reply, but
  // a copy of one that is still open gets none. The work is charged to `payer`, the institution that asks.
  void on_query(CallerId caller, const JournalQueries::Question& query, InstitutionId payer = 0) {
    queries_.add(caller, payer, query);
  }

  // Their open queries end at once, with what they have.
  void on_callers_gone(CallerId first, CallerId last) { queries_.end_queries_of(first, last); }

  // Cheap when there is nothing to do. Returns when it next wants to be called.
  Time poll();
  // The same, for all that reads the ledger. So not while a block is being executed.
  Time answer_queries();

  ArchiveReport report() const;
  // Of the entries that are on this disk and not known to be in 2f + 1 seats' stores.
  u64 unsafe_bytes() const;

 private:
  SegmentNumber sealed() const { return tree_.sealed(); }
  void count_holders();
  SegmentNumber first_to_fetch() const;
  // How many segments back a replica keeps any, and how far f + 1 seats' replicas do.
  u64 depth_of(const Neighbour& neighbour) const;
  u64 depth_of_others() const;
  void fetch_unsafe();
  void fetch(const TreeNode& node);
  bool holds_the_rest() const;

  const Cluster& cluster_;
  Seat seat_;
  Runtime& runtime_;
  const Journal* journal_ = nullptr;  // once there is live state
  JournalTree tree_;
  u64 segment_bytes_;             // of the newest
  SegmentNumber safe_below_ = 0;  // may be ahead of this replica
  SegmentNumber first_own_segment_;
  Time fetch_from_ = never;
  Time next_scan_;
  Time last_answered_;

  Neighbours neighbours_;
  RecentSegments disk_;
  SegmentFetcher fetcher_;
  SegmentServer server_;
  Announcer<ArchiveHoldings> announcer_;
  TopServer tops_;
  TailServer tails_;
  HistorySearches searches_;
  JournalQueries queries_;
  Pace fetch_pace_;
};

}  // namespace keelhold
