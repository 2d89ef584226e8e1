#include "history/stored_history.hpp"

#include "history/entries.hpp"
#include "history/remnants.hpp"

namespace keelhold {
namespace {

// About 25 KB each.
constexpr std::size_t max_cached_headers = 512;
// A broken checker can add any number. A read tries so many from the current one down, and as many others.
constexpr std::size_t max_copies_tried = 16;
constexpr std::size_t max_sweeps = 4096;
// A branch is a subtree of a chunk with 2^branch_bits entries.
constexpr unsigned branch_bits = 4;

tl::unexpected<Flaw> flaw_from(const ObjectId& id, const Error& error) {
  return tl::unexpected(Flaw{error.unreadable ? Flaw::Kind::unreadable : Flaw::Kind::damaged, id.node,
                             fmt::format("{}: {}", key_prefix(id), error.message)});
}

Expected<const MerkleTree*> tree_of(const ObjectReader& object) {
  if (object.tree() == nullptr) return failure("its header is damaged");
  return object.tree();
}

void prepend(MerklePath& path, const MerklePath& lower) {
  path.insert(path.begin(), lower.begin(), lower.end());
}

}  // namespace

tl::unexpected<Flaw> absent(const ObjectId& id) {
  return tl::unexpected(Flaw{Flaw::Kind::absent, id.node, key_prefix(id) + " is not in the store"});
}

ObjectId object_with_rows(const TreeNode& node) {
  return {node.id.level == 0 ? ObjectKind::segment : ObjectKind::index, node.id, node.root};
}

const StoredCopy* current_copy(std::span<const StoredCopy> copies) {
  const StoredCopy* last = nullptr;
  for (const StoredCopy& copy : copies) {
    if (copy.name.copy > (last != nullptr ? last->name.copy + 1 : 0)) break;
    last = &copy;
  }
  return last;
}

Expected<StoredHistory::Reader> StoredHistory::open(const StoredCopy& copy) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto known = headers_.find(copy); known != headers_.end()) return known->second;
  }
  auto opened = ObjectReader::open(store_, shape_, copy);
  KEELHOLD_TRY(opened);
  const auto reader = std::make_shared<const ObjectReader>(std::move(*opened));
  const std::scoped_lock lock(mutex_);
  // Segments sort before the pages above them, and old ones before new.
  if (headers_.size() >= max_cached_headers) headers_.erase(headers_.begin());
  return headers_[copy] = reader;
}

void StoredHistory::forget(const StoredCopy& copy) {
  const std::scoped_lock lock(mutex_);
  headers_.erase(copy);
}

Stored<> StoredHistory::try_copies(const ObjectId& id, Order order,
                                   const std::function<Expected<>(const ObjectReader&)>& use) {
  std::optional<Error> worst;
  const auto works = [&](const StoredCopy& copy) {
    const Expected<> used = open(copy).and_then([&](const Reader& reader) { return use(*reader); });
    if (used) return true;
    forget(copy);
    if (!worst || used.error().unreadable) worst = used.error();
    return false;
  };
  const StoredCopy first{{id}};
  if (order == Order::first_copy_first && works(first)) return {};
  auto copies = store_.copies(id);
  if (!copies) return flaw_from(id, copies.error());
  if (copies->empty()) return absent(id);
  // The current copy, then the original, on top of which any junk lies, and then the rest from the top down.
  if (const StoredCopy* current = current_copy(*copies)) {
    const auto end = copies->begin() + (current - copies->data()) + 1;
    std::reverse(copies->begin(), end);
    if (current != copies->data()) std::rotate(copies->begin() + 1, end - 1, end);
  }
  if (order == Order::first_copy_first) std::erase(*copies, first);
  const std::span all(*copies);
  const std::size_t likely = tries_every_copy_ ? all.size() : std::min(all.size(), max_copies_tried);
  if (std::ranges::any_of(all.first(likely), works) || sweep(id, all.subspan(likely), works)) return {};
  return flaw_from(id, *worst);
}

bool StoredHistory::sweep(const ObjectId& id, std::span<const StoredCopy> copies,
                          const std::function<bool(const StoredCopy&)>& works) {
  if (copies.empty()) return false;
  std::unique_lock lock(mutex_);
  if (sweeps_.size() >= max_sweeps && !sweeps_.contains(id)) sweeps_.erase(sweeps_.begin());
  std::size_t next = sweeps_[id];
  lock.unlock();
  const std::size_t end = next + std::min(copies.size(), max_copies_tried);
  while (next < end && !works(copies[next % copies.size()])) ++next;
  lock.lock();
  sweeps_[id] = next;
  return next < end;
}

Stored<ObjectReader> StoredHistory::open_current(const ObjectId& id) {
  const auto copies = store_.copies(id);
  if (!copies) return flaw_from(id, copies.error());
  const StoredCopy* current = current_copy(*copies);
  if (current == nullptr) return absent(id);
  auto object = ObjectReader::open(store_, shape_, *current);
  if (!object) return flaw_from(id, object.error());
  return std::move(*object);
}

Stored<RowSummary> StoredHistory::summary(const TreeNode& node) {
  const ObjectId id = object_with_rows(node);
  return open_current(id).and_then([&](const ObjectReader& object) -> Stored<RowSummary> {
    auto found = object.summary();
    if (!found) return flaw_from(id, found.error());
    return std::move(*found);
  });
}

Stored<std::vector<Digest>> StoredHistory::roots(const TreeNode& node, std::vector<Bytes>* remnants) {
  std::vector<Digest> found;
  const auto take = [&](const ObjectReader& object) {
    return tree_of(object).map([&](const MerkleTree* tree) { found = tree->level(0); });
  };
  Stored<> read = try_copies(object_with_rows(node), Order::first_copy_first, take);
  if (!read && node.id.level > 0) {
    const Stored<> page = try_copies({ObjectKind::page, node.id, node.root}, Order::first_copy_first, take);
    if (page || page.error().kind > read.error().kind) read = page;
  }
  if (read) return found;
  if (node.id.level == 0 && read.error().kind == Flaw::Kind::absent) return tl::unexpected(read.error());
  std::vector<Bytes> lists = remnants_of_roots(node);
  std::vector<Remnant> own;
  own.reserve(lists.size());
  for (const Bytes& list : lists) own.push_back({.bytes = list});
  if (auto mended = mend_roots(shape_, node, own)) return std::move(*mended);
  if (remnants != nullptr) *remnants = std::move(lists);
  return tl::unexpected(read.error());
}

StoredHistory::ChunkRun StoredHistory::chunks(const TreeNode& segment, u64 first, u64 count) {
  ChunkRun run{std::vector<Bytes>(count)};
  std::vector<bool> is_proved(count);
  const auto take = [&](const ObjectReader& object) -> Expected<> {
    Expected<> outcome = tree_of(object).map([](const MerkleTree* /*tree*/) {});
    std::vector<Expected<Bytes>> read = object.chunks(first, count);
    for (u64 index = 0; index < count; ++index) {
      Expected<Bytes>& chunk = read[index];
      if (is_proved[index]) continue;
      if (chunk && object.tree() != nullptr) {
        is_proved[index] = chunk_check_ == ChunkCheck::checksum ||
                           root_of_chunk(shape_, *chunk) == object.tree()->leaf(first + index);
        if (!is_proved[index]) chunk = failure("a chunk does not have its root");
      }
      if (chunk) run.chunks[index] = std::move(*chunk);
      if (!chunk && !is_unreadable(outcome)) outcome = tl::unexpected(chunk.error());
    }
    return outcome;
  };
  if (const Stored<> read = try_copies(object_with_rows(segment), Order::first_copy_first, take); !read)
    run.flaw = read.error();
  if (run.flaw && run.flaw->kind != Flaw::Kind::absent && std::ranges::any_of(run.chunks, &Bytes::empty))
    salvage_chunks(segment, first, run);
  return run;
}

Stored<TreeNode> StoredHistory::descend(TreeNode top, NodeId wanted) {
  KEELHOLD_ASSERT(shape_.contains(top.id, wanted));
  while (top.id != wanted) {
    const auto children = roots(top);
    if (!children) return tl::unexpected(children.error());
    const NodeId next = shape_.over(shape_.first_segment(wanted), top.id.level - 1U);
    top = {next, (*children)[shape_.index_in_parent(next)]};
  }
  return top;
}

FoundEntry StoredHistory::OpenChunk::entry(u64 index) const {
  FoundEntry found{first + index, {entries[index].begin(), entries[index].end()}, above};
  prepend(found.path, tree.path(index));
  return found;
}

// A statement takes one entry from each chunk, and hashing the other 255 was half of its cost.
bool StoredHistory::prove(OpenChunk& chunk, const Digest& root, std::optional<Position> only) {
  if (chunk.entries.empty()) return false;
  Digest expected = root;
  const std::optional<Bytes> known = only ? branches_.find(root) : std::nullopt;
  if (known) {
    const auto roots = decode<std::vector<Digest>>(*known).value();
    MerkleTree branches;
    for (const Digest& one : roots) branches.append(one);
    const u64 branch = (*only - chunk.first) >> branch_bits;
    const auto own = std::span(chunk.entries).subspan(branch << branch_bits, 1U << branch_bits);
    chunk.entries = std::vector(own.begin(), own.end());
    chunk.first += branch << branch_bits;
    chunk.above = branches.path(branch);
    expected = branches.leaf(branch);
  }
  for (const Digest& leaf : leaves_of(chunk.entries)) chunk.tree.append(leaf);
  if (chunk.tree.root() != expected) return false;
  if (!known && shape_.fan_bits() > branch_bits) branches_.add(root, encode(chunk.tree.level(branch_bits)));
  return true;
}

Stored<StoredHistory::OpenChunk> StoredHistory::open_chunk(TreeNode top, Order order, const Choice& choose,
                                                           std::optional<Position> only) {
  OpenChunk chunk;
  MerklePath above;
  const auto read_chunk = [&](const ObjectReader& object, u64 index) -> Expected<> {
    std::optional<Bytes> cached = recent_chunks_.find(object.tree()->leaf(index));
    auto bytes = cached ? Expected<Bytes>(std::move(*cached)) : std::move(object.chunks(index, 1).front());
    KEELHOLD_TRY(bytes);
    OpenChunk read{(top.id.number << shape_.segment_bits()) + index * shape_.fan_out(), std::move(*bytes)};
    read.entries = split_entries(read.bytes, shape_.fan_out()).value_or(std::vector<ByteView>());
    if (!prove(read, object.tree()->leaf(index), only)) return failure("a chunk does not have its root");
    if (store_.overlap_width() > 1 && read.entries.size() == shape_.fan_out())
      recent_chunks_.add(object.tree()->leaf(index), read.bytes);
    chunk = std::move(read);
    return {};
  };
  const auto go_down = [&](const ObjectReader& object) -> Expected<> {
    KEELHOLD_TRY(tree_of(object));
    const auto index = choose(object);
    KEELHOLD_TRY(index);
    if (top.id.level == 0) KEELHOLD_TRY(read_chunk(object, *index));
    if (top.id.level > 0) top = {shape_.child(top.id, *index), object.tree()->leaf(*index)};
    prepend(above, object.tree()->path(*index));
    return {};
  };
  while (chunk.first == no_position) {
    if (const Stored<> step = try_copies(object_with_rows(top), order, go_down); !step)
      return tl::unexpected(step.error());
  }
  chunk.above.insert(chunk.above.end(), above.begin(), above.end());
  return chunk;
}

Stored<ObjectContents> StoredHistory::index_contents(NodeId page, std::vector<Digest> children) {
  std::vector<Stored<RowSummary>> read(children.size());
  store_.overlap(read.size(), [&](std::size_t index) {
    read[index] = summary({shape_.child(page, index), children[index]});
  });
  std::vector<RowSummary> summaries;
  for (Stored<RowSummary>& one : read) {
    if (!one) return tl::unexpected(one.error());
    summaries.push_back(std::move(*one));
  }
  ObjectContents contents = page_contents(page, std::move(children));
  derive_rows(contents, summaries);
  return contents;
}

Stored<ObjectName> StoredHistory::check(const ObjectId& id) {
  const auto object = open_current(id);
  if (!object) return tl::unexpected(object.error());
  if (object->tree() == nullptr) return flaw_from(id, {"its header is damaged"});
  Bytes entries;
  Stored<ObjectContents> expected;
  if (id.kind == ObjectKind::index) expected = index_contents(id.node, object->tree()->level(0));
  if (id.kind == ObjectKind::segment) {
    for (const Expected<Bytes>& chunk : object->chunks(0, shape_.chunks())) {
      if (!chunk) return flaw_from(id, chunk.error());
      if (!split_entries(*chunk, shape_.fan_out()))
        return flaw_from(id, {"a chunk is cut in the wrong place"});
      entries.insert(entries.end(), chunk->begin(), chunk->end());
    }
    expected = segment_contents(shape_, id.node.number, entries).value();
    if (expected->id != id) return flaw_from(id, {"its entries do not have its root"});
    derive_rows(shape_, *expected);
  }
  if (!expected) return tl::unexpected(expected.error());
  if (const Expected<> same = object->compare(*expected); !same) return flaw_from(id, same.error());
  return object->copy().name;
}

}  // namespace keelhold
