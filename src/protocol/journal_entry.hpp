#pragma once

// The entries of format 1. Servers only read them: the upgrade and invented history write them.

#include "protocol/request.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// Its numbers are those of the same Verdicts.
enum class Outcome : u8 { ok, invalid, forbidden, insufficient_funds };
constexpr Outcome highest(Outcome /*outcome*/) {
  return Outcome::insufficient_funds;
}

constexpr Verdict verdict_of(Outcome outcome) {
  return static_cast<Verdict>(outcome);
}
static_assert(verdict_of(Outcome::insufficient_funds) == Verdict::insufficient_funds);

inline std::string_view to_string(Outcome outcome) {
  return to_string(verdict_of(outcome));
}

// A hash that stood for one transfer, its idempotency key, and all that its outbox had taken in before it. It
// is 0 if the gateway kept no outbox.
using Origin = u64;

// An operators' order has an entry even if its outcome is `invalid`, and then did nothing.
enum class EntryKind : u8 {
  transfer,    // a verdict, a decline too
  void_ids,    // the gateway's ids [id, id + amount) never had a verdict and never will
  funding,     // operators' order `id` created `amount` in `credit`
  opening,     // operators' order `id` opened `amount` accounts from `credit` on, for institution `debit`
  admission,   // operators' order `id` gave `gateway`, of institution `debit`, a key: see admitted_key.hpp
  revocation,  // operators' order `id` revoked `gateway`
  set_time,  // operators' order `id` set the time to this entry's, and to no less than `amount` microseconds
};
constexpr EntryKind highest(EntryKind /*kind*/) {
  return EntryKind::set_time;
}

// Ask one of these, or switch with no default, so that a new kind does not compile until it is handled.

// Its `id` is one of `gateway`'s, and can be looked up.
constexpr bool decides_id(EntryKind kind) {
  switch (kind) {
    case EntryKind::transfer:
    case EntryKind::void_ids:
      return true;
    case EntryKind::funding:
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:
      break;
  }
  return false;
}

// Its `id` is the serial of an operators' order.
constexpr bool is_operators_order(EntryKind kind) {
  switch (kind) {
    case EntryKind::funding:
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:
      return true;
    case EntryKind::transfer:
    case EntryKind::void_ids:
      break;
  }
  return false;
}

// A gateway's payment or decline, as statements and the audit's export list them.
constexpr bool is_gateways_payment(EntryKind kind) {
  switch (kind) {
    case EntryKind::transfer:
      return true;
    case EntryKind::void_ids:
    case EntryKind::funding:
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:
      break;
  }
  return false;
}

// One leaf of the journal's Merkle tree; its index there is its position.
struct JournalEntry {
  static constexpr std::string_view domain = "keelhold/entry";
  static constexpr std::size_t encoded_bytes = 86;

  EntryKind kind = EntryKind::transfer;
  Outcome outcome = Outcome::ok;
  GatewayId gateway = 0;
  TransferId id = 0;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  Time time;
  // The entry before this one that moved money in each account. A statement walks these.
  Position previous_of_debit = no_position;
  Position previous_of_credit = no_position;
  Origin origin = 0;  // a transfer's

  bool operator==(const JournalEntry&) const = default;

  // For an entry on `account`'s statement: the next older one.
  Position previous_of(AccountId account) const {
    return account == credit ? previous_of_credit : previous_of_debit;
  }

  // It changed that balance, and so is on the chain that a statement walks.
  bool moves_money_in(AccountId account) const {
    if (outcome != Outcome::ok) return false;
    switch (kind) {
      case EntryKind::transfer:
        return account == debit || account == credit;
      case EntryKind::funding:
        return account == credit;
      case EntryKind::void_ids:
      case EntryKind::opening:
      case EntryKind::admission:
      case EntryKind::revocation:
      case EntryKind::set_time:
        break;
    }
    return false;
  }

  // Only such an entry may be dated before the one that it follows.
  bool begins_era() const { return kind == EntryKind::set_time && outcome == Outcome::ok; }

  // This entry is the last word on that id.
  bool decides(GatewayId owner, TransferId wanted) const {
    if (gateway != owner) return false;
    if (kind == EntryKind::void_ids) return wanted >= id && wanted - id < amount;
    return decides_id(kind) && wanted == id;
  }
};

}  // namespace keelhold
