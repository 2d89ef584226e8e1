#include "cluster/changeover.hpp"

#include <unistd.h>

#include <ranges>

#include "os/descriptor.hpp"
#include "os/disk_files.hpp"
#include "os/movable.hpp"

namespace keelhold {

namespace fs = std::filesystem;

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

Changeover::Changeover(fs::path folder, fs::path kept, std::vector<std::string> names)
    : folder_(std::move(folder)), kept_(std::move(kept)), names_(std::move(names)) {
  KEELHOLD_ASSERT(!names_.empty());
}

fs::path Changeover::gathering() const {
  return fs::path(kept_) += partial_suffix;
}

Changeover::Stage Changeover::stage() const {
  if (fs::exists(kept_)) return Stage::set_aside;
  return fs::exists(gathering()) ? Stage::gathering : Stage::untouched;
}

std::vector<fs::path> Changeover::old_places() const {
  if (stage() == Stage::set_aside) return {kept_};
  if (stage() == Stage::gathering) return {gathering(), folder_};
  return {folder_};
}

Expected<> Changeover::check_can_move() const {
  for (const fs::path& aside : {kept_, gathering()}) KEELHOLD_TRY(check_movable(aside));
  for (const std::string& name : names_) {
    const fs::path path = folder_ / name;
    KEELHOLD_TRY(check_movable(path));
    if (fs::is_directory(path) && ::access(path.c_str(), W_OK) != 0)
      return system_failure("cannot move", path.native());
    if (fs::exists(path) && fs::exists(gathering() / name))
      return failure("{} is in the way", (gathering() / name).string());
  }
  return {};
}

Expected<> Changeover::check_no_volume_is_away(const Inventory& inventory) const {
  for (const std::string& name : names_) KEELHOLD_TRY(inventory.check_no_volume_is_away(folder_ / name));
  return {};
}

Expected<> Changeover::set_aside() const {
  if (stage() != Stage::set_aside) {
    KEELHOLD_TRY(sync_names(gathering()));
    for (const std::string& name : names_) {
      if (!fs::exists(folder_ / name)) continue;
      fs::rename(folder_ / name, gathering() / name);
      if (name == names_.front()) KEELHOLD_TRY(sync_names(gathering()));
    }
    KEELHOLD_TRY(sync_names(gathering()));
    KEELHOLD_TRY(sync_names(folder_));
    fs::rename(gathering(), kept_);
  }
  return sync_names(kept_.parent_path());
}

Expected<> Changeover::remove_new_files() const {
  KEELHOLD_ASSERT(stage() == Stage::set_aside);
  for (const std::string& name : names_ | std::views::reverse) {
    if (fs::remove_all(folder_ / name) > 0 && name == names_.back()) KEELHOLD_TRY(sync_names(folder_));
  }
  return {};
}

Expected<> Changeover::put_back() const {
  if (stage() == Stage::set_aside) {
    KEELHOLD_TRY(sync_names(folder_));
    KEELHOLD_TRY(remove_new_files());
    KEELHOLD_TRY(sync_names(folder_));
    fs::rename(kept_, gathering());
  }
  if (stage() == Stage::untouched) return {};
  KEELHOLD_TRY(sync_names(kept_.parent_path()));
  for (const std::string& name : names_) {
    if (fs::exists(gathering() / name)) fs::rename(gathering() / name, folder_ / name);
  }
  KEELHOLD_TRY(sync_names(folder_));
  fs::remove(gathering());
  return sync_names(kept_.parent_path());
}

}  // namespace keelhold
