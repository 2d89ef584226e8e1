#include "cluster/data_folders.hpp"

#include "history/file_store.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Several times what a host has. A link may lead to a whole machine's files.
constexpr std::size_t max_folders = 4096;

bool is_data(const fs::directory_entry& entry) {
  const std::string name = entry.path().filename();
  if (!number_in(name, log_prefix) && !number_in(name, checkpoint_prefix) && !object_in_file(name))
    return false;
  return entry.is_regular_file() && entry.file_size() > 0;
}

}  // namespace

Expected<std::set<fs::path>> data_folders_under(const fs::path& root,
                                                const std::function<bool(const fs::path&)>& is_left_out) try {
  std::set<fs::path> seen;
  std::set<fs::path> found;
  std::vector<fs::path> waiting{root};
  while (!waiting.empty()) {
    const fs::path next = std::move(waiting.back());
    waiting.pop_back();
    // A link that leads nowhere holds nothing. Only root can read a file system's `lost+found`.
    if (std::error_code none; !fs::is_directory(next, none) || next.filename() == "lost+found") continue;
    const fs::path folder = fs::canonical(next);
    if (is_left_out(folder) || !seen.insert(folder).second) continue;
    if (seen.size() > max_folders) return failure("{} has too many folders", root.string());
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (entry.is_symlink() || entry.is_directory()) {
        waiting.push_back(entry.path());
      } else if (!found.contains(folder) && is_data(entry)) {
        found.insert(folder);
      }
    }
  }
  return found;
} catch (const fs::filesystem_error& error) {
  return failure("cannot search {}: {}", error.path1().string(), error.code().message());
}

}  // namespace keelhold
