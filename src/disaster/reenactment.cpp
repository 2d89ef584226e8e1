#include "disaster/reenactment.hpp"

#include "protocol/admitted_key.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

Expected<> Reenactment::apply(ByteView entries) {
  for (codec::Reader reader(entries); !reader.at_end();) {
    const Position position = ledger_.journal().size();
    JournalEntry entry;
    if (reader.read(entry) && is_date(entry.time) && (entry.time >= time_ || entry.begins_era()))
      execute(entry);
    if (ledger_.journal().size() != position + 1)
      return failure("entry {} breaks the ledger's rules", position);
  }
  return {};
}

void Reenactment::execute(const OperatorOrder& order) {
  time_ = ledger_.time_set_by(order, time_).value_or(time_);
  ledger_.execute(order, time_);
  if (order.serial == next_serial_) ++next_serial_;
}

void Reenactment::execute(const JournalEntry& entry) {
  time_ = entry.time;
  const auto institution = static_cast<InstitutionId>(entry.debit);
  const auto order = [&](OperatorAction action) { execute(OperatorOrder{entry.id, action}); };
  switch (entry.kind) {
    case EntryKind::transfer:
      // The journal does not show the floor. It was at least this, and all that it voided came before.
      return execute_as_gateway(entry, entry.id - std::min(entry.id, limits::id_window - 1),
                                {entry.transfer()});
    case EntryKind::void_ids:
      // An upgrade voids a revoked gateway's ids too.
      if (entry.gateway < ledger_.gateway_count())
        ledger_.raise_floor(entry.gateway, entry.id + entry.amount, entry.time);
      return;
    case EntryKind::funding:
      return order(FundAccount{entry.credit, entry.amount, entry.reference});
    case EntryKind::opening:
      return order(OpenAccounts{institution, static_cast<u32>(entry.amount), entry.reference});
    case EntryKind::admission:
      return order(AdmitGateway{entry.gateway, institution, admitted_key(entry)});
    case EntryKind::revocation:
      return order(RevokeGateway{entry.gateway});
    case EntryKind::set_time:
      return order(SetTime{Time{Duration(entry.amount)}});
  }
}

void Reenactment::execute_as_gateway(const JournalEntry& entry, TransferId floor,
                                     std::vector<Operation> operations) {
  const auto admitted = ledger_.gateway(entry.gateway);
  if (!admitted) return;
  ledger_.execute(GatewayOrder{.gateway = entry.gateway,
                               .key = admitted->key,
                               .floor = floor,
                               .operations = std::move(operations)},
                  entry.time);
}

}  // namespace keelhold
