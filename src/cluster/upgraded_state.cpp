#include "cluster/upgraded_state.hpp"

#include "os/config_file.hpp"
#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {

Expected<Snapshot> load_upgraded_state(const UpgradeTerms& terms, const ClusterDirectory& handout) {
  const auto files = open_disk_files(handout.root());
  KEELHOLD_TRY(files);
  const auto file = CheckpointFile::open(**files, terms.first_height());
  auto pages = file.and_then(&CheckpointFile::read_pages);
  if (pages && file->name().manifest == terms.checkpoint) return pages;
  return failure(
      "{} lacks the checkpoint that its motion names, or is not an upgrade to format {}: copy again what "
      "this "
      "release's `keelhold upgrade --into` wrote",
      handout.root().string(), stored_format);
}

}  // namespace keelhold
