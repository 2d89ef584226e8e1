#include "history/stored_checkpoint.hpp"

#include <set>

#include "storage/checkpoint_file.hpp"
#include "storage/compression.hpp"

namespace keelhold {
namespace {

// Part of the pieces' names.
constexpr u64 numbers_per_slot = 1 << 20;
// More than the largest manifest or piece.
constexpr u64 max_plain_bytes = 4 * mib;
// A broken checker can add any number.
constexpr std::size_t max_tried = 16;

// One zstd frame follows.
struct Label {
  std::array<u8, 8> magic{'K', 'H', 'C', 'H', 'E', 'C', 'K', 1};
  u32 packed_bytes = 0;
};

struct ClusterManifest {
  Digest cluster{};
  Manifest manifest;
};

Expected<Bytes> read_copy(const StoredCopy& copy, StoreReader& store) {
  const auto label = store.read(copy, 0, encoded_size(Label{})).and_then(decode<Label>);
  KEELHOLD_TRY(label);
  if (label->magic != Label{}.magic || label->packed_bytes > max_plain_bytes) return failure("it is damaged");
  const auto packed = store.read(copy, encoded_size(Label{}), label->packed_bytes);
  KEELHOLD_TRY(packed);
  auto plain = decompress(*packed, max_plain_bytes);
  if (!plain || sha256({*plain}) != copy.name.id.root) return failure("it is damaged");
  return std::move(*plain);
}

Expected<Bytes> read_object(const ObjectId& id, StoreReader& store) {
  auto copies = store.copies(id);
  KEELHOLD_TRY(copies);
  copies->resize(std::min(copies->size(), max_tried));
  Expected<Bytes> plain = failure("it is not in the store");
  for (const StoredCopy& copy : *copies) {
    plain = read_copy(copy, store);
    if (plain || is_unreadable(plain)) break;
  }
  if (!plain) return in_context(key_prefix(id), plain.error());
  return plain;
}

}  // namespace

ObjectId StoredCheckpoint::piece(std::size_t index) const {
  static_assert(most_pieces <= numbers_per_slot);
  return {ObjectKind::piece, {0, slot * numbers_per_slot + index}, manifest.pieces.at(index)};
}

WriteResult store_manifest(const Cluster& cluster, const StoredCheckpoint& checkpoint, StoreWriter& store) {
  const Bytes bytes = encode(ClusterManifest{cluster.id(), checkpoint.manifest});
  return store_piece({ObjectKind::checkpoint, {0, checkpoint.slot}, sha256({bytes})}, bytes, store);
}

WriteResult store_piece(const ObjectId& id, ByteView bytes, StoreWriter& store) {
  Bytes packed;
  compress(bytes, packed);
  Bytes object = encode(Label{.packed_bytes = static_cast<u32>(packed.size())});
  object.insert(object.end(), packed.begin(), packed.end());
  return store.create({id}, object);
}

Expected<std::vector<u64>> checkpoint_slots(StoreReader& store) {
  std::set<u64> slots;
  KEELHOLD_TRY(store.list(ObjectKind::checkpoint, 0, [&](const ObjectId& id) {
    slots.insert(id.node.number);
    return true;
  }));
  return std::vector(slots.rbegin(), slots.rend());
}

Expected<std::vector<StoredCheckpoint>> checkpoints_of_slot(const Digest& cluster, u64 slot,
                                                            StoreReader& store) {
  auto ids = store.list_folder(ObjectKind::checkpoint, 0, slot / numbers_per_folder);
  KEELHOLD_TRY(ids);
  std::erase_if(*ids, [&](const ObjectId& id) { return id.node.number != slot; });
  std::ranges::sort(*ids);
  ids->resize(std::min(ids->size(), max_tried));
  std::vector<StoredCheckpoint> found;
  for (const ObjectId& id : *ids) {
    auto stored = read_object(id, store).and_then(decode<ClusterManifest>);
    if (is_unreadable(stored)) return tl::unexpected(stored.error());
    if (!stored || stored->cluster == cluster)
      found.push_back({slot, stored ? std::move(stored->manifest) : Manifest{}});
  }
  std::ranges::sort(found, std::greater{}, [](const StoredCheckpoint& one) { return one.manifest.height; });
  return found;
}

Expected<Snapshot> read_checkpoint(const StoredCheckpoint& checkpoint, StoreReader& store) {
  if (checkpoint.manifest.pieces.empty()) return failure("its manifest is damaged, or from a later release");
  Snapshot pages;
  for (std::size_t index = 0; index < checkpoint.manifest.pieces.size(); ++index) {
    const auto run = read_object(checkpoint.piece(index), store).and_then(decode<Snapshot>);
    KEELHOLD_TRY(run);
    pages.insert(pages.end(), run->begin(), run->end());
  }
  return pages;
}

}  // namespace keelhold
