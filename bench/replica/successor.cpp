#include "bench/replica/figures.hpp"
#include "bench/replica/modes.hpp"
#include "bench/replica/no_links.hpp"
#include "net/mesh.hpp"
#include "os/disk_files.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::replica_bench {
namespace {

// Passes all on, and notes how far the sources say that they are.
struct Onlooker final : PeerLogic {
  explicit Onlooker(Replica& watched) : replica(watched) {}
  void on_peer_up(PeerId peer, const Lease& lease) override { replica.on_peer_up(peer, lease); }
  void on_peer_down(PeerId peer) override { replica.on_peer_down(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override {
    if (const auto* standing = std::get_if<Standing>(std::get_if<RecoveryMessage>(&message)))
      head = std::max(head, standing->executed.value_or(Height{}));
    replica.on_peer_message(peer, std::move(message));
  }
  Time poll() override { return replica.poll(); }

  Replica& replica;
  Height head;
};

}  // namespace

// `disk` is empty.
void successor(const Options& options, const Cluster& cluster) {
  const auto files = open_disk_files(options.disk).value();
  const auto prepared = open_disk_files(options.folder).value();
  const std::vector<Digest> headers = read_headers(options);
  LogicLoop loop("successor");
  NoLinks links;
  const Identity identity = identity_of(cluster, 0, first_incarnation + 1, loop.now());
  const auto began = Clock::now();
  const auto mesh = Mesh::open(loop, cluster, identity).value();
  Replica replica(cluster, identity,
                  {.lease = identity.lease,
                   .first_start = true,
                   .witnesses = founding_witnesses(cluster.genesis().seats[0])},
                  loop, *files, *mesh, links, links);
  Onlooker onlooker(replica);
  take_short_turns();
  mesh->start(onlooker);

  Json figures;
  std::map<std::string, double> at_install;
  Height height;
  u64 replayed = 0;
  u64 jumps = 0;
  Time look_at;
  loop.run([&] {
    const Time wake = replica.poll();
    if (replica.chain() == nullptr) {
      if (figures.contains("fetch_s") || loop.now() < look_at) return wake;
      look_at = loop.now() + 20ms;
      const ReplicaReport report = replica.report();
      if (report.pieces_total > 0 && report.pieces_fetched == report.pieces_total)
        figures["fetch_s"] = since(began);
      return wake;
    }
    const Height now = replica.chain()->header.height;
    if (at_install.empty()) {
      figures["installed_s"] = since(began);
      figures["cpu_until_installed"] = seconds_since({});
      at_install = thread_seconds();
    } else if (now > height + 256) {
      ++jumps;
    } else {
      replayed += now.value - height.value;
    }
    height = now;
    if (onlooker.head <= height + CommitPipeline::attests_within_blocks || since(began) > options.seconds)
      loop.stop();
    return wake;
  });

  const double seconds = since(began);
  figures["seconds"] = seconds;
  // The sources stand still where their log ends, so a successor that gets there has not caught up.
  figures["caught_up"] = seconds <= options.seconds && onlooker.head.value < headers.size();
  figures["replayed"] = replayed * requests_per_block;
  figures["replay_rate"] = std::round(static_cast<double>(replayed * requests_per_block) /
                                      (seconds - figures["installed_s"].get<double>()));
  figures["jumps"] = jumps;
  figures["cpu_in_replay"] = seconds_since(at_install);
  figures["peak_mb"] = peak_megabytes();
  figures["header_is_right"] = digest_of(replica.chain()->header) == headers.at(height.value - 1);
  const std::vector<u64> heights = list_numbered(*files, checkpoint_prefix).value();
  figures["checkpoints"] = heights;
  figures["checkpoints_are_right"] = std::ranges::all_of(heights, [&](u64 own) {
    const auto file = CheckpointFile::open(*files, {own});
    return !file ||
           file->name() == CheckpointFile::open(*prepared, {own}).value().name();  // it may be gone by now
  });
  finish(figures);
}

}  // namespace keelhold::replica_bench
