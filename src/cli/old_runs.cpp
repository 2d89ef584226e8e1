#include "cli/old_runs.hpp"

#include "gateway/old_entries.hpp"

namespace keelhold::cli {

Expected<OldRuns> OldRuns::open(const LocalGateways& local, BookId book, const Format1Book& old) {
  const std::filesystem::path file = local.outbox_file(book);
  auto outbox =
      OldKeyFile::open(file, {local.cluster().ledger_id(), book, old.last_payment, old.last_origin});
  if (is_unreadable(outbox)) return in_context("nothing was sent", outbox.error());
  if (!outbox && std::filesystem::exists(file)) {
    return failure("nothing was sent, since {}. Put a good copy back, or see the statement and move it away",
                   outbox.error().message);
  }
  return OldRuns(book, old, std::move(outbox));
}

ReadReply<std::vector<JournalEntry>> OldRuns::untold(ActingGateway& acting, const MakeTransfer& transfer,
                                                     Time deadline) const {
  std::vector<JournalEntry> found;
  if (!outbox_) return found;
  const OldPayment payment{transfer.debit, transfer.credit, transfer.amount, transfer.reference};
  OldKey equal;
  for (const OldRecord& record : outbox_->unfinished()) {
    if (!record.key && record.releases.front().payment == payment) equal.transfers.push_back(record.releases);
  }
  const OldBook book{old_.last_id};
  const auto entries = acting.await<OldEntries>(
      [&](auto done) { fetch_old_entries(acting.gateway, book_, equal, book, deadline, done); });
  if (!entries) return tl::unexpected(entries.error());
  for (const std::vector<OldTransfer>& releases : equal.transfers) {
    const OldEntry* verdict = old_entry_of(releases, book, *entries);
    if (verdict != nullptr && !is_old_discard(verdict->entry)) found.push_back(verdict->entry);
  }
  return found;
}

Expected<> OldRuns::check_is_new(std::string_view key) const {
  if (!outbox_ && old_.last_payment == 0) return {};
  const auto found = outbox_.and_then([&](const OldKeyFile& file) { return file.find(key); });
  if (!found)
    return failure("nothing was sent, since this id may have paid before: {}", found.error().message);
  if (!found->key && !found->has_other_form) return {};
  return failure("nothing was sent, since {} is a key from before the upgrade: retry it at the HTTP gateway",
                 key);
}

bool OldRuns::was_never_sent(const TransferName& name) const {
  const OldRecord* record = outbox_ ? outbox_->trace(name.number) : nullptr;
  return record != nullptr && !record->key && record->releases.front().id > old_.last_id &&
         std::ranges::count(record->releases, name.check, &OldTransfer::origin) > 0;
}

}  // namespace keelhold::cli
