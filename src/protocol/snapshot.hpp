#pragma once

#include "base/bytes.hpp"

namespace keelhold {

// Live state in its canonical encoding, as immutable pages of at most limits::page_bytes. Equal states give
// equal pages. Any thread may read one while execution goes on.
using Snapshot = std::vector<SharedBytes>;

}  // namespace keelhold
