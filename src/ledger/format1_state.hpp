#pragma once

// Where every format 3 ledger starts: what format 1 ended with, in an upgrade or after invented history. A
// new cluster starts from the same, with no entries.

#include <functional>

#include "protocol/command_result.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

struct Format1Account {
  Amount balance = 0;
  Position newest_entry = no_position;
  InstitutionId institution = 0;
};

struct Format1Gateway {
  PublicKey key{};
  InstitutionId institution = 0;
  bool revoked = false;
  u64 admissions = 0;
  Format1Book book;  // each id up to its last has a verdict, or is void
};

struct Format1State {
  u64 journal_size = 0;
  u64 next_serial = 1;
  u64 era = 0;
  Time time;             // of the upgrade. Gateways count the life of old keys from it
  u32 institutions = 0;  // of the genesis file's Opening
  u64 accounts = 0;
  // Called twice for each, in order, so that the accounts need not be held once more.
  std::function<Format1Account(AccountId)> account;
  std::vector<Format1Gateway> gateways;
};

// Of the genesis file's Opening. Gateway g has gateway_keys[g].
Format1State opening_state(const Opening& opening, std::span<const PublicKey> gateway_keys);

}  // namespace keelhold
