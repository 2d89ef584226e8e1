#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Now and then a replica's disk takes long over one sync, so that what it has executed and what it has on
// disk are far apart. That is likelier at the end of an epoch, when wardens act on the difference.
class SlowSyncs {
 public:
  explicit SlowSyncs(World& world);
  ~SlowSyncs() { world_.stage.network.on_peer_send = next_on_peer_send_; }

  void calm() { active_ = false; }

 private:
  void on_attested(const Lease& sender, const Attestation& attestation);

  World& world_;
  bool active_ = world_.plan.has_operators && !world_.plan.is_siege;
  decltype(FakeNetwork::on_peer_send) next_on_peer_send_;
  std::map<PublicKey, Height> attested_;  // the newest of each process
};

}  // namespace keelhold::sim
