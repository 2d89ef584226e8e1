#include "cluster/provision.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <future>
#include <map>

#include "history/segment_file.hpp"
#include "host/disks.hpp"
#include "ledger/preload.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/threads.hpp"
#include "os/units.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/first_disk.hpp"
#include "warden/shell/office.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_threads = 12;
constexpr std::size_t max_key_file_bytes = 64 * mib;
constexpr const char* done_mark = "provisioned";

using OpenDisks = std::vector<std::unique_ptr<Files>>;

struct FirstDisks {
  std::map<Seat, std::unique_ptr<Files>> replicas;
  std::map<u32, OpenDisks> shards;
  std::vector<std::pair<Seat, fs::path>> witnesses;  // of the first incarnations, with their hosts' homes
  SegmentNumber shard_segments = 1;
  u64 segment_files = 0;
  std::size_t count = 0;
};

// Derives each segment once, on another thread, and writes it to every seat's copy of its shard.
class SegmentWriter {
 public:
  SegmentWriter(const Cluster& cluster, const FirstDisks& disks, std::size_t threads)
      : layout_(cluster), disks_(disks), threads_(threads) {}

  Expected<> write(const SealedSegment& segment) {
    const auto shard = disks_.shards.find(segment.number / disks_.shard_segments);
    if (shard == disks_.shards.end()) return {};
    writes_.push_back(std::async(std::launch::async, [this, segment, shard]() -> Expected<> {
      const SegmentImage image = derive_segment(layout_, segment);
      for (const auto& disk : shard->second) KEELHOLD_TRY(write_segment(*disk, segment.number, image));
      return {};
    }));
    return finish(threads_);
  }

  Expected<> finish(std::size_t but = 0) {
    for (; writes_.size() > but; writes_.pop_front()) KEELHOLD_TRY(writes_.front().get());
    return {};
  }

 private:
  const SegmentLayout layout_;
  const FirstDisks& disks_;
  std::size_t threads_;
  std::deque<std::future<Expected<>>> writes_;
};

// A disk that an interrupted run left half written is written over.
Expected<std::unique_ptr<Files>> open_first_disk(const fs::path& home, Bay bay) {
  const HostDisks disks(home);
  KEELHOLD_TRY(disks.claim(bay));
  return open_disk_files(disks.path(bay));
}

Expected<> add_host(const WardenSettings& settings, HostId host, const fs::path& home, u64 segments,
                    FirstDisks& disks) {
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
  if (settings.first_replica_place().host == host) {
    auto disk = open_first_disk(home, settings.first_replica_place().bay);
    KEELHOLD_TRY(disk);
    disks.replicas[settings.seat] = std::move(*disk);
    ++disks.count;
  }
  disks.shard_segments = settings.shard_segments;
  for (u32 shard = 0; settings.range_of(shard).first < segments; ++shard) {
    if (settings.first_shard_place(shard).host != host) continue;
    auto disk = open_first_disk(home, settings.first_shard_place(shard).bay);
    KEELHOLD_TRY(disk);
    disks.shards[shard].push_back(std::move(*disk));
    disks.segment_files += std::min(settings.range_of(shard).end, segments) - settings.range_of(shard).first;
    ++disks.count;
  }
  return {};
}

Expected<> write_disks(const Cluster& cluster, const ClusterDirectory& directory, const FirstDisks& disks) {
  const HistoryPlan history = cluster.genesis().invented.value_or(HistoryPlan{});
  const auto threads = static_cast<unsigned>(std::min(available_cores(), most_threads));
  SegmentWriter writer(cluster, disks, threads);
  const SegmentSink sink = [&](const SealedSegment& segment) { return writer.write(segment); };
  if (disks.replicas.empty()) {
    std::vector<SegmentRange> ranges;
    ranges.reserve(disks.shards.size());
    for (const auto& [shard, copies] : disks.shards) {
      ranges.push_back({shard * disks.shard_segments, (shard + 1) * disks.shard_segments});
    }
    KEELHOLD_TRY(preload_ranges(cluster, history, ranges, threads, sink));
    return writer.finish();
  }
  const auto keys = load_gateway_keys(cluster, directory);
  KEELHOLD_TRY(keys);
  auto ledger = preload_history(cluster, *keys, history, threads, sink);
  KEELHOLD_TRY(ledger);
  for (const auto& [seat, disk] : disks.replicas)
    KEELHOLD_TRY(format_first_disk(cluster, seat, *ledger, *disk));
  return writer.finish();
}

// Only the entries are taken, and only if they have the root that the recovered ledger gives them.
Expected<> copy_recovered_segments(const Cluster& cluster, const MerkleTree& roots, const fs::path& source,
                                   const FirstDisks& disks) {
  const SegmentLayout layout(cluster);
  for (const auto& [shard, copies] : disks.shards) {
    const SegmentRange range{shard * disks.shard_segments,
                             std::min<u64>((shard + 1) * disks.shard_segments, roots.size())};
    for (SegmentNumber number = range.first; number < range.end; ++number) {
      auto bytes = load_file(source / segment_name(number), layout.file_bytes);
      if (!bytes)
        return failure("this host needs {} to {} in {}: copy them here", segment_name(number),
                       segment_name(range.end - 1), source.string());
      bytes->resize(layout.entry_bytes());
      const SegmentImage image = derive_segment(layout, std::make_shared<const Bytes>(std::move(*bytes)));
      if (image.root != roots.leaf(number))
        return failure("{} is not part of the recovered ledger", (source / segment_name(number)).string());
      for (const auto& disk : copies) KEELHOLD_TRY(write_segment(*disk, number, image));
    }
  }
  return {};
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
  KEELHOLD_TRY(copy_recovered_segments(cluster, ledger->journal().segment_roots(), source, disks));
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
  const SegmentNumber segments = first_segments(cluster);

  FirstDisks disks;
  std::vector<std::string> chosen;
  for (const WardenConfig& config : seats) {
    for (HostId host = 0; host < static_cast<HostId>(config.settings.hosts.size()); ++host) {
      const std::string& name = config.settings.hosts[host].name;
      if (!hosts.empty() && std::ranges::count(hosts, name) == 0) continue;
      KEELHOLD_TRY(check_first_hosts(cluster, config));
      KEELHOLD_TRY(add_host(config.settings, host, directory.host_home(name), segments, disks));
      const Seat seat = config.settings.seat;
      if (std::ranges::count(founding_witnesses(cluster.genesis().seats.at(seat)), host) > 0)
        disks.witnesses.emplace_back(seat, directory.host_home(name));
      chosen.push_back(name);
    }
  }
  for (const std::string& name : hosts) {
    if (std::ranges::count(chosen, name) == 0) return failure("the cluster has no host named {}", name);
  }
  const u64 needed = disks.segment_files * SegmentLayout(cluster).file_bytes;
  if (const u64 free = fs::space(directory.hosts()).available; needed > free) {
    return failure("this history needs {} of disk here, and {} is free", format_size(needed),
                   format_size(free));
  }
  KEELHOLD_TRY(cluster.genesis().descent ? write_recovered_disks(cluster, recovered, disks)
                                         : write_disks(cluster, directory, disks));
  for (const auto& [seat, home] : disks.witnesses) {
    const auto files = open_disk_files(witness_directory(home));
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format_founding_copy(cluster, seat, **files));
  }
  for (const std::string& name : chosen) {
    KEELHOLD_TRY(store_file(directory.host_home(name) / done_mark, {}, Readers::everyone));
  }
  return disks.count;
}

}  // namespace keelhold
