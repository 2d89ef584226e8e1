#include "upgrade/applying.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/mirrored_file.hpp"
#include "execution/state_machine.hpp"
#include "history/segment_file.hpp"
#include "host/disks.hpp"
#include "host/warden_record.hpp"
#include "os/clock.hpp"
#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"
#include "upgrade/conversion.hpp"
#include "warden/shell/office.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// In each home. It holds the digest of the terms.
constexpr const char* mark_name = "upgraded";

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

// Afterwards before-upgrade/ has the old files with these names, and `home` has none. Once that folder has
// its name, whatever else bears one of them is what an interrupted run has written.
Expected<> set_aside(const fs::path& home, const std::vector<std::string>& names) {
  const fs::path kept = home / before_upgrade_name;
  if (!fs::exists(kept)) {
    const fs::path gathering = kept.string() + std::string(partial_suffix);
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

// Each unit has a user of its own, who could not use what root has written.
Expected<> give_to_owner(const fs::path& home) {
  struct stat owner{};
  if (::stat(home.c_str(), &owner) != 0) return system_failure("cannot look at", home.native());
  if (::geteuid() != 0 || owner.st_uid == 0) return {};
  for (fs::recursive_directory_iterator entry(home), end; entry != end; ++entry) {
    if (entry->path().filename() == before_upgrade_name) entry.disable_recursion_pending();
    if (::lchown(entry->path().c_str(), owner.st_uid, owner.st_gid) != 0)
      return system_failure("cannot change the owner of", entry->path().native());
  }
  const Descriptor folder(::open(home.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::syncfs(folder.get()) != 0) return system_failure("cannot sync", home.native());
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

  Expected<> run(const std::set<Seat>& ignored) {
    KEELHOLD_TRY(check_handout());
    for (const Home& home : homes_) {
      if (const auto checked = check_home(home, ignored.contains(home.seat)); !checked)
        return in_context(home.path.string(), checked.error());
    }
    if (fs::exists(directory_.plan())) KEELHOLD_TRY(set_stage(directory_.plan(), UpgradeStage::fenced));
    for (const Home& home : homes_) KEELHOLD_TRY(set_stage(home.config_file, UpgradeStage::fenced));
    if (!fs::exists(directory_.upgrade_motion())) {
      KEELHOLD_TRY(set_aside(directory_.root(), {directory_.images().filename()}));
      KEELHOLD_TRY(
          import_images(cluster_, motion_.approval(), roles(), handout_.images(), directory_.images()));
      KEELHOLD_TRY(store_motion(motion_, directory_.upgrade_motion()));
    }
    for (const Home& home : homes_) {
      if (is_due(home)) KEELHOLD_TRY(convert(home));
    }
    for (const Home& home : homes_) KEELHOLD_TRY(finish(home));
    return fs::exists(directory_.plan()) ? set_stage(directory_.plan(), UpgradeStage::current) : Expected<>{};
  }

 private:
  static bool has_key(const Home& home) {
    return fs::exists(home.path / "key") || fs::exists(home.path / unused_key_name);
  }

  static bool is_due(const Home& home) {
    return home.stage != UpgradeStage::current && has_key(home) && !fs::exists(home.path / mark_name);
  }

  // As in `join`: where no host runs, tools may need every program.
  std::set<Role> roles() const {
    std::set<Role> roles;
    for (const Role role : {Role::replica, Role::vault, Role::door}) {
      const bool has_host =
          std::ranges::any_of(homes_, [&](const Home& home) { return home.is_host_of(role); });
      if (has_host || fs::exists(directory_.keys()) || std::ranges::none_of(homes_, has_key))
        roles.insert(role);
    }
    return roles;
  }

  // A host's place in its warden's configuration, if that names it.
  Expected<std::optional<HostId>> number_of(const AgentConfig& host) const {
    for (const Home& home : homes_) {
      const auto* warden = std::get_if<WardenConfig>(&home.config);
      if (warden == nullptr || home.seat != host.seat) continue;
      const std::vector<PoolHost>& hosts = warden->settings.hosts;
      const auto found = std::ranges::find(hosts, host.name, &PoolHost::name);
      return found != hosts.end() ? std::optional(static_cast<HostId>(found - hosts.begin())) : std::nullopt;
    }
    return failure("{} is missing: copy it here", directory_.warden_config(host.seat).string());
  }

  Expected<> check_handout() {
    const auto files = folders_.open(handout_.root());
    KEELHOLD_TRY(files);
    handout_files_ = *files;
    const auto file = CheckpointFile::open(**files, terms_.first_height());
    auto pages = file.and_then(&CheckpointFile::read_pages);
    if (!pages || file->name().manifest != terms_.checkpoint)
      return failure("{} lacks the checkpoint that its motion names: copy it again",
                     handout_.root().string());
    pages_ = std::move(*pages);
    const auto state = StateMachine::restore(cluster_, pages_);
    if (!state) return failure("another release wrote {}: install that one here", handout_.root().string());
    roots_ = state->ledger().journal().segment_roots();
    KEELHOLD_TRY(for_each_segment([](SegmentNumber /*number*/, Bytes /*entries*/) { return Expected<>{}; }));
    if (!fs::exists(directory_.upgrade_motion()))
      return check_runnable(motion_.approval().list, handout_.images());
    const auto earlier = load_signed_upgrade(cluster_.id(), directory_.upgrade_motion());
    KEELHOLD_TRY(earlier);
    if (earlier->approval().subject() == motion_.approval().subject()) return {};
    return failure("another upgrade has been applied here: see {}", directory_.upgrade_motion().string());
  }

  Expected<> for_each_segment(const std::function<Expected<>(SegmentNumber, Bytes)>& visit) const {
    const auto listing = format1::list_disk(*handout_files_);
    KEELHOLD_TRY(listing);
    for (const SegmentNumber number : listing->segments) {
      auto entries = number < roots_.size()
                         ? format1::read_segment(cluster_, *handout_files_, number, roots_.leaf(number))
                         : failure("{} is beyond the journal", format1::segment_name(number));
      if (!entries) return in_context(handout_.root().string(), entries.error());
      KEELHOLD_TRY(visit(number, std::move(*entries)));
    }
    return {};
  }

  // If the old release has run since its disks were copied, the motion may lack transfers that it confirmed.
  Expected<> check_home(const Home& home, bool is_ignored) {
    if (!is_due(home)) return {};
    if (const auto* host = std::get_if<AgentConfig>(&home.config)) {
      KEELHOLD_TRY(number_of(*host));
      if (host->images != directory_.images())
        return failure("its images must be in {}: change its agent.toml", directory_.images().string());
    }
    // An earlier run has checked the rest, and may have moved it.
    if (home.stage == UpgradeStage::fenced) return {};
    if (fs::exists(home.path / before_upgrade_name))
      return failure("{} is in the way: move it elsewhere", before_upgrade_name);
    const auto files = folders_.open(home.path);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format1::read_warden_state(**files));
    KEELHOLD_TRY(format1::read_witnessed_wardens(**files));
    if (is_ignored) return {};
    KEELHOLD_TRY(check_marks(home.seat, **files));
    return home.is_host_of(Role::replica) ? check_disks(home) : Expected<>{};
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
    KEELHOLD_TRY(give_to_owner(home.path));
    return store_file(home.path / mark_name, encode(digest_of(terms_)), Readers::everyone);
  }

  // Whether the key that the operators have appointed has never been used.
  bool has_unused_key(const fs::path& home, Seat seat) const {
    const PublicKey appointed = warden_of(cluster_, cluster_.wardens().list, seat).key;
    const auto holds_it = [&](const char* name) {
      return load_key(home / name).map(&SigningKey::public_key) == appointed;
    };
    return holds_it(unused_key_name) && !holds_it("key");
  }

  bool is_first_warden(Seat seat) const {
    return warden_of(cluster_, cluster_.wardens().list, seat).term == 0;
  }

  Expected<> convert(const fs::path& home, const WardenConfig& config) {
    KEELHOLD_TRY(set_aside(home, {"state", "marks"}));
    const bool is_unused = has_unused_key(home, config.settings.seat);
    // A later warden that has not started yet begins its term as any does.
    if (is_unused ? !is_first_warden(config.settings.seat) : !fs::exists(home / "key")) return {};
    const auto old = folders_.open(home / before_upgrade_name).and_then([](Files* files) {
      return format1::read_warden_state(*files);
    });
    KEELHOLD_TRY(old);
    const WardenState state =
        convert_warden(cluster_, config, terms_, is_unused ? std::nullopt : *old, is_unused, Clock().now());
    return folders_.open(home).and_then([&](Files* files) { return save_state(state, *files); });
  }

  Expected<> convert(const fs::path& home, const AgentConfig& config) {
    std::vector<std::string> names{"warden-record", "warden-marks", approval_memory,
                                   witness_directory(home).filename()};
    if (config.role != Role::vault) names.emplace_back("disks");
    KEELHOLD_TRY(set_aside(home, names));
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
    const SegmentLayout layout(cluster_);
    KEELHOLD_TRY(for_each_segment([&](SegmentNumber number, Bytes entries) {
      return write_segment(**disk, number,
                           derive_segment(layout, std::make_shared<const Bytes>(std::move(entries))));
    }));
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
  Files* handout_files_ = nullptr;
  Snapshot pages_;
  MerkleTree roots_;
};

}  // namespace

Expected<> apply_upgrade(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
                         const ClusterDirectory& directory, const std::vector<Home>& homes,
                         const std::set<Seat>& ignored) {
  return Applier(cluster, motion, handout, directory, homes).run(ignored);
}

}  // namespace keelhold
