#pragma once

// Lanes and agreement. Links between replicas are authenticated, so only what may have to be shown to a
// third replica is signed.

#include "protocol/ballot.hpp"
#include "protocol/batch.hpp"

namespace keelhold {

// At most one for each lane, by increasing lane. A lane that is left out is empty, or has not moved.
using Tips = std::vector<Tip>;

// A replica's word that it has opened this run, and holds these unexecuted batches of it, which are
// authentic: numbers first, first + 1, ... They may not be on its disk yet.
struct LaneAck {
  LaneId lane;
  RunId run;
  u64 first = 1;
  std::vector<Digest> digests;

  Tip end() const {
    return digests.empty() ? Tip{lane, run} : Tip{lane, run, first + digests.size() - 1, digests.back()};
  }
};

struct Summary {
  static constexpr std::string_view domain = "keelhold/summary";

  Epoch epoch;
  u64 serial = 0;  // orders the summaries of one process
  Time time;
  std::vector<LaneAck> lanes;  // by increasing lane; only those with something unexecuted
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
  Tips tips;

  bool operator==(const Block&) const = default;
};

// PBFT's pre-prepare. f + 1 of the summaries list each tip, which proves that its
// batches are authentic. A follower that has listed them all itself is sent none.
struct Proposal {
  View view;
  Block block;
  std::vector<SharedSummary> summaries;
  Signature signature{};
  // It is the leader's prepare vote too. Otherwise it signs a ProposedBallot, and the vote follows the sync.
  bool is_vote = true;
};

// It promises that the block's batches are authentic and on the sender's disk, or that the block has a lock.
struct Prepare {
  Ballot ballot;
  Signature signature{};
  std::optional<Block> block;  // for a replica that the leader has left out
};

struct Commit {
  Ballot ballot;
};

// PBFT's prepared certificate: a quorum of prepare votes.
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

// Shows the leader that a quorum lists batches which it has not proposed.
struct Reminder {
  Epoch epoch;
  std::vector<SharedSummary> summaries;
};

// Asks for a run's batches above `after`, from `tip` downwards, so that each is checked on arrival.
struct FetchBatches {
  Epoch epoch;
  u64 after = 0;
  Tip tip;
};

// From a lane's writer whose batches have been unexecuted for a while. It has sent all through `sent`.
struct LaneQuery {
  Epoch epoch;
  LaneId lane;
  BatchId sent;
};

// A request with neither a good tag nor a good signature.
struct Forgery {
  u64 batch = 0;
  u32 index = 0;
};

// To a lane's writer: in reply to its query, or unasked when a forgery is found.
struct LaneReport {
  Epoch epoch;
  LaneId lane;
  BatchId sent;  // as in the query; unasked, number 0 of the run that the report is about
  BatchId executed;
  u64 received = 0;                // all of that run through this number has arrived
  std::optional<Forgery> forgery;  // holds up the rest of that run
};

// A SignedBallot on its own shows a peer what the leader proposed here, when the peer prepared another block.
using OrderingMessage =
    std::variant<SharedBatch, SharedSummary, Proposal, Prepare, Commit, SignedViewChange, NewView, Progress,
                 Reminder, FetchBatches, SignedBallot, LaneQuery, LaneReport>;

}  // namespace keelhold
