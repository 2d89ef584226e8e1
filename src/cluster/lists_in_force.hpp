#pragma once

// A directory knows only the lists of images that it was given. The hosts know which is in force.

#include "cluster/directory.hpp"
#include "cluster/survey.hpp"
#include "host/image_list.hpp"

namespace keelhold {

struct ListsInForce {
  // Seats of which some host has said what it runs. Of those, the ones with a host that would ignore the list
  // in question, since it has another that is numbered no lower, or with a later list than the directory
  // knows.
  std::vector<Seat> answered;
  std::vector<Seat> beyond;
  // Of the others, those of which no host has been given the images that the directory has in force.
  std::vector<Seat> behind;
};

// Asks the wardens, if the directory has their addresses and the console's key. Fails if more than f seats
// are beyond `list`. Fewer may be lying, and must not be able to hold up the upgrade that shuts them out.
Expected<ListsInForce> compare_with_hosts(const Cluster& cluster, const ClusterDirectory& directory,
                                          const ImageList& list);

// No images that are in force may be older than the ledger. These two guard the two ways to get there.

// Before `list` is approved. If no replica runs, it goes by the last raise that the directory knows of:
// going back must stay possible when a new release does not start.
Expected<> check_runs_the_ledger(const Cluster& cluster, const ClusterDirectory& directory,
                                 const ImageList& list);
// Before the ledger is raised to `version`: every host of the seats that are not `ignored` has the
// directory's images, and those run it.
Expected<> check_images_can_run(const ClusterDirectory& directory, const Survey& survey,
                                LedgerVersion version, std::span<const Seat> ignored);

}  // namespace keelhold
