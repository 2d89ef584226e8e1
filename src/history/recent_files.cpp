#include "history/recent_files.hpp"

#include <charconv>

namespace keelhold {
namespace {

constexpr std::string_view dropped_prefix = "dropped-below-";
// A look-up waits for no more of the staged segments than this, however far the disk has fallen behind.
constexpr std::size_t staged_searched = 4;
// 32 MB. Memory must not grow while the vaults are away.
constexpr u64 max_cover_rows = 1'000'000;

// A name needs no write or sync of its own, and is never torn. It ends in a checksum.
std::string dropped_name(SegmentNumber end) {
  const Digest checksum = sha256({encode(end)});
  return fmt::format("{}{}-{}", dropped_prefix, end, to_hex(ByteView(checksum).first(4)));
}

}  // namespace

std::optional<SegmentNumber> dropped_below_in(std::string_view file_name) {
  if (!file_name.starts_with(dropped_prefix)) return std::nullopt;
  SegmentNumber end = 0;
  std::from_chars(file_name.data() + dropped_prefix.size(), file_name.data() + file_name.size(), end);
  return file_name == dropped_name(end) ? std::optional(end) : std::nullopt;
}

void RecentFiles::stage(SealedSegment segment) {
  const TreeNode node{{0, segment.number}, segment.root};
  stage(node, [shape = shape_, segment = std::move(segment)] { return encode_segment(shape, segment); });
}

void RecentFiles::stage(ClosedPage page) {
  const TreeNode node = page.node;
  stage(node, [shape = shape_, page = std::move(page)] { return encode_page(shape, page); });
}

void RecentFiles::stage(const TreeNode& node, std::function<EncodedObject()> encode) {
  auto added = std::make_shared<Staged>();
  added->root = node.root;
  added->encode = std::move(encode);
  const std::scoped_lock lock(mutex_);
  staged_.emplace(node.id, std::move(added));
}

std::shared_ptr<const RecentFiles::Staged> RecentFiles::staged(NodeId node) {
  std::unique_lock lock(mutex_);
  if (!staged_.contains(node)) return nullptr;
  std::shared_ptr<Staged> found = staged_.at(node);
  lock.unlock();
  std::call_once(found->once, [&] {
    found->object = std::exchange(found->encode, nullptr)();
    if (node.level == 0) add_to_cover({{node, found->root}, std::move(found->object.summary)});
  });
  return found;
}

Expected<> RecentFiles::write_staged(NodeId node) {
  const auto found = staged(node);
  if (!found) return {};  // staged twice, and written the first time
  KEELHOLD_TRY(write_atomically(disk_, file_name_of({found->object.id}), found->object.bytes));
  const std::scoped_lock lock(mutex_);
  staged_.erase(node);
  return {};
}

Expected<Bytes> RecentFiles::read(const StoredCopy& copy, u64 offset, std::size_t size) {
  const auto found = staged(copy.name.id.node);
  if (!found || found->object.id != copy.name.id) return FileStore::read(copy, offset, size);
  if (offset + size > found->object.bytes.size()) return failure("it is too short");
  const ByteView part = ByteView(found->object.bytes).subspan(offset, size);
  return Bytes(part.begin(), part.end());
}

void RecentFiles::add_to_cover(Subtree segment) {
  cover_.add(std::move(segment));
  cover_.trim_to(max_cover_rows);
}

std::shared_ptr<const Cover> RecentFiles::cover() {
  std::vector<NodeId> newest;
  std::unique_lock lock(mutex_);
  for (auto one = std::make_reverse_iterator(staged_.lower_bound({1, 0}));
       one != staged_.rend() && newest.size() < staged_searched; ++one) {
    newest.push_back(one->first);
  }
  lock.unlock();
  for (const NodeId node : newest) staged(node);
  return cover_.snapshot();
}

void RecentFiles::record_safe(SegmentNumber below, SegmentNumber recorded) {
  if (disk_.create(dropped_name(below))) std::ignore = disk_.remove(dropped_name(recorded));
}

void RecentFiles::remove(const std::vector<ObjectId>& objects, SegmentNumber all_below) {
  cover_.remove({0, all_below});
  // A file that stays, or comes back after a power cut, is found and removed after the next start.
  for (const ObjectId& id : objects) std::ignore = disk_.remove(file_name_of({id}));
}

}  // namespace keelhold
