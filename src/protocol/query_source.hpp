#pragma once

// A door passes a history query to its own seat's replica, unless the query's number names another source.
// The number is not signed, and every reply repeats it. So a reply also tells whose it is meant to be.

#include <optional>

#include "base/ids.hpp"

namespace keelhold {

// The seat, plus one, is in the highest byte.
inline constexpr int query_source_shift = 56;

constexpr u64 without_source(u64 number) {
  return number & ((u64{1} << query_source_shift) - 1);
}

constexpr u64 with_source(u64 number, std::optional<Seat> source) {
  return without_source(number) | (source ? u64{*source} + 1 : 0) << query_source_shift;
}

// It may be no seat of the cluster.
constexpr std::optional<Seat> source_in(u64 number) {
  const u64 highest = number >> query_source_shift;
  return highest != 0 ? std::optional(static_cast<Seat>(highest - 1)) : std::nullopt;
}

}  // namespace keelhold
