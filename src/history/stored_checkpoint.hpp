#pragma once

// A checkpoint in a store: one object of the kind `checkpoint`, with the cluster's id and the manifest, and
// one `piece` for each of its pieces. Each is compressed, and its name has the SHA-256 of its plain bytes.
// They are written in that order, so the last piece shows that a checkpoint is finished.

#include "history/store.hpp"
#include "protocol/recovery_messages.hpp"
#include "protocol/snapshot.hpp"

namespace keelhold {

struct StoredCheckpoint {
  u64 slot = 0;  // when the period in which it was stored began, in Unix seconds
  Manifest manifest;

  ObjectId piece(std::size_t index) const;
};

std::pair<ObjectId, Bytes> manifest_object(const Cluster& cluster, const StoredCheckpoint& checkpoint);
WriteResult store_manifest(const Cluster& cluster, const StoredCheckpoint& checkpoint, StoreWriter& store);
WriteResult store_piece(const ObjectId& id, ByteView bytes, StoreWriter& store, u32 copy = 0);
// Sends it again if it is not there, as when a proxy has answered for the service, and adds a copy if those
// that were there are damaged.
WriteResult store_and_read_back(const ObjectId& id, ByteView bytes, StoreWriter& writer, StoreReader& reader);

// The store is untrusted. These block.

// More than the largest manifest, or piece of a checkpoint.
inline constexpr u64 max_stored_piece_bytes = 4 * mib;
// The plain bytes of any intact copy.
Expected<Bytes> read_piece(const ObjectId& id, StoreReader& store, u64 max_bytes = max_stored_piece_bytes);

// Of any cluster, the latest first. A date is no order in the ledger: see rank_checkpoints().
Expected<std::vector<u64>> checkpoint_slots(StoreReader& store);
// That cluster's, finished or not, the highest first. One whose manifest is damaged has no pieces.
Expected<std::vector<StoredCheckpoint>> checkpoints_of_slot(const Digest& cluster, u64 slot,
                                                            StoreReader& store);

// Without its manifest, of which a large ledger's store has gigabytes.
struct RankedCheckpoint {
  StoreReader* store = nullptr;
  ObjectId id;
  std::optional<Digest> cluster;  // nothing if the manifest is damaged, and so may be any cluster's
  Height height;                  // then the highest that its store has from an earlier slot

  std::pair<Height, bool> rank() const { return {height, !cluster}; }
  Expected<StoredCheckpoint> load() const;
  Expected<Snapshot> read() const;
};

// That cluster's, or else all, finished or not: the furthest in the ledger first, whenever each was stored.
// It reads every manifest, and fails if one cannot be read.
Expected<std::vector<RankedCheckpoint>> rank_checkpoints(const std::optional<Digest>& cluster,
                                                         std::span<StoreReader* const> stores);

// Fails unless every piece is there and intact.
Expected<Snapshot> read_checkpoint(const StoredCheckpoint& checkpoint, StoreReader& store);

}  // namespace keelhold
