#pragma once

#include "cluster/changeover.hpp"

namespace keelhold {

// Puts a new cluster into a directory. It is made aside, in ClusterDirectory::next_cluster(), and marked once
// it is whole. Then a Changeover sets aside the cluster that it replaces, and its own parts are moved in.
// There is no way back from the first move.
class NextCluster {
 public:
  // What becomes of the directory's own cluster.
  struct Replacement {
    std::string kept;  // the folder for it; empty if there is none
    bool keeps_stores = false;
  };

  explicit NextCluster(ClusterDirectory directory) : directory_(std::move(directory)) {}

  // Checks all that could make finish() fail or do harm, and then leaves an empty place to work in.
  Expected<> begin(const Replacement& replacement) const;
  // Removes what has been made aside. Fails, and removes nothing, if anything there is not a recovery's own.
  Expected<> discard() const;
  // Syncs the new cluster, and marks it.
  Expected<> commit(const Replacement& replacement) const;
  // Takes the mark back if none of the old cluster has been moved. Its units may have started it since.
  Expected<> withdraw_if_unmoved() const;
  // Checks again, and moves the parts. It may be repeated, wherever it was cut short.
  Expected<> finish() const;

  // Where a part of the directory's newest cluster is, even while that is unfinished.
  std::filesystem::path newest(const std::filesystem::path& part) const;

 private:
  bool is_marked() const { return exists(directory_.recovery_mark()); }
  Expected<Replacement> marked_replacement() const;
  std::vector<std::string> part_names(const Replacement& replacement) const;
  // Nothing if no cluster is replaced.
  std::optional<Changeover> changeover_for(const Replacement& replacement) const;
  Expected<> check_moves(const Replacement& replacement) const;

  ClusterDirectory directory_;
};

// For a new directory that gets the gateways' keys. It needs their notes too, or a repeat there would pay
// again.
Expected<> copy_gateways_notes(const ClusterDirectory& from, const ClusterDirectory& to);

}  // namespace keelhold
