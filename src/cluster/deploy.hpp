#pragma once

#include "cluster/directory.hpp"
#include "cluster/plan.hpp"
#include "host/images.hpp"

namespace keelhold {

// Makes every key, the genesis file, each warden's and agent's configuration, and the first list of approved
// images. It writes no host's disk: see provision().
Expected<> deploy(ClusterPlan plan, const std::filesystem::path& images, const ClusterDirectory& directory);

// Passes on to the wardens' configurations what may change in a plan. Turns are counted from now.
Expected<> reschedule(const ClusterPlan& plan, const ClusterDirectory& directory);

// With these operators' key files, or if none are named, with those in the directory.
Expected<ImageList> approve(const std::filesystem::path& images, std::vector<std::filesystem::path> key_files,
                            const ClusterDirectory& directory);

// Where the build puts images, beside this program.
std::filesystem::path built_images(bool drill);

}  // namespace keelhold
