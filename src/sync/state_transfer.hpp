#pragma once

#include "consensus/context.hpp"
#include "storage/checkpoint_file.hpp"
#include "sync/replica_peers.hpp"

namespace keelhold {

// Fetches a checkpoint that f + 1 seats vouch for, from all of them at once.
//
// A source gets its next request only when it has answered one, and every idle source repeats what another is
// slow with. So a slow source costs a moment at the end, and a lying one a single piece. Other threads check the
// pieces, and a request counts as answered only then.
class StateTransfer {
 public:
  // `on_fetched` hears of each new piece that a source has sent.
  StateTransfer(const Process& process, const ReplicaPeers& peers, std::function<void()> on_fetched = [] {})
      : process_(process), peers_(peers), on_fetched_(std::move(on_fetched)) {}
  StateTransfer(const StateTransfer&) = delete;
  StateTransfer& operator=(const StateTransfer&) = delete;

  // Pieces already fetched are kept wherever the new checkpoint has the same.
  void aim_at(const CheckpointName& target);
  const CheckpointName& target() const { return target_; }

  void on_manifest(const Manifest& manifest);
  void on_piece(PeerId from, Piece piece);
  // What is left of this replica's own copy of a checkpoint.
  void on_own_pieces(const Manifest& manifest, std::vector<std::optional<Snapshot>> pieces);

  // Nothing has come for a while: the sources may have dropped this checkpoint.
  bool is_stalled() const;
  // Some piece has come damaged, or none has come at all: an older checkpoint may be in better shape.
  bool looks_hopeless() const { return met_damage_ || fetched_ == 0 || !has_manifest_; }
  bool has_met_damage() const { return met_damage_; }
  bool is_complete() const { return has_manifest_ && fetched_ == pieces_.size(); }
  // Null until it has come.
  const Snapshot* pages_of(std::size_t piece) const;
  const Digest& digest_of_piece(std::size_t piece) const { return pieces_.at(piece).digest; }
  Snapshot take_pages();

  u32 pieces_fetched() const { return static_cast<u32>(fetched_); }
  u32 pieces_total() const { return static_cast<u32>(pieces_.size()); }

  Time poll();

 private:
  struct Wanted {
    Digest digest{};
    std::optional<Snapshot> pages;
    u64 turn = 0;             // the lowest is asked for first
    Time overdue_at = never;  // from then on, every source may be asked. Nothing puts it off
  };

  struct Source {
    std::map<u32, Time> asked;  // `never` while its reply is being checked
    std::size_t extra_requests = 0;  // earned by prompt replies
    Time rests_until;
  };

  Duration patience() const;
  void on_checked(PeerId from, u32 index, Expected<Snapshot> pages);
  void ask(PeerId id, Source& source);

  const Process& process_;
  const ReplicaPeers& peers_;
  std::function<void()> on_fetched_;
  CheckpointName target_;
  bool has_manifest_ = false;
  bool met_damage_ = false;
  Time manifest_asked_at_;
  std::vector<Wanted> pieces_;
  std::size_t fetched_ = 0;
  u64 requests_ = 0;
  std::map<PeerId, Source> sources_;
  Time progress_at_;
  // Each target has its own. A job whose count has gone is of an earlier target, or has outlived this.
  std::shared_ptr<std::size_t> checks_running_ = std::make_shared<std::size_t>();
};

}  // namespace keelhold
