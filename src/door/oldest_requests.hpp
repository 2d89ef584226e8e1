#pragma once

#include <optional>
#include <utility>

#include "base/runtime.hpp"

namespace keelhold {

// When a door's oldest request came, as far as that concerns a member. Queues are fair among members, so the
// one that is furthest behind, which may be flooding, holds up only itself.
class OldestRequests {
 public:
  void add(u32 member, Time since) {
    if (since < oldest_) {
      if (std::exchange(slowest_, member) != member) oldest_of_others_ = oldest_;
      oldest_ = since;
    } else if (member != slowest_) {
      oldest_of_others_ = std::min(oldest_of_others_, since);
    }
  }

  // Whether that member's waits say anything about the asker's. An unknown asker may be any member.
  bool counts(u32 member, std::optional<u32> asker) const {
    return !asker || member != slowest_ || member == asker;
  }
  Time since(std::optional<u32> asker) const {
    return !asker || asker == slowest_ ? oldest_ : oldest_of_others_;
  }

 private:
  std::optional<u32> slowest_;
  Time oldest_ = never;
  Time oldest_of_others_ = never;
};

}  // namespace keelhold
