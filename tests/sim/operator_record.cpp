#include "sim/operator_record.hpp"

#include "audit/any_entry.hpp"
#include "base/overloaded.hpp"

namespace keelhold::sim {
namespace {

using Journal = std::span<const Entry>;

bool is_order(const Entry& entry) {
  return serial_of(entry) != 0;
}

// The action that an entry records.
std::optional<NumberedAction> action_in(const Entry& entry) {
  if (!is_order(entry)) return std::nullopt;
  if (const auto* opening = std::get_if<tail::Opening>(&entry.tail))
    return OpenAccounts{opening->member, static_cast<u32>(entry.amount), entry.reference};
  if (entry.type() == EntryType::funding) return FundAccount{entry.credit, entry.amount, entry.reference};
  if (const auto* admission = std::get_if<tail::Admission>(&entry.tail))
    return AdmitGateway{admission->gateway, admission->member, admission->key};
  if (const auto* revocation = std::get_if<tail::Revocation>(&entry.tail))
    return RevokeGateway{revocation->gateway};
  if (entry.type() == EntryType::defunding) return DefundAccount{entry.debit, entry.amount, entry.reference};
  if (const auto* set = std::get_if<tail::SetTime>(&entry.tail)) return SetTime{set->not_before};
  if (const auto* added = std::get_if<tail::MemberAdded>(&entry.tail)) return AddMember{added->member};
  if (const auto* set = std::get_if<tail::Limits>(&entry.tail)) return SetLimits{set->member, set->changes};
  if (const auto* lifted = std::get_if<tail::Resumption>(&entry.tail))
    return ResumeMember{lifted->member, lifted->suspension};
  if (const auto* settled = std::get_if<tail::WindowSettled>(&entry.tail))
    return SettleWindow{settled->window, entry.reference};
  if (const auto* raised = std::get_if<tail::Version>(&entry.tail)) return RaiseVersion{raised->version};
  if (const auto* listed = std::get_if<tail::Listed>(&entry.tail)) return ListMember{listed->member, listed->listing};
  return std::nullopt;
}

bool does(const Entry& entry, const NumberedAction& action) {
  const auto done = action_in(entry);
  const AdmitGateway* admission = admission_in(action);
  return done && encode(*done) == encode(admission != nullptr ? *admission : action);
}

bool is_entry_of(const Entry& entry, const NumberedMotion& order) {
  return serial_of(entry) == order.serial && does(entry, order.action);
}

Delegation in_force_after(Journal journal) {
  const auto last = std::ranges::find(journal.rbegin(), journal.rend(), EntryType::delegation, &Entry::type);
  return last != journal.rend() ? std::get<tail::Delegated>(last->tail).delegation : Delegation{};
}

// The one that the entry admits or revokes.
std::optional<GatewayId> gateway_set_by(const Entry& entry) {
  if (entry.verdict != Verdict::ok) return std::nullopt;
  if (const auto* admission = std::get_if<tail::Admission>(&entry.tail)) return admission->gateway;
  if (const auto* revocation = std::get_if<tail::Revocation>(&entry.tail)) return revocation->gateway;
  return std::nullopt;
}

// Two entries that set one gateway. A stop order leaves it as a numbered revocation does.
bool leave_it_alike(const Entry& one, const Entry& other) {
  return one.tail == other.tail || (one.type() == EntryType::revocation && other.type() == one.type());
}

// At some moment since the command began, the order's gateway was as the order had left it.
bool was_in_force(const SeenOrder& seen, Position position, Journal journal) {
  bool in_force = true;
  for (Position later = position + 1; later < journal.size(); ++later) {
    if (in_force && later >= seen.size_before) return true;
    if (gateway_set_by(journal[later]) == gateway_set_by(journal[position]))
      in_force = leave_it_alike(journal[later], journal[position]);
  }
  return in_force;
}

// At some moment since the command began, the member that this entry resumed was suspended, or was not.
bool had_status(bool suspended, const SeenOrder& seen, Position position, Journal journal) {
  bool is_suspended = false;
  for (Position later = position + 1; later < journal.size(); ++later) {
    if (is_suspended == suspended && later >= seen.size_before) return true;
    const Entry& entry = journal[later];
    if (entry.first_member != journal[position].first_member) continue;
    if (entry.type() == EntryType::suspension) is_suspended = true;
    if (entry.type() == EntryType::resumption) is_suspended = false;
  }
  return is_suspended == suspended;
}

bool is_true(const SeenOrder& seen, const order_outcome::Executed& executed, Journal journal) {
  const Position position = executed.result.position;
  if (position >= journal.size()) return false;
  const Entry& entry = journal[position];
  if (!is_entry_of(entry, seen.order) || entry.verdict != executed.result.verdict) return false;
  if (position < seen.size_before && executed.earlier != entry.time) return false;
  if (entry.type() == EntryType::opening && entry.verdict == Verdict::ok &&
      entry.credit != executed.result.first_account)
    return false;
  if (const auto* lifted = std::get_if<tail::Resumption>(&entry.tail);
      lifted != nullptr && entry.verdict == Verdict::ok && lifted->suspension != no_position)
    return had_status(executed.undone_by.has_value(), seen, position, journal);
  if (!executed.undone_by) return !gateway_set_by(entry) || was_in_force(seen, position, journal);
  return std::ranges::count(journal.subspan(position + 1), *executed.undone_by) == 1 &&
         gateway_set_by(entry) && gateway_set_by(*executed.undone_by) == gateway_set_by(entry) &&
         !leave_it_alike(*executed.undone_by, entry);
}

bool is_true(const SeenOrder& seen, Journal journal) {
  using namespace order_outcome;
  const auto next_serial = [&](u64 size) {
    return static_cast<u64>(std::ranges::count_if(journal.first(size), is_order)) + 1;
  };
  return std::visit(Overloaded{[](const Unknown& /*unknown*/) { return true; },
                               // The simulated operators give no check, so only a dismissal can refuse.
                               [&](const Refused& /*refused*/) {
                                 return !is_for_root(seen.order.action) &&
                                        seen.under.number < in_force_after(journal.first(seen.size_after)).number;
                               },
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

// It goes by when each order was signed, and not by what it names.
Expected<> check_stops_hold(const OperatorRecord& record, Journal journal) {
  std::map<GatewayId, Position> stops;
  for (Position position = 0; position < journal.size(); ++position) {
    const Entry& entry = journal[position];
    const auto gateway = gateway_set_by(entry);
    if (gateway && !is_order(entry)) stops[*gateway] = position;
    if (!gateway || entry.type() != EntryType::admission || !stops.contains(*gateway)) continue;
    const auto was_signed_since = [&](const SignedOrder& one) {
      return is_entry_of(entry, one.order) && one.journal_size > stops.at(*gateway);
    };
    if (std::ranges::none_of(record.signed_orders, was_signed_since))
      return failure("entry {} undoes a stop, by an order that was signed before it", position);
  }
  return {};
}

}  // namespace

Expected<> check_operator_record(const OperatorRecord& record, Journal journal) {
  KEELHOLD_TRY(check_stops_hold(record, journal));
  Delegation in_force;
  for (const Entry& entry : journal) {
    if (const auto* delegated = std::get_if<tail::Delegated>(&entry.tail)) {
      in_force = delegated->delegation;
      if (std::ranges::count(record.signed_delegations, in_force) == 0)
        return failure("delegation {} in the journal is none that the root signed", in_force.number);
    }
    const auto is_its_order = [&](const SignedOrder& one) {
      return is_entry_of(entry, one.order) &&
             one.under == (is_for_root(one.order.action) ? Delegation{} : in_force);
    };
    // In a run without operators, ClockFaults gives these. check_record() knows their serials.
    if (entry.type() == EntryType::set_time && record.signed_orders.empty()) continue;
    if (action_in(entry) && std::ranges::none_of(record.signed_orders, is_its_order))
      return failure("order {} in the journal is none that the operators signed", serial_of(entry));
  }
  for (const SeenOrder& seen : record.orders) {
    if (seen.size_after > journal.size() || !is_true(seen, journal))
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
