#pragma once

// Finds the order of a segment's chunks when no copy has a header that says it.
//
// Each copy lists the roots of its intact chunks in the order of its file, with zeros for what lies between
// them. A hole may hide any number of chunks, so the places in a list are only estimates. But the order is
// right, and roots that stand side by side belong side by side.

#include <functional>
#include <span>
#include <vector>

#include "base/hash.hpp"

namespace keelhold {

// Gives `is_true` each order of `count` roots that agrees with all the lists, the likeliest first, until it
// accepts one or the tries are used up. The lists are untrusted.
bool line_up(std::span<const std::vector<Digest>> lists, std::size_t count, std::size_t tries,
             const std::function<bool(const std::vector<Digest>&)>& is_true);

}  // namespace keelhold
