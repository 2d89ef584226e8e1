#pragma once

#include "history/checker.hpp"
#include "history/neighbours.hpp"

namespace keelhold {

// Copies a checkpoint from the seat's replica into its store, whenever the checker wants one. It moves one
// piece at a time, and slowly, since the replica sends them on the thread that votes.
class CheckpointCopier {
 public:
  // `lifetime` is about how long this vault will run.
  CheckpointCopier(const Cluster& cluster, Seat seat, Duration lifetime, Runtime& runtime, PeerLinks& peers,
                   const Neighbours& neighbours, Intake& intake)
      : seat_(seat),
        lifetime_(lifetime),
        runtime_(runtime),
        peers_(peers),
        neighbours_(neighbours),
        intake_(intake),
        verifier_(cluster) {}

  void on_message(PeerId peer, const CheckpointMessage& message);
  Time poll();

  // The store has this period's.
  bool has_checkpoint() const { return has_checkpoint_; }

 private:
  // Until the checker is next asked whether it wants one.
  struct Idle {};
  // The checker has been called.
  struct Offering {};
  struct Collecting {
    std::set<PeerId> asked;
    std::map<CheckpointName, std::map<Seat, Endorsement>, std::greater<>> vouchers;
    std::map<CheckpointName, PeerId> sources;  // in this seat
  };
  struct Copying {
    PeerId source{};
    CheckpointName name;
    std::vector<Endorsement> endorsements;
    std::optional<std::size_t> pieces;  // once the manifest has come
    u32 next_piece = 0;
    Duration piece_gap{};
    int requests = 0;  // for the same thing
  };

  void offer(CheckpointOffer offer, std::function<void(const OfferResult&)> done);
  void collect(Time period_start);
  void on_vouchers(Collecting& collecting, PeerId peer, const Vouchers& vouchers);
  void request(Copying& copying);
  void on_manifest(Copying copying, const Manifest& manifest);
  // Goes on with `then`, unless the checker fails to store this.
  void store(CheckpointOffer part, Copying then);
  void give_up(std::string_view reason);
  void pause(Duration time);

  Seat seat_;
  Duration lifetime_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  Intake& intake_;
  Verifier verifier_;
  std::variant<Idle, Offering, Collecting, Copying> state_;
  Time next_step_;
  bool was_cut_short_ = false;  // the last copy
  bool has_checkpoint_ = false;
};

}  // namespace keelhold
