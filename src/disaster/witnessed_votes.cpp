#include "disaster/witnessed_votes.hpp"

#include "storage/vote_copy.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

// An intruder can write a copy's files on its replica's disk, but has no lease of a later incarnation.
std::optional<Incarnation> author_of(Verifier& verifier, Seat seat, const CopyOwner& owner) {
  if (!owner.lease) return first_incarnation;
  if (!is_replica_of(verifier, seat, owner.lease->terms.key, {*owner.lease})) return std::nullopt;
  return owner.lease->terms.incarnation;
}

std::optional<VotePiece> join_pieces(const std::vector<Bytes>& pieces) {
  VoteCopy copy;
  for (const Bytes& bytes : pieces) {
    if (bytes.empty()) continue;  // a founding copy
    const auto piece = decode<VotePiece>(bytes);
    if (!piece) return std::nullopt;
    copy.join(*piece);
  }
  return copy.whole();
}

}  // namespace

Expected<std::vector<WitnessedVotes>> read_witnessed_votes(const Cluster& cluster, Seat seat, Files& files) {
  const auto copies = find_copies(cluster, seat, files);
  KEELHOLD_TRY(copies);
  Verifier verifier(cluster);
  std::vector<WitnessedVotes> found;
  for (const FoundCopy& copy : *copies) {
    const auto incarnation = author_of(verifier, seat, copy.owner);
    const auto whole = join_pieces(copy.pieces);
    if (!incarnation || !whole) continue;
    WitnessedVotes votes{*incarnation, whole->basis.executed};
    for (const VoteRecord& record : whole->records) {
      const auto* lock = std::get_if<Lock>(&record);
      if (lock == nullptr) continue;
      votes.locks.push_back(*lock);
      // The copy has dropped the locks below, and its basis can lag further.
      votes.decided = std::max(votes.decided, lock->block.height - limits::pipeline_depth);
    }
    found.push_back(std::move(votes));
  }
  return found;
}

std::size_t copies_needed(std::size_t witnesses) {
  return std::max(witnesses, WitnessLimits::write_quorum) - WitnessLimits::write_quorum + 1;
}

}  // namespace keelhold
