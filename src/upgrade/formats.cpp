#include "upgrade/formats.hpp"

#include "cluster/motion.hpp"
#include "os/config_file.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

Expected<u32> founding_format(const Cluster& cluster, const fs::path& file) {
  const auto motion = load_motion(file);
  KEELHOLD_TRY(motion);
  if (!motion->is_founding() || digest_of(motion->genesis) != cluster.id())
    return failure("{} does not found this cluster: put the right one back", file.string());
  const std::string& plan = std::get<Founding>(motion->matter).settings.plan;
  for (u32 format = stored_format; format > 1; --format) {
    if (plan.find(fmt::format("\nformat = {}\n", format)) != std::string::npos) return format;
  }
  return 1;
}

}  // namespace

Expected<u32> original_format(const Cluster& cluster, const ClusterDirectory& directory, u32 lowest_named) {
  Expected<u32> founded = fs::exists(directory.founding_motion())
                              ? founding_format(cluster, directory.founding_motion())
                              : lowest_named;
  if (founded != 1U || !fs::exists(directory.upgrade_motion())) return founded;
  const auto earlier = load_motion(directory.upgrade_motion());
  KEELHOLD_TRY(earlier);
  // Somebody may have put this release's motion there, to sign it. One that was applied has brought its list
  // of images. There is no list while an upgrade replaces it.
  const u64 list = list_in_force(cluster, directory.images()).value_or(ImageList{}).version;
  const auto* upgrade = std::get_if<Upgrade>(&earlier->matter);
  if (upgrade != nullptr && (list == 0 || list >= upgrade->images.version)) return 2;
  return failure("{} has not been applied here: move it elsewhere", directory.upgrade_motion().string());
}

}  // namespace keelhold
