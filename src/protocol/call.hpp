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

using CallOperation = std::variant<MakeTransfer, PlaceHold, CaptureHold, VoidHold, ReturnPayment,
                                   OpenOwnAccounts, SetAccountState, CancelKey>;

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

// What was sent, for comparing a retry with it. Nothing if no call wrote the entry, or its first side is
// sealed.
std::optional<CallOperation> operation_of(const Entry& entry);

}  // namespace keelhold
