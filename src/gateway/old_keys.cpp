#include "gateway/old_keys.hpp"

namespace keelhold {
namespace {

// A thief of the gateway's key may have copied the origin into another payment.
bool is_entry_of(const OldTransfer& transfer, const JournalEntry& entry) {
  return entry.kind == EntryKind::transfer && entry.origin == transfer.origin &&
         OldPayment{entry.debit, entry.credit, entry.amount, entry.reference} == transfer.payment;
}

// `recover` may have executed a transfer that was released afterwards, so the earliest counts.
const ProvenEntry* entry_of(const std::vector<OldTransfer>& releases, const OldBook& book,
                            const OldKeyRequest& request) {
  for (const OldTransfer& transfer : releases) {
    if (transfer.id > book.last_old_id) continue;
    const auto found = request.old_entries.find(transfer.id);
    KEELHOLD_ASSERT(found != request.old_entries.end());
    if (is_entry_of(transfer, found->second.entry)) return &found->second;
  }
  return nullptr;
}

// A discard was a release with the amount 0.
bool is_discard(const std::vector<OldTransfer>& releases, const JournalEntry& entry) {
  return entry.id != releases.front().id && entry.amount == 0;
}

// The old release would have sent it by itself. Anything else may be a thief's, or paid in another way.
bool was_only_waiting(const OldKey& key, const OldBook& book) {
  return key.admission == book.admission && std::ranges::all_of(key.transfers, [&](const auto& releases) {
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

OldKeyRuling rule_on(const OldKey& key, const OldBook& book, const OldKeyRequest& request) {
  using Step = OldKeyRuling::Step;
  std::vector<OldPayment> saved;
  std::vector<std::optional<ProvenEntry>> verdicts;
  bool has_old_entry = false;
  for (const std::vector<OldTransfer>& releases : key.transfers) {
    saved.push_back(releases.front().payment);
    const ProvenEntry* proven = entry_of(releases, book, request);
    has_old_entry = has_old_entry || proven != nullptr;
    const bool is_verdict = proven != nullptr && !is_discard(releases, proven->entry);
    verdicts.push_back(is_verdict ? std::optional(*proven) : std::nullopt);
  }
  // A copy of the outbox that lacks the key may have paid it since, even with other contents.
  if (!has_old_entry && request.is_in_new_journal) return {Step::tell_new_verdict};
  if (request.payments && *request.payments != saved) return {Step::refuse_as_reused};
  // Every outbox that may be used has this key, so no gateway can pay the rest.
  if (has_old_entry) return {Step::tell_old_verdicts, std::move(verdicts)};
  return {request.payments && was_only_waiting(key, book) ? Step::pay : Step::cancel};
}

}  // namespace keelhold
