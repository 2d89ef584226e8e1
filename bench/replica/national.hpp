#pragma once

// A cluster and a ledger of national size.

#include "execution/state_machine.hpp"
#include "protocol/lease.hpp"

namespace keelhold::replica_bench {

inline constexpr u32 members = 1000;
inline constexpr u32 gateways = 60'000;
inline constexpr Seat seats = 7;
inline constexpr u8 doors_per_seat = 2;
inline constexpr u64 requests_per_block = 1000;
inline constexpr double national_rate = 120'000;
inline constexpr Duration block_gap = 8333us;

Cluster national_cluster(u64 accounts, LedgerVersion version);
Identity identity_of(const Cluster& cluster, Seat seat, Incarnation incarnation, Time now);
// A new ledger's rows are all alike, and compress to a fortieth. These have scattered balances and positions.
StateMachine aged_state(const Cluster& cluster);

}  // namespace keelhold::replica_bench
