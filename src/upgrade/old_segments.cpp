#include "upgrade/old_segments.hpp"

#include <deque>

#include "history/file_store.hpp"
#include "history/gathering.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {
namespace {

// Each counts as a seat.
struct AllStores {
  AllStores(TreeShape shape, const std::vector<std::shared_ptr<StoreReader>>& readers) {
    for (const auto& reader : readers)
      at_hand.push_back({static_cast<Seat>(at_hand.size()), &histories.emplace_back(shape, *reader)});
  }

  std::deque<StoredHistory> histories;
  std::vector<StoreAtHand> at_hand;
};

}  // namespace

bool is_store_with_segments(const std::filesystem::path& folder) {
  return std::filesystem::is_directory(folder / name_of(ObjectKind::segment));
}

Expected<> OldSegments::add(Files& disk) {
  const auto listing = format1::list_disk(disk);
  KEELHOLD_TRY(listing);
  for (const SegmentNumber number : listing->segments) holders_.emplace(number, &disk);
  numbers_.insert(listing->segments.begin(), listing->segments.end());
  stores_.push_back(std::make_shared<FileStore>(disk));
  return stores_.back()->list(ObjectKind::segment, 0, [&](const ObjectId& id) {
    numbers_.insert(id.node.number);
    return true;
  });
}

Expected<> OldSegments::add(const std::filesystem::path& folder, OpenFolders& folders) {
  // Stores come before disks, since no intruder could choose their objects' names.
  if (is_store_with_segments(folder)) {
    stores_.insert(stores_.begin(), directory_reader(folder));
    return {};
  }
  const auto disks = folders.disks_under(folder);
  KEELHOLD_TRY(disks);
  for (Files* disk : *disks) KEELHOLD_TRY(add(*disk));
  return {};
}

Expected<std::vector<Digest>> OldSegments::roots_under(const OpenPages& pages) const {
  Names names;
  std::vector<Digest> roots;
  for (const TreeNode& node : pages.nodes()) KEELHOLD_TRY(append_roots(pages.shape(), node, names, roots));
  return roots;
}

Expected<> OldSegments::append_roots(TreeShape shape, const TreeNode& node, Names& names,
                                     std::vector<Digest>& roots) const {
  if (node.id.level == 0) {
    roots.push_back(node.root);
    return {};
  }
  if (const auto children = gather_roots(node, AllStores(shape, stores_).at_hand)) {
    for (u64 index = 0; index < children->size(); ++index)
      KEELHOLD_TRY(append_roots(shape, {shape.child(node.id, index), (*children)[index]}, names, roots));
    return {};
  }
  // The page is lost, but each segment has its root in its name.
  if (names.empty()) {
    for (const auto& store : stores_) {
      KEELHOLD_TRY(store->list(ObjectKind::segment, 0, [&](const ObjectId& id) {
        names.emplace(id.node.number, id.root);
        return true;
      }));
    }
  }
  MerkleTree tree;
  for (SegmentNumber number = shape.first_segment(node.id); number < shape.end_segment(node.id); ++number)
    tree.append(roots.emplace_back(names[number]));
  if (tree.root() == node.root) return {};
  return failure("no disk or store here has {} intact, or all its segments", to_string(node.id));
}

Expected<Bytes> OldSegments::read(const Cluster& cluster, SegmentNumber number, const Digest& root) const {
  for (auto [next, end] = holders_.equal_range(number); next != end; ++next) {
    if (auto entries = format1::read_segment(cluster, *next->second, number, root)) return entries;
  }
  if (auto entries = gather_entries({{0, number}, root}, AllStores(TreeShape(cluster), stores_).at_hand))
    return std::move(*entries);
  return failure("no disk or store here has {} intact", format1::segment_name(number));
}

}  // namespace keelhold
