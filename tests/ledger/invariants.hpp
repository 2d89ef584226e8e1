#pragma once

#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {

// Keeps its own books from the entries, and fails unless:
//   - money is conserved, no `ok` entry breaks a limit, and each window's nets add up to zero
//   - sequence numbers, ids, serials and back-pointers have no gaps
//   - each result agrees with the entries, and each entry with what was sent
//   - applying the entries, replaying them, and restoring a snapshot all give the ledger's own pages
Expected<> check_invariants(TestLedger& test);

}  // namespace keelhold::fakes
