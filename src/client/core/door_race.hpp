#pragma once

#include "base/hash.hpp"
#include "client/core/doors.hpp"
#include "client/core/patience.hpp"

namespace keelhold {

// Catches a door that is never late, only slower than the others. Now and then a small read, the sample, goes
// through the second door in the same instant as a request goes through the first. Both meet the same
// cluster, so any difference is the doors'. A sample also shows that the second door is fit to take over.
//
// The first door sees the sample in the other's lane, and can hurry for that one request. So the sample is
// also held against what the first door usually takes, and against the patience that it has taught.
class DoorRace {
 public:
  DoorRace(Runtime& runtime, Doors& doors, Patience& patience);

  // Asked once for each new request.
  bool wants_sample(Duration patience);
  // A new door goes first, so that a bad one is found out before it is needed. Then the warm doors take
  // turns, but one that has raised a doubt is asked until that is settled.
  std::optional<DoorId> rival_of(DoorId first) const;
  void start(DoorId first, const Digest& request, std::size_t operations, DoorId second,
             const Digest& sample);

  bool is_sample(DoorId door, const Digest& digest) const;
  Time started() const { return race_->started; }
  void on_sample_answered();
  void on_answered(const Digest& request);
  void cancel() { race_.reset(); }
  void poll(WakeTime& wake);

 private:
  struct Runner {
    DoorId door = 0;
    Digest request{};
    std::optional<Duration> took;
  };
  struct Race {
    Time started;
    Duration allowance{};
    Duration usual{};  // of the first door, before it could know of this race
    Runner first;
    Runner second;
    Time sample_due = never;
  };

  void judge();
  bool wants_third_opinion(Duration sample_took);

  Runtime& runtime_;
  Doors& doors_;
  Patience& patience_;
  std::optional<Race> race_;
  u64 requests_since_last_ = 0;
  u64 requests_until_next_;
  Time earliest_next_;
  std::optional<Duration> patience_at_last_;
  std::optional<Duration> quickest_sample_;  // since samples last slowed
  u32 suspicion_ = 0;
  u32 dawdles_ = 0;
  u32 races_ = 0;  // that left no doubt
};

}  // namespace keelhold
