#pragma once

#include "client/core/connection_pool.hpp"

namespace keelhold {

// Finds the quickest door at no cost in messages: now and then a spare door gets some of the gateway's own
// requests, one at a time, and becomes the primary if it answers them sooner. No door can tell those from the
// others, nor answer them from a copy.
//
// A door that has not answered lately may be silent. So it first gets one request as a mere copy.
class DoorTrials {
 public:
  struct Pick {
    Route route;
    bool is_copy = false;  // the primary gets the request too
  };

  DoorTrials(Runtime& runtime, ConnectionPool& pool) : runtime_(runtime), pool_(pool) {}

  // Asked once for each new request, when there is a primary. Nothing if it is the primary's alone.
  std::optional<Pick> pick(const Digest& request, std::size_t operations);
  bool awaits(DoorId door, const Digest& request) const;
  // Verified, and from any door. The door that has a copy may take `grace` longer than the primary.
  void on_answer(DoorId door, const Digest& request, Duration grace);
  void poll(WakeTime& wake);

 private:
  struct Sample {
    Digest request{};
    bool is_copy = false;
    Time sent;
    Time deadline;
    u64 demotion = 0;           // the door's, when it was sent
    bool is_overtaken = false;  // the primary has answered
  };

  struct Trial {
    Route route;
    Duration primary_latency{};  // at the start, since a hostile primary may notice the trial and hurry
    std::optional<Sample> awaited;
    int samples = 0;
    Duration total{};
    Duration lead{};  // over what it must beat, summed over the samples
  };

  bool is_spare(const Route& route) const;
  void score(Duration took);
  void end();

  Runtime& runtime_;
  ConnectionPool& pool_;
  std::optional<Trial> trial_;
  u64 requests_ = 0;    // since the last trial ended
  u64 operations_ = 0;  // since the last copy
};

}  // namespace keelhold
