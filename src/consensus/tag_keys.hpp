#pragma once

#include <unordered_map>

#include "base/runtime.hpp"
#include "protocol/lease.hpp"
#include "protocol/tags.hpp"

namespace keelhold {

// The keys that this replica process shares with the admitted gateways, derived in the background.
class TagKeys {
 public:
  // Nothing for a gateway that is not admitted.
  using KeyOf = std::function<std::optional<PublicKey>(GatewayId)>;

  TagKeys(const Cluster& cluster, const Identity& identity, Runtime& runtime)
      : cluster_(cluster), identity_(identity), runtime_(runtime) {}

  // False says nothing about the request: its signature decides.
  bool authenticates(const Request& request, const Digest& digest) const;
  // With many gateways, waiting for a key to come from memory takes longer than checking its tag.
  void prefetch_key_for(const Request& request) const;

  // Those whose key it is, or last was.
  std::span<const GatewayId> gateways_with(const PublicKey& key) const;

  // Looks over a few more of the gateways for keys that are new.
  void sweep(u64 gateways, const KeyOf& key_of);
  // Every gateway has been looked at once.
  bool is_warm() const { return warm_; }

 private:
  struct alignas(64) Shared {  // one line of the cache
    PublicKey gateway{};
    std::optional<TagKey> key;
  };

  const Cluster& cluster_;
  const Identity& identity_;
  Runtime& runtime_;
  std::vector<Shared> by_gateway_;
  std::unordered_map<PublicKey, std::vector<GatewayId>, DigestHash> by_key_;
  GatewayId next_ = 0;
  bool deriving_ = false;
  bool warm_ = false;
};

}  // namespace keelhold
