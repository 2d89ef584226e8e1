#include "audit/net_positions.hpp"

namespace keelhold {
namespace {

bool is_before(Position position, const JournalEntry& entry, const JournalMark& mark) {
  const auto* time = std::get_if<Time>(&mark);
  return time != nullptr ? entry.time < *time : position < std::get<Position>(mark);
}

}  // namespace

bool is_closed(const JournalRange& range, const BlockHeader& header) {
  const auto* end = std::get_if<Position>(&range.to);
  return end != nullptr && *end <= header.journal_size && std::holds_alternative<Position>(range.from);
}

void NetPositions::add(Position position, const JournalEntry& entry) {
  const bool took_effect = entry.outcome == Outcome::ok;
  if (took_effect && entry.kind == EntryKind::opening) {
    opened_[entry.credit] = static_cast<InstitutionId>(entry.debit);
  }
  // Entries that were dated in the future count as of the order that set the time back. So a range is still
  // one run of the journal, and ranges that meet count every entry once.
  if (is_before(position, entry, range_.from)) {
    first_ = end_ = position + 1;
    flows_.clear();
    flows_to_date_.clear();
    return;
  }
  const bool is_in_range = is_before(position, entry, range_.to);
  const bool has_ended = end_ < position;
  if (!is_in_range && !has_ended) flows_to_date_ = flows_;
  if (is_in_range && has_ended) flows_ = flows_to_date_;
  if (is_in_range) end_ = position + 1;
  if (took_effect) count(entry, is_in_range ? flows_ : flows_to_date_);
}

InstitutionId NetPositions::owner(AccountId account) const {
  if (account < opening_.accounts) return static_cast<InstitutionId>(account % opening_.institutions);
  return std::prev(opened_.upper_bound(account))->second;
}

void NetPositions::count(const JournalEntry& entry, std::map<InstitutionId, Flows>& flows) const {
  switch (entry.kind) {
    case EntryKind::transfer:
      break;
    case EntryKind::funding:
      flows[owner(entry.credit)].funded += entry.amount;
      return;
    case EntryKind::void_ids:
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:
      return;
  }
  const InstitutionId payer = owner(entry.debit);
  const InstitutionId payee = owner(entry.credit);
  if (payer == payee) {
    flows[payer].within += entry.amount;
  } else {
    flows[payer].paid += entry.amount;
    flows[payee].received += entry.amount;
  }
}

}  // namespace keelhold
