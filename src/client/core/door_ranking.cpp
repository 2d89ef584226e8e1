#include "client/core/door_ranking.hpp"

namespace keelhold {
namespace {

// After the first offence, the second and so on. Silence is never the first.
constexpr std::array<Duration, 4> rests{900ms, 30s, 2min, 8min};
// Short enough to find a quicker door within a minute.
constexpr Duration rest_after_trial = 40s;
// A door that offends just rarely enough to be forgiven delays one request in this many.
constexpr u32 answers_to_forgive = 200;
constexpr Duration lately = 1min;
constexpr int samples_averaged = 16;

}  // namespace

void DoorRanking::demote(Seat seat, Fault fault) {
  Record& record = seats_[seat];
  // An overload has every door refuse, again and again.
  const bool is_repeat = record.demotion == 0 || runtime_.now() >= record.rests_until;
  record.offences = std::clamp<std::size_t>(record.offences + (is_repeat ? 1 : 0),
                                            fault == Fault::silent ? 2 : 1, rests.size());
  record.answers = 0;
  record.fault = fault;
  record.demoted_at = runtime_.now();
  // The newest offender is always last. So colluders that pass a gateway to and fro cannot keep it from an
  // honest door, whatever stalls have done to that one's record.
  record.demotion = ++demotions_;
  rest_for(record, rests[record.offences - 1]);
}

void DoorRanking::pardon(Seat seat) {
  seats_[seat].demotion = 0;
  seats_[seat].answered_at = runtime_.now();
}

void DoorRanking::choose(Seat seat, Duration latency) {
  chosen_ = seat;
  latency_ = latency;
}

void DoorRanking::rest(Seat seat) {
  rest_for(seats_[seat], rest_after_trial);
}

void DoorRanking::rest_for(Record& record, Duration duration) {
  record.rests_until = runtime_.now() + jittered(runtime_, duration);
  record.primary_latency = latency_;
}

void DoorRanking::on_primary_answer(Seat seat, Duration took) {
  samples_ = std::min(samples_ + 1, samples_averaged);
  // One stall says little about the next answer, and so does an overload that is over.
  if (samples_ > 1) took = std::min(took, 3 * latency_);
  latency_ += (took - latency_) / std::min(samples_, took < latency_ / 8 ? 2 : samples_averaged);
  pardon(seat);
  Record& record = seats_[seat];
  if (record.offences == 0 || ++record.answers < answers_to_forgive) return;
  record.answers = 0;
  --record.offences;
}

bool DoorRanking::was_demoted_lately(Seat seat) const {
  return seats_[seat].demoted_at != Time() && runtime_.now() < seats_[seat].demoted_at + lately;
}

bool DoorRanking::has_answered_lately(Seat seat) const {
  const Record& record = seats_[seat];
  return record.demotion == 0 && record.answered_at != Time() && runtime_.now() < record.answered_at + lately;
}

std::optional<Route> DoorRanking::next_to_try(std::span<const Route> routes) const {
  std::optional<Route> next;
  for (const Route& route : routes.subspan(1)) {
    const Record& record = seats_[route.seat];
    const bool rests_on =
        runtime_.now() < record.rests_until && latency_ <= record.primary_latency * 9 / 8 + 1ms;
    if (!rests_on && (!next || record.rests_until < rests_until(next->seat))) next = route;
  }
  return next;
}

}  // namespace keelhold
