#include "audit/net_positions.hpp"

namespace keelhold {
namespace {

bool is_before(Position position, const JournalEntry& entry, const JournalMark& mark) {
  const auto* time = std::get_if<Time>(&mark);
  return time != nullptr ? entry.time < *time : position < std::get<Position>(mark);
}

}  // namespace

void NetPositions::add(Position position, const JournalEntry& entry) {
  const bool took_effect = entry.outcome == Outcome::ok;
  if (took_effect && entry.kind == EntryKind::opening) {
    opened_[entry.credit] = static_cast<InstitutionId>(entry.debit);
  }
  if (is_before(position, entry, range_.from)) {
    first_ = end_ = position + 1;
  } else if (is_before(position, entry, range_.to)) {
    end_ = position + 1;
    if (took_effect) count(entry);
  }
}

InstitutionId NetPositions::owner(AccountId account) const {
  if (account < opening_.accounts) return static_cast<InstitutionId>(account % opening_.institutions);
  return std::prev(opened_.upper_bound(account))->second;
}

void NetPositions::count(const JournalEntry& entry) {
  if (entry.kind == EntryKind::funding) flows_[owner(entry.credit)].funded += entry.amount;
  if (entry.kind != EntryKind::transfer) return;
  const InstitutionId payer = owner(entry.debit);
  const InstitutionId payee = owner(entry.credit);
  if (payer == payee) {
    flows_[payer].within += entry.amount;
  } else {
    flows_[payer].paid += entry.amount;
    flows_[payee].received += entry.amount;
  }
}

}  // namespace keelhold
