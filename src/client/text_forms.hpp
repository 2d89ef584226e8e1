#pragma once

// References, numbers and times as people, the command line and JSON write them.

#include "client/core/replies.hpp"

namespace keelhold {

// Up to 16 printable ASCII characters, or 32 hexadecimal digits.
std::optional<Reference> parse_reference(std::string_view text);
// In the first of those forms that can hold it.
std::string format_reference(const Reference& reference);

std::optional<ReturnCode> parse_return_code(std::string_view text);
std::optional<AccountState> parse_account_state(std::string_view text);

// "2027-01-04" or "2027-01-04T18:30:00Z", always UTC.
std::optional<Time> parse_time(std::string_view text);
// Rounded down to the second.
std::string format_time(Time time);

// Decimal digits and nothing else.
std::optional<u64> parse_whole_number(std::string_view text);
// Nor a leading zero. An account that has one is another system's, and must not pass for the ledger's.
std::optional<u64> parse_canonical_number(std::string_view text);

}  // namespace keelhold
