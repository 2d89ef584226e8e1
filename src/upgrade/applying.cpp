#include "upgrade/applying.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/mirrored_file.hpp"
#include "cluster/deploy.hpp"
#include "cluster/first_store.hpp"
#include "cluster/upgraded_state.hpp"
#include "execution/state_machine.hpp"
#include "host/store_identity.hpp"
#include "host/warden_record.hpp"
#include "os/clock.hpp"
#include "os/disk_files.hpp"
#include "os/ownership.hpp"
#include "os/storage_identity.hpp"
#include "os/threads.hpp"
#include "upgrade/default_notes.hpp"
#include "upgrade/empty_stores.hpp"
#include "upgrade/home_census.hpp"
#include "upgrade/proposal.hpp"
#include "upgrade/staleness.hpp"
#include "upgrade/undoing.hpp"
#include "vault/shell/bucket_config.hpp"
#include "warden/shell/office.hpp"
#include "witness/copy_files.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// For 2^27 segments, or 750 TB of journal.
constexpr std::size_t max_roots_bytes = 4096 * mib;
constexpr std::string_view for_missing_segments =
    "mount or copy the disks or stores of other vault hosts, and name them with --vault. If f+1 other seats' "
    "stores "
    "are "
    "whole, --ignore-seat leaves this one to be fetched from them";

// A kill in store_file() leaves its temporary file, under a name that no later call uses.
void remove_leftovers_of(const fs::path& file) {
  const std::string prefix = file.string() + std::string(partial_suffix);
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(file.parent_path()), {})) {
    if (path.native().starts_with(prefix)) fs::remove(path);
  }
}

// Whatever an interrupted run has written in place of the old files is written anew.
Expected<> make_way(const Changeover& changeover) {
  KEELHOLD_TRY(changeover.set_aside());
  return changeover.remove_new_files();
}

class Applier {
 public:
  Applier(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
          const Inventory& machine, format1::Format format)
      : cluster_(cluster),
        motion_(motion),
        terms_(std::get<Upgrade>(motion.matter).terms),
        handout_(handout),
        machine_(machine),
        directory_(machine.directory()),
        homes_(machine.homes()),
        format_(format) {}

  Expected<> run(const ApplyingChoices& choices) {
    KEELHOLD_TRY(check_handout());
    KEELHOLD_TRY(machine_.check_no_home_is_missing());
    for (const Home& home : homes_) {
      if (needs_converting(home, directory_, motion_)) due_.insert(&home);
      if (const auto checked = check_home(home, choices.ignored.contains(home.seat)); !checked)
        return in_context(home.path.string(), checked.error());
    }
    KEELHOLD_TRY(find_segments(choices));
    const auto default_books = read_default_notes(cluster_, directory_);
    KEELHOLD_TRY(default_books);
    remove_leftovers_of(directory_.root() / default_books_name);
    for (const fs::path& file : {directory_.plan(), directory_.applied_upgrade()}) remove_leftovers_of(file);
    for (const Home& home : homes_) {
      for (const fs::path& file : {home.config_file, home.path / upgrade_mark_name,
                                   home.path / converted_files_name, home.path / "store-in-use"})
        remove_leftovers_of(file);
    }
    KEELHOLD_TRY(fence());
    if (!fs::exists(directory_.applied_upgrade())) {
      KEELHOLD_TRY(make_way(changeover_of(directory_, format_)));
      KEELHOLD_TRY(
          import_images(cluster_, motion_.approval(), roles(), handout_.images(), directory_.images()));
      // Only a trial has the gateways' keys. Any other directory cannot know the default books.
      if (fs::exists(directory_.gateway_keys()))
        KEELHOLD_TRY(store_default_books(directory_.root(), *default_books));
      KEELHOLD_TRY(store_motion(motion_, directory_.applied_upgrade()));
    }
    KEELHOLD_TRY(fill_stores());
    for (const Home& home : homes_) {
      if (is_due(home)) KEELHOLD_TRY(convert(home));
    }
    for (const Home& home : homes_) KEELHOLD_TRY(finish(home));
    return fs::exists(directory_.plan()) ? write_format_line(directory_.plan(), current_format_line)
                                         : Expected<>{};
  }

 private:
  bool is_due(const Home& home) const { return due_.contains(&home); }

  // As in `join`: where no host runs, tools may need every program.
  std::set<Role> roles() const {
    std::set<Role> roles;
    for (const Role role : {Role::replica, Role::vault, Role::door}) {
      const bool has_host =
          std::ranges::any_of(homes_, [&](const Home& home) { return home.is_host_of(role); });
      if (has_host || fs::exists(directory_.keys()) || std::ranges::none_of(homes_, &Home::is_in_use))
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
    auto pages = load_upgraded_state(terms_, handout_);
    KEELHOLD_TRY(pages);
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
    if (!fs::exists(directory_.applied_upgrade()))
      return check_runnable(motion_.approval().list, handout_.images(), is_drill(directory_.plan()));
    const auto earlier = load_signed_upgrade(cluster_.id(), directory_.applied_upgrade());
    KEELHOLD_TRY(earlier);
    if (earlier->approval().subject() == motion_.approval().subject()) return {};
    return failure("another upgrade has been applied here: see {}", directory_.applied_upgrade().string());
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

  std::vector<fs::path> old_places(const Home& home) const {
    return changeover_of(home, format_).old_places();
  }

  // A vault of format 2 may have moved on from the first, to a host with a store of its own.
  bool has_seats_store(const Home& home) {
    if (!home.is_host_of(Role::vault)) return false;
    const WardenSettings& settings = *settings_of(home.seat);
    HostId host = settings.first_vault_host();
    for (const fs::path& place : old_places(home)) {
      const auto state = folders_.open(place).and_then(
          [&](Files* files) { return format1::read_known_state(*files, cluster_.id(), format_); });
      if (state && *state && !settings.shared_store) host = (*state)->last_vault_host.value_or(host);
    }
    return number_of(std::get<AgentConfig>(home.config)).value() == host;
  }

  // A vault could fetch what its store lacks. But all seats may lack the same segments: those that only
  // replicas held, and in format 1 those of the shards on other hosts.
  Expected<> find_segments(const ApplyingChoices& choices) {
    std::vector<fs::path> sources = choices.vault_disks;
    std::vector<fs::path> old_stores;
    for (const Home& home : homes_) {
      const auto* host = std::get_if<AgentConfig>(&home.config);
      if (choices.ignored.contains(home.seat) || host == nullptr) continue;
      for (const fs::path& place : old_places(home)) sources.push_back(place / "disks");
      const bool had_store = format_ == 2 && host->role == Role::vault;
      if (had_store) sources.push_back(host->store);
      if (!is_due(home) || !has_seats_store(home)) continue;
      store_fillers_.push_back(&home);
      KEELHOLD_TRY(check_no_volume_is_due(host->store));
      if (had_store) old_stores.push_back(host->store);
    }
    KEELHOLD_TRY(check_are_no_mount_points(old_stores, !roots_.empty(), choices.vault_disks));
    if (store_fillers_.empty()) return {};
    for (const fs::path& source : sources) KEELHOLD_TRY(segments_.add(source, folders_));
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
      if (!is_bucket_file(folders.back())) KEELHOLD_TRY(sync_names(folders.back()));
    }
    FirstStores stores(TreeShape(cluster_), folders, available_cores());
    for (SegmentNumber number = 0; !folders.empty() && number < roots_.size(); ++number) {
      auto entries = read_segment(number);
      KEELHOLD_TRY(entries);
      KEELHOLD_TRY(stores.add({number, roots_[number], std::make_shared<const Bytes>(std::move(*entries))}));
    }
    KEELHOLD_TRY(stores.finish());
    // So that a first start without the store's volume is refused. An agent whose key is away does this
    // itself.
    for (const Home* home : due_) {
      const auto* host = std::get_if<AgentConfig>(&home->config);
      if (host != nullptr && std::ranges::count(folders, host->store) > 0 && fs::exists(home->path / "key"))
        KEELHOLD_TRY(adopt_store(cluster_, *host, home->path));
    }
    for (const Home* home : store_fillers_) {
      const fs::path& store = std::get<AgentConfig>(home->config).store;
      if (!is_bucket_file(store)) KEELHOLD_TRY(give_to_owner_of(home->path, store));
    }
    return {};
  }

  Expected<> check_home(const Home& home, bool is_ignored) {
    if (!is_due(home)) return {};
    if (const auto* host = std::get_if<AgentConfig>(&home.config)) {
      const auto number = number_of(*host);
      KEELHOLD_TRY(number);
      // Only its number tells whether it has the seat's store.
      if (!*number && host->role == Role::vault) {
        return failure("{} does not name this host: copy the warden's own here",
                       directory_.warden_config(home.seat).string());
      }
      if (host->images != directory_.images())
        return failure("its images must be in {}: change its agent.toml", directory_.images().string());
    } else if (!fs::exists(home.path / "key") && !fs::exists(home.path / unused_key_name)) {
      return failure("put its key back. If that warden does not run here, leave only its warden.toml");
    }
    if (has_strange_mark(home))
      return failure("its file `{}` is damaged, or from another upgrade", upgrade_mark_name);
    const Changeover changeover = changeover_of(home, format_);
    if (const auto movable = changeover.check_can_move(); !movable)
      return failure("{}: put a plain copy in its place", movable.error().message);
    if (changeover.stage() != Changeover::Stage::untouched) {
      // Files move only once the motion is stored, and check_handout() has found this one to be the same.
      if (home.line.stage == UpgradeStage::fenced && fs::exists(directory_.applied_upgrade())) return {};
      return failure("{} is in the way: move it elsewhere",
                     changeover.old_places().front().lexically_relative(home.path).string());
    }
    KEELHOLD_TRY(changeover.check_no_volume_is_away(machine_));
    // It joined after the upgrade, so it has no mark. To convert it would forget votes.
    const auto copies = folders_.open(witness_directory(home.path)).and_then([](Files* folder) {
      return CopyFiles::slots(*folder);
    });
    if ((format_ == 1 && copies && !copies->empty()) ||
        approved_version(home) >= motion_.approval().list.version)
      return failure("this release has run there: put `format = {}` back into its agent.toml", stored_format);
    const auto files = folders_.open(home.path);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format1::read_warden_state(**files, format_));
    KEELHOLD_TRY(format1::read_witnessed_wardens(**files));
    return is_ignored ? Expected<>{} : check_not_stale(cluster_, terms_, home, format_);
  }

  // The upgrade to format 2 left a mark too, which goes with the old files. Any other may be this one's,
  // damaged.
  bool has_strange_mark(const Home& home) const {
    if (!fs::exists(home.path / upgrade_mark_name)) return false;
    const auto earlier = load_signed_upgrade(cluster_.id(), directory_.upgrade_motion());
    return !earlier || !has_mark_of(home, *earlier);
  }

  Expected<> fence() const {
    const FormatLine line{UpgradeStage::fenced, format_};
    if (fs::exists(directory_.plan())) KEELHOLD_TRY(write_format_line(directory_.plan(), line));
    for (const Home& home : homes_) {
      if (is_due(home) || home.line.stage == UpgradeStage::old)
        KEELHOLD_TRY(write_format_line(home.config_file, line));
    }
    return {};
  }

  Expected<> convert(const Home& home) {
    const Changeover changeover = changeover_of(home, format_);
    KEELHOLD_TRY(make_way(changeover));
    const auto kept = folders_.open(changeover.kept());
    KEELHOLD_TRY(kept);
    KEELHOLD_TRY(
        std::visit([&](const auto& config) { return convert(home.path, config, **kept); }, home.config));
    KEELHOLD_TRY(note_converted_files(home, format_));
    KEELHOLD_TRY(give_to_owner_of(home.path, home.path, before_upgrade_name));
    return store_file(home.path / upgrade_mark_name, encode(digest_of(terms_)), Readers::everyone);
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

  Expected<> convert(const fs::path& home, const WardenConfig& config, Files& kept) {
    const bool is_unused = has_unused_key(home, config.settings.seat);
    // A later warden that has not started yet begins its term as any does.
    if (is_unused ? !is_first_warden(config.settings.seat) : !fs::exists(home / "key")) return {};
    auto old = format1::read_warden_state(kept, format_);
    KEELHOLD_TRY(old);
    // A predecessor's state, as from a backup, counts as lost.
    const Seat seat = config.settings.seat;
    const Term term = warden_of(cluster_, cluster_.wardens().list, seat).term;
    if (is_unused || (*old && (*old)->term < term && is_appointed(home / "key", seat))) old->reset();
    const WardenState state = convert_warden(cluster_, config, terms_, *old, Clock().now());
    return folders_.open(home).and_then([&](Files* files) { return save_state(state, *files); });
  }

  Expected<> convert(const fs::path& home, const AgentConfig& config, Files& kept) {
    const auto files = folders_.open(home);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(write_mirrored(**files, approval_memory, encode(motion_.approval())));
    // The host forgets its warden's state, but still tells a successor which wardens have been replaced.
    const auto witnessed = format1::read_witnessed_wardens(kept);
    KEELHOLD_TRY(witnessed);
    if (*witnessed) {
      const WardenRecord record{
          .term = (*witnessed)->term, .wardens = (*witnessed)->wardens, .seat = config.seat};
      KEELHOLD_TRY(save_warden_record(**files, cluster_.id(), record));
    }
    const std::optional<HostId> number = number_of(config).value();
    if (number == HostId{0}) return write_upgraded_disk(cluster_, motion_, pages_, config.seat, home);
    if (!number ||
        std::ranges::count(founding_witnesses(cluster_.genesis().seats[config.seat]), *number) == 0)
      return {};
    return open_disk_files(witness_directory(home)).and_then([&](const auto& copies) {
      return format_founding_copy(cluster_, config.seat, *copies, terms_.first_incarnation_of(config.seat));
    });
  }

  // A warden that found its key unused would write a founding's state over the upgrade's.
  Expected<> finish(const Home& home) const {
    if (std::holds_alternative<WardenConfig>(home.config) && fs::exists(home.path / upgrade_mark_name) &&
        is_first_warden(home.seat) && has_unused_key(home.path, home.seat)) {
      fs::rename(home.path / unused_key_name, home.path / "key");
    }
    // The last run may have been killed before it had made the mark durable.
    KEELHOLD_TRY(sync_names(home.path));
    return write_format_line(home.config_file, current_format_line);
  }

  const Cluster& cluster_;
  const Motion& motion_;
  const UpgradeTerms& terms_;
  const ClusterDirectory& handout_;
  const Inventory& machine_;
  const ClusterDirectory& directory_;
  const std::vector<Home>& homes_;
  const format1::Format format_;
  OpenFolders folders_;
  OldSegments segments_;
  std::set<const Home*> due_;
  std::vector<const Home*> store_fillers_;
  Snapshot pages_;
  std::vector<Digest> roots_;
};

}  // namespace

Expected<> apply_upgrade(const Cluster& cluster, const Motion& motion, const ClusterDirectory& handout,
                         const Inventory& machine, const ApplyingChoices& choices) {
  return Applier(cluster, motion, handout, machine, choices.format).run(choices);
}

}  // namespace keelhold
