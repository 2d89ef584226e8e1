#pragma once

#include "format1/disk.hpp"
#include "history/store.hpp"
#include "ledger/open_pages.hpp"
#include "upgrade/machine.hpp"

namespace keelhold {

// The sealed segments that some disks and stores hold: plain files in format 1, and objects in format 2. None
// is trusted, or changed. The disks outlive this.
class OldSegments {
 public:
  Expected<> add(Files& disk);
  // A store, or else all disks at or below `folder`. There need be none.
  Expected<> add(const std::filesystem::path& folder, OpenFolders& folders);

  // Those on the disks.
  const std::set<SegmentNumber>& numbers() const { return numbers_; }
  // Of every segment that the pages cover.
  Expected<std::vector<Digest>> roots_under(const OpenPages& pages) const;
  // Its entries. In format 2 each chunk may come from another copy.
  Expected<Bytes> read(const Cluster& cluster, SegmentNumber number, const Digest& root) const;

 private:
  using Names = std::map<SegmentNumber, Digest>;

  Expected<> append_roots(TreeShape shape, const TreeNode& node, Names& names,
                          std::vector<Digest>& roots) const;

  std::set<SegmentNumber> numbers_;
  std::multimap<SegmentNumber, Files*> holders_;
  std::vector<std::shared_ptr<StoreReader>> stores_;
};

bool is_store_with_segments(const std::filesystem::path& folder);

}  // namespace keelhold
