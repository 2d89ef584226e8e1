#pragma once

#include "base/hash.hpp"
#include "protocol/clearing.hpp"

namespace keelhold {

using HalfDigest = std::array<u8, 16>;

struct DigestHalves {
  HalfDigest first;
  HalfDigest second;
};

inline DigestHalves halves_of(const Digest& digest) {
  return std::bit_cast<DigestHalves>(digest);
}

// Stands for one idempotency key of one book. It never covers the call's contents, or a retry with other
// contents would be a new payment.
using KeyDigest = HalfDigest;

// `ledger` is Cluster::ledger_id(), which outlives a recovery.
KeyDigest key_digest(const Digest& ledger, BookId book, std::string_view key);

}  // namespace keelhold
