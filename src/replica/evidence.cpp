#include "replica/evidence.hpp"

namespace keelhold {
namespace {

Incarnation accused_by(const Equivocation& proof) {
  return proof.first.endorsement.lease.terms.incarnation;
}

}  // namespace

bool Evidence::add(Verifier& verifier, const Equivocation& proof) {
  const Seat seat = proof.first.endorsement.seat();
  const auto known = by_seat_.find(seat);
  if (known != by_seat_.end() && accused_by(known->second) >= accused_by(proof)) return false;
  if (!verifier.proves(proof)) return false;
  by_seat_.insert_or_assign(seat, proof);
  return true;
}

bool Evidence::accuses(Seat seat, Incarnation incarnation) const {
  const auto known = by_seat_.find(seat);
  return known != by_seat_.end() && accused_by(known->second) == incarnation;
}

std::vector<Equivocation> Evidence::all() const {
  std::vector<Equivocation> proofs;
  for (const auto& [seat, proof] : by_seat_) proofs.push_back(proof);
  return proofs;
}

}  // namespace keelhold
