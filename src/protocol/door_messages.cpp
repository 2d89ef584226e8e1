#include "protocol/door_messages.hpp"

namespace keelhold {
namespace {

struct SyncedClaim {
  static constexpr std::string_view domain = "keelhold/synced";

  u64 probe = 0;
  BlockHeader header;
};

}  // namespace

Digest synced_digest(const BlockHeader& header, u64 probe) {
  return digest_of(SyncedClaim{probe, header});
}

}  // namespace keelhold
