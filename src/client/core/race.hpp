#pragma once

#include "client/core/door_ranking.hpp"

namespace keelhold {

// One late request, offered to all of a gateway's doors. One of them is honest, so the race either finds a
// better door, or proves that the whole cluster is slow.
struct Race {
  struct Leg {
    Route route;
    std::optional<Time> sent;     // when it first got the request
    Time offered;                 // when it last got that, or was asked for its wait
    std::optional<u64> question;  // until it has replied
    bool is_willing = false;      // it has told of a short wait
    std::optional<Duration> took;
  };

  bool is_in_time(const Leg& leg) const { return leg.took && *leg.took <= in_time; }

  // Not simply the first to answer: a door may forward nothing, and read the result of another's copy. Such
  // doors would win every race. In the order of their ranks, each wins once, and is then late itself.
  const Leg& winner() const {
    const auto spares = std::span(legs).subspan(1);
    auto found = std::ranges::find_if(spares, [&](const Leg& leg) { return is_in_time(leg); });
    if (found == spares.end() && !legs.front().took)
      found = std::ranges::find_if(spares, [](const Leg& leg) { return leg.took.has_value(); });
    return found == spares.end() ? legs.front() : *found;
  }

  // Whatever the request's own door does from now on, it loses its place.
  bool is_lost() const { return !legs.front().took && is_in_time(winner()); }

  Leg* leg_at(DoorId door) {
    const auto found = std::ranges::find(legs, door, [](const Leg& leg) { return leg.route.door; });
    return found == legs.end() ? nullptr : &*found;
  }

  Digest request{};
  std::size_t operations = 0;
  std::optional<ToDoor> submit;  // of a small one, which is still timed at other doors after its answer
  Time started;
  Time timed_out;  // which is later, if the gateway asked early
  Duration in_time{};
  std::vector<Leg> legs;  // the request's own door, and then the others by rank
  Time next_round;
  Time next_copy;  // of a large one
  bool was_refused = false;
  Time answered = never;
  Time ends = never;  // set by the first answer
};

}  // namespace keelhold
