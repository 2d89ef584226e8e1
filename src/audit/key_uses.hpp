#pragma once

#include "protocol/key_digest.hpp"

namespace keelhold {

// Finds calls that share a key. It sorts them in bulk, since a gateway chooses its digests and could make
// them collide in a hash table. Plain data, so that it can be stored.
struct KeyUses {
  struct Use {
    KeyDigest key{};
    BookId book = 0;
    u64 call = 0;  // counted over all books
    Position position = 0;
  };

  u64 ring = 0;  // how many calls the ledger remembers
  u64 span = 0;  // how far apart two calls may be, and still be compared; no less than `ring`
  u64 calls = 0;
  u64 compared = 0;  // of those
  std::vector<Use> uses;
  // The ledger executes these if a gateway claims, wrongly, that the journal lacks the key.
  u64 repeats = 0;
  Position first_repeat = no_position;

  // Either may fail, once a call has repeated a key that the ledger remembered.
  Expected<> add(BookId book, const KeyDigest& key, Position position);
  Expected<> compare();
};

}  // namespace keelhold
