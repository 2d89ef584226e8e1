#pragma once

// How a vault gets a checkpoint for its store. Any seat's replica vouches for one, and its own seat's sends
// it.

#include "protocol/recovery_messages.hpp"

namespace keelhold {

struct FetchVouchers {
  Time period_start;
};

// The replica has this checkpoint, and signs the digest of its manifest.
struct Voucher {
  CheckpointName checkpoint;
  Endorsement endorsement;
};

struct Vouchers {
  static constexpr std::size_t max_count = 3;

  std::vector<Voucher> newest_first;
};

using CheckpointMessage = std::variant<FetchVouchers, Vouchers, FetchManifest, Manifest, FetchPiece, Piece>;

// Keeps those apart from the same messages between replicas.
struct AboutCheckpoint {
  CheckpointMessage message;
};

}  // namespace keelhold
