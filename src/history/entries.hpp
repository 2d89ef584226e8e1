#pragma once

// All that history knows about entries. It handles them in their own encoding, of either format.

#include "base/merkle.hpp"
#include "history/rows.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/tree_shape.hpp"

namespace keelhold {

// An id, and a number in each of two feeds.
inline constexpr u64 max_rows_of_an_entry = 3;

// What a segment has before compression, if its entries are the shortest. For rates that are set in bytes.
u64 nominal_segment_bytes(TreeShape shape);

// Nothing unless `bytes` is exactly that many entries. It parses only their lengths.
std::optional<std::vector<ByteView>> split_entries(ByteView bytes, u64 count);

std::vector<Digest> leaves_of(std::span<const ByteView> entries);
// Of a power-of-two number of nodes.
Digest root_over(std::vector<Digest> nodes);
// Nothing unless it has a chunk's number of entries.
std::optional<Digest> root_of_chunk(TreeShape shape, ByteView chunk);

// The rest take an entry that does not decode as one that says nothing.
void append_rows(ByteView entry, u16 child, std::vector<IndexRow>& rows);
bool takes_number(ByteView entry, Stream stream, u64 number);
// For an entry that takes numbers of the stream: the first after those.
u64 number_after(ByteView entry, Stream stream);
// The next older entry of the account's statement, or no_position.
Position previous_of(ByteView entry, AccountId account);

}  // namespace keelhold
