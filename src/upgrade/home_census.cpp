#include "upgrade/home_census.hpp"

#include "base/mirrored_file.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// An upgrade to format 2 may have left its own files in before-upgrade/.
fs::path kept_folder(const fs::path& folder, format1::Format format) {
  return format == 1 ? folder / before_upgrade_name
                     : folder / before_upgrade_name / fmt::format("format-{}", format);
}

}  // namespace

bool has_mark_of(const Home& home, const Motion& upgrade) {
  return load_file(home.path / upgrade_mark_name, kib) ==
         encode(digest_of(std::get<Upgrade>(upgrade.matter).terms));
}

std::optional<u64> approved_version(const Home& home) {
  const auto approval =
      open_disk_files(home.path)
          .and_then([](const auto& files) { return read_mirrored(*files, approval_memory, mib); })
          .and_then([](const Mirrored& file) { return decode<Approval>(file.contents); });
  return approval ? std::optional(approval->list.version) : std::nullopt;
}

// Anybody can write a line `format`, so that alone does not show that this release made the home.
bool needs_converting(const Home& home, const ClusterDirectory& directory, const Motion& upgrade) {
  if (!home.is_in_use() || has_mark_of(home, upgrade)) return false;
  if (home.line.stage != UpgradeStage::current || !fs::exists(directory.applied_upgrade())) return true;
  const std::optional<u64> version = approved_version(home);
  return version && *version < upgrade.approval().list.version;
}

// The mark comes last, so that it is the first to be removed: a home that is marked counts as whole.
Changeover changeover_of(const Home& home, format1::Format format) {
  const fs::path kept = kept_folder(home.path, format);
  if (std::holds_alternative<WardenConfig>(home.config))
    return {home.path, kept, {"state", "marks", upgrade_mark_name}};
  return {home.path,
          kept,
          {"warden-record", "warden-marks", approval_memory, "disks", "witness", upgrade_mark_name}};
}

Changeover changeover_of(const ClusterDirectory& directory, format1::Format format) {
  return {directory.root(), kept_folder(directory.root(), format), {directory.images().filename()}};
}

}  // namespace keelhold
