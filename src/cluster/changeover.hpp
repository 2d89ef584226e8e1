#pragma once

// Puts a recovered cluster into a directory. It is made aside, in ClusterDirectory::next_cluster(), and
// marked once it is whole. Then what it replaces is moved into a folder of its own, and its parts are moved
// in. There is no way back from the first move.

#include "cluster/directory.hpp"

namespace keelhold {

struct Changeover {
  std::string kept;  // the folder for the cluster that it replaces; empty if there is none
  bool keeps_stores = false;
};

// Checks all that could make finish_changeover() fail or do harm, and then leaves an empty place to work in.
Expected<> begin_changeover(const ClusterDirectory& directory, const Changeover& changeover);

// Removes what has been made aside. Fails, and removes nothing, if anything there is not a recovery's own.
Expected<> discard_next_cluster(const ClusterDirectory& directory);

// For a new directory that gets the gateways' keys. It needs their notes too, or a repeat there would pay
// again.
Expected<> copy_gateways_notes(const ClusterDirectory& from, const ClusterDirectory& to);

// Syncs the new cluster, and marks it.
Expected<> commit_changeover(const ClusterDirectory& directory, const Changeover& changeover);

// Takes the mark back if none of the old cluster has been moved. Its units may have started it since.
Expected<> withdraw_unbegun_changeover(const ClusterDirectory& directory);

// Checks again, and moves the parts. It may be repeated, wherever it was cut short.
Expected<> finish_changeover(const ClusterDirectory& directory);

// Where a part of the directory's newest cluster is, even while a changeover is unfinished.
std::filesystem::path newest_part(const ClusterDirectory& directory, const std::filesystem::path& part);

}  // namespace keelhold
