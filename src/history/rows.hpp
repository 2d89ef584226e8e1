#pragma once

// Rows find an entry by a book's id or a member's feed number. They are only hints: every answer is proved by
// the journal's root.

#include <optional>

#include "protocol/stream.hpp"

namespace keelhold {

// The numbers [first, first + count) of a stream are under this child of a node.
struct IndexRow {
  Stream stream;
  u64 first = 0;
  u64 count = 0;
  u16 child = 0;

  auto operator<=>(const IndexRow&) const = default;
  bool has(Stream wanted, u64 number) const {
    return stream == wanted && number >= first && number - first < count;
  }
};

// Sorts the rows, and makes one of those that follow each other under one child.
void join_rows(std::vector<IndexRow>& rows);
// The same for rows that are sorted, as if all were under one child.
std::vector<IndexRow> summarize(std::span<const IndexRow> rows);
// Among sorted rows. Null if none has the number.
const IndexRow* find_row(std::span<const IndexRow> rows, Stream stream, u64 number);

void pack_rows(std::span<const IndexRow> rows, Bytes& out);
// `packed` is untrusted.
std::optional<std::vector<IndexRow>> unpack_rows(ByteView packed, u64 max_rows);

}  // namespace keelhold
