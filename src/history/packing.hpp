#pragma once

// Compresses a list of records without knowing their fields: byte 0 of every record, then byte 1, and so on,
// through zstd. Like fields then lie side by side. See journal/write-once-history.md for the rivals.

#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace keelhold {

// Appends one zstd frame, which has a checksum. Each record has 1 to 65,535 bytes.
void pack_records(std::span<const ByteView> records, Bytes& out);

// The records, back to back. Nothing if `packed`, which is untrusted, is damaged or has more than
// `max_bytes`.
std::optional<Bytes> unpack_records(ByteView packed, std::size_t max_bytes);

// Of the intact packing with which `bytes` begins, if there is one, and more follows it.
std::optional<u64> size_of_first_packing(ByteView bytes, std::size_t max_bytes);

// Where `bytes` has the four with which every packing begins, in rising order.
std::vector<u64> likely_starts_of_packings(ByteView bytes);

}  // namespace keelhold
