#pragma once

#include "protocol/journal_entry.hpp"

namespace keelhold {

// An admission's entry holds the whole key: 16 bytes in `reference`, and 8 each in `credit` and `amount`,
// the lowest byte first.
inline void set_admitted_key(JournalEntry& entry, const PublicKey& key) {
  std::copy_n(key.begin(), entry.reference.size(), entry.reference.begin());
  entry.credit = entry.amount = 0;
  for (std::size_t index = 0; index < 8; ++index) {
    entry.credit |= u64{key[16 + index]} << 8 * index;
    entry.amount |= u64{key[24 + index]} << 8 * index;
  }
}

inline PublicKey admitted_key(const JournalEntry& entry) {
  PublicKey key{};
  std::ranges::copy(entry.reference, key.begin());
  for (std::size_t index = 0; index < 8; ++index) {
    key[16 + index] = static_cast<u8>(entry.credit >> 8 * index);
    key[24 + index] = static_cast<u8>(entry.amount >> 8 * index);
  }
  return key;
}

}  // namespace keelhold
