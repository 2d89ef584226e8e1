#pragma once

#include "protocol/tags.hpp"
#include "sim/caller.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

// An admitted gateway in the attacker's hands. Its requests may have a false signature and good tags for only
// some replicas, so that honest replicas disagree on whether they are authentic.
class FaultyGateway {
 public:
  FaultyGateway(World& world, GatewayId id);

  // For a faulty door to put in its lane, or for submit(). `replicas` are those that may get a good tag.
  GatewayRequest request(const std::map<Seat, Lease>& replicas);
  void submit(const Lease& door, const GatewayRequest& request);

 private:
  World& world_;
  GatewayId id_;
  SigningKey key_;
  FakeRuntime runtime_;
  Caller doors_;
  u64 transfers_ = 0;
  std::map<PublicKey, TagKey> tag_keys_;
};

}  // namespace keelhold::sim
