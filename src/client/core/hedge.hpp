#pragma once

#include "client/core/door_scores.hpp"

namespace keelhold {

// The test of one late request. It goes through the warm doors too, one after another, which is the quickest
// way round a bad door. In a stall or an overload its own door is still the first to answer.
//
// An answer does not show whose lane carried the request: a door may forward nothing, and read the result of
// another's copy. So an answer that comes just after a copy is followed by canaries, each of which only one
// door has. A large request is too costly to copy, and is tested with canaries from the start.
struct Hedge {
  struct Leg {
    Route route;
    std::optional<Digest> canary;
    bool has_answered = false;   // the request or its canary
    bool has_forwarded = false;  // it answered what no other door had
    Time asked;
    bool may_be_busy =
        false;  // it was asked for its wait, beside a large request, and has told of no short one
  };

  // The doors before this one lose their place. They have had at least as much time.
  std::vector<Leg>::const_iterator winner() const {
    const auto found = std::ranges::find_if(legs, &Leg::has_forwarded);
    return found != legs.end() ? found : std::ranges::find_if(legs, &Leg::has_answered);
  }

  Leg* leg_at(DoorId door) {
    const auto found = std::ranges::find(legs, door, [](const Leg& leg) { return leg.route.door; });
    return found == legs.end() ? nullptr : &*found;
  }

  Digest request{};
  Time started;
  Time request_sent;
  std::vector<Leg> legs;  // in the order in which they were asked, from the request's own door on
  bool is_copied = false;
  Time last_leg_at;
  Time retry_at = never;  // set once every door has been asked
  u32 retries = 0;
  Time verdict_at = never;  // set by the first answer
};

}  // namespace keelhold
