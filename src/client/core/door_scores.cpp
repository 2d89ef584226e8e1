#include "client/core/door_scores.hpp"

namespace keelhold {
namespace {

// Requests from one canary to the next: to a door that seems quicker, to one on trial, and to any other.
constexpr u32 challenge_interval = 4;
constexpr u32 trial_interval = 10;
constexpr u32 routine_interval = 40;
constexpr Duration routine_gap_min = 1s;
constexpr u32 wins_to_eject = 3;
constexpr Duration margin_min = 5ms;
constexpr Duration benefit_of_doubt = 900ms;
constexpr Duration first_term = 30s;  // four times longer at each repeat
constexpr Duration term_max = 20min;
constexpr u32 backoff_count_max = 4;
// A door that offends just rarely enough to be forgiven delays one request in this many.
constexpr u32 answers_to_forgive = 200;
// Times f + 1, this is about a cluster's usual latency. A dial can take far longer, since many gateways start
// together, and a silent door would then hold their first requests for the longest timeout.
constexpr Duration guess_max = 5ms;

bool is_clearly_slower(Duration took, Duration other) {
  return took > other + std::max(margin_min, other / 2);
}

}  // namespace

Duration DoorScores::timeout(std::span<const Route> routes) const {
  Duration best = routes.empty() ? quickest_connect_ : score(routes.front().seat);
  for (const Route& route : routes) best = std::min(best, score(route.seat));
  return std::max(timeout_min, 3 * best + timeout_min / 2);
}

void DoorScores::on_connected(Seat seat, Duration took) {
  quickest_connect_ = std::min({quickest_connect_, took, weak_quorum_ * guess_max});
  seats_[seat].measured = {};
}

void DoorScores::on_answer(Seat seat, Duration took, Duration timeout) {
  Record& record = seats_[seat];
  // As in RFC 6298, but clipped: one stall of the whole cluster says little about the next answer.
  record.latency = score(seat) + (std::min(took, timeout) - score(seat)) / 8;
  record.measured = runtime_.now();
  record.last_answer = took;
  if (took >= timeout || record.backoff_count == 0 || ++record.timely_answers < answers_to_forgive) return;
  record.timely_answers = 0;
  --record.backoff_count;
}

// One slow answer earns one canary at once, unless the challenger's last was no win. So a slow door is
// ejected after three slow answers, and a slow cluster costs one canary more.
bool DoorScores::take_challenge(Seat primary, Seat challenger) {
  const Duration last = std::exchange(seats_[primary].last_answer, {});
  const Record& record = seats_[challenger];
  return (!record.latency || record.wins > 0) && is_clearly_slower(last, score(challenger));
}

std::optional<Route> DoorScores::next_canary(std::span<const Route> routes) {
  ++requests_since_canary_;
  if (routes.size() < 2) return std::nullopt;
  const auto warm = routes.subspan(1);
  Route chosen = std::ranges::min(warm, {}, [&](const Route& route) { return score(route.seat); });
  const bool is_urgent = take_challenge(routes.front().seat, chosen.seat);
  if (!is_urgent && requests_since_canary_ < challenge_interval) return std::nullopt;
  const Time now = runtime_.now();
  if (!is_urgent && !is_clearly_slower(score(routes.front().seat), score(chosen.seat))) {
    const auto measured = [&](const Route& route) {
      const Record& record = seats_[route.seat];
      return record.ejection > 0 && now >= record.term_ends ? Time() : record.measured;
    };
    chosen = std::ranges::min(warm, {}, measured);
    const u32 interval = measured(chosen) == Time() ? trial_interval : routine_interval;
    if (requests_since_canary_ < interval || now < last_canary_ + routine_gap_min) return std::nullopt;
  }
  requests_since_canary_ = 0;
  last_canary_ = now;
  return chosen;
}

// The primary may see a canary in another lane and hurry, so the canary is held against its usual latency.
void DoorScores::on_canary_answer(Seat seat, Duration took, Seat primary) {
  Record& record = seats_[seat];
  record.latency = took;
  record.measured = runtime_.now();
  if (record.ejection > 0 && runtime_.now() >= record.term_ends) {
    if (is_clearly_slower(took, score(primary))) return eject(seat, Evidence::ambiguous);
    record.ejection = 0;
  }
  record.wins = is_clearly_slower(score(primary), took) ? record.wins + 1 : 0;
  if (record.wins >= wins_to_eject) eject(primary, Evidence::clear);
}

void DoorScores::eject(Seat seat, Evidence evidence) {
  Record& record = seats_[seat];
  const bool is_isolated = evidence == Evidence::ambiguous && record.backoff_count == 0 &&
                           std::ranges::none_of(seats_, &Record::ejection);
  const Duration term =
      is_isolated ? benefit_of_doubt : doubled(first_term, 2 * record.backoff_count, term_max);
  record.term_ends = runtime_.now() + jittered(runtime_, term);
  // The newest offender is always last. So colluders that pass a gateway to and fro cannot keep it from an
  // honest door, whatever stalls have done to that one's record.
  record.ejection = ++ejections_;
  record.backoff_count = std::min(record.backoff_count + 1, backoff_count_max);
  record.timely_answers = 0;
  for (Record& other : seats_) other.wins = 0;
}

}  // namespace keelhold
