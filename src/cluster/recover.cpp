#include "cluster/recover.hpp"

#include "cluster/next_cluster.hpp"
#include "cluster/provision.hpp"
#include "cluster/signs_of_life.hpp"
#include "history/file_store.hpp"
#include "history/store_builder.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/process_lock.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

fs::path end_of_stores_file(const ClusterDirectory& directory) {
  return directory.recovered() / "end-of-stores";
}

fs::path stores_ahead_file(const ClusterDirectory& directory) {
  return directory.recovered() / "stores-ahead";
}

fs::path protections_file(const ClusterDirectory& directory) {
  return directory.recovered() / "protections";
}

Expected<> check_new_keys(const Cluster& lost, const PlanKeys& keys) {
  if (!keeps_enough_operators(keys.operators, lost.genesis())) {
    return failure(
        "operator_keys must keep {} of the lost cluster's: gateways accept a recovery from nobody else",
        lost.genesis().operator_threshold);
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

// The delegation outlasts the recovery, and the first one copies the root's keys and the clerk's. So a key
// that the plan drops could still give orders, or read the journal.
Expected<> check_dropped_keys_are_dismissed(const Genesis& lost, const PlanKeys& keys, const Delegation& in_force) {
  std::vector<PublicKey> dropped = lost.operators;
  dropped.push_back(lost.clerk);
  std::erase_if(dropped, [&](const PublicKey& key) { return key == keys.clerk || std::ranges::count(keys.operators, key) > 0; });
  const auto named = std::ranges::find_if(dropped, [&](const PublicKey& key) { return in_force.names(key); });
  if (named == dropped.end()) return {};
  return failure(
      "the plan drops key {}, but delegation {} names it, and would stay in force. Have the root sign one without "
      "it, by `keelhold admin delegate --number {}`, and give that as --delegation",
      to_hex(*named), in_force.number, in_force.number + 1);
}

Expected<Examination> write_ledger(const Cluster& cluster, const ClusterDirectory& lost,
                                   const Survivors& survivors, const ClusterDirectory& directory) {
  const auto files = open_disk_files(directory.recovered());
  KEELHOLD_TRY(files);
  auto salvaged = salvage(cluster, lost, survivors, [&](const SealedSegment& segment) -> Expected<> {
    const auto write = [&](const EncodedObject& object) {
      return write_atomically(**files, file_name_of({object.id}), object.bytes);
    };
    // Without the earlier segments, nobody could derive these.
    for (const ClosedPage& page : segment.closed) {
      if (survivors.keep_stores) KEELHOLD_TRY(write(encode_page(TreeShape(cluster), page)));
    }
    return write(encode_segment(TreeShape(cluster), segment));
  });
  KEELHOLD_TRY(salvaged);
  const auto written = CheckpointFile::write(**files, Height{}, salvaged->ledger.snapshot());
  KEELHOLD_TRY(written);
  salvaged->descent.ledger = written->name().manifest;
  Examination findings{.descent = salvaged->descent, .left_out = to_csv(salvaged->left_out), .terms = salvaged->terms};
  KEELHOLD_TRY(
      store_file(protections_file(directory), encode(protections_in(salvaged->ledger.state())), Readers::everyone));
  KEELHOLD_TRY(store_file(directory.left_out(), bytes_of(findings.left_out), Readers::owner));
  KEELHOLD_TRY(note_delegation(directory, {salvaged->terms.delegation}));
  if (salvaged->end_of_stores)
    KEELHOLD_TRY(
        store_file(end_of_stores_file(directory), encode(*salvaged->end_of_stores), Readers::everyone));
  if (!salvaged->stores_ahead.empty())
    KEELHOLD_TRY(store_file(stores_ahead_file(directory), encode(salvaged->stores_ahead), Readers::everyone));
  if (survivors.keep_stores)
    KEELHOLD_TRY(store_file(directory.recovered() / stores_kept_mark, {}, Readers::everyone));
  return findings;
}

// deploy() would refuse them too, but only once the journal has been executed again.
Expected<> check_images_in_force(const Cluster& cluster, const ClusterDirectory& lost) {
  const auto newest = list_in_force(cluster, lost.images()).and_then([&](const ImageList& list) {
    return newest_version_run_by(list, lost.images());
  });
  if (!newest || *newest >= first_version_to_keep_closed) return {};
  return failure(
      "the images in force are of an earlier release, which cannot keep a recovered ledger closed: add --images {}",
      built_images(is_drill(lost.plan())).string());
}

Expected<Motion> found(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors,
                       const ClusterPlan& plan, const std::optional<fs::path>& images,
                       const ClusterDirectory& directory) {
  if (!images) KEELHOLD_TRY(check_images_in_force(cluster, lost));
  const auto findings = write_ledger(cluster, lost, survivors, directory);
  KEELHOLD_TRY(findings);
  if (plan.keys) KEELHOLD_TRY(check_dropped_keys_are_dismissed(cluster.genesis(), *plan.keys, findings->terms.delegation));
  fs::copy(lost.gateway_public_keys(), directory.gateway_public_keys());
  const Ancestor ancestor{cluster, lost, findings->descent, findings->left_out_digest(), findings->terms};
  auto founding = deploy(plan, images, directory, &ancestor);
  if (!founding || plan.keys) return founding;
  fs::copy(lost.keys(), directory.keys(), fs::copy_options::recursive);
  KEELHOLD_TRY(approve_alone(*founding, directory));
  return load_motion(directory.founding_motion());
}

std::string kept_name(const Digest& lost) {
  return "lost-" + to_hex(lost).substr(0, 8);
}

// The plan with the lost cluster's ledger.
Expected<ClusterPlan> adapt(ClusterPlan plan, const Cluster& cluster, const ClusterDirectory& lost) {
  if (plan.seats.size() != cluster.seats()) {
    return failure("the plan has {} seats, and a recovery keeps the lost cluster's {}", plan.seats.size(),
                   cluster.seats());
  }
  if (plan.keys) {
    KEELHOLD_TRY(check_new_keys(cluster, *plan.keys));
  } else if (!load_quorum_of_keys(cluster, lost, {})) {
    return failure(
        "{} holds too few operators' keys to sign alone: give --into, and a --plan that names every key",
        lost.keys().string());
  }
  const Genesis& genesis = cluster.genesis();
  plan.opening = genesis.opening;
  plan.operators = static_cast<u16>((plan.keys ? plan.keys->operators : genesis.operators).size());
  plan.operator_threshold = genesis.operator_threshold;
  plan.segment_bits = genesis.segment_bits;
  return plan;
}

Expected<> link_stores(const ClusterDirectory& lost, const Survivors& survivors,
                       const ClusterDirectory& next) {
  for (const auto& [seat, given] : survivors.directories) {
    if (std::error_code none;
        given.role == Role::vault && !fs::equivalent(given.path, lost.store(seat), none))
      return failure("--keep-stores: move {} to {}, where the new cluster will use it", given.path.string(),
                     lost.store(seat).string());
  }
  fs::create_directory(lost.stores());
  fs::create_directory_symlink(fs::absolute(lost.stores()), next.stores());
  return {};
}

// Where the cluster ran. A recovery in place sets it aside in a folder there.
ClusterDirectory served_from(const Cluster& cluster, const ClusterDirectory& lost) {
  const fs::path root = fs::canonical(lost.root());
  return ClusterDirectory(root.filename() == kept_name(cluster.id()) ? root.parent_path() : root);
}

// Without them, all history that no replica has would pass for lost.
Expected<> check_has_its_stores(const Cluster& cluster, const ClusterDirectory& lost, const Survivors& survivors) {
  const ClusterDirectory served = served_from(cluster, lost);
  const auto is_store = [](const auto& given) { return given.second.role == Role::vault; };
  if (served.root() == fs::canonical(lost.root()) || !fs::exists(served.recovered() / stores_kept_mark) ||
      std::ranges::any_of(survivors.directories, is_store))
    return {};
  return failure("the first recovery left this cluster's stores in {}: move that folder back to {}",
                 served.stores().string(), lost.stores().string());
}

// Makes the whole new cluster aside, and then marks it.
Expected<> prepare(const ClusterDirectory& lost, const Survivors& survivors, const ClusterPlan& asked,
                   const std::optional<fs::path>& images, const ClusterDirectory& directory) {
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  // What it saved after its disks were copied would be lost, and it could pay out beside the new one.
  KEELHOLD_TRY(check_silent(*cluster, lost));
  KEELHOLD_TRY(check_has_its_stores(*cluster, lost, survivors));
  const auto plan = adapt(asked, *cluster, lost);
  KEELHOLD_TRY(plan);
  const ClusterDirectory next(directory.next_cluster());
  const NextCluster successor(directory);
  const NextCluster::Replacement replacement{directory.root() == lost.root() ? kept_name(cluster->id()) : "", survivors.keep_stores};
  KEELHOLD_TRY(successor.begin(replacement));
  // Such a cluster is started by `up`, and no machine joins it.
  const bool is_local = directory.root() == lost.root() || (plan->one_machine && !plan->keys);
  const Expected<> linked = survivors.keep_stores && is_local ? link_stores(lost, survivors, next) : Expected<>{};
  if (const auto founding = linked.and_then([&] { return found(*cluster, lost, survivors, *plan, images, next); }); !founding) {
    KEELHOLD_TRY(successor.discard());
    return tl::unexpected(founding.error());
  }
  if (is_local) KEELHOLD_TRY(provision(next, {}));
  if (survivors.keep_stores && directory.root() == lost.root()) fs::remove(next.stores());
  if (directory.root() == lost.root()) {
    for (const fs::path& file : fs::directory_iterator(next.recovered())) {
      if (file != end_of_stores_file(next) && file != stores_ahead_file(next) && file != protections_file(next) &&
          file.filename() != stores_kept_mark)
        fs::remove(file);
    }
    KEELHOLD_TRY(note_survivors(*cluster, lost, survivors, next));
  }
  if (directory.root() != lost.root() && !plan->keys)
    KEELHOLD_TRY(copy_gateways_notes(served_from(*cluster, lost), directory));
  // The mark of fresh hosts: see configure_recycling().
  if (is_local && fs::exists(served_from(*cluster, lost).recycler_home(0).parent_path()))
    fs::create_directory(directory.recycler_home(0).parent_path());
  // It may have been started while its journal was executed again.
  KEELHOLD_TRY(check_silent(*cluster, lost));
  return successor.commit(replacement);
}

bool has_keys(const Motion& motion, const Founding& founding, const PlanKeys& keys) {
  const auto is_same = [](const SeatCharter& charter, const SeatKeys& seat) {
    std::vector<PublicKey> agents = seat.replica_hosts;
    agents.insert(agents.end(), seat.vault_hosts.begin(), seat.vault_hosts.end());
    agents.insert(agents.end(), seat.door_hosts.begin(), seat.door_hosts.end());
    return charter.warden == seat.warden && charter.agents == agents;
  };
  return motion.genesis.clerk == keys.clerk && founding.settings.console == keys.console &&
         std::ranges::equal(motion.genesis.seats, keys.seats, is_same);
}

// Whether `directory` holds what this very recovery would make.
Expected<> check_is_repeat(const ClusterDirectory& lost, const Survivors& survivors, const ClusterPlan& asked,
                           const fs::path& images, const ClusterDirectory& directory) {
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  KEELHOLD_TRY(check_silent(*cluster, lost));
  KEELHOLD_TRY(load_cluster(NextCluster(directory).newest(directory.genesis())));
  auto plan = adapt(asked, *cluster, lost);
  KEELHOLD_TRY(plan);
  const auto motion = load_motion(NextCluster(directory).newest(directory.founding_motion()));
  const auto findings = examine(lost, motion ? at_date_of(*motion, survivors) : survivors);
  KEELHOLD_TRY(findings);
  const auto made = load_plan(NextCluster(directory).newest(directory.plan()));
  if (motion && made && findings->is_stated_in(*motion)) {
    const auto& founding = std::get<Founding>(motion->matter);
    const auto compilations = compilations_in(motion->cluster(), images);
    KEELHOLD_TRY(compilations);
    if (encode(*compilations) != encode(founding.images.compilations))
      return failure("{} holds a cluster with other images: change --into", directory.root().string());
    plan->created = made->created;
    plan->format = made->format;
    if (to_toml(*plan) == founding.settings.plan && (!plan->keys || has_keys(*motion, founding, *plan->keys)))
      return {};
  }
  return failure("{} holds a cluster with other findings or another plan: change --into",
                 directory.root().string());
}

}  // namespace

bool Examination::is_stated_in(const Motion& motion) const {
  const auto* founding = std::get_if<Founding>(&motion.matter);
  return founding != nullptr && motion.genesis.descent == descent && motion.recovery_terms() == terms &&
         founding->settings.left_out == left_out_digest();
}

std::optional<EndOfStores> end_of_stores(const ClusterDirectory& recovered) {
  const auto end = load_file(end_of_stores_file(recovered), kib).and_then(decode<EndOfStores>);
  return end ? std::optional(*end) : std::nullopt;
}

std::vector<StoreAhead> stores_ahead(const ClusterDirectory& recovered) {
  return load_file(stores_ahead_file(recovered), kib)
      .and_then(decode<std::vector<StoreAhead>>)
      .value_or(std::vector<StoreAhead>());
}

std::optional<Protections> protections(const ClusterDirectory& recovered) {
  constexpr std::size_t max_bytes = 32 * mib;  // with every gateway narrowed, and every member limited
  const auto found = load_file(protections_file(recovered), max_bytes).and_then(decode<Protections>);
  return found ? std::optional(*found) : std::nullopt;
}

Survivors at_date_of(const Motion& motion, Survivors survivors) {
  if (const auto& descent = motion.genesis.descent) survivors.date = descent->renumbering.date;
  return survivors;
}

Expected<Examination> examine(const ClusterDirectory& lost, const Survivors& survivors) {
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  const auto discard = [](const SealedSegment& /*segment*/) { return Expected<>{}; };
  return salvage(*cluster, lost, survivors, discard).map([](Salvaged salvaged) {
    salvaged.descent.ledger = digest_of(manifest_of(Height{}, salvaged.ledger.snapshot()));
    return Examination{salvaged.descent, to_csv(salvaged.left_out), salvaged.end_of_stores,
                       salvaged.stores_ahead, salvaged.terms, protections_in(salvaged.ledger.state())};
  });
}

Expected<Motion> recover_into(const ClusterDirectory& lost, const Survivors& survivors,
                              const ClusterPlan& plan, const fs::path& images,
                              const ClusterDirectory& directory) {
  if (directory.root() == lost.root()) return failure("--into must be another directory than --dir");
  if (is_recovered_and_unused(lost, survivors)) {
    return failure(
        "the cluster in {} was recovered and has never served, so this would hide what was given up then: "
        "give --dir the directory of the cluster that was lost",
        lost.root().string());
  }
  // Two runs would build their clusters in one folder, and each report the other's.
  KEELHOLD_TRY(open_disk_files(directory.root()));
  const auto lock = take_process_lock(directory.up_lock());
  if (!lock) return in_context("another command may be at work there", lock.error());
  // The old cluster may have served since a run was cut short, so nothing is finished unchecked.
  if (fs::exists(NextCluster(directory).newest(directory.genesis()))) {
    KEELHOLD_TRY(check_is_repeat(lost, survivors, plan, images, directory));
  } else {
    KEELHOLD_TRY(directory.check_vacant());
    KEELHOLD_TRY(prepare(lost, survivors, plan, images, directory));
  }
  KEELHOLD_TRY(NextCluster(directory).finish());
  return load_motion(directory.founding_motion());
}

Expected<fs::path> recover_in_place(const ClusterDirectory& directory, const Survivors& survivors,
                                    const std::optional<fs::path>& images) {
  if (!fs::exists(directory.recovery_mark()) && !is_recovered_and_unused(directory, survivors)) {
    const auto plan = load_plan(directory.plan());
    KEELHOLD_TRY(plan);
    KEELHOLD_TRY(prepare(directory, survivors, *plan, images, directory));
  }
  KEELHOLD_TRY(NextCluster(directory).finish());
  return load_cluster(directory.genesis()).map([&](const Cluster& cluster) {
    return directory.root() / kept_name(cluster.genesis().descent->parent);
  });
}

}  // namespace keelhold
