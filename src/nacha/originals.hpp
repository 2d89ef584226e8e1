#pragma once

// A NACHA return names its original by a trace number, and those repeat from batch to batch and from file to
// file. So this looks in the member's feed for the payment that has the trace number, the payer, the account
// and the amount.

#include "nacha/parts.hpp"
#include "nacha/session.hpp"

namespace keelhold::nacha {

// By the entry's index, for each of the file's returns whose original the ledger would still take back. The
// feed has `events`. Each return is from the account that got its original.
Outcome<std::map<std::size_t, ReturnPayment>> find_originals(Session& session, const File& file,
                                                             const Parts& parts, SequenceNumber events);

}  // namespace keelhold::nacha
