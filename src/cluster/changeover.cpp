#include "cluster/changeover.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "client/default_books.hpp"
#include "cluster/data_folders.hpp"
#include "cluster/provision.hpp"
#include "os/descriptor.hpp"
#include "os/disk_files.hpp"
#include "os/movable.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// The first file of the place to work in, and the last to go. Operators may have a folder of that name too.
constexpr const char* begun_mark = "begun";

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

// Whatever wrote it: copies, permissions and empty folders too.
Expected<> sync_tree(const fs::path& root) {
  const auto sync = [](const fs::path& path) -> Expected<> {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) return system_failure("cannot sync", path.native());
    return {};
  };
  if (!fs::is_directory(root)) return sync(root);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    if (!entry.is_symlink()) KEELHOLD_TRY(sync(entry.path()));
  }
  return sync(root);
}

// The wardens go first, since a cluster cannot run without them. Once the genesis file is in `to`, all parts
// are.
Expected<> move_parts(const ClusterDirectory& from, const ClusterDirectory& to, const fs::path& except = {}) {
  std::vector<fs::path> parts = from.parts();
  std::iter_swap(parts.begin(), std::ranges::find(parts, from.wardens()));
  for (const fs::path& part : parts) {
    if (part == except) continue;
    KEELHOLD_TRY(sync_names(to.root()));
    if (fs::exists(part)) fs::rename(part, to.root() / part.filename());
  }
  KEELHOLD_TRY(sync_names(from.root()));
  return sync_names(to.root());
}

// Without its wardens' keys the old cluster can never run beside the new.
Expected<> destroy_wardens_keys(const ClusterDirectory& kept) {
  if (!fs::exists(kept.wardens())) return {};
  for (const fs::directory_entry& home : fs::directory_iterator(kept.wardens())) {
    if (!home.is_directory()) continue;
    for (const fs::directory_entry& file : fs::directory_iterator(home)) {
      if (file.path().filename().native().starts_with("key")) fs::remove(file);
    }
    KEELHOLD_TRY(sync_names(home));
  }
  return {};
}

Expected<> check_can_rename(const fs::path& part) {
  KEELHOLD_TRY(check_movable(part));
  if (!fs::is_directory(part) || ::access(part.c_str(), W_OK) == 0) return {};
  return system_failure("cannot move", part.native());
}

// Any of these may have a volume of its own. The next boot would mount the old files over the new.
Expected<> check_no_volume_is_away(const ClusterDirectory& directory, const Changeover& changeover) {
  std::vector<fs::path> places;
  for (const fs::path& folder : {directory.wardens(), directory.hosts(), directory.stores()}) {
    if (folder == directory.stores() && (changeover.keeps_stores || changeover.kept.empty())) continue;
    const auto entries = entries_of(folder);
    KEELHOLD_TRY(entries);
    places.push_back(folder);
    for (const fs::path& entry : *entries) places.insert(places.end(), {entry, entry / "disks"});
  }
  for (const fs::path& place : places) {
    if (!fs::is_directory(place) || !fs::is_empty(place)) continue;
    return failure(
        "{} is empty, as if its volume were not mounted: mount that and use --into, or remove the folder "
        "if what it held is gone for good",
        place.string());
  }
  return {};
}

// Of the moves that are still to be made.
Expected<> check_moves(const ClusterDirectory& directory, const Changeover& changeover) {
  const fs::path kept = directory.root() / changeover.kept;
  const bool replaces = !changeover.kept.empty() && !fs::exists(kept / directory.genesis().filename());
  std::vector<fs::path> parts = directory.parts();
  if (changeover.keeps_stores) std::erase(parts, directory.stores());
  const auto check = [&](const fs::path& tree) -> Expected<> {
    const auto movable = check_can_rename(tree);
    if (movable) return {};
    return failure("{}, so the new cluster cannot take its place: {}", movable.error().message,
                   fs::exists(directory.recovery_mark())
                       ? "undo that for good, and run `keelhold recover` again"
                       : "put a plain copy there, or recover with --into another directory and --plan");
  };
  if (!changeover.kept.empty()) KEELHOLD_TRY(check(kept));
  for (const fs::path& part : parts) {
    KEELHOLD_TRY(check(part));
    const fs::path source = replaces ? part : directory.next_cluster() / part.filename();
    const fs::path target = replaces ? kept / part.filename() : part;
    if (fs::exists(source) && fs::exists(target))
      return failure("{} is in the way of the recovery: move it elsewhere", target.string());
  }
  return {};
}

Expected<Changeover> marked_changeover(const ClusterDirectory& directory) {
  return load_file(directory.recovery_mark(), kib).map([&](const Bytes& name) {
    return Changeover{{name.begin(), name.end()},
                      fs::exists(newest_part(directory, directory.recovered()) / stores_kept_mark)};
  });
}

}  // namespace

Expected<> begin_changeover(const ClusterDirectory& directory, const Changeover& changeover) {
  // finish_changeover() would take it for its own work.
  if (const fs::path kept = directory.root() / changeover.kept;
      !changeover.kept.empty() && fs::exists(ClusterDirectory(kept).genesis()))
    return failure("{} is in the way, from an earlier recovery of this cluster: move it elsewhere",
                   kept.string());
  KEELHOLD_TRY(check_moves(directory, changeover));
  KEELHOLD_TRY(check_no_volume_is_away(directory, changeover));
  KEELHOLD_TRY(discard_next_cluster(directory));
  return store_file(directory.next_cluster() / begun_mark, {}, Readers::everyone);
}

Expected<> discard_next_cluster(const ClusterDirectory& directory) {
  const fs::path next = directory.next_cluster();
  const auto entries = entries_of(next);
  KEELHOLD_TRY(entries);
  std::set<fs::path> own_names{begun_mark};
  if (fs::exists(next / begun_mark) || fs::exists(directory.recovery_mark())) {
    own_names.insert(directory.recovery_mark().filename());
    for (const fs::path& part : directory.parts()) own_names.insert(part.filename());
  }
  for (const fs::path& entry : *entries) {
    const std::string name = entry.filename();
    if (!own_names.contains(name.substr(0, name.find(partial_suffix)))) {
      return failure("{} is in the way, since a recovery works in {} and empties it: move it elsewhere",
                     entry.string(), next.string());
    }
  }
  // It leads to the stores that are kept.
  if (const fs::path link = next / directory.stores().filename(); fs::is_symlink(link)) fs::remove(link);
  if (const auto movable = check_movable(next); !movable)
    return failure("{}, and is in the way of the recovery: move it elsewhere", movable.error().message);
  for (const fs::path& entry : *entries) {
    if (entry.filename() != begun_mark) fs::remove_all(entry);
  }
  if (!entries->empty()) KEELHOLD_TRY(sync_names(next));
  fs::remove_all(next);
  return sync_names(directory.root());
}

Expected<> copy_gateways_notes(const ClusterDirectory& from, const ClusterDirectory& to) {
  for (const char* name : {"gateways", default_books_name}) {
    if (!fs::exists(from.root() / name)) continue;
    fs::copy(from.root() / name, to.root() / name,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    KEELHOLD_TRY(sync_tree(to.root() / name));
  }
  return {};
}

Expected<> commit_changeover(const ClusterDirectory& directory, const Changeover& changeover) {
  // Hours may have passed.
  KEELHOLD_TRY(check_moves(directory, changeover));
  KEELHOLD_TRY(sync_tree(directory.next_cluster()));
  KEELHOLD_TRY(sync_names(directory.root()));
  return store_file(directory.recovery_mark(), bytes_of(changeover.kept), Readers::owner);
}

Expected<> withdraw_unbegun_changeover(const ClusterDirectory& directory) {
  if (!fs::exists(directory.recovery_mark())) return {};
  const auto marked = marked_changeover(directory);
  KEELHOLD_TRY(marked);
  if (marked->kept.empty() || !ClusterDirectory(directory.root() / marked->kept).check_vacant() ||
      !fs::exists(directory.genesis()) || !fs::exists(ClusterDirectory(directory.next_cluster()).genesis()))
    return {};
  fs::rename(directory.recovery_mark(), directory.next_cluster() / begun_mark);
  return sync_names(directory.next_cluster());
}

Expected<> finish_changeover(const ClusterDirectory& directory) {
  if (fs::exists(directory.recovery_mark())) {
    const auto resumed = marked_changeover(directory);
    KEELHOLD_TRY(resumed);
    const ClusterDirectory next(directory.next_cluster());
    KEELHOLD_TRY(check_moves(directory, *resumed));
    KEELHOLD_TRY(sync_names(next.root()));
    if (!resumed->kept.empty()) {
      const ClusterDirectory kept(directory.root() / resumed->kept);
      if (!fs::exists(kept.genesis()))
        KEELHOLD_TRY(move_parts(directory, kept, resumed->keeps_stores ? directory.stores() : fs::path()));
      KEELHOLD_TRY(sync_names(kept.root()));
      KEELHOLD_TRY(destroy_wardens_keys(kept));
    }
    KEELHOLD_TRY(move_parts(next, directory));
  }
  return discard_next_cluster(directory);
}

fs::path newest_part(const ClusterDirectory& directory, const fs::path& part) {
  const fs::path aside = directory.next_cluster() / part.filename();
  return fs::exists(directory.recovery_mark()) && fs::exists(aside) ? aside : part;
}

}  // namespace keelhold
