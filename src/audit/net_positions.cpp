#include "audit/net_positions.hpp"

#include <bit>

namespace keelhold {
namespace {

bool is_before(Position position, const Entry& entry, const JournalMark& mark) {
  const auto* time = std::get_if<Time>(&mark);
  return time != nullptr ? entry.time < *time : position < std::get<Position>(mark);
}

// For an entry that moves money. Only the operators' have a single member.
void count(const Entry& entry, NetPositions::FlowTable& flows) {
  const auto payer = entry.first_is_payee ? entry.second_member : entry.first_member;
  const auto payee = entry.first_is_payee ? entry.first_member : entry.second_member;
  if (payer && payee == payer) {
    flows[*payer].within += entry.amount;
  } else if (payer && payee) {
    flows[*payer].paid += entry.amount;
    flows[*payee].received += entry.amount;
  } else if (payee) {
    flows[*payee].funded += entry.amount;
  } else if (payer) {
    flows[*payer].funded -= entry.amount;
  }
}

}  // namespace

bool is_closed(const JournalRange& range, const BlockHeader& header, const Numbering& positions) {
  const auto* end = std::get_if<Position>(&range.to);
  return end != nullptr && *end <= positions.number_of(header.journal_size) &&
         std::holds_alternative<Position>(range.from);
}

NetPositions::Remainder NetPositions::remainder() const {
  Remainder remainder{end_};
  if (!has_ended_) return remainder;
  for (const auto& [institution, all] : flows_to_date_) {
    const Flows told = flows_.contains(institution) ? flows_.at(institution) : Flows{};
    const Flows left{all.paid - told.paid, all.received - told.received, all.within - told.within,
                     all.funded - told.funded};
    if (left != Flows{})
      remainder.rows.push_back({institution, std::bit_cast<decltype(Remainder::Row::flows)>(left)});
  }
  return remainder;
}

void NetPositions::resume(const Remainder& earlier, Position next) {
  has_begun_ = true;
  first_ = end_ = next;
  const auto* from = std::get_if<Position>(&range_.from);
  if (from == nullptr || *from > earlier.first) return;
  first_ = earlier.first;
  for (const Remainder::Row& row : earlier.rows) flows_[row.institution] = std::bit_cast<Flows>(row.flows);
}

void NetPositions::add(Position position, const Entry& entry) {
  if (!std::exchange(has_begun_, true)) first_ = end_ = position;
  // Entries that were dated in the future count as of the order that set the time back. So a range is still
  // one run of the journal, and ranges that meet count every entry once.
  if (is_before(position, entry, range_.from)) {
    first_ = end_ = position + 1;
    has_ended_ = false;
    flows_.clear();
    flows_to_date_.clear();
    return;
  }
  const bool is_in_range = is_before(position, entry, range_.to);
  const bool has_ended = std::exchange(has_ended_, !is_in_range);
  if (!is_in_range && !has_ended) flows_to_date_ = flows_;
  if (is_in_range && has_ended) flows_ = flows_to_date_;
  if (is_in_range) end_ = position + 1;
  if (entry.moves_money()) count(entry, is_in_range ? flows_ : flows_to_date_);
}

}  // namespace keelhold
