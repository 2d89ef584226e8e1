#include "base/versioned.hpp"

namespace keelhold {

Expected<codec::Version> common_version(VersionRange own, VersionRange other) {
  const codec::Version version = std::min(own.newest, other.newest);
  if (own.has(version) && other.has(version)) return version;
  return failure("the other end speaks versions {} to {}, and this one {} to {}: upgrade the older",
                 other.oldest, other.newest, own.oldest, own.newest);
}

}  // namespace keelhold
