#pragma once

#include "client/core/door_links.hpp"
#include "client/core/jitter.hpp"
#include "protocol/thresholds.hpp"

namespace keelhold {

// A door that takes requests.
struct Route {
  DoorId door = 0;
  Seat seat = 0;
};

// One gateway's opinion of its doors: a latency score for each, and ejection with backoff. It uses one door
// of a seat at a time and keeps the record by seat, so a hostile seat gains nothing by having more doors, by
// hanging up or by being rebuilt. Wherever `routes` are given, the first is the primary.
class DoorScores {
 public:
  static constexpr Duration timeout_min = 30ms;

  // `ambiguous`: an honest door in a burst would have looked the same.
  enum class Evidence : u8 { ambiguous, clear };

  DoorScores(Runtime& runtime, const Thresholds& thresholds)
      : runtime_(runtime), weak_quorum_(static_cast<int>(thresholds.weak_quorum())), seats_(thresholds.seats()) {}

  // When an answer is late. It follows from the best score, so no door can stretch it by slowing down.
  Duration timeout(std::span<const Route> routes) const;

  void on_connected(Seat seat, Duration took);
  void on_answer(Seat seat, Duration took, Duration timeout);
  // Asked once for each new request: the door that a canary should go through beside it, if any.
  std::optional<Route> next_canary(std::span<const Route> routes);
  void on_canary_answer(Seat seat, Duration took, Seat primary);

  // The seat goes behind all others, until its term is over and it has answered a canary.
  void eject(Seat seat, Evidence evidence);
  void readmit(Seat seat) { seats_[seat].ejection = 0; }
  // Rises with each ejection, and is 0 for a seat that is not ejected.
  u64 ejection(Seat seat) const { return seats_[seat].ejection; }
  Time term_ends(Seat seat) const { return seats_[seat].term_ends; }

 private:
  struct Record {
    std::optional<Duration> latency;
    Duration last_answer{};  // zero once the next request has been sent
    Time measured;           // long ago for a new connection
    u32 wins = 0;            // canaries in a row that were clearly quicker than the primary
    u64 ejection = 0;
    Time term_ends;
    u32 backoff_count = 0;
    u32 timely_answers = 0;  // since that last changed
  };

  Duration score(Seat seat) const { return seats_[seat].latency.value_or(quickest_connect_); }
  bool take_challenge(Seat primary, Seat challenger);

  Runtime& runtime_;
  int weak_quorum_;
  std::vector<Record> seats_;
  Duration quickest_connect_ = 1s;  // the guess for a door that has answered nothing yet
  u64 ejections_ = 0;
  u32 requests_since_canary_ = 0;
  Time last_canary_;
};

}  // namespace keelhold
