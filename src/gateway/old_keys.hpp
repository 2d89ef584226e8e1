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
struct OldAdmission {
  Digest cluster{};
  PublicKey key{};
  u64 admissions = 0;
};

// What an outbox says of one key.
struct OldKey {
  // For each transfer of the call: itself, and then each release that took its place. None is empty.
  std::vector<std::vector<OldTransfer>> transfers;
  // The outbox's ids from `held_below` on were taken in under this admission. It never sent lower ones again.
  OldAdmission admission;
  TransferId held_below = 0;
};

// What the ledger says of the book now.
struct OldBook {
  TransferId last_old_id = 0;
  Digest cluster{};
  u64 admissions = 0;  // of the book's own gateway, whoever signs. A new signing key raises it too
};

struct OldEntry {
  Position position = 0;
  JournalEntry entry;
};

// The proved entry that decides each id.
using OldEntries = std::map<TransferId, OldEntry>;

// A caller's request with an old key.
struct OldKeyRequest {
  std::optional<std::vector<OldPayment>> payments;  // nothing for a cancellation
  OldEntries old_entries;                           // for old_ids_of()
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
  // With tell_old_verdicts: each transfer's entry. One that has none will never be paid.
  std::vector<std::optional<OldEntry>> verdicts;
};

// The ids whose entries a ruling needs. Higher ones have no old entry, and may now be other payments'.
std::vector<TransferId> old_ids_of(const OldKey& key, const OldBook& book);

// The verdict on a transfer, given with its releases. Null if it has none in format 1.
const OldEntry* old_entry_of(const std::vector<OldTransfer>& releases, const OldBook& book,
                             const OldEntries& entries);

// A held payment was given up by a release with the amount 0.
bool is_old_discard(const JournalEntry& entry);

// The key must come from an outbox that has the book's last old payment.
OldKeyRuling rule_on(const OldKey& key, const OldBook& book, const OldKeyRequest& request);

}  // namespace keelhold
