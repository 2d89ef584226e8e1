#pragma once

#include "history/file_store.hpp"
#include "history/shared_cover.hpp"
#include "history/store_builder.hpp"

namespace keelhold {

// What a "dropped-below-*" file records, if this is the name of one.
std::optional<SegmentNumber> dropped_below_in(std::string_view file_name);

// The blocking half of RecentSegments: all that its jobs do. Any thread may use it. Unlike a store's, these
// files are replaced and removed.
class RecentFiles final : public FileStore {
 public:
  RecentFiles(TreeShape shape, Files& files) : FileStore(files), shape_(shape), disk_(files), cover_(shape) {}

  // Serves it from memory until write_staged(). These two alone do not block.
  void stage(SealedSegment segment);
  void stage(ClosedPage page);
  Expected<> write_staged(NodeId node);

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override;

  // Lets look-ups find a segment that was on the disk at the start.
  void add_to_cover(Subtree segment);
  // Only the newest segments have their rows in it.
  std::shared_ptr<const Cover> cover();

  // In the name of an empty file. `recorded` is the previous value.
  void record_safe(SegmentNumber below, SegmentNumber recorded);
  void remove(const std::vector<ObjectId>& objects, SegmentNumber all_below);

 private:
  struct Staged {
    Digest root{};
    std::function<EncodedObject()> encode;
    std::once_flag once;
    EncodedObject object;
  };

  void stage(const TreeNode& node, std::function<EncodedObject()> encode);
  // Encoded by whichever job needs it first. Null if the node is not staged.
  std::shared_ptr<const Staged> staged(NodeId node);

  TreeShape shape_;
  Files& disk_;
  SharedCover cover_;
  std::mutex mutex_;
  std::map<NodeId, std::shared_ptr<Staged>> staged_;
};

}  // namespace keelhold
