#pragma once

// How fast the mesh reads its links. The simulator's network goes by the same figures.

#include "protocol/limits.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// How fast one connection is read. What comes faster waits in the sender's own buffers.
struct ReadingPace {
  static constexpr Duration most_saved = 250ms;
  // The most that a new connection waits for what its account's others have read.
  static constexpr Duration most_inherited = 1s;

  Duration per_frame;
  std::size_t bytes_per_microsecond;  // as decoded, since many small parts are work to make and to free
  std::size_t awaited_bytes_per_microsecond = bytes_per_microsecond;
  // The pace is an account's, in equal parts for its connections: more of them gain it nothing, and one that
  // floods takes nothing from the others.
  bool is_per_account = false;

  Duration cost_of(std::size_t bytes, bool is_awaited) const {
    return per_frame + Duration(bytes / (is_awaited ? awaited_bytes_per_microsecond : bytes_per_microsecond));
  }
};

// Well above what an honest peer sends at the highest rates, and well below what would keep a thread busy.
// Unasked, a replica sends its votes, batches that seem lost, and its own lane's part of the load.
inline ReadingPace pace_of_replicas(const Cluster& cluster) {
  return {.per_frame = 80us,
          .bytes_per_microsecond = 20 + std::size_t{160} / cluster.seats(),
          .awaited_bytes_per_microsecond = limits::reply_bytes_per_microsecond};
}

inline constexpr ReadingPace pace_of_history{.per_frame = 40us, .bytes_per_microsecond = 1000};

// For all of one seat's doors together.
inline constexpr ReadingPace pace_of_doors{
    .per_frame = 40us, .bytes_per_microsecond = 160, .is_per_account = true};

inline constexpr Duration bulk_awaited_for = 1s;

inline bool asks_for_bulk(const PeerMessage& message) {
  const auto* recovery = std::get_if<RecoveryMessage>(&message);
  return std::get_if<FetchContents>(recovery) != nullptr || std::get_if<FetchPiece>(recovery) != nullptr;
}

}  // namespace keelhold
