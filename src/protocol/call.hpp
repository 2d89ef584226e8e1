#pragma once

// What a member can ask the ledger to do. Each operation writes one entry, a decline too.

#include "protocol/entry.hpp"

namespace keelhold {

struct MakeTransfer {
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  PaymentDetails details;

  bool operator==(const MakeTransfer&) const = default;
};

// Reserves the money until it is captured or voided, or the timeout ends.
struct PlaceHold {
  MakeTransfer transfer;
  u32 timeout_seconds = 0;

  bool operator==(const PlaceHold&) const = default;
};

// By either party. Pays all or part of a hold, and frees the rest.
struct CaptureHold {
  Position hold = 0;
  std::optional<Amount> amount;  // absent: all of it

  bool operator==(const CaptureHold&) const = default;
};

// By the payee's member.
struct VoidHold {
  Position hold = 0;

  bool operator==(const VoidHold&) const = default;
};

// By the payee's member, so `debit` is the original's credit account.
struct ReturnPayment {
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  ReturnDetails details;

  bool operator==(const ReturnPayment&) const = default;
};

struct OpenOwnAccounts {
  u32 count = 0;
  Reference reference{};

  bool operator==(const OpenOwnAccounts&) const = default;
};

struct SetAccountState {
  AccountId account = 0;
  AccountState state = AccountState::active;

  bool operator==(const SetAccountState&) const = default;
};

// Spends the key on nothing.
struct CancelKey {
  bool operator==(const CancelKey&) const = default;
};

// The next three need version 3, and a caller whose member is listed.

// To the inbox of the member that has the routing number when it executes. With a wait it is an offer: a hold
// that only that member can end.
struct MakePayment {
  AccountId debit = 0;
  Amount amount = 0;
  Reference reference{};
  RoutingNumber routing = 0;
  u32 wait_seconds = 0;
  std::string end_to_end_id;
  std::string remittance;
  Envelope envelope;

  bool operator==(const MakePayment&) const = default;
};

// Takes all of it into one of the payee's accounts.
struct AcceptOffer {
  Position offer = 0;
  AccountId credit = 0;

  bool operator==(const AcceptOffer&) const = default;
};

struct RejectOffer {
  Position offer = 0;
  ReturnCode code{};

  bool operator==(const RejectOffer&) const = default;
};

using CallOperation =
    std::variant<MakeTransfer, PlaceHold, CaptureHold, VoidHold, ReturnPayment, OpenOwnAccounts,
                 SetAccountState, CancelKey, MakePayment, AcceptOffer, RejectOffer>;

inline bool needs_version_3(const CallOperation& operation) {
  return std::holds_alternative<MakePayment>(operation) || std::holds_alternative<AcceptOffer>(operation) ||
         std::holds_alternative<RejectOffer>(operation);
}

// The right that it takes. Null for a cancellation, for which any will do.
using Right = bool Rights::*;
Right right_for(const CallOperation& operation);
bool allows(const Rights& rights, const CallOperation& operation);

// An idempotency key with its operations. It is never split: it gets consecutive ids and entries, or none.
struct Call {
  BookId book = 0;
  KeyDigest key{};
  // "No id of the book up to this one has my key." The ledger checks the later ones. It must be the end of
  // the caller's cache at the moment of the look-up, not at the moment of signing.
  TransferId read_to = 0;
  bool atomic = false;  // one decline declines all
  std::vector<CallOperation> operations;

  bool operator==(const Call&) const = default;
};

// It has 1 to limits::operations_per_call operations with valid texts, and only transfers and holds if it is
// atomic. No other call gets a verdict.
bool is_well_formed(const Call& call);

// Whether a call's result has a FilledIn for it.
inline bool is_filled_in(const Entry& entry) {
  const EntryType type = entry.type();
  return entry.verdict == Verdict::ok &&
         (type == EntryType::capture || type == EntryType::void_hold || type == EntryType::opening);
}

// What was sent, for comparing a retry with it. Nothing if no call wrote the entry, or its first side is
// sealed.
std::optional<CallOperation> operation_of(const Entry& entry);
// The same for a payment by routing number, which either party can read. Nothing for any other entry.
std::optional<MakePayment> payment_of(const Entry& entry);

}  // namespace keelhold
