#include "cluster/data_folders.hpp"

#include "cluster/directory.hpp"
#include "history/file_store.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/disk_claim.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Several times what a host has. An intruder chooses what is on its disk, and a link may lead to a whole
// machine's files.
constexpr std::size_t max_folders = 4096;
// A store's reader opens the folders of a kind and a level by their paths, so those two may be links.
constexpr int linkable_store_levels = 2;

bool is_named_as_data(const std::string& name) {
  return number_in(name, log_prefix) || number_in(name, checkpoint_prefix) || object_in_file(name) ||
         name.starts_with("copy-");
}

// Its target may be on a volume that is not mounted.
Expected<> check_leads_somewhere(const fs::path& path) {
  if (!fs::is_symlink(path) || fs::exists(path)) return {};
  return failure("{} is a link to {}, which is not there", path.string(), fs::read_symlink(path).string());
}

tl::unexpected<Error> unfollowed(const fs::path& link) {
  return failure("{} is a link, and only a plain copy in its place would be read", link.string());
}

bool is_part_of_store(const fs::path& folder) {
  for (u8 kind = 0; kind <= static_cast<u8>(highest(ObjectKind{})); ++kind) {
    if (folder.filename() == name_of(ObjectKind{kind})) return fs::is_directory(folder);
  }
  return false;
}

Expected<> check_store_part(const fs::path& folder, int depth) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.is_symlink()) {
      if (depth >= linkable_store_levels) return unfollowed(entry);
      KEELHOLD_TRY(check_leads_somewhere(entry));
    }
    if (entry.is_directory() && !is_never_read(entry)) KEELHOLD_TRY(check_store_part(entry, depth + 1));
  }
  return {};
}

tl::unexpected<Error> unsearchable(const fs::filesystem_error& error, const fs::path& root) {
  return failure("cannot search {}: {}", (error.path1().empty() ? root : error.path1()).string(),
                 error.code().message());
}

}  // namespace

bool is_never_read(const fs::path& folder) {
  return folder.filename().native().starts_with(before_upgrade_name) || folder.filename() == "lost+found";
}

Expected<std::set<fs::path>> plain_folders_under(const fs::path& root, int max_depth) try {
  std::set<fs::path> folders{root};
  for (fs::recursive_directory_iterator entry(root), end; entry != end; ++entry) {
    if (entry.depth() >= max_depth || entry->is_symlink() || !entry->is_directory() ||
        is_never_read(*entry)) {
      entry.disable_recursion_pending();
    } else if (folders.insert(*entry); folders.size() > max_folders) {
      return failure("{} has too many folders: name its disks one by one", root.string());
    }
  }
  return folders;
} catch (const fs::filesystem_error& error) {
  return unsearchable(error, root);
}

Expected<DataFolders> data_folders_under(const fs::path& root,
                                         const std::function<bool(const fs::path&)>& is_left_out) try {
  std::set<fs::path> seen;
  DataFolders found;
  std::vector<fs::path> waiting{root};
  while (!waiting.empty()) {
    const fs::path next = std::move(waiting.back());
    waiting.pop_back();
    KEELHOLD_TRY(check_leads_somewhere(next));
    if (!fs::is_directory(next)) continue;
    const fs::path folder = fs::canonical(next);
    if (is_left_out(folder) || !seen.insert(folder).second) continue;
    if (seen.size() > max_folders) return failure("{} has too many folders", root.string());
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      if (is_never_read(entry)) continue;
      if (is_part_of_store(entry)) {
        KEELHOLD_TRY(check_store_part(entry, 1));
        found.stores.insert(folder);
      } else if (!entry.is_regular_file()) {
        waiting.push_back(entry);
      } else if (entry.is_symlink()) {
        if (is_named_as_data(name) || name == disk_claim_name) return unfollowed(entry);
      } else if (is_named_as_data(name) && entry.file_size() > 0) {
        found.disks.insert(folder);
      }
    }
  }
  return found;
} catch (const fs::filesystem_error& error) {
  return unsearchable(error, root);
}

Expected<std::set<fs::path>> entries_of(const fs::path& folder) try {
  KEELHOLD_TRY(check_leads_somewhere(folder));
  if (!fs::exists(folder)) return std::set<fs::path>{};
  std::set<fs::path> entries(fs::directory_iterator(folder), {});
  entries.erase(folder / "lost+found");
  return entries;
} catch (const fs::filesystem_error& error) {
  return unsearchable(error, folder);
}

}  // namespace keelhold
