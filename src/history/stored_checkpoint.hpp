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

WriteResult store_manifest(const Cluster& cluster, const StoredCheckpoint& checkpoint, StoreWriter& store);
WriteResult store_piece(const ObjectId& id, ByteView bytes, StoreWriter& store);

// The store is untrusted. These block.

// Of any cluster, the newest first.
Expected<std::vector<u64>> checkpoint_slots(StoreReader& store);
// That cluster's, finished or not, the highest first. One whose manifest is damaged has no pieces.
Expected<std::vector<StoredCheckpoint>> checkpoints_of_slot(const Digest& cluster, u64 slot,
                                                            StoreReader& store);
// Fails unless every piece is there and intact.
Expected<Snapshot> read_checkpoint(const StoredCheckpoint& checkpoint, StoreReader& store);

}  // namespace keelhold
