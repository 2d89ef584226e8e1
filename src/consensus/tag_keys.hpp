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

  // Looks for keys that are new: over all gateways until it is warm, and then over a few more in each call.
  void sweep(u64 gateways, const KeyOf& key_of);
  bool is_warm() const { return warm_; }
  // It is not warm, and has not yet had the time that a host with any to spare would need.
  bool is_worth_waiting_for() const { return !is_warm() && runtime_.now() < expected_by_; }

 private:
  struct alignas(64) Shared {  // one line of the cache
    PublicKey gateway{};
    std::optional<TagKey> key;
  };

  using Fresh = std::vector<std::pair<GatewayId, Shared>>;

  void derive_from(u64 first, u64 gateways, const KeyOf& key_of);
  void take(const Fresh& derived);

  const Cluster& cluster_;
  const Identity& identity_;
  Runtime& runtime_;
  std::vector<Shared> by_gateway_;
  std::unordered_map<PublicKey, std::vector<GatewayId>, DigestHash> by_key_;
  u64 next_ = 0;
  std::size_t jobs_ = 0;
  // The first runs beside a restart's replay, so the second finds the gateways that the log admitted.
  int whole_sweeps_left_ = 2;
  bool warm_ = false;
  Time expected_by_ = never;
};

}  // namespace keelhold
