#pragma once

// The holes that a restore knows of though it does not read the old segments.

#include <vector>

#include "disaster/in_force.hpp"
#include "disaster/remains.hpp"

namespace keelhold {

// Those below `end` of which no survivor has even the name.
std::vector<Hole> unlisted_segments(const Remains& remains, SegmentNumber end);

// In order, and with none that touches another.
std::vector<Hole> joined(std::vector<Hole> holes, const std::vector<Hole>& more);

}  // namespace keelhold
