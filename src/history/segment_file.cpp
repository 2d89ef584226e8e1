#include "history/segment_file.hpp"

#include <charconv>
#include <limits>
#include <numeric>
#include <unordered_map>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::string_view name_prefix = "segment-";
constexpr u64 entry_size = JournalEntry::encoded_bytes;
constexpr u64 fan_out = 32;
constexpr u64 fence_gap = 128;
constexpr u64 disk_block_bytes = 4 * kib;
constexpr u64 fence_size = sizeof(GatewayId) + sizeof(TransferId);
// Sorts the entries that decide no gateway's id after all others.
constexpr GatewayId no_gateway = std::numeric_limits<GatewayId>::max();

struct IdKey {
  GatewayId gateway = 0;
  TransferId id = 0;

  auto operator<=>(const IdKey&) const = default;
};

IdKey key_of(const JournalEntry& entry) {
  return decides_id(entry.kind) ? IdKey{entry.gateway, entry.id} : IdKey{no_gateway, 0};
}

Expected<JournalEntry> entry_at(ByteView entries, u64 offset) {
  return decode<JournalEntry>(entries.subspan(offset * entry_size, entry_size));
}

void derive_checksums(const std::vector<Digest>& leaves, SegmentImage& image) {
  image.derived.resize(leaves.size() * entry_checksum_bytes);
  for (std::size_t index = 0; index < leaves.size(); ++index)
    std::memcpy(&image.derived[index * entry_checksum_bytes], leaves[index].data(), entry_checksum_bytes);
}

// Replaces one level of a full tree by the level above it.
void climb(std::vector<Digest>& nodes) {
  for (std::size_t index = 0; index < nodes.size() / 2; ++index) {
    nodes[index] = merkle_parent(nodes[2 * index], nodes[2 * index + 1]);
  }
  nodes.resize(nodes.size() / 2);
}

void extend_path(MerklePath& path, std::vector<Digest> nodes, u64 index) {
  for (; nodes.size() > 1; index /= 2) {
    path.push_back(nodes[index ^ 1]);
    climb(nodes);
  }
}

void derive_tiers(const SegmentLayout& layout, SegmentImage& image) {
  std::vector<Digest> nodes = leaves_of(*image.entries);
  derive_checksums(nodes, image);
  for (const auto& tier : layout.tiers) {
    while (nodes.size() > tier.nodes) climb(nodes);
    for (const Digest& node : nodes) append_encoded(image.derived, node);
  }
  while (nodes.size() > 1) climb(nodes);
  image.root = nodes[0];
}

struct Row {
  IdKey key;
  TransferId last_id = 0;
  u32 offset = 0;
};

// A gateway's ids nearly always come in order, so a stable radix sort by gateway leaves little to do.
void sort_rows(std::vector<Row>& rows) {
  std::vector<Row> sorted(rows.size());
  for (unsigned shift = 0; shift < 8 * sizeof(GatewayId); shift += 8) {
    const auto digit = [&](const Row& row) { return static_cast<u8>(row.key.gateway >> shift); };
    std::array<u32, 256> next{};
    for (const Row& row : rows) ++next[digit(row)];
    if (next[0] == rows.size()) continue;
    std::exclusive_scan(next.begin(), next.end(), next.begin(), u32{0});
    for (const Row& row : rows) sorted[next[digit(row)]++] = row;
    rows.swap(sorted);
  }
  const auto rank = [](const Row& row) { return std::pair(row.key.id, row.offset); };
  for (auto first = rows.begin(); first != rows.end();) {
    const auto end = std::find_if(first, rows.end(),
                                  [&](const Row& row) { return row.key.gateway != first->key.gateway; });
    if (!std::ranges::is_sorted(first, end, {}, rank)) std::ranges::sort(first, end, {}, rank);
    first = end;
  }
}

Row row_at(ByteView entries, u32 offset) {
  // What does not decode cannot have the agreed root, so any key will do for it.
  const JournalEntry entry = entry_at(entries, offset).value_or(JournalEntry{});
  return {key_of(entry), entry.kind == EntryKind::void_ids ? entry.id + entry.amount - 1 : entry.id, offset};
}

std::vector<Row> sorted_rows(ByteView entries) {
  std::vector<Row> rows;
  rows.reserve(entries.size() / entry_size);
  for (u32 offset = 0; offset < entries.size() / entry_size; ++offset)
    rows.push_back(row_at(entries, offset));
  sort_rows(rows);
  return rows;
}

std::vector<IdSpan> spans_of(const std::vector<Row>& rows) {
  std::vector<IdSpan> spans;
  for (const Row& row : rows) {
    if (row.key.gateway == no_gateway) break;
    if (spans.empty() || spans.back().gateway != row.key.gateway) {
      spans.push_back({row.key.gateway, row.key.id, row.last_id});
    }
    spans.back().highest = std::max(spans.back().highest, row.last_id);
  }
  return spans;
}

void derive_index(const SegmentLayout& layout, SegmentImage& image) {
  const std::vector<Row> rows = sorted_rows(*image.entries);
  image.spans = spans_of(rows);
  for (const Row& row : rows) {
    for (u64 byte = 0; byte < layout.offset_bytes; ++byte) {
      image.derived.push_back(static_cast<u8>(row.offset >> (8 * byte)));
    }
  }
  for (u64 rank = 0; rank < rows.size(); rank += fence_gap) append_encoded(image.derived, rows[rank].key);
  KEELHOLD_ASSERT(layout.entry_bytes() + image.derived.size() == layout.file_bytes);
}

}  // namespace

std::string segment_name(SegmentNumber number) {
  return fmt::format("{}{:010}", name_prefix, number);
}

std::optional<SegmentNumber> segment_number(std::string_view name) {
  if (!name.starts_with(name_prefix)) return std::nullopt;
  SegmentNumber number = 0;
  std::from_chars(name.data() + name_prefix.size(), name.data() + name.size(), number);
  if (name != segment_name(number)) return std::nullopt;
  return number;
}

SegmentLayout::SegmentLayout(const Cluster& cluster)
    : entries(cluster.segment_entries()),
      slice_entries(std::min(entries, limits::entries_per_slice)),
      offset_bytes((cluster.genesis().segment_bits + 7U) / 8),
      order_at(entry_bytes() + entries * entry_checksum_bytes) {
  for (u64 nodes = entries / fan_out; nodes > 1; nodes /= fan_out) {
    tiers.push_back({order_at, nodes});
    order_at += nodes * sizeof(Digest);
  }
  fences_at = order_at + entries * offset_bytes;
  file_bytes = fences_at + (entries + fence_gap - 1) / fence_gap * fence_size;
}

SegmentImage derive_segment(const SegmentLayout& layout, SharedBytes entries) {
  KEELHOLD_ASSERT(entries->size() == layout.entry_bytes());
  SegmentImage image{.entries = std::move(entries)};
  derive_tiers(layout, image);
  derive_index(layout, image);
  return image;
}

SegmentImage derive_segment(const SegmentLayout& layout, const SealedSegment& segment) {
  if (!segment.tree) return derive_segment(layout, segment.entries);
  SegmentImage image{.entries = segment.entries, .root = segment.tree->root()};
  derive_checksums(segment.tree->level(0), image);
  for (const auto& tier : layout.tiers) {
    const auto height = static_cast<std::size_t>(std::countr_zero(layout.entries / tier.nodes));
    for (const Digest& node : segment.tree->level(height)) append_encoded(image.derived, node);
  }
  derive_index(layout, image);
  return image;
}

std::vector<IdSpan> id_spans_of(ByteView entries) {
  std::unordered_map<GatewayId, IdSpan> by_gateway;
  for (u32 offset = 0; offset < entries.size() / entry_size; ++offset) {
    const auto [key, last_id, place] = row_at(entries, offset);
    if (key.gateway == no_gateway) continue;
    IdSpan& span = by_gateway.try_emplace(key.gateway, IdSpan{key.gateway, key.id, last_id}).first->second;
    span.lowest = std::min(span.lowest, key.id);
    span.highest = std::max(span.highest, last_id);
  }
  std::vector<IdSpan> spans;
  spans.reserve(by_gateway.size());
  for (const auto& [gateway, span] : by_gateway) spans.push_back(span);
  std::ranges::sort(spans, {}, &IdSpan::gateway);
  return spans;
}

Expected<> write_segment(Files& files, SegmentNumber number, const SegmentImage& image) {
  const std::string name = segment_name(number);
  auto file = files.create(name + std::string(partial_suffix));
  KEELHOLD_TRY(file);
  KEELHOLD_TRY((*file)->write(0, *image.entries));
  KEELHOLD_TRY((*file)->write(image.entries->size(), image.derived));
  return publish(files, **file, name);
}

Expected<> write_segment(const Cluster& cluster, Files& files, const SealedSegment& segment) {
  const SegmentImage image = derive_segment(SegmentLayout(cluster), segment);
  if (image.root != segment.root) return failure("segment {} does not have its root", segment.number);
  return write_segment(files, segment.number, image);
}

std::vector<Digest> leaves_of(ByteView entries) {
  std::vector<Digest> leaves(entries.size() / entry_size);
  for (std::size_t index = 0; index < leaves.size(); ++index) {
    leaves[index] = leaf_of(entries.subspan(index * entry_size, entry_size));
  }
  return leaves;
}

Digest root_of_entries(ByteView entries) {
  std::vector<Digest> nodes = leaves_of(entries);
  KEELHOLD_ASSERT(std::has_single_bit(nodes.size()));
  while (nodes.size() > 1) climb(nodes);
  return nodes[0];
}

SegmentReader::SegmentReader(const SegmentLayout& layout, SegmentNumber number, std::shared_ptr<File> file)
    : layout_(layout), number_(number), file_(std::move(file)) {}

SegmentReader::SegmentReader(const SegmentLayout& layout, SegmentNumber number,
                             std::shared_ptr<const SegmentImage> image)
    : layout_(layout), number_(number), image_(std::move(image)) {}

Expected<Bytes> SegmentReader::read(u64 at, u64 size) const {
  if (file_) return file_->read(at, size);
  const ByteView bytes = at < layout_.entry_bytes()
                             ? ByteView(*image_->entries).subspan(at, size)
                             : ByteView(image_->derived).subspan(at - layout_.entry_bytes(), size);
  return Bytes(bytes.begin(), bytes.end());
}

// One bad sector fails a whole read, so what lies around it is read a block at a time.
Bytes SegmentReader::read_what_is_left(u64 at, u64 size) const {
  if (auto whole = read(at, size)) return std::move(*whole);
  Bytes bytes(size);
  const u64 end = std::min(at + size, file_->size().value_or(at + size));
  for (u64 next = at; next < end;) {
    const u64 length = std::min(end - next, disk_block_bytes - next % disk_block_bytes);
    if (const auto block = read(next, length)) std::ranges::copy(*block, &bytes[next - at]);
    next += length;
  }
  return bytes;
}

Expected<JournalEntry> SegmentReader::entry(u64 offset) const {
  if (offset >= layout_.entries) return failure("the index of segment {} is damaged", number_);
  return read(offset * entry_size, entry_size).and_then(decode<JournalEntry>);
}

Expected<ProvenEntry> SegmentReader::prove(u64 offset) const {
  KEELHOLD_ASSERT(offset < layout_.entries);
  const u64 run = std::min(fan_out, layout_.entries);
  const auto entries = read(offset / run * run * entry_size, run * entry_size);
  KEELHOLD_TRY(entries);
  const auto found = entry_at(*entries, offset % run);
  KEELHOLD_TRY(found);

  ProvenEntry proven{number_ * layout_.entries + offset, *found, {}};
  extend_path(proven.path, leaves_of(*entries), offset % run);
  u64 index = offset;
  for (const auto& tier : layout_.tiers) {
    index /= fan_out;
    const u64 width = std::min(fan_out, tier.nodes);
    const auto bytes = read(tier.at + index / width * width * sizeof(Digest), width * sizeof(Digest));
    KEELHOLD_TRY(bytes);
    std::vector<Digest> nodes(width);
    std::memcpy(nodes.data(), bytes->data(), bytes->size());
    extend_path(proven.path, std::move(nodes), index % width);
  }
  return proven;
}

// Void ranges overlap no verdict, so only the last key at or below the wanted one can decide it.
Expected<std::optional<u64>> SegmentReader::find(const VerdictOn& wanted) const {
  const IdKey key{wanted.gateway, wanted.id};
  const auto fences = read(layout_.fences_at, layout_.file_bytes - layout_.fences_at);
  KEELHOLD_TRY(fences);
  u64 passed = 0;
  while (passed * fence_size < fences->size() &&
         *decode<IdKey>(ByteView(*fences).subspan(passed * fence_size, fence_size)) <= key) {
    ++passed;
  }
  if (passed == 0) return std::nullopt;

  u64 high = std::min(fence_gap, layout_.entries);
  const auto order =
      read(layout_.order_at + (passed - 1) * fence_gap * layout_.offset_bytes, high * layout_.offset_bytes);
  KEELHOLD_TRY(order);
  for (u64 low = 0; low < high;) {
    const u64 middle = (low + high) / 2;
    u64 offset = 0;
    std::memcpy(&offset, &(*order)[middle * layout_.offset_bytes], layout_.offset_bytes);
    const auto candidate = entry(offset);
    KEELHOLD_TRY(candidate);
    if (candidate->decides(wanted.gateway, wanted.id)) return offset;
    if (key_of(*candidate) < key) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return std::nullopt;
}

Expected<Slice> SegmentReader::slice(u32 index) const {
  if (index >= layout_.slices()) return failure("a segment has no slice {}", index);
  auto entries = read(index * layout_.slice_bytes(), layout_.slice_bytes());
  KEELHOLD_TRY(entries);
  const auto first = prove(index * layout_.slice_entries);
  KEELHOLD_TRY(first);
  return Slice{.index = index,
               .entries = std::make_shared<const Bytes>(std::move(*entries)),
               .path = {first->path.begin() + std::countr_zero(layout_.slice_entries), first->path.end()}};
}

Slice SegmentReader::slice_as_is(u32 index) const {
  KEELHOLD_ASSERT(index < layout_.slices());
  const u64 checksum_bytes = layout_.slice_entries * entry_checksum_bytes;
  return {.index = index,
          .entries = std::make_shared<const Bytes>(
              read_what_is_left(index * layout_.slice_bytes(), layout_.slice_bytes())),
          .checksums = read_what_is_left(layout_.entry_bytes() + index * checksum_bytes, checksum_bytes)};
}

}  // namespace keelhold
