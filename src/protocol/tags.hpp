#pragma once

// A cheap second proof that a gateway wrote an order: one MAC for each replica, under a key that only the
// two of them can derive. A replica whose tag is missing or wrong checks the signature instead. If that is
// false too, the door starts a new run (consensus/lane_writer), so no gateway can stall a lane.

#include "protocol/request.hpp"

namespace keelhold {

using TagKey = std::array<u8, 16>;

// The same at both ends. It costs about as much as checking a signature. Nothing if `other` is no real key.
std::optional<TagKey> derive_tag_key(const Cluster& cluster, const SigningKey& own, const PublicKey& other);

Tag tag_of(const TagKey& key, const Digest& order);

// Like is_authentic(), but convincing only to the replica of `seat`, which shares `key` with the order's key.
bool is_tagged(const Cluster& cluster, const GatewayRequest& request, const Digest& order, Seat seat,
               const TagKey& key);

}  // namespace keelhold
