#include "admin/operator_desk.hpp"

#include "admin/roster_poll.hpp"
#include "audit/slices.hpp"
#include "base/overloaded.hpp"
#include "protocol/admitted_key.hpp"

namespace keelhold {
namespace {

constexpr Duration roster_poll_timeout = 2s;

bool records(const JournalEntry& entry, const OperatorAction& action) {
  return std::visit(
      Overloaded{[&](const OpenAccounts& open) {
                   return entry.kind == EntryKind::opening && entry.debit == open.institution &&
                          entry.amount == open.count && entry.reference == open.reference;
                 },
                 [&](const FundAccount& fund) {
                   return entry.kind == EntryKind::funding && entry.credit == fund.account &&
                          entry.amount == fund.amount && entry.reference == fund.reference;
                 },
                 [&](const AdmitGateway& admit) {
                   return entry.kind == EntryKind::admission && entry.gateway == admit.gateway &&
                          entry.debit == admit.institution && admitted_key(entry) == admit.key;
                 },
                 [&](const RevokeGateway& revoke) {
                   return entry.kind == EntryKind::revocation && entry.gateway == revoke.gateway;
                 },
                 [&](const SetTime& set) {
                   return entry.kind == EntryKind::set_time && Time{Duration(entry.amount)} == set.not_before;
                 }},
      action);
}

bool sets_gateway(const JournalEntry& entry) {
  switch (entry.kind) {
    case EntryKind::admission:
    case EntryKind::revocation:
      return entry.outcome == Outcome::ok;
    case EntryKind::transfer:
    case EntryKind::void_ids:
    case EntryKind::funding:
    case EntryKind::opening:
    case EntryKind::set_time:
      break;
  }
  return false;
}

}  // namespace

OperatorDesk::OperatorDesk(const Cluster& cluster, ToolShell& shell, const SigningKey& clerk,
                           Duration patience)
    : cluster_(cluster),
      shell_(shell),
      key_(clerk),
      patience_(patience),
      trust_(cluster),
      links_(shell.links_for(clerk)),
      router_(trust_, shell.runtime(), *links_, key_) {
  links_->attach(router_);
}

Expected<u64> OperatorDesk::next_serial() {
  const auto answer = submit(ledger_read({}));
  KEELHOLD_TRY(answer);
  return answer->result.operations.front().value;
}

Expected<Roster> OperatorDesk::roster() {
  std::optional<BlockHeader> shown;
  router_.fetch_header([&](const AttestedHeader& attested) { shown = attested.header; });
  KEELHOLD_TRY(wait_for([&] { return shown.has_value(); }));
  // That door may have shown an old header. Wardens must be replaceable while seats are down, so it is no
  // failure if too few others answer.
  RosterPoll all(trust_, shell_, key_);
  shell_.run_until([this] { return router_.poll(); }, [&] { return all.is_complete(); }, roster_poll_timeout);
  return all.header() && all.header()->height > shown->height ? all.header()->roster : shown->roster;
}

WardenList OperatorDesk::wardens() {
  WardenList list;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    if (const Appointment& latest = trust_.warden(seat); latest.term > 0) list.appointments.push_back(latest);
  }
  return list;
}

Expected<std::vector<JournalEntry>> OperatorDesk::orders_before(u64 serial) {
  const auto answer = submit(ledger_read({}));
  KEELHOLD_TRY(answer);
  const BlockHeader& header = answer->attested->header;
  const u64 width = slice_entries(cluster_);
  std::vector<JournalEntry> orders;
  for (Position end = header.journal_size; end > 0 && orders.size() + 1 < serial;) {
    end = (end - 1) / width * width;
    const auto entries = read_slice(end, header);
    KEELHOLD_TRY(entries);
    std::ranges::copy_if(*entries, std::back_inserter(orders), [&](const JournalEntry& entry) {
      return is_operators_order(entry.kind) && entry.id < serial;
    });
  }
  return orders;
}

OrderOutcome OperatorDesk::execute(const OperatorRequest& request, const Check& check) {
  using namespace order_outcome;
  const auto next = next_serial();
  if (!next) return Unknown{false, next.error().message};
  // Once signed, an order stays good until its serial is spent, and any door could send it in then.
  if (request.order.serial > *next) return NotDue{*next};
  // No other order can come in between: it would take this one's serial.
  if (check && request.order.serial == *next) {
    const auto earlier = orders_before(*next);
    if (!earlier) return Unknown{false, earlier.error().message};
    if (const auto checked = check(*earlier); !checked) return Refused{checked.error()};
  }
  const auto answer = submit(request);
  if (!answer) return Unknown{true, answer.error().message};
  const OperationResult& result = answer->result.operations.front();
  if (result.outcome == Outcome::ok || result.outcome == Outcome::invalid) return Executed{result};
  // The serial was due before this request's nonce existed, so it cannot have been too early.
  if (result.outcome != Outcome::decided_earlier)
    return Unknown{true, fmt::format("the cluster answered {}", to_string(result.outcome))};
  const auto outcome = look_up(request.order, answer->attested->header);
  return outcome ? *outcome : Unknown{true, outcome.error().message};
}

Expected<Answer> OperatorDesk::submit(OperatorRequest request) {
  request.nonce = draw_nonce(shell_.runtime());
  std::optional<Answer> answer;
  router_.submit(std::move(request), [&](const Answer& attested) { answer = attested; });
  KEELHOLD_TRY(wait_for([&] { return answer.has_value(); }));
  return *answer;
}

// Backwards, since an order that is sent twice is nearly always a recent one. That also passes every order
// that could have undone it.
Expected<OrderOutcome> OperatorDesk::look_up(const OperatorOrder& order, const BlockHeader& header) {
  const u64 width = slice_entries(cluster_);
  std::map<GatewayId, JournalEntry> last_set;
  for (Position position = header.journal_size; position > 0;) {
    auto entries = read_slice((position - 1) / width * width, header);
    KEELHOLD_TRY(entries);
    for (; !entries->empty(); entries->pop_back()) {
      const JournalEntry& entry = entries->back();
      --position;
      if (sets_gateway(entry)) last_set.try_emplace(entry.gateway, entry);
      if (!is_operators_order(entry.kind) || entry.id != order.serial) continue;
      if (!records(entry, order.action)) return order_outcome::SerialTaken{};
      const bool opened = entry.kind == EntryKind::opening && entry.outcome == Outcome::ok;
      order_outcome::Executed executed{{entry.outcome, position, opened ? entry.credit : 0}, entry.time};
      if (sets_gateway(entry) && !records(last_set.at(entry.gateway), order.action))
        executed.undone_by = last_set.at(entry.gateway);
      return executed;
    }
  }
  return failure("the journal has no entry for serial {}", order.serial);
}

Expected<std::vector<JournalEntry>> OperatorDesk::read_slice(Position start, const BlockHeader& header) {
  std::optional<HashedSlice> slice;
  router_.ask(slice_query(cluster_, header, start, [&](HashedSlice proved) { slice = std::move(proved); }));
  KEELHOLD_TRY(wait_for([&] { return slice.has_value(); }));
  std::vector<JournalEntry> entries(slice->entries.size() / JournalEntry::encoded_bytes);
  codec::Reader reader(slice->entries);
  for (JournalEntry& entry : entries) {
    if (!reader.read(entry)) return failure("the journal has a malformed entry from position {} on", start);
  }
  return entries;
}

Expected<> OperatorDesk::wait_for(const std::function<bool()>& is_done) {
  if (!shell_.run_until([this] { return router_.poll(); }, is_done, patience_))
    return failure("{}", router_.trouble());
  return {};
}

}  // namespace keelhold
