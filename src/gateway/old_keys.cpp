#include "gateway/old_keys.hpp"

namespace keelhold {
namespace {

// A thief of the gateway's key may have copied the origin into another payment.
bool is_entry_of(const OldTransfer& transfer, const JournalEntry& entry) {
  return entry.kind == EntryKind::transfer && entry.origin == transfer.origin &&
         OldPayment{entry.debit, entry.credit, entry.amount, entry.reference} == transfer.payment;
}

// The old release would have sent it by itself. Anything else may be a thief's, or paid in another way.
bool was_only_waiting(const OldKey& key, const OldBook& book) {
  const bool is_same_admission =
      key.admission.cluster == book.cluster && key.admission.admissions == book.admissions;
  return is_same_admission && std::ranges::all_of(key.transfers, [&](const auto& releases) {
           return releases.front().id > book.last_old_id && releases.front().id >= key.held_below;
         });
}

}  // namespace

std::vector<TransferId> old_ids_of(const OldKey& key, const OldBook& book) {
  std::vector<TransferId> ids;
  for (const std::vector<OldTransfer>& releases : key.transfers) {
    for (const OldTransfer& transfer : releases) {
      if (transfer.id <= book.last_old_id) ids.push_back(transfer.id);
    }
  }
  return ids;
}

// `recover` may have executed a transfer that was released afterwards, so the earliest counts.
const OldEntry* old_entry_of(const std::vector<OldTransfer>& releases, const OldBook& book,
                             const OldEntries& entries) {
  for (const OldTransfer& transfer : releases) {
    if (transfer.id > book.last_old_id) continue;
    const auto found = entries.find(transfer.id);
    KEELHOLD_ASSERT(found != entries.end());
    if (is_entry_of(transfer, found->second.entry)) return &found->second;
  }
  return nullptr;
}

bool is_old_discard(const JournalEntry& entry) {
  return entry.kind == EntryKind::transfer && entry.amount == 0 && entry.origin != 0;
}

OldKeyRuling rule_on(const OldKey& key, const OldBook& book, const OldKeyRequest& request) {
  using Step = OldKeyRuling::Step;
  std::vector<OldPayment> saved;
  std::vector<std::optional<OldEntry>> verdicts;
  bool has_old_entry = false;
  for (const std::vector<OldTransfer>& releases : key.transfers) {
    saved.push_back(releases.front().payment);
    const OldEntry* proven = old_entry_of(releases, book, request.old_entries);
    has_old_entry = has_old_entry || proven != nullptr;
    verdicts.push_back(proven != nullptr ? std::optional(*proven) : std::nullopt);
  }
  // A copy of the outbox that lacks the key may have paid it since, even with other contents.
  if (!has_old_entry && request.is_in_new_journal) return {Step::tell_new_verdict};
  if (request.payments && *request.payments != saved) return {Step::refuse_as_reused};
  // Every outbox that may be used has this key, so no gateway can pay the rest.
  if (has_old_entry) return {Step::tell_old_verdicts, std::move(verdicts)};
  return {request.payments && was_only_waiting(key, book) ? Step::pay : Step::cancel};
}

}  // namespace keelhold
