#pragma once

// A NACHA return names its original by a trace number, and those repeat from batch to batch and from file to
// file. So this looks in the member's feed for the payment that has the trace number, the payer, the account
// and the amount.

#include "nacha/parts.hpp"
#include "nacha/session.hpp"

namespace keelhold::nacha {

struct ReturnsToPay {
  SequenceNumber events = 0;  // in the feed
  Time lost_until;            // see earlier_runs.hpp
  AccountId debit = 0;
  std::function<bool(std::size_t entry)> is_open;
};

// By the entry's index, for each open return whose original the ledger would still take back. It refuses
// rather than guess.
Outcome<std::map<std::size_t, ReturnPayment>> find_originals(Session& session, const File& file,
                                                             const Parts& parts, const ReturnsToPay& returns);

}  // namespace keelhold::nacha
