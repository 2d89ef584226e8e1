#pragma once

#include <list>
#include <unordered_map>

#include "consensus/lane.hpp"
#include "protocol/limits.hpp"
#include "sync/replica_peers.hpp"

namespace keelhold {

// Fetches the batches of decided blocks, at the rate from which protocol/limits.hpp derives the lanes'
// ceiling.
//
// The batches are one stream (see FetchContents), and its *front* is the first batch that this replica lacks.
// The ranges from there on are asked of several seats at once, the quickest first. A reply is checked when
// the front reaches it. A seat whose reply is late, or lacks a batch, rests, and its ranges go to others. So
// a faulty seat can hold up the front about once in a rest, while the ranges behind it go on arriving.
// A leader would be deposed in that time, so it asks f + 1 seats for the front at once.
class BatchFetcher {
 public:
  BatchFetcher(const Process& process, const ReplicaPeers& peers)
      : process_(process), peers_(peers), sources_(process.cluster.seats()) {}

  void on_contents(PeerId from, const Contents& contents);
  SharedBatch find(const Tip& tip) const;

  // Of the next block: the batches that come before the first missing one, or all of them.
  void on_missing(std::vector<SharedBatch> held, bool leads = false);
  void on_found(const std::vector<SharedBatch>& batches);
  void on_executed(Height height);

  // f + 1 seats had nothing when they were last asked for the front.
  bool is_turned_away() const;
  // A peer says that it has executed the next block, and has not answered that it lacks the front.
  bool is_owed_the_front() const;

  Time poll(Height peers_executed, Height decided_through);

 private:
  using Batches = std::unordered_map<Digest, SharedBatch, DigestHash>;

  // Bytes of the stream, counted from wherever this process began.
  struct Range {
    u64 begin = 0;
    u64 end = 0;

    bool contains(u64 place) const { return begin <= place && place < end; }
  };

  struct Request {
    Seat seat = 0;
    PeerId link = 0;
    FetchContents asked;
    Range range;
    Height peers_executed;  // when it was sent
    Time sent;
    Time due;
    bool is_late = false;  // its range is asked of another seat, but its reply is still taken
    std::optional<Duration> answered_after;
    bool has_been_searched = false;  // since its reply ended
    Batches batches;
    std::size_t bytes = 0;
  };

  struct Source {
    Time failed_at;
    Duration wasted{};  // by its failures since it last ended a rest
    Duration last_reply_time{};
    PeerId last_link = 0;
    bool had_nothing = false;
    std::optional<u64> lacked;  // the front, when it last answered without it
  };

  u64 front() const { return position_ + held_bytes_; }
  bool is_resting(const Source& source) const;
  void rest(Seat seat, Duration wasted);
  void keep_held();
  void forget_empty_replies();
  void notice_late_replies();
  void notice_short_reply();
  void drop_passed_ranges();
  Range first_gap(u64 from) const;
  Time ask_for_front(Height peers_executed);
  SeatSet asked_for_front() const;
  void hedge_front(Height peers_executed);
  void ask_ahead(Height peers_executed, Height decided_through);
  bool ask(Range range, Height peers_executed);
  std::optional<PeerId> choose_source(Height at_least, bool is_front);

  const Process& process_;
  const ReplicaPeers& peers_;
  Height executed_;
  u64 position_ = 0;  // where the next block begins
  u64 mean_block_bytes_ = limits::least_block_bytes;
  u64 needed_at_ = 0;  // the front, when fetching was last needed
  bool is_fetching_ = false;
  bool leads_ = false;

  Time missing_since_ = never;
  Time retry_at_;                  // after a reply that brought nothing
  std::vector<SharedBatch> held_;  // of the next block
  u64 held_bytes_ = 0;
  Batches kept_;  // those, once the replies that brought them may have gone

  std::list<Request> requests_;
  Duration reply_time_ = limits::least_reply_time;
  std::vector<Source> sources_;  // by seat
};

}  // namespace keelhold
