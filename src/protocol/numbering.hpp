#pragma once

// A recovery may lose numbers that callers were told, and nothing shows how many. So positions, accounts and
// ids all leap to a mark that is taken from the recovery's date, which runs faster than they do. Nothing on a
// disk could serve: the same backup may be restored many times.

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace keelhold {

// This leaves a number for every entry that there can be. Format 1 let ids leap to 2^63.
inline constexpr u64 max_leap_target = u64{3} << 62;

// For positions and ids.
constexpr u64 entry_mark(Time date) {
  return static_cast<u64>(date.time_since_epoch().count());
}
// It has 15 digits, which is all that a spreadsheet keeps of a payroll's numbers.
constexpr u64 account_mark(Time date) {
  return entry_mark(date) / 5;
}

// What the next number becomes. If it is past the mark already, it rises by that much.
u64 leap_target(u64 next, u64 mark);

struct Leap {
  u64 index = 0;
  u64 number = 0;  // of the thing with that index

  bool operator==(const Leap&) const = default;
};

// The numbers that users know, for things that are stored by index, from 0 and without gaps.
struct Numbering {
  std::vector<Leap> leaps;  // oldest first. Before the first, a number is its index

  bool operator==(const Numbering&) const = default;

  u64 number_of(u64 index) const {
    for (auto leap = leaps.rbegin(); leap != leaps.rend(); ++leap) {
      if (index >= leap->index) return leap->number + (index - leap->index);
    }
    return index;
  }

  // Nothing for a number that was skipped.
  std::optional<u64> index_of(u64 number) const {
    u64 index = number;
    for (const Leap& leap : leaps) {
      if (number >= leap.number) index = leap.index + (number - leap.number);
    }
    return number_of(index) == number ? std::optional(index) : std::nullopt;
  }

  // For untrusted leaps: numbers rise with their indexes and do not overflow, and none lies beyond `size`.
  bool is_sound(u64 size) const;
};

}  // namespace keelhold
