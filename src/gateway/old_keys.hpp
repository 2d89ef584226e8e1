#pragma once

// What a gateway does with an idempotency key from before the upgrade. Only the book's old outbox knows which
// transfers such a key stood for. These rules do no I/O, and spec/old_keys.py checks them.

#include <map>

#include "protocol/journal_entry.hpp"

namespace keelhold {

struct OldPayment {
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  std::array<u8, 16> reference{};

  bool operator==(const OldPayment&) const = default;
};

// As an outbox stored it.
struct OldTransfer {
  TransferId id = 0;
  OldPayment payment;
  u64 origin = 0;
};

// Under which cluster, and which admission of the book's own gateway, a payment is taken in.
struct Admission {
  Digest cluster{};
  PublicKey key{};
  u64 admissions = 0;

  bool operator==(const Admission&) const = default;
};

// What an outbox says of one key.
struct OldKey {
  // For each transfer of the call: itself, and then each release that took its place. None is empty.
  std::vector<std::vector<OldTransfer>> transfers;
  // The outbox's ids from `held_below` on were taken in under this admission. It never sent lower ones again.
  Admission admission;
  TransferId held_below = 0;
};

// What the ledger says of the book now.
struct OldBook {
  TransferId last_old_id = 0;
  Admission admission;
};

// A caller's request with an old key.
struct OldKeyRequest {
  std::optional<std::vector<OldPayment>> payments;  // nothing for a cancellation
  // The proved entry that decides each id of old_ids_of().
  std::map<TransferId, ProvenEntry> old_entries;
  // Whether any entry since the upgrade has the key. The last 31 days are not enough, since an old outbox
  // never forgets a key, and would have it paid again.
  bool is_in_new_journal = false;
};

struct OldKeyRuling {
  enum class Step : u8 {
    tell_old_verdicts,
    tell_new_verdict,  // as for any key that the journal has, comparing the contents with its entries
    refuse_as_reused,  // 422
    pay,               // as a new call
    cancel,            // and tell what the ledger answers
  };

  Step step = Step::cancel;
  // With tell_old_verdicts: each transfer's entry, or nothing if it is discarded.
  std::vector<std::optional<ProvenEntry>> verdicts;
};

// The ids whose entries a ruling needs. Higher ones have no old entry, and may now be other payments'.
std::vector<TransferId> old_ids_of(const OldKey& key, const OldBook& book);

// The key must come from an outbox that has the book's last old payment.
OldKeyRuling rule_on(const OldKey& key, const OldBook& book, const OldKeyRequest& request);

}  // namespace keelhold
