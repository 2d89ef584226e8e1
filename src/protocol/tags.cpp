#include "protocol/tags.hpp"

#include <sodium.h>

namespace keelhold {

std::optional<TagKey> derive_tag_key(const Cluster& cluster, const SigningKey& own, const PublicKey& other) {
  const auto secret = own.agree(other);
  if (!secret) return std::nullopt;
  const auto [lower, higher] = std::minmax(own.public_key(), other);
  const Digest digest = sha256({bytes_of("keelhold/tag-key"), cluster.id(), lower, higher, *secret});
  TagKey key;
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

Tag tag_of(const TagKey& key, const Digest& order) {
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), order.data(), order.size(), key.data());
  return tag;
}

bool is_tagged(const Cluster& cluster, const GatewayRequest& request, const Digest& order, Seat seat,
               const TagKey& key) {
  return is_within_limits(cluster, request) && seat < request.tags.size() &&
         crypto_verify_16(request.tags[seat].data(), tag_of(key, order).data()) == 0;
}

}  // namespace keelhold
