#include "history/stored_tail.hpp"

#include <algorithm>
#include <map>

#include "history/entries.hpp"
#include "history/stored_checkpoint.hpp"

namespace keelhold {
namespace {

constexpr u8 tail_level = 1;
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

}  // namespace

WriteResult store_tail_part(const TailPart& part, StoreWriter& writer, StoreReader& reader) {
  const Bytes bytes = encode(part);
  return store_and_read_back({ObjectKind::piece, {tail_level, part.end}, sha256({bytes})}, bytes, writer,
                             reader);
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

Expected<StoredTail> stored_tail(const Cluster& cluster, std::span<StoreReader* const> stores, u64 first) {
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
  StoredTail tail{{cluster.id(), first, first}, parts.empty() ? first : parts.back().end};
  TailPart& joined = tail.joined;
  for (const TailPart& part : parts) {
    if (part.first > joined.end || part.end == joined.end) continue;
    const std::vector<ByteView> entries = split_entries(part.entries, part.end - part.first).value();
    for (const ByteView entry : std::span(entries).subspan(joined.end - part.first))
      joined.entries.insert(joined.entries.end(), entry.begin(), entry.end());
    joined.end = part.end;
    joined.journal_root = part.journal_root;
  }
  return tail;
}

}  // namespace keelhold
