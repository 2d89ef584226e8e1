#pragma once

#include <limits>
#include <mutex>
#include <set>

#include "history/offer_result.hpp"
#include "history/stored_checkpoint.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The answer is `stored` if this period has its checkpoint, and `wanted` if one may be offered.
struct IsCheckpointWanted {};

struct ManifestOffer {
  Manifest manifest;
  std::vector<Endorsement> endorsements;  // of its digest
};

// The next piece of the manifest that was last admitted.
struct PieceOffer {
  Bytes bytes;
};

using CheckpointOffer = std::variant<IsCheckpointWanted, ManifestOffer, PieceOffer>;

// Ten years then take 11 TB with 100 million accounts. Hourly ones would take 260 TB.
inline constexpr Duration default_checkpoint_period = 24h;

// The checker's part for checkpoints. It takes one in each period, and only if f + 1 seats vouch for it under
// live leases. A hostile vault can make it store a few unfinished ones in a period, and nothing else. Each
// question has it read a little of this period's back, and it wants another if that is damaged. Any thread
// may use it.
class CheckpointChecker {
 public:
  static constexpr std::size_t max_attempts = 4;

  CheckpointChecker(const Cluster& cluster, StoreReader& reader, StoreWriter& writer, Duration period)
      : reader_(reader), writer_(writer), period_(period), verifier_(cluster) {}

  // Blocks. The offer is untrusted.
  OfferResult admit(const CheckpointOffer& offer, Time now);

 private:
  OfferResult state_of(u64 slot);
  Expected<> mark_misdated(Time now);
  void scrub(Time now);
  OfferResult admit_manifest(const ManifestOffer& offer, u64 slot, Time now);
  OfferResult admit_piece(ByteView bytes);

  StoreReader& reader_;
  StoreWriter& writer_;
  Duration period_;
  std::mutex mutex_;
  Verifier verifier_;
  // Stays past its period's end until it has a checkpoint, since replicas may take longer than a period to
  // make one.
  u64 slot_ = std::numeric_limits<u64>::max();
  std::optional<u64> marked_at_;  // the slot in which the later ones were last looked at
  std::optional<StoredCheckpoint> finished_;
  std::optional<ObjectId> damaged_;  // its manifest
  std::optional<u64> next_scrubbed_;
  StoredCheckpoint admitted_;
  std::size_t next_piece_ = 0;
};

}  // namespace keelhold
