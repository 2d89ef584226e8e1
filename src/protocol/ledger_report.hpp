#pragma once

#include <vector>

#include "base/codec.hpp"
#include "protocol/clearing.hpp"

namespace keelhold {

// What a replica tells operators of its ledger. A watcher's key may not read the ledger, so it has no amount,
// and names no member or account.
struct LedgerReport {
  LedgerVersion version = 0;  // 0 while it has no state
  u64 open_window = 0;
  u64 unsettled_windows = 0;  // that are closed
  u64 members = 0;
  u64 suspended_members = 0;
  u64 open_holds = 0;
  // Since this process took up its state.
  std::vector<u64> entries;  // that were not declined, by EntryType
  u64 declines = 0;
  Since<6, bool> is_closed;  // since its recovery
};

}  // namespace keelhold
