#include "cluster/recover.hpp"

#include "cluster/provision.hpp"
#include "io/cluster_files.hpp"
#include "io/disk_files.hpp"
#include "salvage/salvage.hpp"
#include "vault/segment_file.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr int deepest_disk = 4;
constexpr std::size_t most_folders_per_seat = 512;

struct OpenDisks {
  std::vector<std::unique_ptr<Files>> files;
  std::vector<SurvivingDisk> disks;
};

// Links are not followed, so that one seat's disk cannot pass another's off as its own.
Expected<> open_disks_under(Seat seat, Role role, const fs::path& folder, int depth, OpenDisks& open) {
  if (std::cmp_greater_equal(std::ranges::count(open.disks, seat, &SurvivingDisk::seat),
                             most_folders_per_seat)) {
    return failure("seat {0} has too many folders: name its disks one by one, or add --ignore-seat {0}",
                   seat);
  }
  auto files = open_disk_files(folder);
  KEELHOLD_TRY(files);
  open.disks.push_back({seat, open.files.emplace_back(std::move(*files)).get(), role});
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (depth < deepest_disk && !entry.is_symlink() && entry.is_directory())
      KEELHOLD_TRY(open_disks_under(seat, role, entry.path(), depth + 1, open));
  }
  return {};
}

Expected<> check_survivors(const Cluster& cluster, const Survivors& survivors) {
  if (survivors.directories.empty())
    return failure("there are no disks to recover from: name them with --survivor SEAT=DIR");
  if (survivors.trusted && !survivors.directories.contains(*survivors.trusted)) {
    return failure("--trust-seat: seat {} is not among the survivors", *survivors.trusted);
  }
  for (const auto& [seat, directory] : survivors.directories) {
    const fs::path& folder = directory.path;
    if (seat >= cluster.seats())
      return failure("--survivor: there is no seat {}: they are 0 to {}", seat, cluster.seats() - 1);
    if (!fs::is_directory(folder)) return failure("--survivor: {} is not a directory", folder.string());
    for (const auto& [other, outer] : survivors.directories) {
      const bool is_within =
          (fs::canonical(folder) / "").native().starts_with((fs::weakly_canonical(outer.path) / "").native());
      if (other != seat && is_within)
        return failure("--survivor: {} is given for both seat {} and seat {}", folder.string(), seat, other);
      // It would be read in both roles, and a vault's disk would count as a replica's after all.
      if (outer.role != directory.role && is_within) {
        return failure("{} is given as both a replica's and a vault's: name each host's disks apart",
                       folder.string());
      }
    }
  }
  return {};
}

Expected<Salvaged> salvage(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                           const SegmentSink& sink) {
  KEELHOLD_TRY(check_survivors(cluster, survivors));
  auto keys = load_gateway_keys(cluster, lost);
  KEELHOLD_TRY(keys);
  OpenDisks open;
  for (const auto& [seat, directory] : survivors.directories)
    KEELHOLD_TRY(open_disks_under(seat, directory.role, directory.path, 0, open));
  return salvage(cluster, {open.disks, std::move(*keys), survivors.trusted, !survivors.accept_damage}, sink);
}

Expected<> check_new_keys(const Cluster& lost, const PlanKeys& keys) {
  if (keys.operators != lost.genesis().operators) {
    return failure(
        "operator_keys must be those of the lost cluster, in order: gateways accept a recovery from nobody "
        "else");
  }
  for (const SeatKeys& seat : keys.seats) {
    if (std::ranges::count(lost.genesis().seats, seat.warden, &SeatCharter::warden) == 0 &&
        std::ranges::count(lost.wardens().list.appointments, seat.warden, &Appointment::key) == 0) {
      continue;
    }
    return failure("warden_key {} served the lost cluster: make a new one with `keelhold admin make-key`",
                   to_hex(seat.warden));
  }
  return {};
}

Expected<Examination> write_ledger(const Cluster& cluster, const ClusterDirectory& lost,
                                   const Survivors& survivors, const ClusterDirectory& directory) {
  const auto files = open_disk_files(directory.recovered());
  KEELHOLD_TRY(files);
  auto salvaged = salvage(cluster, lost, survivors, [&](const SealedSegment& segment) {
    return write_segment(cluster, **files, segment);
  });
  KEELHOLD_TRY(salvaged);
  const auto written = CheckpointFile::write(**files, Height{}, salvaged->ledger.snapshot());
  KEELHOLD_TRY(written);
  salvaged->descent.ledger = written->name().manifest;
  Examination findings{salvaged->descent, to_csv(salvaged->left_out)};
  KEELHOLD_TRY(store_file(directory.left_out(), bytes_of(findings.left_out), Readers::owner));
  return findings;
}

Expected<Motion> found(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                       const ClusterPlan& plan, const fs::path& images, const ClusterDirectory& directory) {
  const auto findings = write_ledger(cluster, lost, survivors, directory);
  KEELHOLD_TRY(findings);
  fs::copy(lost.gateway_public_keys(), directory.gateway_public_keys());
  const Ancestor ancestor{cluster, lost, findings->descent, findings->left_out_digest()};
  auto founding = deploy(plan, images, directory, &ancestor);
  if (!founding || plan.keys) return founding;
  fs::copy(lost.keys(), directory.keys(), fs::copy_options::recursive);
  KEELHOLD_TRY(approve_alone(*founding, directory));
  return load_motion(directory.founding_motion());
}

Expected<> sync_names(const fs::path& folder) {
  return open_disk_files(folder).and_then([](const auto& files) { return files->sync_names(); });
}

// Once the genesis file is in `to`, all parts are.
Expected<> move_parts(const ClusterDirectory& from, const ClusterDirectory& to) {
  for (const fs::path& part : from.parts()) {
    KEELHOLD_TRY(sync_names(to.root()));
    if (fs::exists(part)) fs::rename(part, to.root() / part.filename());
  }
  KEELHOLD_TRY(sync_names(from.root()));
  return sync_names(to.root());
}

Expected<> prepare(const ClusterDirectory& directory, const Survivors& survivors,
                   const std::optional<fs::path>& images) {
  const ClusterDirectory next(directory.next_cluster());
  const auto plan = load_plan(directory.plan());
  KEELHOLD_TRY(plan);
  fs::remove_all(next.root());
  const auto founding =
      recover_into(directory, survivors, *plan, images.value_or(built_images(plan->drill)), next);
  KEELHOLD_TRY(founding);
  KEELHOLD_TRY(provision(next, {}));
  fs::remove_all(next.recovered());
  const std::string kept = "lost-" + to_hex(founding->genesis.descent->parent).substr(0, 8);
  return store_file(directory.recovery_mark(), bytes_of(kept), Readers::everyone);
}

}  // namespace

bool Examination::is_stated_in(const Motion& motion) const {
  const auto* founding = std::get_if<Founding>(&motion.matter);
  return founding != nullptr && motion.genesis.descent == descent &&
         founding->settings.left_out == left_out_digest();
}

Expected<Survivors> survivors_in(const ClusterDirectory& directory) {
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  Survivors survivors;
  std::error_code none;
  for (const fs::directory_entry& home : fs::directory_iterator(directory.hosts(), none)) {
    for (Seat seat = 0; seat < cluster->seats(); ++seat) {
      for (const Role role : {Role::replica, Role::vault}) {
        const bool is_its =
            home.path().filename().native().starts_with(fmt::format("seat{}-{}", seat, name_of(role)));
        if (is_its && fs::is_directory(home.path() / "disks"))
          survivors.directories.emplace(seat, Survivors::Directory{home.path() / "disks", role});
      }
    }
  }
  return survivors;
}

Expected<Examination> examine(const ClusterDirectory& lost, const Survivors& survivors) {
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  const auto discard = [](const SealedSegment& /*segment*/) { return Expected<>{}; };
  return salvage(*cluster, lost, survivors, discard).map([](Salvaged salvaged) {
    salvaged.descent.ledger = digest_of(manifest_of(Height{}, salvaged.ledger.snapshot()));
    return Examination{salvaged.descent, to_csv(salvaged.left_out)};
  });
}

Expected<Motion> recover_into(const ClusterDirectory& lost, const Survivors& survivors, ClusterPlan plan,
                              const fs::path& images, const ClusterDirectory& directory) {
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  KEELHOLD_TRY(directory.check_vacant());
  if (plan.keys) {
    KEELHOLD_TRY(check_new_keys(*cluster, *plan.keys));
  } else if (!load_quorum_of_keys(*cluster, lost, {})) {
    return failure(
        "{} holds too few operators' keys to sign alone: give --into, and a --plan that names every key",
        lost.keys().string());
  }
  const Genesis& genesis = cluster->genesis();
  plan.opening = genesis.opening;
  plan.operators = static_cast<u16>(genesis.operators.size());
  plan.operator_threshold = genesis.operator_threshold;
  plan.segment_bits = genesis.segment_bits;
  auto founding = found(*cluster, lost, survivors, plan, images, directory);
  if (!founding) directory.remove_parts();
  return founding;
}

Expected<fs::path> recover_in_place(const ClusterDirectory& directory, const Survivors& survivors,
                                    const std::optional<fs::path>& images) {
  if (!fs::exists(directory.recovery_mark())) KEELHOLD_TRY(prepare(directory, survivors, images));
  const auto name = load_file(directory.recovery_mark(), kib);
  KEELHOLD_TRY(name);
  const ClusterDirectory kept(directory.root() / std::string(name->begin(), name->end()));
  if (!fs::exists(kept.genesis())) KEELHOLD_TRY(move_parts(directory, kept));
  KEELHOLD_TRY(move_parts(ClusterDirectory(directory.next_cluster()), directory));
  // Without its wardens' keys the old cluster can never run beside the new.
  std::error_code none;
  for (const fs::directory_entry& home : fs::directory_iterator(kept.wardens(), none))
    fs::remove(home.path() / "key");
  fs::remove(directory.recovery_mark());
  fs::remove_all(directory.next_cluster());
  KEELHOLD_TRY(sync_names(directory.root()));
  return kept.root();
}

}  // namespace keelhold
