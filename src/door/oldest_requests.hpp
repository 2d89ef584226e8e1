#pragma once

#include <optional>
#include <utility>

#include "base/hash.hpp"
#include "base/runtime.hpp"

namespace keelhold {

// How long a door's oldest request has waited, as far as that concerns a member. Queues are fair among
// members, so the one that is furthest behind, which may be flooding, holds up only itself.
class OldestRequests {
 public:
  void add(const Digest& request, u32 member, Time since) {
    if (since < oldest_.since) {
      if (std::exchange(slowest_, member) != member) oldest_of_others_ = oldest_;
      oldest_ = {request, since};
    } else if (member != slowest_ && since < oldest_of_others_.since) {
      oldest_of_others_ = {request, since};
    }
  }

  void on_answer(const Digest& request, Time now) {
    for (Waiter* one : {&oldest_, &oldest_of_others_}) {
      if (one->request == request) one->answered = std::min(one->answered, now);
    }
  }

  // Whether that member's waits say anything about the asker's. An unknown asker may be any member.
  bool counts(u32 member, std::optional<u32> asker) const {
    return !asker || member != slowest_ || member == asker;
  }
  // It grows until that request is answered, and then stays.
  Duration wait(std::optional<u32> asker, Time now) const {
    const Waiter& one = !asker || asker == slowest_ ? oldest_ : oldest_of_others_;
    const Time until = std::min(now, one.answered);
    return until - std::min(until, one.since);
  }

 private:
  struct Waiter {
    Digest request{};
    Time since = never;
    Time answered = never;
  };

  std::optional<u32> slowest_;
  Waiter oldest_;
  Waiter oldest_of_others_;
};

}  // namespace keelhold
