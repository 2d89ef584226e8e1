#include "protocol/evidence.hpp"

namespace keelhold {
namespace {

Incarnation accused_by(const Equivocation& proof) {
  return proof.first.endorsement.lease.terms.incarnation;
}

// A replica that can still vote comes first, and of those the latest. Otherwise the one that could vote last.
std::tuple<bool, Incarnation, Time> urgency(Verifier& verifier, const Equivocation& proof, Time now) {
  const Lease& lease = proof.first.endorsement.lease;
  const bool is_live = verifier.is_live(lease, now);
  return {is_live, is_live ? accused_by(proof) : Incarnation{}, lease.terms.expires};
}

bool holds(Verifier& verifier, const Equivocation& proof) {
  const auto& [first, second] = proof;
  Ballot same_place = second.ballot;
  same_place.block = first.ballot.block;
  return first.ballot == same_place && first.ballot.block != second.ballot.block &&
         first.endorsement.seat() == second.endorsement.seat() &&
         accused_by(proof) == second.endorsement.lease.terms.incarnation &&
         verifier.is_genuine(first.endorsement, first.subject()) &&
         verifier.is_genuine(second.endorsement, second.subject());
}

}  // namespace

bool Evidence::add(Verifier& verifier, const Equivocation& proof, Time now) {
  const Seat seat = proof.first.endorsement.seat();
  const auto known = by_seat_.find(seat);
  if (known != by_seat_.end() && urgency(verifier, known->second, now) >= urgency(verifier, proof, now))
    return false;
  if (!holds(verifier, proof)) return false;
  by_seat_.insert_or_assign(seat, proof);
  return true;
}

bool Evidence::accuses(Seat seat, Incarnation incarnation) const {
  const auto known = by_seat_.find(seat);
  return known != by_seat_.end() && accused_by(known->second) == incarnation;
}

std::vector<Equivocation> Evidence::all() const {
  std::vector<Equivocation> proofs;
  proofs.reserve(by_seat_.size());
  for (const auto& [seat, proof] : by_seat_) proofs.push_back(proof);
  return proofs;
}

}  // namespace keelhold
