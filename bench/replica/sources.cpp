#include <unistd.h>
#include <deque>

#include "bench/replica/figures.hpp"
#include "bench/replica/modes.hpp"
#include "net/mesh.hpp"
#include "os/disk_files.hpp"
#include "replica/replica.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::replica_bench {
namespace {

// What all sources share. The height starts anew for each successor.
struct Voters {
  Height head(Time now) const {
    const double seconds = options.age + in_seconds(now - began);
    return std::min(last,
                    names.front().height + static_cast<u64>(seconds * options.rate / requests_per_block));
  }

  Standing standing(Time now) const {
    Standing own{now, head(now)};
    const auto late = static_cast<u64>(options.offered_after * options.rate / requests_per_block);
    for (const CheckpointName& name : names) {
      if (name == names.front() || name.height + late <= head(now))
        own.checkpoints.insert(own.checkpoints.begin(), name);
    }
    return own;
  }

  const Options& options;
  Log& log;
  Checkpoints& checkpoints;
  std::vector<CheckpointName> names;
  Height last;
  PublicKey successor{};
  Time began;
};

// A real Supplier behind a real Mesh. Each request waits for a round trip first.
class Source final : public PeerLogic, private PeerLinks {
 public:
  Source(const Cluster& cluster, Seat seat, LogicLoop& loop, Voters& voters)
      : voters_(voters),
        identity_(identity_of(cluster, seat, first_incarnation, loop.now())),
        verifier_(cluster),
        gauge_(cluster, seat),
        tag_keys_(cluster, identity_, loop),
        process_{cluster, identity_, loop, verifier_, gauge_, tag_keys_},
        mesh_(Mesh::open(loop, cluster, identity_).value()),
        peers_(cluster, *this),
        supplier_(process_, peers_, voters.log, voters.checkpoints) {
    mesh_->start(*this);
  }

  void on_peer_up(PeerId peer, const Lease& lease) override {
    if (lease.terms.incarnation == first_incarnation) return;
    if (std::exchange(voters_.successor, lease.terms.key) != lease.terms.key) voters_.began = process_.now();
    peers_.add(peer, lease);
  }
  void on_peer_down(PeerId peer) override { peers_.remove(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override {
    if (auto* recovery = std::get_if<RecoveryMessage>(&message))
      on_the_way_.emplace_back(process_.now() + duration_of(voters_.options.round_trip), peer,
                               std::move(*recovery));
  }

  Time poll() override {
    const Time now = process_.now();
    for (; !on_the_way_.empty() && std::get<Time>(on_the_way_.front()) <= now; on_the_way_.pop_front()) {
      const PeerId from = std::get<PeerId>(on_the_way_.front());
      const auto* peer = peers_.find(from);
      std::visit(
          [&]<class Kind>(const Kind& message) {
            if (peer == nullptr) return;
            if constexpr (std::is_same_v<Kind, Standing>) peers_.send(from, Echo{message.sent});
            if constexpr (std::is_constructible_v<Supplier::Fetch, Kind>)
              supplier_.on_fetch(from, peer->lease, message);
          },
          std::get<RecoveryMessage>(on_the_way_.front()));
    }
    if (beat_at_ <= now) {
      beat_at_ = now + beat;
      peers_.send_to_all(voters_.standing(now));
    }
    return std::min(
        {beat_at_, supplier_.poll(), on_the_way_.empty() ? never : std::get<Time>(on_the_way_.front())});
  }

 private:
  // The log has blocks that lie ahead.
  void send(std::span<const PeerId> peers, const PeerMessage& message) override {
    const auto* reply = std::get_if<Blocks>(std::get_if<RecoveryMessage>(&message));
    if (reply == nullptr) return mesh_->send(peers, message);
    Blocks past = *reply;
    std::erase_if(past.blocks,
                  [head = voters_.head(process_.now())](const Block& one) { return one.height > head; });
    if (!past.blocks.empty()) mesh_->send(peers, RecoveryMessage{std::move(past)});
  }

  Voters& voters_;
  Identity identity_;
  Verifier verifier_;
  DelayGauge gauge_;
  TagKeys tag_keys_;
  Process process_;
  std::unique_ptr<Mesh> mesh_;
  ReplicaPeers peers_;
  Supplier supplier_;
  std::deque<std::tuple<Time, PeerId, RecoveryMessage>> on_the_way_;
  Time beat_at_;
};

}  // namespace

void sources(const Options& options, const Cluster& cluster) {
  const auto files = open_disk_files(options.folder).value();
  LogicLoop loop("sources");
  Log log(loop, *files);
  Checkpoints checkpoints(cluster, loop, *files);
  log.read().value();
  checkpoints.read().value();
  Voters voters{options, log, checkpoints, {}, {read_headers(options).size()}};
  const std::vector<u64> heights = list_numbered(*files, checkpoint_prefix).value();
  for (const u64 height : heights) voters.names.push_back(CheckpointFile::open(*files, {height})->name());
  std::deque<Source> all;
  for (Seat seat = 0; seat < seats - options.silent; ++seat) all.emplace_back(cluster, seat, loop, voters);
  fmt::print("serving\n");
  std::fflush(stdout);
  const Time end = loop.now() + duration_of(options.seconds);
  loop.run([&] {
    if (loop.now() >= end) _exit(0);
    Time wake = end;
    for (Source& source : all) wake = std::min(wake, source.poll());
    return wake;
  });
}

}  // namespace keelhold::replica_bench
