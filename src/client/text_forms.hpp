#pragma once

// References, ids and times as people, the command line and JSON write them.

#include "client/core/replies.hpp"

namespace keelhold {

// Up to 16 printable ASCII characters, or 32 hexadecimal digits.
std::optional<Reference> parse_reference(std::string_view text);
// In the first of those forms that can hold it.
std::string format_reference(const Reference& reference);

// Until an id has its verdict, a copy of the outbox may give it to another payment. So until then it is one
// word with its origin, as "17-8812". A bare id, whose origin is 0 here, means the ledger's entry.
struct TransferName {
  TransferId id = 0;
  Origin origin = 0;
};

std::optional<TransferName> parse_transfer_name(std::string_view text);
std::string name_of(const Transfer& transfer);
// Bare if it has a verdict.
std::string name_of(const TransferReply& reply);

// "2027-01-04" or "2027-01-04T18:30:00Z", always UTC.
std::optional<Time> parse_time(std::string_view text);
// Rounded down to the second.
std::string format_time(Time time);

// Decimal digits and nothing else.
std::optional<u64> parse_whole_number(std::string_view text);

}  // namespace keelhold
