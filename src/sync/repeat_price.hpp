#pragma once

#include <algorithm>

#include "protocol/limits.hpp"

namespace keelhold {

// What one replica process is charged for what it is sent again. An honest one asks again only for a reply
// that was lost or late, so its repeats are few beside its first copies. Those therefore earn its repeats,
// and one that asks for nothing else gets a tenth of the rate. See journal/what-a-flood-earns.md.
class RepeatPrice {
 public:
  static constexpr std::size_t times_dearer_if_earned = 20;
  static constexpr std::size_t times_dearer_otherwise = 200;
  static constexpr std::size_t first_copies_per_repeat = 4;
  // What a link can lose at once.
  static constexpr std::size_t max_earned_bytes = limits::peer_queue_bytes;

  // In bytes of first copies.
  std::size_t take(std::size_t bytes, bool is_repeat) {
    if (!is_repeat) {
      earned_bytes_ = std::min(earned_bytes_ + bytes / first_copies_per_repeat, max_earned_bytes);
      return bytes;
    }
    const std::size_t earned = std::min(bytes, earned_bytes_);
    earned_bytes_ -= earned;
    return earned * times_dearer_if_earned + (bytes - earned) * times_dearer_otherwise;
  }

 private:
  std::size_t earned_bytes_ = max_earned_bytes;
};

}  // namespace keelhold
