#include "disaster/stragglers.hpp"

#include "consensus/cut.hpp"
#include "protocol/payments.hpp"

namespace keelhold {
namespace {

bool is_unexecuted(const Batch& batch, const Chain& chain) {
  if (batch.epoch != chain.terms.epoch) return batch.epoch > chain.terms.epoch;
  return batch.id() > tip_in(chain.tips, batch.lane).id();
}

std::string row_of(u64 serial, const OpenAccounts& action) {
  return fmt::format("opening,,{},{},,{},{}\n", serial, action.institution, action.count,
                     to_hex(action.reference));
}

std::string row_of(u64 serial, const FundAccount& action) {
  return fmt::format("funding,,{},,{},{},{}\n", serial, action.account, action.amount,
                     to_hex(action.reference));
}

std::string row_of(u64 serial, const AdmitGateway& action) {
  return fmt::format("admission,{},{},{},,,{}\n", action.gateway, serial, action.institution,
                     to_hex(action.key));
}

std::string row_of(u64 serial, const RevokeGateway& action) {
  return fmt::format("revocation,{},{},,,,\n", action.gateway, serial);
}

std::string row_of(u64 serial, const SetTime& /*action*/) {
  return fmt::format("set_time,,{},,,,\n", serial);
}

}  // namespace

std::string to_csv(const LeftOut& left_out) {
  std::string rows = "kind,gateway,id,debit,credit,amount,reference\n";
  for (const auto& [gateway, transfer] : left_out.transfers) {
    rows += fmt::format("transfer,{},{},{},{},{},{}\n", gateway, transfer.id, transfer.debit, transfer.credit,
                        transfer.amount, to_hex(transfer.reference));
  }
  for (const OperatorOrder& order : left_out.orders)
    rows += std::visit([&](const auto& action) { return row_of(order.serial, action); }, order.action);
  return rows;
}

Stragglers::Stragglers(const Cluster& cluster, const Remains& remains, const std::optional<Chain>& executed) {
  for (const auto& [digest, batch] : remains.batches) {
    if (executed && !is_unexecuted(*batch, *executed)) continue;
    for (const Request& request : batch->requests()) {
      if (!is_authentic(cluster, request)) continue;
      if (const auto* gateways = std::get_if<GatewayRequest>(&request)) add(gateways->order);
      if (const auto* operators = std::get_if<OperatorRequest>(&request))
        orders_.emplace(std::pair(operators->order.serial, digest_of(operators->order)), operators->order);
    }
  }
}

void Stragglers::add(const GatewayOrder& order) {
  for (const Operation& operation : order.operations) {
    if (const auto* transfer = payment_in(operation))
      transfers_[{order.gateway, transfer->id}].push_back({order.key, *transfer});
  }
}

void Stragglers::drop_recorded(ByteView entries) {
  JournalEntry entry;
  for (codec::Reader reader(entries); !reader.at_end() && reader.read(entry);) {
    const auto found = transfers_.find({entry.gateway, entry.id});
    if (!is_gateways_payment(entry.kind) || found == transfers_.end()) continue;
    std::erase_if(found->second, [&](const Signed& one) { return one.transfer == entry.transfer(); });
  }
}

void Stragglers::drop_spent(u64 next_serial) {
  std::erase_if(orders_, [&](const auto& held) { return held.second.serial < next_serial; });
}

// A request carries its own key, so anybody can sign one. The journal has only the first part of a key.
bool Stragglers::may_be_admitted(const Ledger& ledger, GatewayId gateway, const PublicKey& key) const {
  const auto admitted = ledger.gateway(gateway);
  if (admitted && std::equal(key.begin(), key.begin() + sizeof(Reference), admitted->key.begin()))
    return true;
  return std::ranges::any_of(orders_, [&](const auto& held) {
    const auto* admission = std::get_if<AdmitGateway>(&held.second.action);
    return admission != nullptr && admission->gateway == gateway && admission->key == key;
  });
}

std::multimap<GatewayId, Transfer> Stragglers::transfers(const Ledger& ledger) const {
  std::multimap<GatewayId, Transfer> listed;
  for (const auto& [name, copies] : transfers_) {
    std::vector<Transfer> distinct;
    for (const auto& [key, transfer] : copies) {
      if (may_be_admitted(ledger, name.first, key) && std::ranges::count(distinct, transfer) == 0)
        distinct.push_back(transfer);
    }
    for (const Transfer& transfer : distinct) listed.emplace(name.first, transfer);
  }
  return listed;
}

std::vector<OperatorOrder> Stragglers::orders() const {
  std::vector<OperatorOrder> all;
  for (const auto& [name, order] : orders_) all.push_back(order);
  return all;
}

}  // namespace keelhold
