#pragma once

// What a replica has seen of the other seats in the last ten seconds. Only alarms rest on it, and
// cluster/diagnosis.hpp says how far it is believed.

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace keelhold {

inline constexpr std::size_t observed_seconds = 10;
// When a door throttles more members at once, it is overloaded, and none of them stands out.
inline constexpr std::size_t max_flooders = 8;

// From heartbeats. Each figure but the last held in over half of the seconds that had one, so a single pause
// does not show.
struct PeerObservation {
  std::optional<Duration> round_trip;  // through both replicas' logic
  std::optional<Duration> sync;        // of the peer's log or its witnesses, as it told this replica
  u64 blocks_behind = 0;               // 0 unless it lacks a block that was executed here two seconds before
  Duration silent_for{};
};

// From the kernel, in TCP segments with data.
struct LinkObservation {
  u32 sent = 0;
  u32 lost = 0;  // sent again, and not because of a late acknowledgement
  u32 received = 0;
  u32 out_of_order = 0;  // which is how loss looks to the receiver
  Duration round_trip{};
};

struct Observations {
  Duration own_delay{};                // how late this replica's own timers run
  std::vector<PeerObservation> peers;  // by seat, as is the next
  std::vector<LinkObservation> links;
};

}  // namespace keelhold
