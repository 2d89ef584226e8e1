#include "cluster/provision.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "cluster/data_folders.hpp"
#include "cluster/first_store.hpp"
#include "host/config.hpp"
#include "host/disks.hpp"
#include "host/open_store.hpp"
#include "ledger/preload.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/ownership.hpp"
#include "os/storage_identity.hpp"
#include "os/threads.hpp"
#include "os/units.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"
#include "vault/shell/bucket_config.hpp"
#include "warden/shell/office.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_threads = 12;
constexpr std::size_t max_key_file_bytes = 64 * mib;
// An estimate, with its share of the indexes.
constexpr u64 stored_entry_bytes = 50;
constexpr const char* done_mark = "provisioned";

struct FirstDisks {
  std::map<Seat, std::unique_ptr<Files>> replicas;
  std::vector<fs::path> stores;
  std::vector<std::pair<Seat, fs::path>> witnesses;  // of the first incarnations, with their hosts' homes
  std::size_t count = 0;
};

unsigned threads_to_use() {
  return static_cast<unsigned>(std::min(available_cores(), most_threads));
}

// A disk that an interrupted run left half written is written over.
Expected<std::unique_ptr<Files>> open_first_disk(const fs::path& home, Bay bay) {
  const HostDisks disks(home);
  KEELHOLD_TRY(disks.claim(bay));
  return open_disk_files(disks.path(bay));
}

// The home's marks may be gone while its disks are not, as when those have a volume of their own. So all that
// is written over must be what an interrupted run has left.
Expected<> check_holds_no_votes(const Cluster& cluster, const WardenSettings& settings, const fs::path& home) {
  const std::set<std::string> first_files{numbered_name(checkpoint_prefix, 0), numbered_name(log_prefix, 1)};
  const auto in_the_way = [](const fs::path& path) {
    return failure("{} is in the way: a host is provisioned once, before it has served any cluster", path.string());
  };
  const auto bays = entries_of(HostDisks(home).path(0).parent_path());
  KEELHOLD_TRY(bays);
  for (const fs::path& bay : *bays) {
    if (is_never_read(bay) || fs::is_regular_file(bay)) continue;
    const auto files = entries_of(bay);
    KEELHOLD_TRY(files);
    for (const fs::path& file : *files) {
      const std::string name = file.filename();
      if (!is_never_read(file) && !first_files.contains(name.substr(0, name.find(partial_suffix))))
        return in_the_way(file);
    }
  }
  if (!fs::exists(witness_directory(home))) return {};
  const auto copies = open_disk_files(witness_directory(home));
  KEELHOLD_TRY(copies);
  const auto found = find_copies(cluster, settings.seat, **copies);
  KEELHOLD_TRY(found);
  for (const FoundCopy& copy : *found) {
    if (copy.owner.lease) return in_the_way(witness_directory(home));
  }
  return {};
}

// Changes nothing.
Expected<> check_host(const Cluster& cluster, const WardenSettings& settings, HostId host, const fs::path& home) {
  if (!fs::exists(home / "agent.toml")) return failure("{} is not on this machine", home.string());
  if (fs::exists(home / done_mark) || fs::exists(home / "lock")) {
    return failure("{} has already been provisioned, or its agent has run", settings.hosts[host].name);
  }
  // systemd hands a home to the unit's user only if the home itself has another owner.
  if (struct stat about{}; ::geteuid() == 0 && ::stat(home.c_str(), &about) == 0 && about.st_uid != 0) {
    return failure(
        "the owner of {0} could not use what root writes there: stop its unit, run `chown root {0}`, and try "
        "again",
        home.string());
  }
  return check_holds_no_votes(cluster, settings, home);
}

Expected<> add_host(const Cluster& cluster, const WardenSettings& settings, HostId host, const fs::path& home,
                    FirstDisks& disks) {
  if (std::ranges::count(founding_witnesses(cluster.genesis().seats.at(settings.seat)), host) > 0)
    disks.witnesses.emplace_back(settings.seat, home);
  if (settings.first_replica_place().host == host) {
    auto disk = open_first_disk(home, settings.first_replica_place().bay);
    KEELHOLD_TRY(disk);
    disks.replicas[settings.seat] = std::move(*disk);
    ++disks.count;
  }
  // The seat's vault hosts share the store, and the first fills it.
  if (first_segments(cluster) == 0 || host != settings.first_vault_host()) return {};
  const auto agent = load_agent_config(home / "agent.toml");
  KEELHOLD_TRY(agent);
  KEELHOLD_TRY(check_no_volume_is_due(agent->store));
  KEELHOLD_TRY(prepare_store(agent->store));
  disks.stores.push_back(agent->store);
  ++disks.count;
  return {};
}

// Stores that share a file system share its room.
Expected<> check_room(const Cluster& cluster, const std::vector<fs::path>& stores) {
  std::map<dev_t, u64> needed;
  for (const fs::path& store : stores) {
    if (is_bucket_file(store)) continue;
    struct stat about{};
    if (::stat(store.c_str(), &about) != 0) return system_failure("cannot look at", store.string());
    const u64 bytes = needed[about.st_dev] += cluster.first_entries() * stored_entry_bytes;
    if (const u64 free = fs::space(store).available; bytes > free) {
      return failure("this history needs {} of disk here, and {} is free", format_size(bytes),
                     format_size(free));
    }
  }
  return {};
}

Expected<> write_disks(const Cluster& cluster, const ClusterDirectory& directory, const FirstDisks& disks) {
  const HistoryPlan history = cluster.genesis().invented.value_or(HistoryPlan{});
  const unsigned threads = threads_to_use();
  FirstStores stores(TreeShape(cluster), disks.stores, threads);
  const SegmentSink sink = [&](const SealedSegment& segment) { return stores.add(segment); };
  if (disks.replicas.empty()) {
    if (!disks.stores.empty()) KEELHOLD_TRY(preload_segments(cluster, history, threads, sink));
    return stores.finish();
  }
  const auto keys = load_gateway_keys(cluster, directory);
  KEELHOLD_TRY(keys);
  auto ledger = preload_history(cluster, *keys, history, threads, sink);
  KEELHOLD_TRY(ledger);
  for (const auto& [seat, disk] : disks.replicas)
    KEELHOLD_TRY(format_first_disk(cluster, seat, *ledger, *disk));
  return stores.finish();
}

Expected<> write_recovered_disks(const Cluster& cluster, const fs::path& source, const FirstDisks& disks) {
  if (disks.count == 0) return {};
  const auto files = open_disk_files(source);
  KEELHOLD_TRY(files);
  const auto file = CheckpointFile::open(**files, Height{});
  const auto pages = file.and_then([](const CheckpointFile& found) { return found.read_pages(); });
  if (!pages || file->name().manifest != cluster.genesis().descent->ledger) {
    return failure("{} lacks the checkpoint that the genesis file names: copy it here", source.string());
  }
  auto ledger = Ledger::restore(cluster, *pages);
  KEELHOLD_TRY(ledger);
  if (!disks.stores.empty()) {
    FirstStores stores(TreeShape(cluster), disks.stores, threads_to_use());
    if (const auto copied = fs::exists(source / stores_kept_mark)
                                ? add_recovered_objects(TreeShape(cluster), **files, stores)
                                : copy_recovered_segments(ledger->journal().pages(), **files, stores);
        !copied)
      return in_context(source.string(), copied.error());
  }
  for (const auto& [seat, disk] : disks.replicas)
    KEELHOLD_TRY(format_first_disk(cluster, seat, *ledger, *disk));
  return {};
}

}  // namespace

SegmentNumber first_segments(const Cluster& cluster) {
  return cluster.first_entries() / cluster.segment_entries();
}

Expected<std::vector<PublicKey>> load_gateway_keys(const Cluster& cluster,
                                                   const ClusterDirectory& directory) {
  const auto bytes = load_file(directory.gateway_public_keys(), max_key_file_bytes);
  auto keys = bytes.and_then(decode<std::vector<PublicKey>>);
  if (keys && sha256({*bytes}) == cluster.genesis().gateway_keys &&
      keys->size() == cluster.genesis().opening.gateways)
    return keys;
  return failure("{} is missing, or not the one that the genesis file names: copy it here again",
                 directory.gateway_public_keys().string());
}

Expected<> export_history(const ClusterDirectory& directory, const fs::path& file) {
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  if (cluster->genesis().descent)
    return failure("a recovered cluster's history is not invented: audit it without a copy");
  const HistoryPlan history = cluster->genesis().invented.value_or(HistoryPlan{});
  auto past = Past::begin(*cluster, history);
  KEELHOLD_TRY(past);
  std::ofstream out(file, std::ios::binary);
  for (SegmentNumber number = 0; number < history.segments && out; ++number) {
    const Bytes entries = past->next_segment();
    out.write(reinterpret_cast<const char*>(entries.data()), std::ssize(entries));
  }
  if (!out.flush()) return failure("cannot write {}", file.string());
  return {};
}

Expected<std::size_t> provision(const ClusterDirectory& directory, const std::vector<std::string>& hosts) {
  const auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  return provision(*cluster, *configs, directory, hosts, directory.recovered());
}

Expected<std::size_t> provision(const Cluster& cluster, const std::vector<WardenConfig>& seats,
                                const ClusterDirectory& directory, const std::vector<std::string>& hosts,
                                const fs::path& recovered) {
  std::map<std::string, std::pair<const WardenSettings*, HostId>> chosen;
  for (const WardenConfig& config : seats) {
    for (HostId host = 0; host < static_cast<HostId>(config.settings.hosts.size()); ++host) {
      const std::string& name = config.settings.hosts[host].name;
      if (!hosts.empty() && std::ranges::count(hosts, name) == 0) continue;
      KEELHOLD_TRY(check_first_hosts(cluster, config));
      KEELHOLD_TRY(check_host(cluster, config.settings, host, directory.host_home(name)));
      chosen[name] = {&config.settings, host};
    }
  }
  for (const std::string& name : hosts) {
    if (!chosen.contains(name)) return failure("the cluster has no host named {}", name);
  }
  FirstDisks disks;
  for (const auto& [name, host] : chosen)
    KEELHOLD_TRY(add_host(cluster, *host.first, host.second, directory.host_home(name), disks));
  if (!fs::exists(recovered / stores_kept_mark)) KEELHOLD_TRY(check_room(cluster, disks.stores));
  KEELHOLD_TRY(cluster.genesis().descent ? write_recovered_disks(cluster, recovered, disks)
                                         : write_disks(cluster, directory, disks));
  // On a machine that has served before, systemd has handed the stores over already, and does not do so again.
  for (const fs::path& store : disks.stores) {
    if (is_bucket_file(store)) continue;
    KEELHOLD_TRY(give_to_owner_of(store.parent_path() == directory.stores() ? directory.stores() : store, store));
  }
  for (const auto& [seat, home] : disks.witnesses) {
    const auto files = open_disk_files(witness_directory(home));
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format_founding_copy(cluster, seat, **files));
  }
  for (const auto& [name, host] : chosen) {
    KEELHOLD_TRY(store_file(directory.host_home(name) / done_mark, {}, Readers::everyone));
  }
  return disks.count;
}

}  // namespace keelhold
