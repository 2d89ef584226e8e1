#pragma once

// A recovery that keeps the stores adds the segments that its own entries seal, before anybody knows whether
// its cluster will be used. The next recovery of the same cluster must read the stores as if those were not
// there. A recovery first restates orders, and then leaps.

#include <map>

#include "base/hash.hpp"

namespace keelhold {

// Whether a recovery's leap has sealed that segment. No cluster that serves writes such a one.
bool ends_in_a_leap(ByteView segment);

// A segment that a restated order has sealed could be a serving cluster's. So it is dropped only beside a
// version that no recovery can have written in its place. All of `versions` follow from the same journal.
void drop_restatements(std::map<Digest, Bytes>& versions);

}  // namespace keelhold
