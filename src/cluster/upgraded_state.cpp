#include "cluster/upgraded_state.hpp"

#include "host/disks.hpp"
#include "os/config_file.hpp"
#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"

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

Expected<> write_upgraded_disk(const Cluster& cluster, const Motion& upgrade, const Snapshot& state,
                               Seat seat, const std::filesystem::path& home) {
  const auto disk = open_disk_files(HostDisks(home).path(0));
  KEELHOLD_TRY(disk);
  const UpgradeProof proof{std::get<Upgrade>(upgrade.matter).terms, encode(upgrade.approval().list),
                           upgrade.signatures};
  return format_upgraded_disk(cluster, seat, proof, state, **disk);
}

}  // namespace keelhold
