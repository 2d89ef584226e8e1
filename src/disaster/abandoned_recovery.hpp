#pragma once

#include "disaster/rival_segments.hpp"

namespace keelhold {

// A recovery that keeps the stores adds the segments that its own entries seal, before anybody knows whether
// its cluster will be used. This leaves those out of `found`, the versions of that segment, for the next
// recovery of the same cluster.
NextSegment without_abandoned_recoveries(const Cluster& cluster, SegmentNumber number, NextSegment found);

}  // namespace keelhold
