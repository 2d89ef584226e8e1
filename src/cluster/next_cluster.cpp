#include "cluster/next_cluster.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "client/local_gateways.hpp"
#include "cluster/data_folders.hpp"
#include "cluster/provision.hpp"
#include "os/descriptor.hpp"
#include "os/movable.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// The first file of the place to work in, and the last to go. Operators may have a folder of that name too.
constexpr const char* begun_mark = "begun";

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

// An earlier recovery's folder would be taken for this one's work.
Expected<> check_is_free(const fs::path& kept) {
  const auto entries = entries_of(kept);
  KEELHOLD_TRY(entries);
  if (entries->empty()) return {};
  const bool is_recoverys = entries->contains(ClusterDirectory(kept).genesis());
  return failure("{} is in the way{}: move it elsewhere", (is_recoverys ? kept : *entries->begin()).string(),
                 is_recoverys ? ", from an earlier recovery of this cluster" : " of the recovery");
}

}  // namespace

// The wardens go first, since a cluster cannot run without them. The genesis file goes last.
std::vector<std::string> NextCluster::part_names(const Replacement& replacement) const {
  std::vector<std::string> names{directory_.wardens().filename()};
  for (const fs::path& part : directory_.parts()) {
    const bool stays = replacement.keeps_stores && !replacement.kept.empty() && part == directory_.stores();
    if (part != directory_.wardens() && !stays) names.push_back(part.filename());
  }
  return names;
}

std::optional<Changeover> NextCluster::changeover_for(const Replacement& replacement) const {
  if (replacement.kept.empty()) return std::nullopt;
  return Changeover(directory_.root(), directory_.root() / replacement.kept, part_names(replacement));
}

Expected<NextCluster::Replacement> NextCluster::marked_replacement() const {
  return load_file(directory_.recovery_mark(), kib).map([&](const Bytes& name) {
    return Replacement{{name.begin(), name.end()},
                       fs::exists(newest(directory_.recovered()) / stores_kept_mark)};
  });
}

// Of the moves that are still to be made.
Expected<> NextCluster::check_moves(const Replacement& replacement) const {
  const auto changeover = changeover_for(replacement);
  if (const auto movable = changeover ? changeover->check_can_move() : Expected<>(); !movable) {
    return failure("{}, so the new cluster cannot take its place: {}", movable.error().message,
                   is_marked()
                       ? "undo that for good, and run `keelhold recover` again"
                       : "put a plain copy there, or recover with --into another directory and --plan");
  }
  if (changeover && !is_marked()) return check_is_free(changeover->kept());
  if (changeover && changeover->stage() != Changeover::Stage::set_aside) return {};
  for (const std::string& name : part_names(replacement)) {
    const fs::path target = directory_.root() / name;
    if (fs::exists(directory_.next_cluster() / name) && fs::exists(fs::symlink_status(target)))
      return failure("{} is in the way of the recovery: move it elsewhere", target.string());
  }
  return {};
}

Expected<> NextCluster::begin(const Replacement& replacement) const {
  KEELHOLD_TRY(check_moves(replacement));
  if (const auto changeover = changeover_for(replacement)) {
    const auto cluster = load_cluster(directory_.genesis());
    KEELHOLD_TRY(cluster);
    const Inventory inventory(*cluster, directory_, Inventory::Formats::current);
    if (const auto mounted = changeover->check_no_volume_is_away(inventory); !mounted)
      return failure("{}. To keep the volume, mount it and use --into", mounted.error().message);
  }
  KEELHOLD_TRY(discard());
  return store_file(directory_.next_cluster() / begun_mark, {}, Readers::everyone);
}

Expected<> NextCluster::discard() const {
  const fs::path next = directory_.next_cluster();
  const auto entries = entries_of(next);
  KEELHOLD_TRY(entries);
  std::set<fs::path> own_names{begun_mark};
  if (fs::exists(next / begun_mark) || is_marked()) {
    own_names.insert(directory_.recovery_mark().filename());
    for (const fs::path& part : directory_.parts()) own_names.insert(part.filename());
  }
  for (const fs::path& entry : *entries) {
    const std::string name = entry.filename();
    if (!own_names.contains(name.substr(0, name.find(partial_suffix)))) {
      return failure("{} is in the way, since a recovery works in {} and empties it: move it elsewhere",
                     entry.string(), next.string());
    }
  }
  // It leads to the stores that are kept.
  if (const fs::path link = next / directory_.stores().filename(); fs::is_symlink(link)) fs::remove(link);
  if (const auto movable = check_movable(next); !movable)
    return failure("{}, and is in the way of the recovery: move it elsewhere", movable.error().message);
  for (const fs::path& entry : *entries) {
    if (entry.filename() != begun_mark) fs::remove_all(entry);
  }
  if (!entries->empty()) KEELHOLD_TRY(sync_names(next));
  fs::remove_all(next);
  return sync_names(directory_.root());
}

Expected<> NextCluster::commit(const Replacement& replacement) const {
  // Hours may have passed.
  KEELHOLD_TRY(check_moves(replacement));
  KEELHOLD_TRY(sync_tree(directory_.next_cluster()));
  KEELHOLD_TRY(sync_names(directory_.root()));
  return store_file(directory_.recovery_mark(), bytes_of(replacement.kept), Readers::owner);
}

Expected<> NextCluster::withdraw_if_unmoved() const {
  if (!is_marked()) return {};
  const auto replacement = marked_replacement();
  KEELHOLD_TRY(replacement);
  const auto changeover = changeover_for(*replacement);
  if (!changeover || !ClusterDirectory(changeover->kept()).check_vacant() ||
      !ClusterDirectory(changeover->gathering()).check_vacant() || !fs::exists(directory_.genesis()) ||
      !fs::exists(ClusterDirectory(directory_.next_cluster()).genesis()))
    return {};
  fs::rename(directory_.recovery_mark(), directory_.next_cluster() / begun_mark);
  return sync_names(directory_.next_cluster());
}

Expected<> NextCluster::finish() const {
  if (!is_marked()) return discard();
  const auto replacement = marked_replacement();
  KEELHOLD_TRY(replacement);
  const auto changeover = changeover_for(*replacement);
  // Such a folder is empty, or 0.3.2 was cut short while it moved the parts straight into it.
  if (changeover && fs::exists(changeover->kept()) &&
      !fs::exists(ClusterDirectory(changeover->kept()).genesis()) && fs::exists(directory_.genesis()) &&
      newest(directory_.genesis()) != directory_.genesis())
    fs::rename(changeover->kept(), changeover->gathering());
  KEELHOLD_TRY(check_moves(*replacement));
  KEELHOLD_TRY(sync_names(directory_.next_cluster()));
  if (changeover) {
    KEELHOLD_TRY(changeover->set_aside());
    KEELHOLD_TRY(destroy_wardens_keys(ClusterDirectory(changeover->kept())));
  }
  for (const std::string& name : part_names(*replacement)) {
    KEELHOLD_TRY(sync_names(directory_.root()));
    const fs::path part = directory_.next_cluster() / name;
    if (fs::exists(part)) fs::rename(part, directory_.root() / name);
  }
  KEELHOLD_TRY(sync_names(directory_.next_cluster()));
  KEELHOLD_TRY(sync_names(directory_.root()));
  return discard();
}

fs::path NextCluster::newest(const fs::path& part) const {
  const fs::path aside = directory_.next_cluster() / part.filename();
  return is_marked() && fs::exists(aside) ? aside : part;
}

Expected<> copy_gateways_notes(const ClusterDirectory& from, const ClusterDirectory& to) {
  for (const char* name : gateways_own_files) {
    if (!fs::exists(from.root() / name)) continue;
    fs::copy(from.root() / name, to.root() / name,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    KEELHOLD_TRY(sync_tree(to.root() / name));
  }
  return {};
}

}  // namespace keelhold
