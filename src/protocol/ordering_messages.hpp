#pragma once

// Lanes and agreement. Links between replicas are authenticated, so only what may have to be shown to a
// third replica is signed.

#include "protocol/batch.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

// The end of a lane so far. Number 0, with a zero digest, is the empty lane that each epoch starts with.
struct Tip {
  u64 number = 0;
  Digest digest{};

  bool operator==(const Tip&) const = default;
};

// A request with neither a good tag nor a good signature.
struct Forgery {
  u64 batch = 0;
  u32 index = 0;
};

// The unexecuted batches of one lane that a replica has: numbers first, first + 1, ... A withdrawn one is
// listed as zeros, so that no block can end with it.
struct Holding {
  u64 first = 1;
  std::vector<Digest> digests;
  std::optional<Forgery> forgery;  // holds up the rest, until the lane's owner withdraws it
};

struct Summary {
  static constexpr std::string_view domain = "keelhold/summary";

  Epoch epoch;
  u64 serial = 0;  // orders the summaries of one process
  Time time;
  std::vector<Holding> lanes;
};

struct SignedSummary {
  Summary summary;
  Endorsement endorsement;
};

using SharedSummary = std::shared_ptr<const SignedSummary>;

// Executing a block executes each lane up to its tip. A block without tips fills a gap after a view change.
struct Block {
  static constexpr std::string_view domain = "keelhold/block";

  Epoch epoch;
  Height height;
  Time time;
  // If this block ends the epoch, `leader` starts the next, unless its seat is the one handed over.
  Seat leader = 0;
  Seat deputy = 0;
  std::vector<Tip> tips;

  bool operator==(const Block&) const = default;
};

// What a prepare vote signs.
struct Ballot {
  static constexpr std::string_view domain = "keelhold/ballot";

  Epoch epoch;
  View view;
  Height height;
  Digest block{};

  bool operator==(const Ballot&) const = default;
};

// PBFT's pre-prepare, and the leader's own prepare vote. The summaries certify the tips and fix the time.
struct Proposal {
  View view;
  Block block;
  std::vector<SharedSummary> summaries;
  Signature signature{};
};

struct Prepare {
  Ballot ballot;
  Signature signature{};
};

struct Commit {
  Ballot ballot;
};

// PBFT's prepared certificate: 2f + 1 prepare votes.
struct Lock {
  View view;
  Block block;
  std::vector<Endorsement> prepares;
};

struct ViewChange {
  static constexpr std::string_view domain = "keelhold/view-change";

  Epoch epoch;
  View view;
  std::vector<Lock> locks;  // by increasing height, all within a pipeline's depth of the last
};

struct SignedViewChange {
  ViewChange change;
  Endorsement endorsement;
};

// From the view's leader. Every replica works out for itself what these carry over.
struct NewView {
  Epoch epoch;
  View view;
  std::vector<SignedViewChange> changes;
};

// Sent on a beat, and at once when `wish` rises. It tells peers what to send again.
struct Progress {
  Epoch epoch;
  View view;
  bool in_view = false;  // has accepted the view's NewView
  View wish;             // above `view`, this is a complaint about the leader
  Height decided;
};

// Hands the leader a certificate that it seems to lack. The leader watch times from here.
struct Reminder {
  Epoch epoch;
  std::vector<SharedSummary> summaries;
};

// Asks for a lane's batches above `after`, from `tip` downwards, so that each is checked on arrival.
struct FetchBatches {
  Epoch epoch;
  Seat lane = 0;
  u64 after = 0;
  Tip tip;
};

// A prepare vote as a third party can check it.
struct SignedBallot {
  Ballot ballot;
  Endorsement endorsement;
};

// A SignedBallot on its own shows a peer what the leader proposed here, when the peer prepared another block.
using OrderingMessage = std::variant<SharedBatch, SharedSummary, Proposal, Prepare, Commit, SignedViewChange,
                                     NewView, Progress, Reminder, FetchBatches, SignedBallot>;

// Proof of misbehaviour: one incarnation prepared two blocks for one place in one view.
struct Equivocation {
  SignedBallot first;
  SignedBallot second;
};

}  // namespace keelhold
