#pragma once

#include <fmt/format.h>

#include <compare>

#include "base/bytes.hpp"

namespace keelhold {

// A counter that cannot be mixed up with a counter of another kind.
template <class Tag>
struct Counter {
  u64 value = 0;

  constexpr auto operator<=>(const Counter&) const = default;
  constexpr Counter operator+(u64 steps) const { return {value + steps}; }
  // Stops at zero.
  constexpr Counter operator-(u64 steps) const { return {value > steps ? value - steps : 0}; }
  constexpr Counter& operator++() {
    ++value;
    return *this;
  }
};

using Epoch = Counter<struct EpochTag>;
using View = Counter<struct ViewTag>;
using Height = Counter<struct HeightTag>;
using Incarnation = Counter<struct IncarnationTag>;

// Every seat starts with this incarnation, in epoch 0, at height 0.
inline constexpr Incarnation first_incarnation{1};

// These index tables, so they stay plain.
using Seat = u16;
using GatewayId = u32;
using InstitutionId = u32;
using AccountId = u64;
using TransferId = u64;
using Position = u64;  // of a journal entry, from 0
using SegmentNumber = u64;
using Amount = u64;  // in minor units

inline constexpr Position no_position = ~Position{0};

}  // namespace keelhold

template <class Tag>
struct fmt::formatter<keelhold::Counter<Tag>> : fmt::formatter<keelhold::u64> {
  template <class Context>
  auto format(keelhold::Counter<Tag> counter, Context& context) const {
    return fmt::formatter<keelhold::u64>::format(counter.value, context);
  }
};
