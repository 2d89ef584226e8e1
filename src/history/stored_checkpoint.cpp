#include "history/stored_checkpoint.hpp"

#include <atomic>
#include <map>
#include <set>

#include "storage/checkpoint_file.hpp"
#include "storage/compression.hpp"

namespace keelhold {
namespace {

// Part of the pieces' names.
constexpr u64 numbers_per_slot = 1 << 20;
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

Expected<Bytes> read_copy(const StoredCopy& copy, StoreReader& store, u64 max_plain_bytes) {
  const auto label = store.read(copy, 0, encoded_size(Label{})).and_then(decode<Label>);
  KEELHOLD_TRY(label);
  if (label->magic != Label{}.magic || label->packed_bytes > max_plain_bytes) return failure("it is damaged");
  const auto packed = store.read(copy, encoded_size(Label{}), label->packed_bytes);
  KEELHOLD_TRY(packed);
  auto plain = decompress(*packed, max_plain_bytes);
  if (!plain || sha256({*plain}) != copy.name.id.root) return failure("it is damaged");
  return std::move(*plain);
}

// Nothing if it is damaged.
Expected<std::optional<ClusterManifest>> read_manifest(const ObjectId& id, StoreReader& store) {
  auto stored = read_piece(id, store).and_then(decode<ClusterManifest>);
  if (is_unreadable(stored)) return tl::unexpected(stored.error());
  return stored ? std::optional(std::move(*stored)) : std::nullopt;
}

// The earliest slot first.
Expected<std::vector<RankedCheckpoint>> checkpoints_in(StoreReader& store) {
  std::map<u64, std::set<ObjectId>> slots;
  KEELHOLD_TRY(store.list(ObjectKind::checkpoint, 0, [&](const ObjectId& id) {
    std::set<ObjectId>& ids = slots[id.node.number];
    ids.insert(id);
    if (ids.size() > max_tried) ids.erase(std::prev(ids.end()));
    return true;
  }));
  std::vector<RankedCheckpoint> found;
  for (const auto& [slot, ids] : slots) {
    for (const ObjectId& id : ids) found.push_back({&store, id});
  }
  std::vector<Expected<>> outcomes(found.size());
  std::atomic<bool> has_failed = false;
  store.overlap(found.size(), [&](std::size_t index) {
    if (has_failed) return;
    outcomes[index] = read_manifest(found[index].id, store).map([&](const auto& stored) {
      if (!stored) return;
      found[index].cluster = stored->cluster;
      found[index].height = stored->manifest.height;
    });
    if (!outcomes[index]) has_failed = true;
  });
  for (const Expected<>& outcome : outcomes) KEELHOLD_TRY(outcome);
  return found;
}

// Nothing but their dates is left to go by.
void place_damaged(std::span<RankedCheckpoint> by_slot) {
  u64 slot = 0;
  Height highest;
  Height highest_before;
  for (RankedCheckpoint& one : by_slot) {
    if (std::exchange(slot, one.id.node.number) != one.id.node.number) highest_before = highest;
    if (!one.cluster) one.height = highest_before;
    highest = std::max(highest, one.height);
  }
}

}  // namespace

ObjectId StoredCheckpoint::piece(std::size_t index) const {
  static_assert(most_pieces <= numbers_per_slot);
  return {ObjectKind::piece, {0, slot * numbers_per_slot + index}, manifest.pieces.at(index)};
}

std::pair<ObjectId, Bytes> manifest_object(const Cluster& cluster, const StoredCheckpoint& checkpoint) {
  const Bytes bytes = encode(ClusterManifest{cluster.id(), checkpoint.manifest});
  return {{ObjectKind::checkpoint, {0, checkpoint.slot}, sha256({bytes})}, bytes};
}

WriteResult store_manifest(const Cluster& cluster, const StoredCheckpoint& checkpoint, StoreWriter& store) {
  const auto [id, bytes] = manifest_object(cluster, checkpoint);
  return store_piece(id, bytes, store);
}

WriteResult store_piece(const ObjectId& id, ByteView bytes, StoreWriter& store, u32 copy) {
  Bytes packed;
  compress(bytes, packed);
  Bytes object = encode(Label{.packed_bytes = static_cast<u32>(packed.size())});
  object.insert(object.end(), packed.begin(), packed.end());
  return store.create({id, copy}, object);
}

WriteResult store_and_read_back(const ObjectId& id, ByteView bytes, StoreWriter& writer,
                                StoreReader& reader) {
  constexpr u32 max_attempts = 3;
  for (u32 copy = 0, failures = 0;;) {
    WriteResult written = store_piece(id, bytes, writer, copy);
    if (!written.is_stored()) return written;
    const auto read = read_piece(id, reader, std::max<u64>(bytes.size(), max_stored_piece_bytes));
    if (read) return written;
    const bool is_damaged = written.status == WriteResult::Status::exists && !is_unreadable(read);
    if (is_damaged ? ++copy == max_tried : ++failures == max_attempts)
      return {WriteResult::Status::failed, read.error().message};
  }
}

Expected<Bytes> read_piece(const ObjectId& id, StoreReader& store, u64 max_bytes) {
  auto copies = store.copies(id);
  KEELHOLD_TRY(copies);
  copies->resize(std::min(copies->size(), max_tried));
  Error worst{"it is not in the store"};
  for (const StoredCopy& copy : *copies) {
    auto plain = read_copy(copy, store, max_bytes);
    if (plain) return plain;
    if (!worst.unreadable) worst = plain.error();
  }
  return in_context(key_prefix(id), worst);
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
    auto read = read_manifest(id, store);
    KEELHOLD_TRY(read);
    if (std::optional<ClusterManifest>& stored = *read; !stored || stored->cluster == cluster)
      found.push_back({slot, stored ? std::move(stored->manifest) : Manifest{}});
  }
  std::ranges::sort(found, std::greater{}, [](const StoredCheckpoint& one) { return one.manifest.height; });
  return found;
}

Expected<StoredCheckpoint> RankedCheckpoint::load() const {
  return read_manifest(id, *store).map([&](std::optional<ClusterManifest> stored) {
    return StoredCheckpoint{id.node.number, stored ? std::move(stored->manifest) : Manifest{}};
  });
}

Expected<Snapshot> RankedCheckpoint::read() const {
  return load().and_then([&](const StoredCheckpoint& whole) { return read_checkpoint(whole, *store); });
}

Expected<std::vector<RankedCheckpoint>> rank_checkpoints(const std::optional<Digest>& cluster,
                                                         std::span<StoreReader* const> stores) {
  std::vector<RankedCheckpoint> all;
  for (StoreReader* store : stores) {
    auto found = checkpoints_in(*store);
    KEELHOLD_TRY(found);
    std::erase_if(*found, [&](const auto& one) { return cluster && one.cluster && one.cluster != cluster; });
    place_damaged(*found);
    all.insert(all.end(), found->begin(), found->end());
  }
  std::ranges::sort(all, std::greater{}, [](const auto& one) { return std::pair(one.rank(), one.id); });
  return all;
}

Expected<Snapshot> read_checkpoint(const StoredCheckpoint& checkpoint, StoreReader& store) {
  if (checkpoint.manifest.pieces.empty()) return failure("its manifest is damaged, or from a later release");
  Snapshot pages;
  for (std::size_t index = 0; index < checkpoint.manifest.pieces.size(); ++index) {
    const auto run = read_piece(checkpoint.piece(index), store).and_then(decode<Snapshot>);
    KEELHOLD_TRY(run);
    pages.insert(pages.end(), run->begin(), run->end());
  }
  return pages;
}

}  // namespace keelhold
