#include "sim/operator_record.hpp"

#include "base/overloaded.hpp"
#include "protocol/admitted_key.hpp"

namespace keelhold::sim {
namespace {

using Journal = std::span<const JournalEntry>;

bool is_order(const JournalEntry& entry) {
  return entry.kind != EntryKind::transfer && entry.kind != EntryKind::void_ids;
}

// The action that an entry records.
std::optional<OperatorAction> action_in(const JournalEntry& entry) {
  const auto institution = static_cast<InstitutionId>(entry.debit);
  if (entry.kind == EntryKind::opening)
    return OpenAccounts{institution, static_cast<u32>(entry.amount), entry.reference};
  if (entry.kind == EntryKind::funding) return FundAccount{entry.credit, entry.amount, entry.reference};
  if (entry.kind == EntryKind::admission)
    return AdmitGateway{entry.gateway, institution, admitted_key(entry)};
  if (entry.kind == EntryKind::revocation) return RevokeGateway{entry.gateway};
  return std::nullopt;
}

bool does(const JournalEntry& entry, const OperatorAction& action) {
  const auto done = action_in(entry);
  return done && encode(*done) == encode(action);
}

bool is_entry_of(const JournalEntry& entry, const OperatorOrder& order) {
  return entry.id == order.serial && does(entry, order.action);
}

bool sets(const JournalEntry& entry, GatewayId gateway) {
  return (entry.kind == EntryKind::admission || entry.kind == EntryKind::revocation) &&
         entry.outcome == Outcome::ok && entry.gateway == gateway;
}

// At some moment since the command began, the order's gateway was as the order had left it.
bool was_in_force(const SeenOrder& seen, Position position, Journal journal) {
  bool in_force = true;
  for (Position later = position + 1; later < journal.size(); ++later) {
    if (in_force && later >= seen.size_before) return true;
    if (sets(journal[later], journal[position].gateway)) in_force = does(journal[later], seen.order.action);
  }
  return in_force;
}

bool is_true(const SeenOrder& seen, const order_outcome::Executed& executed, Journal journal) {
  const Position position = executed.verdict.position;
  if (position >= journal.size()) return false;
  const JournalEntry& entry = journal[position];
  if (!is_entry_of(entry, seen.order) || entry.outcome != executed.verdict.outcome) return false;
  if (position < seen.size_before && executed.earlier != entry.time) return false;
  if (entry.kind == EntryKind::opening && entry.outcome == Outcome::ok &&
      entry.credit != executed.verdict.value)
    return false;
  if (!executed.undone_by) return !sets(entry, entry.gateway) || was_in_force(seen, position, journal);
  return std::ranges::count(journal.subspan(position + 1), *executed.undone_by) == 1 &&
         sets(*executed.undone_by, entry.gateway) && !does(*executed.undone_by, seen.order.action);
}

bool is_true(const SeenOrder& seen, Journal journal) {
  using namespace order_outcome;
  const auto next_serial = [&](u64 size) {
    return static_cast<u64>(std::ranges::count_if(journal.first(size), is_order)) + 1;
  };
  return std::visit(Overloaded{[](const Unknown& /*unknown*/) { return true; },
                               // The simulated operators give no check, so nothing can refuse.
                               [](const Refused& /*refused*/) { return false; },
                               [&](const NotDue& early) {
                                 return early.next_serial >= next_serial(seen.size_before) &&
                                        early.next_serial < seen.order.serial;
                               },
                               [&](const SerialTaken& /*taken*/) {
                                 return next_serial(journal.size()) > seen.order.serial &&
                                        std::ranges::none_of(journal, [&](const auto& entry) {
                                          return is_entry_of(entry, seen.order);
                                        });
                               },
                               [&](const Executed& executed) { return is_true(seen, executed, journal); }},
                    seen.outcome);
}

}  // namespace

Expected<> check_operator_record(const OperatorRecord& record, Journal journal) {
  for (const JournalEntry& entry : journal) {
    const auto is_its_order = [&](const OperatorOrder& order) { return is_entry_of(entry, order); };
    if (action_in(entry) && std::ranges::none_of(record.signed_orders, is_its_order))
      return failure("order {} in the journal is none that the operators signed", entry.id);
  }
  for (const SeenOrder& seen : record.orders) {
    if (seen.size_before > journal.size() || !is_true(seen, journal))
      return failure("the operators were told something false about an order with serial {}",
                     seen.order.serial);
  }
  for (const SeenAudit& seen : record.audits) {
    if (seen.entries.size() < seen.size_before) {
      return failure("an audit was clean with {} entries, though {} were saved before it began",
                     seen.entries.size(), seen.size_before);
    }
    if (std::ranges::mismatch(seen.entries, journal).in1 != seen.entries.end())
      return failure("an audit was clean with entries that the journal does not have");
  }
  return {};
}

}  // namespace keelhold::sim
