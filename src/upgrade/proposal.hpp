#pragma once

// The operators' half of an upgrade: from the old disks to a handout, which is a directory with the motion
// and the files that it names by their digests.

#include "cluster/motion.hpp"
#include "upgrade/conversion.hpp"
#include "upgrade/machine.hpp"
#include "upgrade/old_segments.hpp"

namespace keelhold {

// In a handout: the root of every sealed segment, back to back. The new state keeps only the top of that
// tree.
inline constexpr const char* segment_roots_name = "segment-roots";

struct OldDisks {
  format1::Format format = 1;
  // Of replicas, and the folders of witnesses. If there are none, the directory's own.
  std::multimap<Seat, std::filesystem::path> named;
  std::vector<std::filesystem::path> vaults;  // their disks or stores, beside the directory's own
  std::set<Seat> ignored;
};

class UpgradeProposal {
 public:
  // Changes nothing. It also checks that every segment is intact somewhere.
  static Expected<UpgradeProposal> examine(const Cluster& cluster, const ClusterDirectory& directory,
                                           const std::vector<Home>& homes, const OldDisks& disks, Time time);

  const UpgradeTerms& terms() const { return first_.terms; }
  // Why other seats' logs are not intact.
  const std::vector<std::string>& flaws() const { return flaws_; }

  // Writes all but the motion, and returns that, unsigned.
  Expected<Motion> hand_out(const std::filesystem::path& images, const ClusterDirectory& handout) const;

 private:
  UpgradeProposal(const Cluster& cluster, ClusterDirectory directory)
      : cluster_(&cluster), directory_(std::move(directory)) {}

  Expected<> add_disks(Seat seat, const std::filesystem::path& root);
  Expected<> add_witnesses(Seat seat, const std::filesystem::path& root);
  Expected<> add_home(const Home& home, const OldDisks& disks);
  Expected<> check_history();
  Expected<Bytes> read_segment(SegmentNumber number) const;

  const Cluster* cluster_;
  ClusterDirectory directory_;
  OpenFolders folders_;
  std::vector<format1::ReplicaDisk> replicas_;
  std::multimap<Seat, format1::BayMark> marks_;
  std::multimap<Seat, format1::WitnessCopy> copies_;
  OldSegments segments_;
  OldSegments replicas_segments_;
  FirstState first_;
  std::vector<Digest> roots_;  // of every sealed segment
  std::vector<std::string> flaws_;
};

}  // namespace keelhold
