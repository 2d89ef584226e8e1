#include "disaster/stragglers.hpp"

#include "consensus/cut.hpp"
#include "disaster/unconfirmed.hpp"

namespace keelhold {
namespace {

bool is_unexecuted(const Batch& batch, const Chain& chain) {
  if (batch.epoch != chain.terms.epoch) return batch.epoch > chain.terms.epoch;
  return batch.id() > tip_in(chain.tips, batch.lane).id();
}

template <class Action>
std::optional<Action> action_in(const NumberedCommand& command) {
  const auto action = decode<NumberedAction>(command.action);
  if (!action || !std::holds_alternative<Action>(*action)) return std::nullopt;
  return std::get<Action>(*action);
}

}  // namespace

Stragglers::Stragglers(const Cluster& cluster, const Remains& remains, const std::optional<Chain>& executed) {
  for (const auto& [digest, batch] : remains.batches) {
    if (executed && !is_unexecuted(*batch, *executed)) continue;
    for (const Request& request : batch->requests()) {
      if (!is_authentic(cluster, request)) continue;
      if (const auto* gateways = std::get_if<GatewayRequest>(&request)) add(gateways->command);
      if (const auto* next = std::get_if<DelegationRequest>(&request))
        delegations_.emplace(std::pair(next->command.number, digest_of(next->command)), next->command);
      const Delegation& under = delegation_of(request);
      const auto name_of = [&](const Digest& command) {
        return under.number == 0 ? command : sha256({command, digest_of(under)});
      };
      if (const StopCommand* stop = stop_in(request)) stops_[name_of(digest_of(*stop))] = {*stop, under};
      if (const NumberedCommand* order = numbered_in(request))
        orders_[{order->serial, name_of(order->digest())}] = {*order, under};
    }
  }
}

void Stragglers::add(const GatewayCommand& command) {
  CommandBody body;
  if (!read_body(command, body)) return;
  std::erase_if(body.calls, is_probe);
  for (Call& call : body.calls) {
    call.read_to = 0;  // a retry may differ in that alone
    calls_[{call.book, call.key}].push_back({command.gateway, command.key, call});
  }
}

void Stragglers::drop_recorded(ByteView entry) {
  const auto frame = frame_of(entry);
  if (!frame || !frame->first.is_of_call()) return;
  const FirstSide& side = frame->first;
  const auto found = calls_.find({side.book, side.key});
  if (found == calls_.end()) return;
  if (side.index == 0) recorded_.clear();
  if (const auto operation = decode_entry(entry).map(operation_of).value_or(std::nullopt))
    recorded_.push_back(*operation);
  if (!side.ends_call()) return;
  const Call call{.book = side.book, .key = side.key, .atomic = side.atomic, .operations = recorded_};
  std::erase_if(found->second, [&](const Signed& one) { return one.call == call; });
}

// A revocation or a suspension pays nobody, and without it a stolen key could spend. Any other order may have
// been withdrawn in a lost block, and given again under a later serial.
LeftOut Stragglers::finish(Ledger& ledger, Time time, const Delegation& restated, LedgerVersion version) && {
  const auto next_serial = [&] { return ledger.state().counters().next_serial; };
  std::vector<Delegation> known{{}, ledger.state().delegation(), restated};
  for (const auto& [name, delegation] : delegations_) known.push_back(delegation);
  // Anybody can sign under a delegation that the root has never seen.
  const auto is_made_up = [&](const auto& held) { return std::ranges::count(known, held.second.under) == 0; };
  std::erase_if(stops_, is_made_up);
  std::erase_if(orders_, [&](const auto& held) {
    return is_made_up(held) || held.second.command.serial < next_serial();
  });
  std::erase_if(known,
                [&](const Delegation& one) { return one.number <= ledger.state().delegation().number; });
  LeftOut left_out{.calls = calls(ledger)};
  const auto present_version = [&] { return ledger.state().counters().version; };
  // No delegation came into force under an earlier one.
  if (!known.empty()) version = std::max<LedgerVersion>(version, 3);
  if (orders_.empty() && stops_.empty() && known.empty() && version <= present_version()) return left_out;
  ledger.clearing().begin_block(time, time, {});
  for (LedgerVersion next = present_version() + 1; next <= version; ++next)
    ledger.clearing().execute(numbered_command(next_serial(), RaiseVersion{next}));
  for (const Delegation& delegation : known) ledger.clearing().execute(delegation);
  for (const auto& [name, given] : orders_) {
    const auto& [order, under] = given;
    const bool is_due = order.serial == next_serial();
    if (is_due && action_in<RevokeGateway>(order) && under == ledger.state().delegation()) {
      ledger.clearing().execute(order, under);
    } else {
      left_out.orders.push_back(order);
    }
  }
  for (const auto& [name, given] : stops_) {
    const auto& [stop, under] = given;
    const Disposition answer = ledger.clearing().execute(stop, under).disposition;
    if (answer != Disposition::executed && answer != Disposition::already) left_out.stops.push_back(stop);
  }
  ledger.append_written();
  return left_out;
}

// A request carries its own key, so anybody can sign one. It counts if that key is its gateway's, or would be
// after one of the orders, and the book is not known to be another member's.
bool Stragglers::may_be_admitted(const Ledger& ledger, const Signed& one) const {
  const auto fits = [&](const PublicKey& key, MemberId member) {
    return key == one.key && ledger.book_owner(one.call.book).value_or(member) == member;
  };
  const auto admitted = ledger.gateway(one.gateway);
  if (admitted && fits(admitted->key, admitted->institution)) return true;
  return std::ranges::any_of(orders_, [&](const auto& held) {
    const auto action = decode<NumberedAction>(held.second.command.action);
    const AdmitGateway* admission = action ? admission_in(*action) : nullptr;
    return admission != nullptr && admission->gateway == one.gateway && fits(admission->key, admission->institution);
  });
}

std::vector<Call> Stragglers::calls(const Ledger& ledger) const {
  std::vector<Call> listed;
  for (const auto& [name, copies] : calls_) {
    std::vector<Call> distinct;
    for (const Signed& one : copies) {
      if (may_be_admitted(ledger, one) && std::ranges::count(distinct, one.call) == 0)
        distinct.push_back(one.call);
    }
    listed.insert(listed.end(), distinct.begin(), distinct.end());
  }
  return listed;
}

}  // namespace keelhold
