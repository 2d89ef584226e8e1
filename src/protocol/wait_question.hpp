#pragma once

// A gateway whose request is late elsewhere asks a door: "tell me once requests wait clearly less here". The
// reply is a DoorStanding with only its state and its wait. The question is a Probe whose number holds the
// request's age, so a door that knows nothing of it replies at once, and the gateway judges that wait itself.

#include "protocol/door_messages.hpp"

namespace keelhold {

inline constexpr u64 wait_question_mark = u64{1} << 47;

constexpr Probe wait_question(Duration age) {
  return {wait_question_mark | static_cast<u64>(std::clamp<Duration>(age, 0us, 1h).count())};
}

// No wait is that long, so it is answered at once.
inline constexpr Probe liveness_question = wait_question(1h);

// Nothing for an ordinary probe.
constexpr std::optional<Duration> age_in(const Probe& probe) {
  if (probe.query >> 32 != wait_question_mark >> 32) return std::nullopt;
  return Duration(static_cast<u32>(probe.query));
}

constexpr bool is_worth_a_copy(Duration wait, Duration age) {
  return wait <= age * 3 / 4;
}

}  // namespace keelhold
