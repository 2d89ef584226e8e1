#pragma once

// Whether a recovery from some disks would give up anything that another disk holds. It goes by contents that
// have matched their checksums, since a damaged copy can have all the names and heights of the original.

#include "disaster/surviving_history.hpp"

namespace keelhold {

class ChosenDisks {
 public:
  // `remains` outlive this. The choices are those of the recovery.
  ChosenDisks(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
              const LockChoices& choices);

  // `other` is what some disks of that seat hold. What the cluster was founded with does not count, nor does
  // an earlier state that the chosen disks lead past, since any backup has those.
  bool lack_part_of(Seat seat, const Remains& other);

 private:
  bool lack_votes_of(Seat seat, const Remains& other) const;
  bool contradict(const Remains& other) const;
  bool lack_checkpoint_of(const Remains& other) const;
  bool lack_segment(Seat seat, SegmentNumber number, const SurvivingDisk& other);

  const Cluster& cluster_;
  const Remains& remains_;
  std::optional<Seat> trusted_;
  Trail trail_;
  SurvivingHistory history_;
  std::set<SegmentNumber> verified_;  // a chosen disk has them, with the root that the trail leads to
};

}  // namespace keelhold
