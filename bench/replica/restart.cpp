#include <atomic>

#include "bench/replica/figures.hpp"
#include "bench/replica/modes.hpp"
#include "bench/replica/no_links.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::replica_bench {
namespace {

// Tells a restart's phases by what it asks of its disk.
struct WatchedFiles final : Files {
  explicit WatchedFiles(Files& watched) : files(watched) {}
  Expected<std::shared_ptr<File>> create(const std::string& name) override { return files.create(name); }
  Expected<std::shared_ptr<File>> open(const std::string& name) override {
    if (name.starts_with(log_prefix) && log_opened == 0) log_opened = since(began);
    return files.open(name);
  }
  Expected<std::vector<std::string>> list() override { return files.list(); }
  Expected<> rename(const std::string& from, const std::string& to) override {
    return files.rename(from, to);
  }
  Expected<> remove(const std::string& name) override { return files.remove(name); }
  Expected<> sync_names() override {
    if (log_opened > 0 && log_read == 0) log_read = since(began);
    return files.sync_names();
  }

  Files& files;
  Clock::time_point began = Clock::now();
  std::atomic<double> log_opened = 0;
  std::atomic<double> log_read = 0;
};

}  // namespace

void restart(const Options& options, const Cluster& cluster) {
  const auto disk = open_disk_files(options.disk).value();
  const std::vector<Digest> headers = read_headers(options);
  const u64 first = list_numbered(*disk, checkpoint_prefix).value().back();
  LogicLoop loop("restart");
  NoLinks links;
  const Identity identity = identity_of(cluster, 0, first_incarnation, loop.now());
  WatchedFiles files(*disk);
  const Replica replica(cluster, identity, {.lease = identity.lease, .first_start = true}, loop, files, links,
                        links, links);
  const double seconds = since(files.began);
  const BlockHeader& header = replica.chain()->header;
  finish({{"seconds", seconds},
          {"checkpoint_s", files.log_opened.load()},
          {"log_scan_s", files.log_read - files.log_opened},
          {"replay_s", seconds - files.log_read},
          {"requests", (header.height.value - first) * requests_per_block},
          {"cpu_s", process_seconds()},
          {"peak_mb", peak_megabytes()},
          {"header_is_right", digest_of(header) == headers.at(header.height.value - 1)}});
}

}  // namespace keelhold::replica_bench
