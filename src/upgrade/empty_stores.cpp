#include "upgrade/empty_stores.hpp"

#include <algorithm>

#include "upgrade/old_segments.hpp"
#include "vault/shell/bucket_config.hpp"

namespace keelhold {

namespace fs = std::filesystem;

Expected<> check_are_no_mount_points(const std::vector<fs::path>& stores, bool has_sealed_segment,
                                     const std::vector<fs::path>& named) {
  if (has_sealed_segment && !named.empty()) return {};
  std::string empty;
  std::string flags;
  for (const fs::path& store : stores) {
    const auto is_this = [&](const fs::path& other) {
      std::error_code differs;
      return fs::equivalent(store, other, differs);
    };
    const bool is_young_bucket = !has_sealed_segment && is_bucket_file(store) && fs::exists(store);
    if (is_store_with_segments(store) || is_young_bucket || std::ranges::any_of(named, is_this)) continue;
    empty += fmt::format("{}the store {} is empty", empty.empty() ? "" : ", and ", store.string());
    flags += " --vault " + store.string();
  }
  if (empty.empty()) return {};
  if (has_sealed_segment) {
    return failure(
        "{}: mount it. To fill it anew, name another with --vault, or this one if no vault has stored "
        "anything yet",
        empty);
  }
  return failure(
      "{}. No segment is sealed yet, so that cannot be told from a mount point whose volume is away. Mount "
      "every store's volume, make any directory that is missing, and then add{}",
      empty, flags);
}

}  // namespace keelhold
