#include "client/core/seat_ranking.hpp"

#include <numeric>

namespace keelhold {
namespace {

constexpr Duration first_shun = 30s;  // four times longer for each further strike
constexpr Duration longest_shun = 20min;
constexpr u32 most_strikes = 5;
// A door that offends just rarely enough to be forgiven delays one request in this many.
constexpr u32 credits_per_strike = 200;
constexpr u32 credits_per_doubt = 25;

}  // namespace

SeatRanking::SeatRanking(const Cluster& cluster, Runtime& runtime, const PublicKey& own_key)
    : runtime_(runtime), most_shunned_(cluster.weak_quorum()), seats_(cluster.seats()) {
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    seats_[seat].rank = DigestHash{}(sha256({own_key, encode(seat)}));
  }
}

std::vector<Seat> SeatRanking::in_order(Time now) const {
  std::vector<Seat> order(seats_.size());
  std::iota(order.begin(), order.end(), Seat{0});
  std::ranges::sort(order, {}, [&](Seat seat) {
    return std::pair(std::max(seats_[seat].demoted_until, now), seats_[seat].rank);
  });
  return order;
}

std::optional<Time> SeatRanking::shunned_since(Seat seat, Time now) const {
  if (now >= seats_[seat].shunned_until) return std::nullopt;
  return seats_[seat].shunned_at;
}

void SeatRanking::shun(Seat seat) {
  const Time now = runtime_.now();
  Record& record = seats_[seat];
  record.shunned_at = now;
  record.shunned_until = now + jittered(runtime_, doubled(first_shun, 2 * record.strikes, longest_shun));
  record.strikes = std::min(record.strikes + 1, most_strikes);
  record.credits = 0;
  limit_shunning(seat, now);
}

// Only f seats are faulty. If more seem so, the trouble is the load or this gateway's own network, and
// shunning them all would drive every gateway to the same last seat.
// The f newest are never pardoned, or colluders would pass a request to and fro beside a shunned honest door.
void SeatRanking::limit_shunning(Seat newest, Time now) {
  std::vector<Record*> others;
  for (Record& record : seats_) {
    if (now < record.shunned_until && &record != &seats_[newest]) others.push_back(&record);
  }
  if (others.size() < most_shunned_) return;
  std::ranges::sort(others, {}, &Record::shunned_at);
  Record* mildest = others[1]->shunned_until < others[0]->shunned_until ? others[1] : others[0];
  *mildest = {.rank = mildest->rank, .strikes = mildest->strikes - 1};
}

void SeatRanking::doubt(Seat seat) {
  seats_[seat].doubt = credits_per_doubt;
}

void SeatRanking::demote(Seat seat, Duration duration) {
  seats_[seat].demoted_until = std::max(seats_[seat].demoted_until, runtime_.now() + duration);
}

void SeatRanking::demote_while_shunned(Seat seat) {
  seats_[seat].demoted_until = std::max(seats_[seat].demoted_until, seats_[seat].shunned_until);
}

void SeatRanking::credit(Seat seat) {
  Record& record = seats_[seat];
  if (record.doubt > 0) --record.doubt;
  if (record.strikes == 0 || ++record.credits < credits_per_strike) return;
  record.credits = 0;
  record.shunned_until = {};
  --record.strikes;
}

void SeatRanking::offer_changes(WakeTime& wake) const {
  for (const Record& record : seats_) {
    wake.offer(record.shunned_until);
    wake.offer(record.demoted_until);
  }
}

}  // namespace keelhold
