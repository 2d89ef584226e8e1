#include "ledger/ledger.hpp"

namespace keelhold {
namespace {

// The last page of a closed ledger. An earlier release refuses it, and so cannot run that ledger as if open.
Bytes closed_page() {
  return encode(std::string("keelhold/closed"));
}

}  // namespace

Ledger Ledger::open(const Cluster& cluster, std::span<const PublicKey> gateway_keys) {
  auto ledger = after(cluster, opening_state(cluster.genesis().opening, gateway_keys),
                      Journal(cluster.segment_entries()));
  KEELHOLD_ASSERT(ledger.has_value());
  return std::move(*ledger);
}

Expected<Ledger> Ledger::after(const Cluster& cluster, const Format1State& old, Journal journal) {
  auto state = LedgerState::from(old, {.capacity = cluster.remembered_calls()}, cluster.opening_version());
  KEELHOLD_TRY(state);
  return Ledger(ClearingLedger(std::move(*state)), std::move(journal));
}

Expected<Ledger> Ledger::restore(const Cluster& cluster, UnreadPages pages, const IndexSeed& seed) {
  auto clearing = ClearingLedger::restore(pages, seed);
  KEELHOLD_TRY(clearing);
  auto journal =
      Journal::restore(cluster.segment_entries(), clearing->state().counters().journal_size, pages);
  KEELHOLD_TRY(journal);
  const bool is_closed = pages.size() == 1 && *pages.front() == closed_page();
  if (!pages.empty() && !is_closed) return failure("the snapshot has too many pages");
  Ledger ledger(std::move(*clearing), std::move(*journal));
  ledger.set_closed(is_closed);
  return ledger;
}

Ledger::Ledger(ClearingLedger clearing, Journal journal)
    : clearing_(std::move(clearing)), journal_(std::move(journal)) {
  append_written();
}

void Ledger::append_written() {
  spare_ = clearing_.take_entries(std::move(spare_));
  journal_.append(spare_);
  KEELHOLD_ASSERT(journal_.size() == state().counters().journal_size);
}

Snapshot Ledger::snapshot() {
  KEELHOLD_ASSERT(journal_.size() == state().counters().journal_size);
  Snapshot pages;
  clearing_.share_into(pages);
  journal_.share_into(pages);
  if (is_closed_) pages.push_back(std::make_shared<const Bytes>(closed_page()));
  return pages;
}

std::optional<MemberId> Ledger::owner(AccountId account) const {
  if (!state().accounts().has(account)) return std::nullopt;
  return state().owner_of(account).id;
}

std::optional<MemberId> Ledger::book_owner(BookId book) const {
  if (book >= state().books().size()) return std::nullopt;
  return state().members()[state().books()[book].member].id;
}

}  // namespace keelhold
