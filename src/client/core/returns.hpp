#pragma once

// The ledger keeps no entries, so it takes a return's word for its original's amount, time and accounts.
// These read that original: for the member that returns it, and for whoever is shown the return.

#include <map>

#include "client/core/gateway.hpp"

namespace keelhold {

// Fills in the accounts, and what the ledger takes on trust, from the proved entry at `details.original`. It
// is `not_found` unless that is a settled transfer or capture to this member. `done` runs as Gateway's do.
void complete_return(Gateway& gateway, ReturnPayment payment, Time deadline, OnRead<ReturnPayment> done);

// Whether the return's claims agree with the entry at the position that it names.
bool is_true_return(const Entry& back, const Entry& original);

enum class ReturnDoubt : u8 {
  false_claim,  // the money moved, but it is a plain payment
  unchecked,    // the original could not be read in time, or its signer has used up its budget
};

// By the return's position. One that is not here agrees with its original.
using ReturnDoubts = std::map<Position, ReturnDoubt>;
using OnDoubts = std::function<void(const ReturnDoubts&)>;

// Compares each settled return among these with its original. It never fails, or any member could stop
// another's feed by naming lost history. With no such return, `done` runs before this returns.
// A member whose claims have wasted too much of this gateway's time has its returns left `unchecked` for a
// while. An entry that is given alone is always compared.
void check_returns(Gateway& gateway, std::span<const StatementLine> lines, Time deadline, OnDoubts done);
void check_returns(Gateway& gateway, std::span<const PageEntry> events, Time deadline, OnDoubts done);

}  // namespace keelhold
