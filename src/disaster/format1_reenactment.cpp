#include "disaster/format1_reenactment.hpp"

namespace keelhold {

bool Format1Reenactment::add(ByteView bytes) {
  const auto entry = decode<JournalEntry>(bytes);
  if (!entry || !is_date(entry->time) || !replay_.apply(bytes)) return false;
  if (entry->begins_era()) ++state_.era;
  if (entry->kind == EntryKind::admission && entry->outcome == Outcome::ok) {
    state_.gateways.resize(replay_.state().gateways.size());
    state_.gateways[entry->gateway].admissions +=
        1 + static_cast<u64>(entry->time.time_since_epoch().count());
  }
  if (entry->kind == EntryKind::transfer && entry->origin != 0) {
    Format1Book& book = state_.gateways[entry->gateway].book;
    if (entry->id > book.last_payment) book = {.last_payment = entry->id, .last_origin = entry->origin};
  }
  return true;
}

std::vector<JournalEntry> Format1Reenactment::voids_for_skipped_ids() const {
  std::vector<JournalEntry> entries;
  const std::vector<replay::Gateway>& gateways = replay_.state().gateways;
  for (GatewayId number = 0; number < gateways.size(); ++number) {
    TransferId next = gateways[number].lowest_undecided;
    for (const TransferId decided : gateways[number].decided_above) {
      if (decided > next) {
        entries.push_back({.kind = EntryKind::void_ids,
                           .gateway = number,
                           .id = next,
                           .amount = decided - next,
                           .time = time()});
      }
      next = decided + 1;
    }
  }
  return entries;
}

Format1State Format1Reenactment::state(Time ended) const {
  const replay::State& replayed = replay_.state();
  Format1State state = state_;
  state.journal_size = replayed.position;
  state.next_serial = replayed.totals.operator_orders + 1;
  state.time = ended;
  state.accounts = replayed.accounts.size();
  state.account = [&replayed](AccountId number) {
    const replay::Account& account = replayed.accounts[number];
    return Format1Account{account.balance, account.newest_entry, account.member};
  };
  for (GatewayId number = 0; number < state.gateways.size(); ++number) {
    const replay::Gateway& known = replayed.gateways[number];
    Format1Gateway& gateway = state.gateways[number];
    gateway.key = known.key.value_or(gateway.key);
    gateway.institution = known.member;
    gateway.revoked = !known.admitted;
    gateway.book.last_id = known.lowest_undecided - 1;
  }
  return state;
}

}  // namespace keelhold
