#include "history/object.hpp"

#include <algorithm>
#include <limits>

#include "history/entries.hpp"
#include "history/packing.hpp"

namespace keelhold {
namespace {

struct Label {
  std::array<u8, 8> magic{'K', 'H', 'O', 'B', 'J', 'E', 'C', 1};
  u8 kind = 0;
  NodeId node;

  bool operator==(const Label&) const = default;
};

// Its kind is a plain byte, so that a damaged header still decodes.
struct Fence {
  u8 kind = std::numeric_limits<u8>::max();  // after every row, for a block that has none
  u32 owner = 0;
  u64 first = 0;

  std::pair<Stream, u64> key() const { return {{static_cast<Stream::Kind>(kind), owner}, first}; }
};

// Several times what a million books and all members need in one part.
constexpr u64 max_rows_in_a_part = 4'000'000;
// No honest part grows by more when it is packed.
constexpr u64 max_part_bytes = 128 * mib;

Label label_of(const ObjectId& id) {
  return {.kind = static_cast<u8>(id.kind), .node = id.node};
}

u64 block_count(TreeShape shape, const ObjectId& id) {
  return id.kind == ObjectKind::page ? 0 : shape.children(id.node.level);
}

u64 part_count(TreeShape shape, const ObjectId& id) {
  if (id.kind == ObjectKind::page) return 0;
  return (id.kind == ObjectKind::segment ? shape.chunks() : 0) + block_count(shape, id) + 1;
}

u64 header_bytes(TreeShape shape, const ObjectId& id) {
  return encoded_size(Label{}) + sizeof(u64) + shape.children(id.node.level) * sizeof(Digest) +
         part_count(shape, id) * sizeof(u32) + block_count(shape, id) * encoded_size(Fence{});
}

std::span<const IndexRow> block_of(std::span<const IndexRow> rows, u64 block, u64 blocks) {
  const u64 size = (rows.size() + blocks - 1) / blocks;
  const u64 first = std::min<u64>(block * size, rows.size());
  return rows.subspan(first, std::min<u64>(size, rows.size() - first));
}

Fence fence_of(std::span<const IndexRow> block) {
  if (block.empty()) return {};
  return {static_cast<u8>(block.front().stream.kind), block.front().stream.owner, block.front().first};
}

u64 nominal_bytes(TreeShape shape, NodeId node) {
  return nominal_segment_bytes(shape) * (shape.end_segment(node) - shape.first_segment(node));
}

// Released formats had only entries of the nominal size, so their objects need no last row.
std::vector<IndexRow> stored_summary(TreeShape shape, const ObjectContents& contents) {
  std::vector<IndexRow> rows = summarize(contents.rows);
  const u64 excess = contents.entry_bytes - nominal_bytes(shape, contents.id.node);
  if (excess != 0) rows.push_back({.first = excess});
  return rows;
}

// Up to `size` bytes, with zeros for bad sectors. It ends where the copy does.
Bytes read_what_is_left(StoreReader& store, const StoredCopy& copy, u64 offset, u64 size) {
  constexpr u64 sector_bytes = 512;
  constexpr u64 max_step = 4 * mib;
  // A bucket has no sectors, and each failure there takes seconds.
  std::size_t failures_left = store.overlap_width() > 1 ? 1 : 128;
  Bytes bytes;
  for (u64 step = max_step; bytes.size() < size && step > 0 && failures_left > 0;) {
    const u64 at = offset + bytes.size();
    const u64 rest_of_sector = sector_bytes - at % sector_bytes;
    step = std::min(step, size - bytes.size());
    const auto read = store.read(copy, at, step);
    if (read) {
      bytes.insert(bytes.end(), read->begin(), read->end());
      step = std::min(2 * step, max_step);
    } else if (is_unreadable(read)) {
      --failures_left;
      if (step <= rest_of_sector) bytes.resize(bytes.size() + step);
      step = step <= rest_of_sector ? sector_bytes : rest_of_sector;
    } else {
      size = bytes.size() + step - 1;
      step /= 2;
    }
  }
  return bytes;
}

// `starts` are those of all parts within `body`, by a header that may be damaged. So may the mark be with
// which a part begins, and either stands in for the other.
std::vector<Bytes> cut_into_chunks(TreeShape shape, const Bytes& body, std::span<const u64> starts) {
  const std::vector<u64> marks = likely_starts_of_packings(body);
  std::vector<Bytes> chunks(shape.chunks());
  u64 start = 0;
  for (std::size_t chunk = 0; chunk < chunks.size() && start < body.size(); ++chunk) {
    u64 end = starts[chunk + 1];
    if (end <= start || !std::ranges::binary_search(marks, end)) {
      const auto mark = std::ranges::upper_bound(marks, start);
      if (mark != marks.end() && std::ranges::count(starts.subspan(chunk + 2), *mark) == 0) end = *mark;
      // The file may be cut off just behind it.
      if (mark == marks.end() && end <= start) end = body.size();
      if (end <= start || (mark != marks.end() && end > *mark)) continue;
    }
    // A hole may begin just behind an intact chunk.
    const ByteView piece = ByteView(body).subspan(start, std::min<u64>(end, body.size()) - start);
    if (const auto size = size_of_first_packing(piece, shape.fan_out() * max_entry_bytes))
      end = start + *size;
    if (end - start <= max_packed_chunk_bytes(shape)) {
      chunks[chunk].assign(body.data() + start, body.data() + std::min<u64>(end, body.size()));
      chunks[chunk].resize(end - start);
    }
    start = end;
  }
  return chunks;
}

}  // namespace

std::optional<ObjectContents> segment_contents(TreeShape shape, SegmentNumber number, ByteView entries,
                                               const MerkleTree* tree) {
  auto split = split_entries(entries, shape.segment_entries());
  if (!split) return std::nullopt;
  ObjectContents contents{.entries = std::move(*split), .entry_bytes = entries.size()};
  if (tree != nullptr) contents.roots = tree->level(shape.fan_bits());
  while (contents.roots.size() < shape.chunks()) {
    const auto chunk =
        std::span(contents.entries).subspan(contents.roots.size() * shape.fan_out(), shape.fan_out());
    contents.roots.push_back(root_over(leaves_of(chunk)));
  }
  contents.id = {ObjectKind::segment, {0, number}, root_over(contents.roots)};
  return contents;
}

void derive_rows(TreeShape shape, ObjectContents& segment) {
  segment.rows.reserve(segment.entries.size());
  for (std::size_t offset = 0; offset < segment.entries.size(); ++offset)
    append_rows(segment.entries[offset], static_cast<u16>(offset >> shape.fan_bits()), segment.rows);
  join_rows(segment.rows);
}

ObjectContents page_contents(NodeId node, std::vector<Digest> children) {
  return {{ObjectKind::page, node, root_over(children)}, std::move(children)};
}

void derive_rows(ObjectContents& page, std::span<const RowSummary> children) {
  KEELHOLD_ASSERT(children.size() == page.roots.size());
  page.id.kind = ObjectKind::index;
  for (std::size_t child = 0; child < children.size(); ++child) {
    page.entry_bytes += children[child].entry_bytes;
    for (const IndexRow& row : children[child].rows)
      page.rows.push_back({row.stream, row.first, row.count, static_cast<u16>(child)});
  }
  join_rows(page.rows);
}

Bytes encode_object(TreeShape shape, const ObjectContents& contents) {
  const u64 blocks = block_count(shape, contents.id);
  Bytes header = encode(label_of(contents.id));
  append_encoded(header, contents.entry_bytes);
  for (const Digest& root : contents.roots) append_encoded(header, root);

  Bytes object(header_bytes(shape, contents.id));
  const auto end_part = [&] { append_encoded(header, static_cast<u32>(object.size())); };
  for (std::size_t first = 0; first < contents.entries.size(); first += shape.fan_out()) {
    pack_records(std::span(contents.entries).subspan(first, shape.fan_out()), object);
    end_part();
  }
  for (u64 block = 0; block < blocks; ++block) {
    pack_rows(block_of(contents.rows, block, blocks), object);
    end_part();
  }
  if (blocks > 0) {
    pack_rows(stored_summary(shape, contents), object);
    end_part();
  }
  for (u64 block = 0; block < blocks; ++block)
    append_encoded(header, fence_of(block_of(contents.rows, block, blocks)));
  KEELHOLD_ASSERT(header.size() == header_bytes(shape, contents.id));
  KEELHOLD_ASSERT(object.size() <= std::numeric_limits<u32>::max());
  std::ranges::copy(header, object.begin());
  return object;
}

u64 max_packed_chunk_bytes(TreeShape shape) {
  return 2 * shape.fan_out() * max_entry_bytes;
}

std::optional<Bytes> unpack_chunk(TreeShape shape, ByteView packed) {
  return unpack_records(packed, shape.fan_out() * max_entry_bytes);
}

Expected<ObjectReader> ObjectReader::open(StoreReader& store, TreeShape shape, const StoredCopy& copy) {
  const auto header = store.read(copy, 0, header_bytes(shape, copy.name.id));
  KEELHOLD_TRY(header);
  return with_header(store, shape, copy, *header);
}

ObjectRemains ObjectReader::salvage(StoreReader& store, TreeShape shape, const StoredCopy& copy) {
  Bytes header = read_what_is_left(store, copy, 0, header_bytes(shape, copy.name.id));
  header.resize(header_bytes(shape, copy.name.id));
  const ObjectReader object = with_header(store, shape, copy, header);
  ObjectRemains remains{object.tree_.level(0)};
  if (copy.name.id.kind != ObjectKind::segment) return remains;
  std::vector<u64> starts;
  starts.reserve(object.ends_.size());
  for (const u64 end : object.ends_) starts.push_back(end - std::min<u64>(end, header.size()));
  u64 size = shape.chunks() * max_packed_chunk_bytes(shape);
  if (std::ranges::is_sorted(object.ends_)) size = std::min(size, starts.back());
  remains.packed_chunks = cut_into_chunks(shape, read_what_is_left(store, copy, header.size(), size), starts);
  return remains;
}

ObjectReader ObjectReader::with_header(StoreReader& store, TreeShape shape, const StoredCopy& copy,
                                       ByteView header) {
  const ObjectId& id = copy.name.id;
  codec::Reader reader(header);
  const auto take = [&]<class T>(T value) {
    KEELHOLD_ASSERT(reader.read(value));
    return value;
  };
  ObjectReader object(store, shape, copy);
  object.has_right_label_ = take(Label{}) == label_of(id);
  object.entry_bytes_ = take(u64{});
  while (object.tree_.size() < shape.children(id.node.level)) object.tree_.append(take(Digest{}));
  object.has_right_roots_ = object.tree_.root() == id.root;
  object.ends_.push_back(static_cast<u32>(header.size()));
  while (object.ends_.size() <= part_count(shape, id)) object.ends_.push_back(take(u32{}));
  while (object.fences_.size() < block_count(shape, id)) object.fences_.push_back(take(Fence{}).key());
  return object;
}

Expected<std::vector<Bytes>> ObjectReader::read_parts(u64 first, u64 count) const {
  const auto ends = std::span(ends_).subspan(first, count + 1);
  const auto is_odd = [](u32 start, u32 end) { return end <= start || end - start > max_part_bytes; };
  if (std::ranges::adjacent_find(ends, is_odd) != ends.end()) return failure("its header is damaged");
  const auto bytes = store_->read(copy_, ends.front(), ends.back() - ends.front());
  KEELHOLD_TRY(bytes);
  std::vector<Bytes> parts;
  parts.reserve(count);
  for (u64 part = 0; part < count; ++part)
    parts.emplace_back(bytes->begin() + (ends[part] - ends.front()),
                       bytes->begin() + (ends[part + 1] - ends.front()));
  return parts;
}

std::vector<Expected<Bytes>> ObjectReader::chunks(u64 first, u64 count) const {
  KEELHOLD_ASSERT(copy_.name.id.kind == ObjectKind::segment && first + count <= shape_.chunks());
  const auto parts = read_parts(first, count);
  if (!parts && count == 1) return {tl::unexpected(parts.error())};
  if (!parts) {
    // One bad sector or offset fails the whole read, and the rest may be the last intact copy.
    auto all = chunks(first, count / 2);
    const bool is_hopeless = std::ranges::all_of(all, is_unreadable<Bytes>) && count > 2 &&
                             is_unreadable(read_parts(first + count - 1, 1));
    if (is_hopeless) all.resize(count, all.front());
    if (!is_hopeless)
      std::ranges::move(chunks(first + count / 2, count - count / 2), std::back_inserter(all));
    return all;
  }
  std::vector<Expected<Bytes>> all;
  for (const Bytes& part : *parts) {
    auto entries = unpack_chunk(shape_, part);
    all.push_back(entries ? Expected<Bytes>(std::move(*entries)) : failure("a chunk is damaged"));
  }
  return all;
}

Expected<std::vector<IndexRow>> ObjectReader::rows_in(ByteView part) const {
  const unsigned height = std::min(shape_.height(copy_.name.id.node.level), 32U);
  auto rows = unpack_rows(part, std::min(max_rows_in_a_part, max_rows_of_an_entry << height) + 1);
  if (!rows) return failure("its rows are damaged");
  return std::move(*rows);
}

Expected<RowSummary> ObjectReader::summary() const {
  KEELHOLD_ASSERT(!fences_.empty());
  if (!has_right_label_ || !has_right_roots_) return failure("its header is damaged");
  auto rows = read_parts(ends_.size() - 2, 1).and_then([&](const auto& parts) { return rows_in(parts[0]); });
  KEELHOLD_TRY(rows);
  u64 entry_bytes = nominal_bytes(shape_, copy_.name.id.node);
  if (!rows->empty() && rows->back().count == 0) {
    entry_bytes += rows->back().first;
    rows->pop_back();
  }
  if (entry_bytes != entry_bytes_) return failure("its header is damaged");
  return RowSummary{std::move(*rows), entry_bytes_};
}

Expected<u64> ObjectReader::child_with(Stream stream, u64 number) const {
  KEELHOLD_ASSERT(!fences_.empty());
  const auto is_passed = [&](const auto& fence) { return fence <= std::pair(stream, number); };
  const auto block =
      static_cast<u64>(std::max<std::ptrdiff_t>(std::ranges::count_if(fences_, is_passed), 1) - 1);
  const auto rows =
      read_parts(first_block() + block, 1).and_then([&](const auto& parts) { return rows_in(parts[0]); });
  KEELHOLD_TRY(rows);
  const IndexRow* row = find_row(*rows, stream, number);
  if (row == nullptr || row->child >= tree_.size()) return failure("its rows lack what its summary has");
  return row->child;
}

Expected<> ObjectReader::compare(const ObjectContents& contents) const {
  if (!has_right_label_ || !has_right_roots_ || entry_bytes_ != contents.entry_bytes)
    return failure("its header is damaged");
  if (fences_.empty()) return {};
  const auto parts = read_parts(first_block(), fences_.size() + 1);
  KEELHOLD_TRY(parts);
  const auto holds = [&](const Bytes& part, std::span<const IndexRow> expected) {
    const auto rows = rows_in(part);
    return rows && std::ranges::equal(*rows, expected);
  };
  for (u64 block = 0; block < fences_.size(); ++block) {
    const auto expected = block_of(contents.rows, block, fences_.size());
    if (fences_[block] != fence_of(expected).key() || !holds((*parts)[block], expected))
      return failure("its rows are wrong");
  }
  if (!holds(parts->back(), stored_summary(shape_, contents))) return failure("its summary is wrong");
  return {};
}

}  // namespace keelhold
