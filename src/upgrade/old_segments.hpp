#pragma once

#include "format1/disk.hpp"

namespace keelhold {

// The sealed segments of format 1 that some disks hold. The disks outlive this.
class OldSegments {
 public:
  Expected<> add(Files& disk);

  std::set<SegmentNumber> numbers() const;
  // Its entries, from the first disk that has them intact.
  Expected<Bytes> read(const Cluster& cluster, SegmentNumber number, const Digest& root) const;

 private:
  std::multimap<SegmentNumber, Files*> holders_;
};

}  // namespace keelhold
