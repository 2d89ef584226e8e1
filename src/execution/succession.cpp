#include "execution/succession.hpp"

namespace keelhold {
namespace {

// For a successor to catch up, however soon a hostile warden ends the next epoch. Less than the shortest
// turn.
constexpr Duration min_stand_in = 1500ms;
// Well under 1% of the default period, and longer than a turn of a 20 s period, which so gains no epochs.
constexpr Duration max_stand_in = 6s;

}  // namespace

std::vector<Seat> first_ranking(const EpochTerms& terms) {
  std::vector<Seat> ranking;
  ranking.reserve(terms.roster.size());
  for (View view; view.value < terms.roster.size(); ++view) ranking.push_back(terms.leader_of(view));
  return ranking;
}

bool is_sound_ranking(const EpochTerms& terms) {
  const std::vector<Seat>& ranking = terms.ranking.seats;
  const std::vector<Seat> all = first_ranking({.roster = terms.roster});
  return std::ranges::is_permutation(ranking, all) &&
         (terms.first_leader == ranking[0] || terms.first_leader == ranking[1]);
}

void rank_seats(EpochTerms& next, const EpochTerms& ended, const Block& last,
                const std::vector<LastHandover>& handovers) {
  const auto last_leader = static_cast<Seat>(last.leader % ended.roster.size());
  std::vector<Seat>& ranking = next.ranking.seats = ended.ranking.seats;
  for (View view; ended.leader_of(view) != last_leader; ++view) {
    const Seat deposed = ended.leader_of(view);
    std::erase(ranking, deposed);
    ranking.push_back(deposed);
  }
  // The second stands in even if it is handed over too. Otherwise a leader could skip it, by putting its own
  // handover into the same block.
  const bool is_handed_over = next.roster[ranking[0]] != ended.roster[ranking[0]];
  const bool is_settling = last_leader != ranking[0] && last.time < handovers[ranking[0]].time + min_stand_in;
  next.first_leader = ranking[is_handed_over || is_settling ? 1 : 0];
}

bool has_stood_in_long_enough(const EpochTerms& terms, const Block& block, Time handed_over) {
  // The filler of a gap names no leader, but has no date either.
  return block.leader != terms.ranking.seats[0] && block.time >= handed_over + max_stand_in;
}

}  // namespace keelhold
