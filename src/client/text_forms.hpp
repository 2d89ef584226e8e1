#pragma once

// References, numbers and times as people, the command line and JSON write them.

#include "client/core/replies.hpp"
#include "protocol/call.hpp"

namespace keelhold {

// Up to 16 printable ASCII characters, or 32 hexadecimal digits.
std::optional<Reference> parse_reference(std::string_view text);
// In the first of those forms that can hold it.
std::string format_reference(const Reference& reference);

std::optional<ReturnCode> parse_return_code(std::string_view text);
std::optional<AccountState> parse_account_state(std::string_view text);
// Nine digits, of which the last checks the others.
std::optional<RoutingNumber> parse_routing(std::string_view text);
std::string format_routing(RoutingNumber routing);

struct NamedRights {
  bool read = true;
  Rights writes;
};
// Some of "read", "pay", "answer" and "accounts", with commas between them.
std::optional<NamedRights> parse_rights(std::string_view text);
std::vector<std::string_view> names_of(const NamedRights& rights);
// Of a key, which can always read.
std::string format_rights(const Rights& rights, std::string_view separator = ",");
// What right_for() gives, in words.
std::string_view right_needed_for(const CallOperation& operation);

// "2027-01-04" or "2027-01-04T18:30:00Z", always UTC.
std::optional<Time> parse_time(std::string_view text);
// Rounded down to the second.
std::string format_time(Time time);

// Decimal digits and nothing else.
std::optional<u64> parse_whole_number(std::string_view text);
// Nor a leading zero. An account that has one is another system's, and must not pass for the ledger's.
std::optional<u64> parse_canonical_number(std::string_view text);

}  // namespace keelhold
