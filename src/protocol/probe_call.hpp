#pragma once

#include "protocol/call.hpp"

namespace keelhold {

// No book has this id, so a call that claims to have read it gets no verdict in any ledger. From version 3
// on it is told `known` if the ledger remembers its key.
inline constexpr TransferId probe_read_to = ~TransferId{0};

inline Call probe_call(BookId book, const KeyDigest& key = {}) {
  return {.book = book, .key = key, .read_to = probe_read_to, .operations = {CancelKey{}}};
}

inline bool is_probe(const Call& call) {
  return call.read_to == probe_read_to;
}

}  // namespace keelhold
