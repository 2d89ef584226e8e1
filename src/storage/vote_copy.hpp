#pragma once

#include <map>

#include "consensus/effects.hpp"
#include "protocol/recovery_messages.hpp"

namespace keelhold {

// The ordering records that a vote rests on. Batches are left out: a block names them by digest, so losing
// them can stop the cluster, but never fork it.
using VoteRecord = std::variant<Reservation, Lock, EnteredView>;

std::optional<VoteRecord> vote_record_in(const OrderingRecord& record);
Epoch epoch_of_vote(const VoteRecord& record);

// The state that votes rest on. Unlike the records, it never runs ahead of the replica's disk. After a power
// cut every replica could otherwise wait for a block that no disk has.
struct VoteBasis {
  Height executed;
  Digest chain{};  // of the BlockChain through `executed`
  // The epochs in which the replica may still vote: two, until the newer has executed a block.
  Epoch oldest;
  Epoch newest;
  // The newest that the replica has written. After its disk is set back, it takes this one from any seat.
  CheckpointName checkpoint;
};

// A whole copy or a delta, as a witness keeps it.
struct VotePiece {
  VoteBasis basis;
  std::vector<VoteRecord> records;
};

// All that an incarnation must remember of its votes: for each open epoch the view, the reservation and a
// pipeline of locks. Joining keeps the later of each, so any pieces can be joined, in any order, and a record
// that no vote followed does no harm: a lock carries its own proof, and the others only forbid votes.
class VoteCopy {
 public:
  // Each returns whether it has added anything.
  bool join(const VoteBasis& basis);
  bool join(const VoteRecord& record);
  bool join(const VotePiece& piece);

  const VoteBasis& basis() const { return basis_; }
  VotePiece whole() const;
  // The whole without its locks' contents and proofs. It is good only for covers().
  VotePiece outline() const;
  // Joining the piece would add nothing.
  bool covers(const VotePiece& piece) const;

 private:
  struct EpochVotes {
    View view;
    Reservation reservation;
    std::map<Height, Lock> locks;

    bool join(const EnteredView& entered);
    bool join(const Reservation& later);
    bool join(const Lock& lock);
  };

  VoteBasis basis_;
  std::map<Epoch, EpochVotes> epochs_;
};

}  // namespace keelhold
