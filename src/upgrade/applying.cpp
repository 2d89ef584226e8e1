#include "upgrade/applying.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/mirrored_file.hpp"
#include "cluster/first_store.hpp"
#include "execution/state_machine.hpp"
#include "host/disks.hpp"
#include "host/warden_record.hpp"
#include "os/clock.hpp"
#include "os/disk_files.hpp"
#include "os/movable.hpp"
#include "os/threads.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"
#include "upgrade/default_notes.hpp"
#include "upgrade/home_census.hpp"
#include "upgrade/proposal.hpp"
#include "warden/shell/office.hpp"
#include "witness/copy_files.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// In each home. It holds the digest of the terms.
constexpr const char* mark_name = "upgraded";
// For 2^27 segments, or 750 TB of journal.
constexpr std::size_t max_roots_bytes = 4096 * mib;
constexpr std::string_view for_missing_segments =
    "mount or copy the disks of other vault hosts, and name them with --vault. If f+1 other seats' stores "
    "are "
    "whole, --ignore-seat leaves this one to be fetched from them";

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

fs::path gathering_folder(const fs::path& home) {
  return home / fmt::format("{}{}", before_upgrade_name, partial_suffix);
}

// Afterwards before-upgrade/ has the old files with these names, and `home` has none. Once that folder has
// its name, whatever else bears one of them is what an interrupted run has written.
Expected<> set_aside(const fs::path& home, const std::vector<std::string>& names) {
  const fs::path kept = home / before_upgrade_name;
  if (!fs::exists(kept)) {
    const fs::path gathering = gathering_folder(home);
    KEELHOLD_TRY(sync_names(gathering));
    for (const std::string& name : names) {
      if (fs::exists(home / name)) fs::rename(home / name, gathering / name);
    }
    KEELHOLD_TRY(sync_names(gathering));
    KEELHOLD_TRY(sync_names(home));
    fs::rename(gathering, kept);
  }
  KEELHOLD_TRY(sync_names(home));
  for (const std::string& name : names) fs::remove_all(home / name);
  return {};
}

// A kill in store_file() leaves its temporary file, under a name that no later call uses.
void remove_leftovers_of(const fs::path& file) {
  const std::string prefix = file.string() + std::string(partial_suffix);
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(file.parent_path()), {})) {
    if (path.native().starts_with(prefix)) fs::remove(path);
  }
}

// Each unit has a user of its own, who could not use what root has written.
Expected<> give_to_owner_of(const fs::path& home, const fs::path& tree) {
  struct stat owner{};
  if (::stat(home.c_str(), &owner) != 0) return system_failure("cannot look at", home.native());
  if (::geteuid() != 0 || owner.st_uid == 0) return {};
  if (::chown(tree.c_str(), owner.st_uid, owner.st_gid) != 0)
    return system_failure("cannot change the owner of", tree.native());
  for (fs::recursive_directory_iterator entry(tree), end; entry != end; ++entry) {
    if (entry->path().filename() == before_upgrade_name) entry.disable_recursion_pending();
    if (::lchown(entry->path().c_str(), owner.st_uid, owner.st_gid) != 0)
      return system_failure("cannot change the owner of", entry->path().native());
  }
  const Descriptor folder(::open(tree.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::syncfs(folder.get()) != 0) return system_failure("cannot sync", tree.native());
  return {};
}

class Applier {
 public:
  Applier(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
          const ClusterDirectory& directory, const std::vector<Home>& homes)
      : cluster_(cluster),
        motion_(motion),
        terms_(std::get<Upgrade>(motion.matter).terms),
        handout_(handout),
        directory_(directory),
        homes_(homes) {}

  Expected<> run(const ApplyingChoices& choices) {
    KEELHOLD_TRY(check_handout());
    KEELHOLD_TRY(check_no_home_is_missing(cluster_, directory_, homes_));
    for (const Home& home : homes_) {
      if (needs_converting(home)) due_.insert(&home);
      if (const auto checked = check_home(home, choices.ignored.contains(home.seat)); !checked)
        return in_context(home.path.string(), checked.error());
    }
    KEELHOLD_TRY(find_segments(choices));
    const auto default_books = read_default_notes(cluster_, directory_);
    KEELHOLD_TRY(default_books);
    remove_leftovers_of(directory_.root() / default_books_name);
    for (const fs::path& file : {directory_.plan(), directory_.upgrade_motion()}) remove_leftovers_of(file);
    for (const Home& home : homes_) {
      for (const fs::path& file : {home.config_file, home.path / mark_name}) remove_leftovers_of(file);
    }
    if (fs::exists(directory_.plan())) KEELHOLD_TRY(set_stage(directory_.plan(), UpgradeStage::fenced));
    for (const Home& home : homes_) KEELHOLD_TRY(set_stage(home.config_file, UpgradeStage::fenced));
    if (!fs::exists(directory_.upgrade_motion())) {
      KEELHOLD_TRY(set_aside(directory_.root(), {directory_.images().filename()}));
      KEELHOLD_TRY(
          import_images(cluster_, motion_.approval(), roles(), handout_.images(), directory_.images()));
      // Only a trial has the gateways' keys. Any other directory cannot know the default books.
      if (fs::exists(directory_.gateway_keys()))
        KEELHOLD_TRY(store_default_books(directory_.root(), *default_books));
      KEELHOLD_TRY(store_motion(motion_, directory_.upgrade_motion()));
    }
    KEELHOLD_TRY(fill_stores());
    for (const Home& home : homes_) {
      if (is_due(home)) KEELHOLD_TRY(convert(home));
    }
    for (const Home& home : homes_) KEELHOLD_TRY(finish(home));
    return fs::exists(directory_.plan()) ? set_stage(directory_.plan(), UpgradeStage::current) : Expected<>{};
  }

 private:
  // Anybody can write a line `format`, so that alone does not show that this release made the home.
  bool needs_converting(const Home& home) {
    if (!is_in_use(home) || fs::exists(home.path / mark_name)) return false;
    if (home.stage != UpgradeStage::current || !fs::exists(directory_.upgrade_motion())) return true;
    const auto approval =
        folders_.open(home.path)
            .and_then([](Files* files) { return read_mirrored(*files, approval_memory, mib); })
            .and_then([](const Mirrored& file) { return decode<Approval>(file.contents); });
    return approval && approval->list.version < motion_.approval().list.version;
  }

  bool is_due(const Home& home) const { return due_.contains(&home); }

  // As in `join`: where no host runs, tools may need every program.
  std::set<Role> roles() const {
    std::set<Role> roles;
    for (const Role role : {Role::replica, Role::vault, Role::door}) {
      const bool has_host =
          std::ranges::any_of(homes_, [&](const Home& home) { return home.is_host_of(role); });
      if (has_host || fs::exists(directory_.keys()) || std::ranges::none_of(homes_, is_in_use))
        roles.insert(role);
    }
    return roles;
  }

  const WardenSettings* settings_of(Seat seat) const {
    for (const Home& home : homes_) {
      const auto* warden = std::get_if<WardenConfig>(&home.config);
      if (warden != nullptr && home.seat == seat) return &warden->settings;
    }
    return nullptr;
  }

  // A host's place in its warden's configuration, if that names it.
  Expected<std::optional<HostId>> number_of(const AgentConfig& host) const {
    const WardenSettings* settings = settings_of(host.seat);
    if (settings == nullptr)
      return failure("{} is missing: copy it here", directory_.warden_config(host.seat).string());
    const auto found = std::ranges::find(settings->hosts, host.name, &PoolHost::name);
    if (found == settings->hosts.end()) return std::nullopt;
    return static_cast<HostId>(found - settings->hosts.begin());
  }

  Expected<> check_handout() {
    const auto files = folders_.open(handout_.root());
    KEELHOLD_TRY(files);
    const auto file = CheckpointFile::open(**files, terms_.first_height());
    auto pages = file.and_then(&CheckpointFile::read_pages);
    if (!pages || file->name().manifest != terms_.checkpoint)
      return failure("{} lacks the checkpoint that its motion names: copy it again",
                     handout_.root().string());
    pages_ = std::move(*pages);
    const auto state = StateMachine::restore(cluster_, pages_);
    if (!state) return failure("another release wrote {}: install that one here", handout_.root().string());
    KEELHOLD_TRY(read_roots(**files, state->ledger().journal().pages()));
    KEELHOLD_TRY(segments_.add(**files));
    for (const SegmentNumber number : segments_.numbers()) {
      if (number >= roots_.size() || !segments_.read(cluster_, number, roots_[number]))
        return failure("{} has a damaged {}: copy it again", handout_.root().string(),
                       format1::segment_name(number));
    }
    if (!fs::exists(directory_.upgrade_motion()))
      return check_runnable(motion_.approval().list, handout_.images());
    const auto earlier = load_signed_upgrade(cluster_.id(), directory_.upgrade_motion());
    KEELHOLD_TRY(earlier);
    if (earlier->approval().subject() == motion_.approval().subject()) return {};
    return failure("another upgrade has been applied here: see {}", directory_.upgrade_motion().string());
  }

  Expected<> read_roots(Files& handout, const OpenPages& signed_for) {
    const Bytes bytes = read_whole(handout, segment_roots_name, max_roots_bytes).value_or(Bytes{});
    OpenPages pages(signed_for.shape());
    Digest root{};
    for (codec::Reader reader(bytes); reader.read(root);) pages.add(roots_.emplace_back(root));
    if (pages.sealed() == signed_for.sealed() && pages.roots() == signed_for.roots()) return {};
    return failure("{} lacks the {} of its motion: copy it again", handout_.root().string(),
                   segment_roots_name);
  }

  bool is_first_vault_host(const Home& home) const {
    return home.is_host_of(Role::vault) && number_of(std::get<AgentConfig>(home.config)).value() ==
                                               settings_of(home.seat)->first_vault_host();
  }

  // A vault could fetch what its store lacks. But every seat spread its shards over its hosts in the same
  // way, so all their first hosts may lack the same segments.
  Expected<> find_segments(const ApplyingChoices& choices) {
    std::vector<fs::path> sources = choices.vault_disks;
    for (const fs::path& named : sources) {
      if (!fs::is_directory(named)) return failure("--vault: {} is not a directory", named.string());
    }
    for (const Home& home : homes_) {
      if (choices.ignored.contains(home.seat) || !std::holds_alternative<AgentConfig>(home.config)) continue;
      for (const fs::path& place : {home.path, gathering_folder(home.path), home.path / before_upgrade_name})
        sources.push_back(place / "disks");
      if (is_due(home) && is_first_vault_host(home)) store_fillers_.push_back(&home);
    }
    if (store_fillers_.empty()) return {};
    for (const fs::path& source : sources) {
      const auto disks = folders_.disks_under(source);
      KEELHOLD_TRY(disks);
      for (Files* disk : *disks) KEELHOLD_TRY(segments_.add(*disk));
    }
    for (SegmentNumber number = 0; number < roots_.size(); ++number) KEELHOLD_TRY(read_segment(number));
    return {};
  }

  Expected<Bytes> read_segment(SegmentNumber number) const {
    auto entries = segments_.read(cluster_, number, roots_[number]);
    if (!entries) return failure("{}: {}", entries.error().message, for_missing_segments);
    return entries;
  }

  // Objects are written once, so a run that was cut short leaves nothing to undo.
  Expected<> fill_stores() const {
    std::vector<fs::path> folders;
    for (const Home* home : store_fillers_) {
      folders.push_back(std::get<AgentConfig>(home->config).store);
      KEELHOLD_TRY(sync_names(folders.back()));
    }
    FirstStores stores(TreeShape(cluster_), folders, available_cores());
    for (SegmentNumber number = 0; !folders.empty() && number < roots_.size(); ++number) {
      auto entries = read_segment(number);
      KEELHOLD_TRY(entries);
      KEELHOLD_TRY(stores.add({number, roots_[number], std::make_shared<const Bytes>(std::move(*entries))}));
    }
    KEELHOLD_TRY(stores.finish());
    for (const Home* home : store_fillers_)
      KEELHOLD_TRY(give_to_owner_of(home->path, std::get<AgentConfig>(home->config).store));
    return {};
  }

  // If the old release has run since its disks were copied, the motion may lack transfers that it confirmed.
  Expected<> check_home(const Home& home, bool is_ignored) {
    if (!is_due(home)) return {};
    if (const auto* host = std::get_if<AgentConfig>(&home.config)) {
      KEELHOLD_TRY(number_of(*host));
      if (host->images != directory_.images())
        return failure("its images must be in {}: change its agent.toml", directory_.images().string());
    } else if (!fs::exists(home.path / "key") && !fs::exists(home.path / unused_key_name)) {
      return failure("put its key back. If that warden does not run here, leave only its warden.toml");
    }
    if (const auto movable = check_movable(home.path / "disks"); !movable)
      return failure("{}: put a plain copy in its place", movable.error().message);
    for (const fs::path& aside : {gathering_folder(home.path), home.path / before_upgrade_name}) {
      if (!fs::exists(aside)) continue;
      // Files move only once the motion is stored, and check_handout() has found this one to be the same.
      if (home.stage == UpgradeStage::fenced && fs::exists(directory_.upgrade_motion())) return {};
      return failure("{} is in the way: move it elsewhere", aside.filename().string());
    }
    // It joined after the upgrade, so it has no mark. To convert it would forget votes.
    const auto copies = folders_.open(witness_directory(home.path)).and_then([](Files* folder) {
      return CopyFiles::slots(*folder);
    });
    if (copies && !copies->empty())
      return failure("this release has run there: put `format = {}` back into its agent.toml", stored_format);
    const auto files = folders_.open(home.path);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format1::read_warden_state(**files));
    KEELHOLD_TRY(format1::read_witnessed_wardens(**files));
    if (is_ignored) return {};
    KEELHOLD_TRY(check_marks(home.seat, **files));
    if (home.is_host_of(Role::replica)) KEELHOLD_TRY(check_disks(home));
    return check_seated(home.seat, **files);
  }

  // A mark is overwritten when its bay is used again, so after enough rebuilds only this shows a later run.
  // A successor that was merely started or offered proves nothing: the stop may have come in a handover.
  Expected<> check_seated(Seat seat, Files& home) const {
    const auto seated = format1::read_seated(home, cluster_.id());
    KEELHOLD_TRY(seated);
    if (*seated <= terms_.last.roster[seat]) return {};
    return failure(
        "the motion ends with incarnation {} in seat {}, which has since been rebuilt as {}. If the old "
        "release has run since the disks were copied, the motion must not be applied anywhere",
        terms_.last.roster[seat], seat, *seated);
  }

  // They reach the wardens and hosts that have no old disk to compare.
  Expected<> check_marks(Seat seat, Files& home) const {
    const auto log = std::ranges::find(terms_.logs, seat, &UpgradedLog::seat);
    if (log == terms_.logs.end()) return {};
    const auto marks = format1::read_marks(home);
    KEELHOLD_TRY(marks);
    for (const format1::BayMark& one : *marks) {
      if (one.incarnation != log->incarnation || one.mark <= format1::VoteMark{log->file, log->records})
        continue;
      return failure(
          "its marks show votes of seat {} that the motion's copy of its disk lacks. If the old release has "
          "run "
          "since that was made, the motion must not be applied anywhere",
          seat);
    }
    return {};
  }

  Expected<> check_disks(const Home& home) {
    const auto disks = folders_.disks_under(home.path / "disks");
    KEELHOLD_TRY(disks);
    for (Files* disk : *disks) {
      const auto executed = format1::last_executed(*disk);
      KEELHOLD_TRY(executed);
      if (*executed <= terms_.last.height) continue;
      return failure(
          "a disk has executed block {}, and the motion ends at {}. If the old release has run since, the "
          "motion must not be applied anywhere. If this seat was broken into, add --ignore-seat",
          *executed, terms_.last.height);
    }
    return {};
  }

  Expected<> convert(const Home& home) {
    KEELHOLD_TRY(std::visit([&](const auto& config) { return convert(home.path, config); }, home.config));
    KEELHOLD_TRY(give_to_owner_of(home.path, home.path));
    return store_file(home.path / mark_name, encode(digest_of(terms_)), Readers::everyone);
  }

  bool is_appointed(const fs::path& key_file, Seat seat) const {
    return load_key(key_file).map(&SigningKey::public_key) ==
           warden_of(cluster_, cluster_.wardens().list, seat).key;
  }

  bool has_unused_key(const fs::path& home, Seat seat) const {
    return is_appointed(home / unused_key_name, seat) && !is_appointed(home / "key", seat);
  }

  bool is_first_warden(Seat seat) const {
    return warden_of(cluster_, cluster_.wardens().list, seat).term == 0;
  }

  Expected<> convert(const fs::path& home, const WardenConfig& config) {
    KEELHOLD_TRY(set_aside(home, {"state", "marks"}));
    const bool is_unused = has_unused_key(home, config.settings.seat);
    // A later warden that has not started yet begins its term as any does.
    if (is_unused ? !is_first_warden(config.settings.seat) : !fs::exists(home / "key")) return {};
    auto old = folders_.open(home / before_upgrade_name).and_then([](Files* files) {
      return format1::read_warden_state(*files);
    });
    KEELHOLD_TRY(old);
    // A predecessor's state, as from a backup, counts as lost.
    const Seat seat = config.settings.seat;
    const Term term = warden_of(cluster_, cluster_.wardens().list, seat).term;
    if (is_unused || (*old && (*old)->term < term && is_appointed(home / "key", seat))) old->reset();
    const WardenState state = convert_warden(cluster_, config, terms_, *old, Clock().now());
    return folders_.open(home).and_then([&](Files* files) { return save_state(state, *files); });
  }

  Expected<> convert(const fs::path& home, const AgentConfig& config) {
    KEELHOLD_TRY(set_aside(home, {"warden-record", "warden-marks", approval_memory, "disks"}));
    const auto files = folders_.open(home);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(write_mirrored(**files, approval_memory, encode(motion_.approval())));
    // The host forgets its warden's state, but still tells a successor which wardens have been replaced.
    const auto witnessed = folders_.open(home / before_upgrade_name).and_then([](Files* kept) {
      return format1::read_witnessed_wardens(*kept);
    });
    KEELHOLD_TRY(witnessed);
    if (*witnessed) {
      const WardenRecord record{
          .term = (*witnessed)->term, .wardens = (*witnessed)->wardens, .seat = config.seat};
      KEELHOLD_TRY(save_warden_record(**files, cluster_.id(), record));
    }
    const std::optional<HostId> number = number_of(config).value();
    if (number == HostId{0}) return write_first_disk(config.seat, HostDisks(home).path(0));
    if (!number ||
        std::ranges::count(founding_witnesses(cluster_.genesis().seats[config.seat]), *number) == 0)
      return {};
    return open_disk_files(witness_directory(home)).and_then([&](const auto& copies) {
      return format_founding_copy(cluster_, config.seat, *copies, terms_.first_incarnation_of(config.seat));
    });
  }

  Expected<> write_first_disk(Seat seat, const fs::path& folder) const {
    const auto disk = open_disk_files(folder);
    KEELHOLD_TRY(disk);
    const UpgradeProof proof{terms_, encode(motion_.approval().list), motion_.signatures};
    return format_upgraded_disk(cluster_, seat, proof, pages_, **disk);
  }

  // A warden that found its key unused would write a founding's state over the upgrade's.
  Expected<> finish(const Home& home) const {
    if (std::holds_alternative<WardenConfig>(home.config) && fs::exists(home.path / mark_name) &&
        is_first_warden(home.seat) && has_unused_key(home.path, home.seat)) {
      fs::rename(home.path / unused_key_name, home.path / "key");
    }
    // The last run may have been killed before it had made the mark durable.
    KEELHOLD_TRY(sync_names(home.path));
    return set_stage(home.config_file, UpgradeStage::current);
  }

  const Cluster& cluster_;
  const Motion& motion_;
  const UpgradeTerms& terms_;
  const ClusterDirectory& handout_;
  const ClusterDirectory& directory_;
  const std::vector<Home>& homes_;
  OpenFolders folders_;
  OldSegments segments_;
  std::set<const Home*> due_;
  std::vector<const Home*> store_fillers_;
  Snapshot pages_;
  std::vector<Digest> roots_;
};

}  // namespace

Expected<> apply_upgrade(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
                         const ClusterDirectory& directory, const std::vector<Home>& homes,
                         const ApplyingChoices& choices) {
  return Applier(cluster, motion, handout, directory, homes).run(choices);
}

}  // namespace keelhold
