#pragma once

// What a format 3 entry means. docs/auditor/entries.md says which fields each type uses.

#include "base/signature.hpp"
#include "protocol/delegation.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/members.hpp"
#include "protocol/verdict.hpp"

namespace keelhold {

// The numbers are stored, so add new ones at the end, with a tail each.
enum class EntryType : u8 {
  transfer,
  hold,
  capture,
  void_hold,
  expiry,
  return_payment,
  opening,
  account_state,
  cancellation,
  void_ids,
  funding,
  defunding,
  admission,
  revocation,
  member_added,
  limits,
  suspension,
  resumption,
  window,
  window_closed,
  window_settled,
  set_time,
  version,
  recovery,
  listing,
  delegation,
};
constexpr EntryType highest(EntryType /*type*/) {
  return EntryType::delegation;
}

// As the feed names it.
std::string_view to_string(EntryType type);

// A tail holds what the head has no field for. It is stored without its trailing zero bytes, so a plain
// transfer has none, and a tail may gain a last field whose default encodes as zeros.
namespace tail {

struct Transfer {
  PaymentDetails details;
  std::optional<PaymentRoute> route;  // with one, `credit` is the inbox, or zero in a decline
  bool operator==(const Transfer&) const = default;
};

// Its position names the hold.
struct Hold {
  u32 timeout_seconds = 0;
  Time expires_at;  // zero in a decline
  PaymentDetails details;
  std::optional<PaymentRoute> route;  // as in a Transfer. It makes the hold an offer
  bool operator==(const Hold&) const = default;
};

struct Capture {
  Position hold = 0;
  bool is_whole = false;                   // the caller named no amount
  std::optional<AccountId> accepted_into;  // if it accepts an offer
  bool operator==(const Capture&) const = default;
};

struct Void {
  Position hold = 0;
  std::optional<ReturnCode> rejected_as;  // if it rejects an offer
  bool operator==(const Void&) const = default;
};

struct Expiry {
  Position hold = 0;
  bool operator==(const Expiry&) const = default;
};

struct Return {
  ReturnDetails details;
  bool operator==(const Return&) const = default;
};

// `amount` accounts from `credit` on, by a call or by the operators.
struct Opening {
  MemberId member = 0;
  bool operator==(const Opening&) const = default;
};

// Of the account `credit`.
struct State {
  AccountState state = AccountState::active;
  bool operator==(const State&) const = default;
};

struct Cancellation {
  bool operator==(const Cancellation&) const = default;
};

// The book's ids [id, id + amount) never had a verdict and never will.
struct VoidIds {
  bool operator==(const VoidIds&) const = default;
};

// Creates `amount` in `credit`.
struct Funding {
  // Whose the order said the account is. Only an `invalid` entry has it, so a reader of version 2 can read
  // every funding in its feed.
  std::optional<MemberId> named_member;

  bool operator==(const Funding&) const = default;
};

// Destroys `amount` in `debit`.
struct Defunding {
  std::optional<MemberId> named_member;  // as in a Funding

  bool operator==(const Defunding&) const = default;
};

struct Admission {
  GatewayId gateway = 0;
  MemberId member = 0;
  PublicKey key{};
  std::optional<KeyRights> rights;
  // With those, if it is `ok`: the lowest other gateways that have the key, and so get the rights too. The
  // journal does not show the founding's keys, so an audit could not tell.
  std::vector<GatewayId> sharers;
  bool operator==(const Admission&) const = default;
};

// In a stop command's entries, `amount` is 1 plus the position that it names as `renews`, or 0 for none.
struct Revocation {
  GatewayId gateway = 0;
  // The rest is only for a stop command.
  PublicKey key{};
  std::optional<GatewayId> along_with;  // the one that the command names, if that is another
  bool operator==(const Revocation&) const = default;
};

struct MemberAdded {
  MemberId member = 0;
  bool operator==(const MemberAdded&) const = default;
};

struct Limits {
  MemberId member = 0;
  LimitChanges changes;
  bool operator==(const Limits&) const = default;
};

// `amount` is as in a Revocation.
struct Suspension {
  MemberId member = 0;
  bool operator==(const Suspension&) const = default;
};

struct Resumption {
  MemberId member = 0;
  Position suspension = 0;
  bool operator==(const Resumption&) const = default;
};

// One for each member, in the order in which they joined, just before the WindowClosed.
struct Window {
  WindowNumber window = 0;
  WindowTotals totals;
  bool operator==(const Window&) const = default;
};

struct WindowClosed {
  WindowNumber window = 0;
  bool operator==(const WindowClosed&) const = default;
};

// `reference` is the central bank's.
struct WindowSettled {
  WindowNumber window = 0;
  bool operator==(const WindowSettled&) const = default;
};

// The only entry that may be dated before the one that it follows.
struct SetTime {
  Time not_before;
  bool operator==(const SetTime&) const = default;
};

struct Version {
  LedgerVersion version = 0;
  bool operator==(const Version&) const = default;
};

// Numbers leap here: see numbering.hpp. `amount` is this entry's position, and `credit` the next account.
struct Recovery {
  Time date;
  bool operator==(const Recovery&) const = default;
};

struct Listed {
  MemberId member = 0;
  Listing listing;

  bool operator==(const Listed&) const = default;
};

// It has no serial, and is always `ok`.
struct Delegated {
  Delegation delegation;

  bool operator==(const Delegated&) const = default;
};

}  // namespace tail

// In the order of EntryType. Visit it with one overload for each alternative, or switch on the type with no
// default, so that a new type fails to compile until it is handled.
using EntryTail =
    std::variant<tail::Transfer, tail::Hold, tail::Capture, tail::Void, tail::Expiry, tail::Return,
                 tail::Opening, tail::State, tail::Cancellation, tail::VoidIds, tail::Funding,
                 tail::Defunding, tail::Admission, tail::Revocation, tail::MemberAdded, tail::Limits,
                 tail::Suspension, tail::Resumption, tail::Window, tail::WindowClosed, tail::WindowSettled,
                 tail::SetTime, tail::Version, tail::Recovery, tail::Listed, tail::Delegated>;
static_assert(std::variant_size_v<EntryTail> == static_cast<std::size_t>(highest(EntryType{})) + 1);

// One leaf of the journal's Merkle tree. Its index there is its position, until a recovery makes those leap.
struct Entry {
  Verdict verdict = Verdict::ok;
  // The first member made the call; with no call, it is the payer or the member concerned. The second is the
  // counterparty, which may be the same member. A decline has no second, and holds only what was sent.
  std::optional<MemberId> first_member;
  std::optional<MemberId> second_member;
  bool first_is_payee = false;  // the first side is the credit account's
  Time time;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  BlockSeed seed{};
  FirstSide first;
  SecondSide second;
  EntryTail tail;

  bool operator==(const Entry&) const = default;

  EntryType type() const { return static_cast<EntryType>(tail.index()); }
  // Null unless it is a payment by routing number, or an offer.
  const PaymentRoute* route() const;
  // No reader of version 2 can decode it, and no ledger of that version writes it.
  bool needs_version_3() const;
  // It changes a balance, and so is on a statement.
  bool moves_money() const;
  bool moves_money_in(AccountId account) const;
  // The next two are for an entry on `account`'s statement.
  bool is_first_side(AccountId account) const { return account == (first_is_payee ? credit : debit); }
  // The next older entry there.
  Position previous_of(AccountId account) const {
    return is_first_side(account) ? first.previous : second.previous;
  }
};

// Its texts must be valid.
void append_entry(Bytes& out, const Entry& entry);
Bytes encode_entry(const Entry& entry);

// The bytes are untrusted, and must be one whole format 3 entry. Each entry has only one encoding.
Expected<Entry> decode_entry(ByteView bytes);
Expected<Entry> decode_entry(const EntryFrame& frame, ByteView tail);

}  // namespace keelhold
