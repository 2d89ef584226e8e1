#pragma once

// Shortens a piece of a checkpoint for a link. Most bytes of a table equal those of an earlier row, so only
// the others are sent: for each block of 64 bytes, a bit for each that differs from the byte at a fixed
// distance before it, and then those bytes.
//
// zstd would save a little more. But every variant would then run the same large decoder on a hostile peer's
// bytes.

#include <optional>

#include "base/bytes.hpp"

namespace keelhold {

// Nothing if it would be no shorter.
std::optional<Bytes> thin(ByteView plain);

// Nothing if `thinned`, which is untrusted, is malformed or holds more than `max_bytes`.
std::optional<Bytes> unthin(ByteView thinned, std::size_t max_bytes);

}  // namespace keelhold
