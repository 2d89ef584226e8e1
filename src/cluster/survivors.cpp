#include "cluster/survivors.hpp"

#include <fstream>

#include "cluster/data_folders.hpp"
#include "cluster/plan.hpp"
#include "cluster/provision.hpp"
#include "cluster/restated.hpp"
#include "disaster/holes.hpp"
#include "disaster/later_clusters.hpp"
#include "disaster/passed_over.hpp"
#include "host/open_store.hpp"
#include "os/disk_files.hpp"
#include "storage/fork_notice.hpp"
#include "vault/shell/bucket_config.hpp"
#include "warden/shell/office.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using Kind = Location::Kind;

constexpr int deepest_disk = 4;
constexpr std::size_t most_folders = 512;  // under one directory that the operators name

struct OpenDisks {
  std::vector<std::unique_ptr<Files>> files;
  std::vector<std::shared_ptr<StoreReader>> stores;
  std::vector<SurvivingDisk> disks;
  std::set<fs::path> folders;  // a witness that was read twice would count twice
};

Expected<> open_disks_under(Seat seat, const fs::path& root, int depth, OpenDisks& open) {
  const auto folders = plain_folders_under(root, depth);
  if (!folders) return failure("{}, or add --ignore-seat {}", folders.error().message, seat);
  if (folders->size() > most_folders)
    return failure("seat {0} has too many folders: name its disks one by one, or add --ignore-seat {0}",
                   seat);
  for (const fs::path& folder : *folders) {
    if (!open.folders.insert(fs::weakly_canonical(folder)).second) continue;
    auto files = open_disk_files(folder);
    KEELHOLD_TRY(files);
    open.disks.push_back(
        {seat, open.files.emplace_back(std::move(*files)).get(), Role::replica, nullptr, folder});
  }
  return {};
}

Expected<> open_store(Seat seat, const fs::path& folder, OpenDisks& open) {
  const auto reader = open_existing_store(folder);
  if (!reader) return in_context("--store", reader.error());
  open.disks.push_back({seat, nullptr, Role::vault, open.stores.emplace_back(*reader).get(), folder});
  return {};
}

bool lies_within(const fs::path& folder, const fs::path& outer) {
  const auto text = [](const fs::path& path) {
    return (fs::weakly_canonical(fs::absolute(path)) / "").native();
  };
  return text(folder).starts_with(text(outer));
}

// Whether open_disks_under() gets from `top` to `folder`, which is canonical.
bool is_searched_from(const fs::path& top, const fs::path& folder) {
  std::error_code error;
  const fs::path below = folder.lexically_relative(fs::canonical(top, error));
  return !error && *below.begin() != ".." && std::distance(below.begin(), below.end()) <= deepest_disk;
}

Expected<> check_survivors(const Cluster& cluster, const Survivors& survivors) {
  if (survivors.directories.empty())
    return failure("there are no disks to recover from: name them with --survivor SEAT=DIR");
  if (survivors.trusted && !survivors.directories.contains(*survivors.trusted)) {
    return failure("--trust-seat: seat {} is not among the survivors", *survivors.trusted);
  }
  for (const Seat seat : survivors.accepted_locks) {
    if (!survivors.directories.contains(seat))
      return failure("--accept-locks: seat {} is not among the survivors", seat);
  }
  for (const auto& [seat, directory] : survivors.directories) {
    const fs::path& folder = directory.path;
    if (seat >= cluster.seats())
      return failure("--survivor: there is no seat {}: they are 0 to {}", seat, cluster.seats() - 1);
    if (!fs::is_directory(folder) && !(directory.role == Role::vault && is_bucket_file(folder)))
      return failure("--survivor: {} is not a directory", folder.string());
    for (const auto& [other, outer] : survivors.directories) {
      const bool is_within = lies_within(folder, outer.path);
      if (other != seat && is_within)
        return failure("--survivor: {} is given for both seat {} and seat {}", folder.string(), seat, other);
      // It would be read in both roles, and a store would count as a replica's after all.
      if (outer.role != directory.role && is_within) {
        return failure("{} is given as both a replica's disks and a store: name them apart", folder.string());
      }
    }
  }
  return {};
}

Expected<OpenDisks> open_disks(const Survivors& survivors) {
  OpenDisks open;
  for (const auto& [seat, directory] : survivors.directories) {
    KEELHOLD_TRY(directory.role == Role::vault ? open_store(seat, directory.path, open)
                                               : open_disks_under(seat, directory.path, deepest_disk, open));
  }
  return open;
}

Expected<> check_stores_owners(const Cluster& cluster, const Survivors& survivors, const OpenDisks& open) {
  std::set<Seat> seats;
  Expected<> read;
  for (const SurvivingDisk& disk : open.disks) {
    const auto is_later = disk.store != nullptr ? was_used_by_later_cluster(cluster, *disk.store) : false;
    if (is_later.value_or(true)) seats.insert(disk.seat);
    if (!is_later) read = in_context(disk.name, is_later.error());
  }
  if (seats.size() < cluster.weak_quorum() && !(survivors.trusted && seats.contains(*survivors.trusted)))
    return {};
  KEELHOLD_TRY(read);
  return failure(
      "the stores of seats {{{}}} were used by a cluster that this genesis file does not know. If there has "
      "been a "
      "recovery since, put that cluster's public files into --dir: every gateway has its genesis file",
      fmt::join(seats, ", "));
}

// Whether the cluster was recovered, and has never run from this directory. A warden renames its key before
// it does anything else, and an agent takes its lock. But it may have run from a copy, as one on many
// machines always does.
bool is_unstarted(const Cluster& cluster, const ClusterDirectory& directory) {
  if (!cluster.genesis().descent) return false;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const auto key = load_key(directory.warden_home(seat) / unused_key_name);
    if (!key || key->public_key() != cluster.genesis().seats[seat].warden) return false;
  }
  if (const auto plan = load_plan(directory.plan()); !plan || !plan->one_machine) return false;
  std::error_code none;
  return std::ranges::none_of(fs::directory_iterator(directory.hosts(), none),
                              [](const fs::path& home) { return fs::exists(home / "lock"); });
}

// Whether all of the directory's own disks are there, and hold only what the recovery put on them.
bool has_fresh_disks(const Cluster& cluster, const Inventory& machine) {
  const auto open = open_disks(survivors_in(machine));
  if (!open) return false;
  const auto remains = read_remains(cluster, open->disks);
  const auto is_later = [&genesis = cluster.genesis()](const Remains::HeldSegments& held) {
    return held.range.end > genesis.descent->journal_size >> genesis.segment_bits;
  };
  return remains && remains->flaws.empty() && blank_logs(*remains).size() == cluster.seats() &&
         std::ranges::none_of(remains->segments, is_later);
}

Expected<> check_all_are_read(const DataFolders& found, const fs::path& root, const Survivors& read,
                              const Inventory& machine) {
  const auto is_given = [&](Role role, const auto& reaches) {
    return std::ranges::any_of(read.directories, [&](const auto& given) {
      return given.second.role == role && reaches(given.second.path);
    });
  };
  const auto unread = [&](const fs::path& folder, const char* kind, const char* flag) {
    return failure(
        "{} is a {} that {} leads to, and its name does not say whose: name it with {}, beside every other "
        "surviving disk. If it is a backup's, or you mean to give it up, move it out of there",
        folder.string(), kind, root.string(), flag);
  };
  std::error_code differs;
  for (const fs::path& folder : found.disks) {
    // A vault's files never count as a replica's, whatever they look like.
    if (is_given(Role::vault, [&](const fs::path& store) { return lies_within(folder, store); })) continue;
    const auto is_its_witness = [&](const Location& place) {
      return place.kind == Kind::witness && place.seat && fs::equivalent(place.path, folder, differs);
    };
    if (!is_given(Role::replica, [&](const fs::path& top) { return is_searched_from(top, folder); }) &&
        std::ranges::none_of(machine.locations(), is_its_witness))
      return unread(folder, "disk", "--survivor");
  }
  for (const fs::path& folder : found.stores) {
    if (!is_given(Role::vault, [&](const fs::path& store) { return fs::equivalent(store, folder, differs); }))
      return unread(folder, "store", "--store, outside every --survivor directory");
  }
  return {};
}

// Whichever disks are named: a backup's witnesses are only older, and the true ones show a backup for what it
// is. The exception is a trusted disk that shows a fork, since its witnesses have gone on with the other
// side.
Expected<> open_own_witnesses(const Inventory& machine, const Survivors& survivors, OpenDisks& open) {
  const bool trusts_a_fork = std::ranges::any_of(open.disks, [&](const SurvivingDisk& disk) {
    return disk.seat == survivors.trusted && disk.role == Role::replica && disk.files->open(fork_notice_name);
  });
  for (const Location& place : machine.locations()) {
    if (place.kind != Kind::witness || !place.seat || survivors.ignored.contains(*place.seat)) continue;
    if ((trusts_a_fork && place.seat == survivors.trusted) || !fs::is_directory(place.path)) continue;
    KEELHOLD_TRY(open_disks_under(*place.seat, place.path, 0, open));
  }
  return {};
}

// Its name among the directory's own disks and stores, which a recovery in place replaces. A copy of the
// directory has them under the same names.
std::optional<fs::path> own_name_of(const Inventory& machine, const fs::path& folder) {
  const ClusterDirectory& directory = machine.directory();
  for (Seat seat = 0; seat < machine.seats(); ++seat) {
    if (lies_within(folder, directory.store(seat)))
      return directory.store(seat).lexically_relative(directory.root());
  }
  const fs::path path = fs::weakly_canonical(fs::absolute(folder)).lexically_relative(directory.hosts());
  // Only what has_fresh_disks() reads. Rescued disks may have been put anywhere else in there.
  if (path.empty() || !machine.owner_by_name(path.begin()->string())) return std::nullopt;
  const auto below = std::next(path.begin());
  if (below != path.end() && !below->empty()) return *below == "disks" ? std::optional(path) : std::nullopt;
  std::error_code none;
  const bool has_more = std::ranges::any_of(fs::directory_iterator(folder, none), [](const fs::path& entry) {
    return entry.filename() != "disks" && fs::is_directory(entry);
  });
  return has_more ? std::nullopt : std::optional(path);
}

// Each file's name, size and first bytes, which in a log name its cluster. Other disks may later be mounted
// in the same place.
void describe_files(const fs::path& folder, std::multiset<std::string>& lines) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    if (entry.depth() >= deepest_disk) entry.disable_recursion_pending();
    std::error_code ignored;
    if (!fs::is_regular_file(entry->symlink_status(ignored))) continue;
    std::string head(4 * kib, '\0');
    std::ifstream(entry->path(), std::ios::binary).read(head.data(), std::ssize(head));
    lines.insert(fmt::format("{} {} {}", entry->path().string(), entry->file_size(ignored),
                             to_hex(sha256({bytes_of(head)}))));
  }
}

// Tells one set of survivors from another, in whatever order they are named.
Bytes fingerprint(const Inventory& machine, const Survivors& survivors) {
  std::multiset<std::string> lines;
  for (const auto& [seat, given] : survivors.directories) {
    const auto own = own_name_of(machine, given.path);
    const fs::path path = own.value_or(fs::weakly_canonical(fs::absolute(given.path))) / "";
    lines.insert(fmt::format("{} {} {}", seat, name_of(given.role), path.string()));
    if (!own) describe_files(path, lines);
  }
  std::string text;
  for (const std::string& line : lines) text += line + '\n';
  return encode(sha256({bytes_of(text)}));
}

// Holds the fingerprint of what a recovery in place was given.
fs::path fingerprint_file(const ClusterDirectory& directory) {
  return directory.recovered() / "survivors";
}

// Named disks take the place of the directory's own, which may be a backup's and then must not count as
// survivors. Only the operators know which they are, so nothing on them is given up until they have said.
Expected<> check_none_passed_over(const Cluster& cluster, const Inventory& machine,
                                  const Survivors& survivors, const OpenDisks& open) {
  const ClusterDirectory& lost = machine.directory();
  Survivors own = survivors_in(machine);
  std::erase_if(own.directories, [&](const auto& host) {
    const auto has_it = [&](const auto& given) {
      return given.first == host.first && given.second.role == host.second.role &&
             lies_within(host.second.path, given.second.path);
    };
    return survivors.ignored.contains(host.first) || std::ranges::any_of(survivors.directories, has_it);
  });
  if (own.directories.empty()) return {};
  const auto named = read_remains(cluster, open.disks);
  KEELHOLD_TRY(named);
  ChosenDisks chosen(cluster, *named, survivors.trusted,
                     {survivors.accepted_locks, survivors.leave_out_unconfirmed});
  std::set<std::string> flags;
  for (const auto& [seat, host] : own.directories) {
    const auto disks = open_disks({.directories = {{seat, host}}});
    const auto remains =
        disks.and_then([&](const OpenDisks& its) { return read_remains(cluster, its.disks); });
    if (!remains) {
      return failure(
          "{} is not named, and may hold more. Move its host out of {}, and name those of its disks that "
          "count ({})",
          host.path.string(), lost.hosts().string(), remains.error().message);
    }
    if (chosen.lack_part_of(seat, *remains)) {
      flags.insert(fmt::format(" --{} {}={}", host.role == Role::vault ? "store" : "survivor", seat,
                               host.path.string()));
    }
  }
  if (flags.empty()) return {};
  std::string list;
  for (const std::string& flag : flags) list += flag;
  return failure(
      "only the disks that you name are used, and others in {} hold blocks or segments that those lack. If "
      "they are a backup's, or you mean to give them up, move their hosts or stores out of there. If they "
      "are as the "
      "cluster left them when it stopped, add{}",
      lost.root().string(), list);
}

}  // namespace

Expected<Salvaged> salvage(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                           const SegmentSink& sink) {
  KEELHOLD_TRY(check_survivors(cluster, survivors));
  auto keys = load_gateway_keys(cluster, lost);
  KEELHOLD_TRY(keys);
  auto open = open_disks(survivors);
  KEELHOLD_TRY(open);
  KEELHOLD_TRY(check_stores_owners(cluster, survivors, *open));
  const Inventory machine(cluster, lost, Inventory::Formats::current);
  KEELHOLD_TRY(check_none_passed_over(cluster, machine, survivors, *open));
  KEELHOLD_TRY(open_own_witnesses(machine, survivors, *open));
  if (survivors.trusted && is_unstarted(cluster, lost)) {
    // Segments do not name their cluster, so those beside an earlier cluster's log may be that one's.
    const auto remains = read_remains(cluster, open->disks);
    KEELHOLD_TRY(remains);
    const Seat seat = *survivors.trusted;
    if (remains->flaws.contains({seat, LogFlaw::Kind::foreign}) && !remains->survivors.contains(seat)) {
      return failure(
          "seat {} has only another cluster's logs, so its segments may be that cluster's too. If this "
          "cluster "
          "has served, leave those disks out. To recover the earlier one anew, give its lost-* directory as "
          "--dir, "
          "with --into",
          seat);
    }
  }
  // A recovery leaves a directory that can be copied before it starts. Otherwise, up to f count as old disks.
  const std::size_t most_blank_logs = cluster.genesis().descent ? 0 : cluster.f();
  const LockChoices locks{survivors.accepted_locks, survivors.leave_out_unconfirmed};
  const auto restated = load_restated(cluster, lost, survivors.delegation);
  KEELHOLD_TRY(restated);
  auto salvaged = salvage(cluster,
                          {open->disks, std::move(*keys), survivors.trusted, !survivors.accept_damage, locks,
                           most_blank_logs, survivors.keep_stores, survivors.date,
                           survivors.accept_lost_history, restated->delegation, restated->version},
                          sink);
  // Such a restore reads no old segment, so it takes a damaged one for intact.
  if (salvaged && survivors.keep_stores && !survivors.accept_lost_history) {
    const auto founded = load_recovery_terms(cluster, lost);
    KEELHOLD_TRY(founded);
    salvaged->terms.holes = joined(salvaged->terms.holes, founded->value_or(RecoveryTerms{}).holes);
  }
  if (!salvaged || salvaged->terms.delegation.number >= restated->noted) return salvaged;
  return failure(
      "{} is not signed for this cluster, and the disks lack it: put the cluster's founding.motion beside "
      "it, or "
      "give its motion as --delegation",
      lost.delegation().string());
}

Expected<> note_survivors(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                          const ClusterDirectory& recovered) {
  const Inventory machine(cluster, lost, Inventory::Formats::current);
  return store_file(fingerprint_file(recovered), fingerprint(machine, survivors), Readers::owner);
}

Survivors survivors_in(const Inventory& machine) {
  Survivors survivors;
  for (const Location& place : machine.locations()) {
    if (!place.seat || place.kind != (place.role == Role::vault ? Kind::store : Kind::disks)) continue;
    // One that cannot be looked at is not absent, but --ignore-seat must get past it.
    std::error_code error;
    const fs::file_type type = fs::status(place.path, error).type();
    const auto is_same = [&](const auto& known) {
      return fs::equivalent(known.second.path, place.path, error);
    };
    if (place.role == Role::vault && std::ranges::any_of(survivors.directories, is_same)) continue;
    if (type == fs::file_type::directory || type == fs::file_type::none ||
        (type == fs::file_type::regular && is_bucket_file(place.path)))
      survivors.directories.emplace(*place.seat, Survivors::Directory{place.path, place.role});
  }
  return survivors;
}

Expected<> check_every_disk_is_read(const Inventory& machine, const Survivors& named) {
  const auto hidden = [](const Error& cause) {
    return failure("{}: mend that or move it away, or leave its seat out with --ignore-seat", cause.message);
  };
  std::set<fs::path> roots;
  std::set<fs::path> ignored;
  const auto note = [&](std::optional<Seat> seat, const fs::path& path) {
    (seat && named.ignored.contains(*seat) ? ignored : roots).insert(path);
  };
  for (const Location& place : machine.locations()) {
    if (place.kind == Kind::host || place.kind == Kind::store) note(place.seat, place.path);
    if (place.state != Location::State::broken) continue;
    if (place.kind == Kind::stores || place.path == machine.directory().hosts())
      return tl::unexpected(place.trouble);
    // Only its configuration says where a vault host's store is.
    if (place.role == Role::vault && !ignored.contains(place.path)) return hidden(place.trouble);
  }
  for (const auto& [seat, given] : named.directories) note(seat, given.path);
  std::set<fs::path> left_out;
  for (std::error_code nowhere; const fs::path& path : ignored) left_out.insert(fs::canonical(path, nowhere));
  Survivors read = survivors_in(machine);
  read.directories.insert(named.directories.begin(), named.directories.end());
  std::erase_if(read.directories, [&](const auto& one) { return named.ignored.contains(one.first); });
  for (const fs::path& root : roots) {
    if (ignored.contains(root)) continue;
    const auto found =
        data_folders_under(root, [&](const fs::path& folder) { return left_out.contains(folder); });
    if (!found) return hidden(found.error());
    KEELHOLD_TRY(check_all_are_read(*found, root, read, machine));
  }
  return {};
}

// Other survivors than the first run's may be all that is left of a life that this directory knows nothing
// of, whatever they seem to hold. So they are never answered with that run's findings.
bool is_recovered_and_unused(const ClusterDirectory& directory, const Survivors& survivors) {
  const auto cluster = load_cluster(directory.genesis());
  if (!cluster || !is_unstarted(*cluster, directory)) return false;
  const Inventory machine(*cluster, directory, Inventory::Formats::current);
  if (!has_fresh_disks(*cluster, machine)) return false;
  const auto is_own = [&](const auto& given) { return own_name_of(machine, given.second.path).has_value(); };
  if (std::ranges::all_of(survivors.directories, is_own)) return true;
  const auto first = load_file(fingerprint_file(directory), kib);
  return first && *first == fingerprint(machine, survivors);
}

}  // namespace keelhold
