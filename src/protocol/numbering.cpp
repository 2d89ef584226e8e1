#include "protocol/numbering.hpp"

#include <algorithm>

namespace keelhold {

u64 leap_target(u64 next, u64 mark) {
  if (next >= max_leap_target) return next;
  return std::min(max_leap_target, next < mark ? mark : next + mark);
}

bool Numbering::is_sound(u64 size) const {
  Leap last;
  for (const Leap& leap : leaps) {
    if (leap.index < last.index || leap.index > size || leap.number < leap.index) return false;
    const u64 skipped = leap.number - leap.index;
    if (skipped < last.number - last.index || skipped > max_leap_target) return false;
    last = leap;
  }
  return true;
}

}  // namespace keelhold
