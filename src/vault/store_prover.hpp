#pragma once

#include "history/number_set.hpp"
#include "history/pace.hpp"
#include "vault/store_filler.hpp"

namespace keelhold {

// Reads a store back, and proves it against the attested root. That has four occasions:
//
//   confirming   a segment that is not safe yet, before the vault claims it
//   scrubbing    all of the journal, at a fixed rate
//   suspicion    what a request, or the seat's last vault, has stumbled on
//   sampling     one summary now and then, which notices a store that is gone
class StoreProver {
 public:
  // Up to where the replicas of so many seats call the journal safe.
  struct SafeMarks {
    SegmentNumber by_quorum = 0;
    SegmentNumber by_weak_quorum = 0;
  };

  StoreProver(const StoreFiller::Parts& parts, StoreFiller& filler, const VaultDuties& duties);

  void suspect(NodeId node);
  void on_flaw(const Flaw& flaw);
  Time poll(const std::optional<SafeMarks>& marks);

  // The run of confirmed segments that begins there.
  SegmentRange confirmed_from(SegmentNumber first) const { return {first, confirmed_.next_absent(first)}; }
  // One that the store seems to have is still to be read.
  bool has_suspects() const;
  // The segment cannot be confirmed, since it is lost, and no operator has given it up.
  bool waits_for_lost(SegmentNumber segment) const;
  u64 scrubbed() const { return scrubbed_; }
  std::optional<SegmentNumber> scrub_from() const {
    return scrubbing_.empty() ? last_scrubbed_ : scrubbing_.front();
  }

 private:
  // An object, and a node at or above it whose root is known.
  struct Target {
    ObjectKind kind = ObjectKind::segment;
    NodeId node;
    TreeNode above;
  };

  struct Reading {
    std::optional<Flaw> flaw;
    WriteResult synced;
  };

  std::optional<Target> target(ObjectKind kind, NodeId node) const;
  // The pages that the segment closes, the lowest first.
  std::vector<NodeId> closed_by(SegmentNumber segment) const;
  void prove(std::vector<Target> targets, bool syncs, std::function<void(bool)> done);

  bool is_given_up(NodeId node) const;
  bool confirm_next(SegmentRange range);
  void check_suspect();
  void sample();
  Time scrub();

  StoreFiller::Parts parts_;
  StoreFiller& filler_;
  TreeShape shape_;
  VaultDuties duties_;

  NumberSet confirmed_;
  std::set<SegmentNumber> confirming_;
  u64 losses_ = 0;  // a confirmation that began before one counts for nothing
  Time confirming_resumes_;
  Pace laggards_pace_;

  std::map<NodeId, Time> suspects_;  // and when each may be checked
  Time next_suspect_;
  Time next_sample_;
  bool is_sampling_ = false;

  std::pair<Duration, u64> pass_;  // the length and the number of its slots
  u64 next_slot_ = 0;
  std::optional<SegmentNumber> last_scrubbed_;  // or passed over
  std::vector<SegmentNumber> scrubbing_;        // the oldest first
  Allowance catch_up_pace_{100ms};
  u64 scrubbed_ = 0;
};

}  // namespace keelhold
