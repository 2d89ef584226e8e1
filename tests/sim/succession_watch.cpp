#include "sim/succession_watch.hpp"

#include "sim/stage.hpp"

namespace keelhold::sim {
namespace {

std::vector<Seat> turns_of(const EpochTerms& terms) {
  std::vector<Seat> turns;
  for (View view; view.value < terms.roster.size(); ++view) turns.push_back(terms.leader_of(view));
  return turns;
}

u64 place_in(const std::vector<Seat>& seats, Seat seat) {
  return static_cast<u64>(std::ranges::find(seats, seat) - seats.begin());
}

}  // namespace

void SuccessionWatch::on_send(const Lease& sender, const Chain& chain, const PeerMessage& message) {
  if (const auto* prepare = as<Prepare>(message); prepare != nullptr && !stage_.watch.is_stolen(sender)) {
    View& last = last_views_[prepare->ballot.epoch];
    last = std::max(last, prepare->ballot.view);
  }
  const auto* attestation = as<Attestation>(message);
  if (attestation == nullptr || attestation->header != chain.header || stage_.watch.is_spoiled(sender))
    return;
  // A fork is the agreement watch's to report.
  const BlockHeader* known = stage_.watch.header_at(chain.header.height);
  if (known != nullptr && *known != chain.header) return;
  check_turns(sender, chain.terms);
  if (!chain.previous_terms) return;
  check_turns(sender, *chain.previous_terms);
  const bool is_last_block =
      chain.header.height == chain.terms.start && digest_of(attestation->block) == chain.header.block;
  if (is_last_block && !chain.terms.ranking.seats.empty())
    check_ranking(*chain.previous_terms, chain.terms, attestation->block.leader);
}

const EpochTerms* SuccessionWatch::terms_of(Epoch epoch) const {
  const auto found = terms_.find(epoch);
  return found == terms_.end() ? nullptr : &found->second;
}

void SuccessionWatch::check_turns(const Lease& sender, const EpochTerms& terms) {
  const auto [found, is_new] = terms_.try_emplace(terms.epoch, terms);
  const std::vector<Seat> turns = turns_of(terms);
  if (turns != turns_of(found->second))
    stage_.fail("{} has other leaders for the views of epoch {}", name_of(sender), terms.epoch);
  if (is_new && std::set(turns.begin(), turns.end()).size() != turns.size())
    stage_.fail("some seat has no turn to lead in epoch {}", terms.epoch);
}

void SuccessionWatch::check_ranking(const EpochTerms& ended, const EpochTerms& next, Seat last_leader) {
  const std::vector<Seat> turns = turns_of(ended);
  const std::vector<Seat>& before = ended.ranking.seats;
  const std::vector<Seat>& after = next.ranking.seats;
  const auto was_passed = [&](Seat seat) { return place_in(turns, seat) < place_in(turns, last_leader); };
  for (const Seat one : turns) {
    for (const Seat other : turns) {
      if (place_in(after, one) <= place_in(after, other)) continue;
      if (place_in(before, one) < place_in(before, other) &&
          place_in(turns, one) >= last_views_[ended.epoch].value)
        stage_.fail("seat {} loses its rank after epoch {}, though it was not deposed", one, ended.epoch);
      if (was_passed(other) && !was_passed(one))
        stage_.fail("seat {} was deposed in epoch {}, and still ranks above seat {}", other, ended.epoch,
                    one);
    }
  }
  const bool was_rebuilt = next.roster[after[0]] != ended.roster[after[0]];
  // A stand-in may also stay.
  if (next.leader_of(View{}) != after[was_rebuilt ? 1 : 0] &&
      (was_rebuilt || next.first_leader != last_leader))
    stage_.fail("seat {} leads epoch {} out of turn", next.first_leader, next.epoch);
}

}  // namespace keelhold::sim
