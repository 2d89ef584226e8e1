#pragma once

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace keelhold {

// How far the journal on a replica's disk has come. Nothing on that disk is destroyed until the cluster's
// journal is proved to begin with those entries. An intruder can write any mark, and gains no more than by a
// fork notice.
struct DiskMark {
  Incarnation incarnation;
  Height height;
  u64 size = 0;
  Digest root{};

  bool operator==(const DiskMark&) const = default;
};

}  // namespace keelhold
