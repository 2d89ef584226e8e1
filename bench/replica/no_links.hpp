#pragma once

#include "replica/replica.hpp"

namespace keelhold::replica_bench {

struct NoLinks final : PeerLinks, CallerLinks, WitnessLinks {
  void send(std::span<const PeerId> /*peers*/, const PeerMessage& /*message*/) override {}
  void send(CallerId /*caller*/, FromDoor /*message*/) override {}
  void close(CallerId /*caller*/) override {}
  void rest(CallerId /*caller*/, Time /*until*/) override {}
  void dial(std::size_t /*index*/, const WitnessContact& /*contact*/,
            const WitnessHello& /*hello*/) override {}
  void send(std::size_t /*index*/, const StorePiece& /*message*/) override {}
};

}  // namespace keelhold::replica_bench
