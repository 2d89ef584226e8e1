#pragma once

// A prepare vote, and the proof that a replica cast two. Doors and wardens pass that proof on, and need no
// other message of ordering.

#include "protocol/lease.hpp"

namespace keelhold {

// What a prepare vote signs.
struct Ballot {
  static constexpr std::string_view domain = "keelhold/ballot";

  Epoch epoch;
  View view;
  Height height;
  Digest block{};

  bool operator==(const Ballot&) const = default;
};

// What a proposal signs while its batches are not on the leader's disk. It is no vote.
struct ProposedBallot {
  static constexpr std::string_view domain = "keelhold/proposal";

  Ballot ballot;
};

// A prepare vote or a proposal, as a third party can check it.
struct SignedBallot {
  Ballot ballot;
  Endorsement endorsement;
  bool is_vote = true;

  Digest subject() const;
};

// Proof of misbehaviour: one incarnation proposed or prepared two blocks for one place in one view.
struct Equivocation {
  SignedBallot first;
  SignedBallot second;
};

}  // namespace keelhold
