#include "history/stored_tail.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "history/entries.hpp"
#include "history/stored_checkpoint.hpp"

namespace keelhold {
namespace {

// The largest segment has 256 MiB of entries.
constexpr u64 max_part_bytes = 257 * mib;
// Of one end. A broken checker can add any number.
constexpr std::size_t max_rivals = 16;

// Those of one folder that end in (after, through], the furthest first.
Expected<std::vector<ObjectId>> parts_in(StoreReader& store, u64 folder, u64 after, u64 through) {
  auto ids = store.list_folder(ObjectKind::piece, tail_level, folder);
  KEELHOLD_TRY(ids);
  std::ranges::sort(*ids, std::greater{});
  ids->erase(std::unique(ids->begin(), ids->end()), ids->end());
  std::map<u64, std::size_t> seen;
  std::erase_if(*ids, [&](const ObjectId& id) {
    return id.node.number <= after || id.node.number > through || ++seen[id.node.number] > max_rivals;
  });
  return ids;
}

// Nothing if it is damaged.
Expected<std::optional<TailPart>> read_part(const ObjectId& id, StoreReader& store) {
  auto part = read_piece(id, store, max_part_bytes).and_then(decode<TailPart>);
  if (is_unreadable(part)) return tl::unexpected(part.error());
  const bool is_intact = part && part->end == id.node.number && part->first < part->end &&
                         part->end - part->first <= part->entries.size() &&
                         split_entries(part->entries, part->end - part->first);
  return is_intact ? std::optional(std::move(*part)) : std::nullopt;
}

Expected<std::vector<TailPart>> intact_parts_in(StoreReader& store, u64 folder, u64 after, u64 through) {
  const auto ids = parts_in(store, folder, after, through);
  KEELHOLD_TRY(ids);
  std::vector<TailPart> parts;
  for (const ObjectId& id : *ids) {
    auto part = read_part(id, store);
    KEELHOLD_TRY(part);
    if (*part) parts.push_back(std::move(**part));
  }
  return parts;
}

// `after`, if no part shows more.
Expected<u64> reach_in(const Cluster& cluster, StoreReader& store, u64 after) {
  std::set<u64, std::greater<>> folders;
  KEELHOLD_TRY(store.list(ObjectKind::piece, tail_level, [&](const ObjectId& id) {
    if (id.node.number > after) folders.insert(id.node.number / numbers_per_folder);
    return true;
  }));
  for (const u64 folder : folders) {
    const auto ids = parts_in(store, folder, after, ~u64{0});
    KEELHOLD_TRY(ids);
    for (const ObjectId& id : *ids) {
      const auto part = read_part(id, store);
      KEELHOLD_TRY(part);
      if (!*part || (*part)->cluster == cluster.id()) return id.node.number;
    }
  }
  return after;
}

ObjectId id_of(const TailPart& part, ByteView encoded) {
  return {ObjectKind::piece, {tail_level, part.end}, sha256({encoded})};
}

// `parts` are sorted by their ends.
Expected<TailPart> join(const Cluster& cluster, const std::vector<TailPart>& parts, u64 first) {
  TailPart joined{cluster.id(), first, first};
  std::vector<std::pair<ByteView, const TailPart*>> taken;
  for (const TailPart& part : parts) {
    if (part.first > joined.end) continue;
    const std::vector<ByteView> entries = split_entries(part.entries, part.end - part.first).value();
    for (u64 index = std::max(first, part.first); index < part.end; ++index) {
      if (index >= joined.end) taken.emplace_back(entries[index - part.first], &part);
      const auto& [entry, source] = taken[index - first];
      if (std::ranges::equal(entry, entries[index - part.first])) continue;
      return failure(
          "{}* and {}* differ on entry {}: trust another seat, or restore from a copy without the false one",
          key_prefix(id_of(*source, encode(*source))), key_prefix(id_of(part, encode(part))), index);
    }
    if (std::exchange(joined.end, part.end) < part.end) joined.journal_root = part.journal_root;
  }
  for (const auto& [entry, source] : taken)
    joined.entries.insert(joined.entries.end(), entry.begin(), entry.end());
  return joined;
}

}  // namespace

WriteResult store_tail_part(const TailPart& part, StoreWriter& writer, StoreReader& reader) {
  const Bytes bytes = encode(part);
  return store_and_read_back(id_of(part, bytes), bytes, writer, reader);
}

Expected<std::optional<TailPart>> last_tail_part(StoreReader& store, u64 after, u64 through,
                                                 const std::function<bool(const TailPart&)>& is_wanted) {
  if (through <= after) return std::nullopt;
  for (u64 folder = through / numbers_per_folder + 1; folder-- > after / numbers_per_folder;) {
    const auto ids = parts_in(store, folder, after, through);
    KEELHOLD_TRY(ids);
    for (const ObjectId& id : *ids) {
      auto part = read_part(id, store);
      if (!part || (*part && is_wanted(**part))) return part;
    }
  }
  return std::nullopt;
}

Expected<u64> tail_reach(const Cluster& cluster, std::span<StoreReader* const> stores, u64 after) {
  Expected<u64> reach = after;
  for (StoreReader* store : stores) {
    reach = reach_in(cluster, *store, *reach);
    KEELHOLD_TRY(reach);
  }
  return reach;
}

Expected<StoredTail> stored_tail(const Cluster& cluster, std::span<StoreReader* const> stores, u64 first) {
  // First, since a store in use may get another part meanwhile.
  const auto reach = tail_reach(cluster, stores, first);
  KEELHOLD_TRY(reach);
  const u64 through = first | (cluster.segment_entries() - 1);
  const u64 first_folder = first / numbers_per_folder;
  std::vector<TailPart> parts;
  for (StoreReader* store : stores) {
    std::vector<Expected<std::vector<TailPart>>> folders(through / numbers_per_folder + 1 - first_folder);
    store->overlap(folders.size(), [&](std::size_t index) {
      folders[index] = intact_parts_in(*store, first_folder + index, first, through);
    });
    for (auto& folder : folders) {
      KEELHOLD_TRY(folder);
      std::ranges::move(*folder, std::back_inserter(parts));
    }
  }
  std::erase_if(parts, [&](const TailPart& part) { return part.cluster != cluster.id(); });
  std::ranges::sort(parts, {},
                    [](const TailPart& part) { return std::tie(part.end, part.first, part.journal_root); });
  return join(cluster, parts, first).map([&](TailPart&& joined) {
    return StoredTail{std::move(joined), *reach};
  });
}

}  // namespace keelhold
