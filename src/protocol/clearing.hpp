#pragma once

// The terms of clearing that calls, entries and results share.

#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace keelhold {

using Reference = std::array<u8, 16>;
using Nonce = std::array<u8, 16>;

using MemberId = InstitutionId;
// A book is one space of idempotency keys and ids. It has a gateway's number, and any gateway of the same
// member may pay in it.
using BookId = GatewayId;
using SequenceNumber = u64;  // of an entry in one member's feed, from 1
using WindowNumber = u64;    // of a settlement window, from 1

// The rules that the replicated state follows. Operators raise it once every seat can run the next.
using LedgerVersion = u16;
inline constexpr LedgerVersion first_ledger_version = 2;
inline constexpr LedgerVersion newest_ledger_version = 4;

// Each of these affects the state, so it is part of the format.
namespace limits {
inline constexpr std::size_t operations_per_call = 1000;
inline constexpr u64 accounts_per_operation = 1000;
inline constexpr std::size_t end_to_end_id_characters = 35;
inline constexpr std::size_t remittance_characters = 140;
inline constexpr std::chrono::seconds max_hold_timeout = std::chrono::days{30};
inline constexpr std::chrono::seconds return_period = std::chrono::days{30};
// More than a member's first quota, so that one member's holds defer nobody's commands.
inline constexpr std::size_t expiries_per_block = 16'384;
inline constexpr std::size_t members = 65'536;
inline constexpr u64 unsettled_windows = 32;
inline constexpr u64 remembered_calls = u64{1} << 18;
inline constexpr u64 default_quota = 10'000;
}  // namespace limits

enum class AccountState : u8 { active, debits_blocked, frozen, closed };
constexpr AccountState highest(AccountState /*state*/) {
  return AccountState::closed;
}

std::string_view to_string(AccountState state);

// A sum of amounts, or a difference of two sums, as the codec can hold it. The same money can be paid again
// and again, so 64 bits would overflow.
struct Sum {
  u64 low = 0;
  std::int64_t high = 0;

  bool operator==(const Sum&) const = default;

  constexpr __int128 value() const { return static_cast<__int128>(high) << 64 | low; }
  // Wraps around, which takes 2^64 payments of all the money.
  constexpr Sum& operator+=(__int128 change) {
    const auto bits = static_cast<unsigned __int128>(value()) + static_cast<unsigned __int128>(change);
    return *this = {static_cast<u64>(bits), static_cast<std::int64_t>(bits >> 64)};
  }
};

// What one member did in one window. Payments within the member are left out.
struct WindowTotals {
  u64 paid_count = 0;
  Sum paid;
  u64 received_count = 0;
  Sum received;
  Sum funded;
  Sum defunded;

  bool operator==(const WindowTotals&) const = default;

  __int128 net() const { return received.value() - paid.value(); }
};

struct MemberLimits {
  std::optional<Amount> net_debit_cap;
  u64 max_accounts = limits::default_quota;  // that it opens itself, closed ones included
  u64 max_holds = limits::default_quota;     // open, as the payer
  u64 max_returns = limits::default_quota;   // payments whose returns the ledger remembers

  bool operator==(const MemberLimits&) const = default;
};

// What is absent stays as it is.
struct LimitChanges {
  std::optional<std::optional<Amount>> net_debit_cap;  // present but empty: no cap
  std::optional<u64> max_accounts;
  std::optional<u64> max_holds;
  std::optional<u64> max_returns;

  bool operator==(const LimitChanges&) const = default;
};

// What a payer may add to a transfer or a hold. An empty text is an absent one.
struct PaymentDetails {
  std::optional<MemberId> credit_member;  // whose the credit account must be
  std::string end_to_end_id;
  std::string remittance;

  bool operator==(const PaymentDetails&) const = default;
};

using ReturnCode = std::array<u8, 4>;  // as in ISO 20022's pacs.004, such as AC04

// What the payee says about a payment that it returns. The ledger takes the original's amount and time on
// trust: a lie spends only the liar's money.
struct ReturnDetails {
  Position original = 0;
  Amount original_amount = 0;
  Time original_time;
  ReturnCode code{};
  std::string remittance;

  bool operator==(const ReturnDetails&) const = default;
};

// No entry holds a text that fails these, not even a decline. The first two accept an empty text.
bool is_end_to_end_id(std::string_view text);  // printable ASCII
bool is_remittance(std::string_view text);     // UTF-8
bool is_return_code(const ReturnCode& code);   // A to Z, and 0 to 9
bool has_valid_texts(const PaymentDetails& details);
bool has_valid_texts(const ReturnDetails& details);

}  // namespace keelhold
