#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The longest that f seats can delay a request, as docs/internals/protocol.md states it. `delay` is a round
// trip and a sync.
constexpr Duration longest_delay(int f, Duration delay) {
  return (2 + 3 * f) * (250ms + 6 * delay) + (2 + f) * 100ms;
}

// What must hold while there are attackers in at most f seats, and no other fault. Laggards catch up. And if
// no honest machine is ever slow, every request in an honest lane is executed within longest_delay(), and no
// honest leader is deposed.
class SiegeWatch {
 public:
  explicit SiegeWatch(World& world);

  // Several times a second.
  void check();
  void end() { is_active_ = false; }

 private:
  // A request that an honest writer has sent to the replicas.
  struct Wait {
    PublicKey writer{};
    BatchId batch;
    Time since;             // it was packed in this epoch, or its epoch ended
    Duration earlier{};     // in epochs that have ended
    bool is_packed = true;  // in this epoch
  };

  void on_batch(const Lease& writer, const Batch& batch);
  void on_attestation(const Attestation& attestation);
  void on_progress(const Lease& sender, const Progress& progress);
  void check_waits();
  void check_laggards();
  // Null unless a clean process runs on a clean disk there.
  Process* honest_replica(const SeatMachines::Room& room) const;

  World& world_;
  Stage& stage_;
  bool is_active_;
  bool is_timely_;  // no honest machine is ever slow
  Duration bound_;

  // As far as any honest replica has come.
  Epoch epoch_;
  View view_;
  Height height_;
  Tips executed_;

  std::map<std::pair<Epoch, View>, Seat> leaders_;  // they follow a ranking, not the seats' numbers
  std::map<std::pair<LaneId, Digest>, Wait> waits_;
  std::deque<std::pair<Time, Height>> attested_;  // lately, and the last before that
  std::map<PublicKey, Time> running_since_;       // of the honest replicas
};

}  // namespace keelhold::sim
