#include "upgrade/set_aside.hpp"

#include "os/disk_files.hpp"
#include "upgrade/home_census.hpp"

namespace keelhold {

namespace fs = std::filesystem;

std::vector<std::string> replaced_names(const WardenConfig& /*warden*/) {
  return {"state", "marks", upgrade_mark_name};
}

std::vector<std::string> replaced_names(const AgentConfig& /*host*/) {
  return {"warden-record", "warden-marks", approval_memory, "disks", "witness", upgrade_mark_name};
}

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

// An upgrade to format 2 may have left its own files in before-upgrade/.
fs::path kept_folder(const fs::path& home, format1::Format format) {
  return format == 1 ? home / before_upgrade_name
                     : home / before_upgrade_name / fmt::format("format-{}", format);
}

fs::path gathering_folder(const fs::path& home, format1::Format format) {
  return kept_folder(home, format) += partial_suffix;
}

// Afterwards before-upgrade/ has the old files with these names, and `home` has none. Once that folder has
// its name, whatever else bears one of them is what an interrupted run has written.
Expected<> set_aside(const fs::path& home, format1::Format format, const std::vector<std::string>& names) {
  const fs::path kept = kept_folder(home, format);
  if (!fs::exists(kept)) {
    const fs::path gathering = gathering_folder(home, format);
    KEELHOLD_TRY(sync_names(gathering));
    for (const std::string& name : names) {
      if (fs::exists(home / name)) fs::rename(home / name, gathering / name);
    }
    KEELHOLD_TRY(sync_names(gathering));
    KEELHOLD_TRY(sync_names(home));
    fs::rename(gathering, kept);
  }
  KEELHOLD_TRY(sync_names(kept.parent_path()));
  for (const std::string& name : names) fs::remove_all(home / name);
  return {};
}

Expected<> put_back(const fs::path& home, format1::Format format, const std::vector<std::string>& names) {
  const fs::path gathering = gathering_folder(home, format);
  if (const fs::path kept = kept_folder(home, format); fs::exists(kept)) {
    // First, since a home that is marked counts as whole.
    fs::remove(home / upgrade_mark_name);
    KEELHOLD_TRY(sync_names(home));
    for (const std::string& name : names) fs::remove_all(home / name);
    KEELHOLD_TRY(sync_names(home));
    fs::rename(kept, gathering);
  }
  if (!fs::exists(gathering)) return {};
  KEELHOLD_TRY(sync_names(gathering.parent_path()));
  for (const std::string& name : names) {
    if (fs::exists(gathering / name)) fs::rename(gathering / name, home / name);
  }
  KEELHOLD_TRY(sync_names(home));
  fs::remove(gathering);
  return sync_names(gathering.parent_path());
}

}  // namespace keelhold
