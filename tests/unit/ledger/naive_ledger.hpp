#pragma once

#include <map>
#include <set>

#include "protocol/journal_entry.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// The rules at their slowest: it keeps the whole journal, and works balances, back-pointers and spent ids out
// from it each time.
class NaiveLedger {
 public:
  NaiveLedger(const Opening& opening, const std::vector<PublicKey>& keys) : opening_(opening) {
    for (u64 account = 0; account < opening.accounts; ++account) {
      owners_.push_back(static_cast<InstitutionId>(account % opening.institutions));
    }
    for (u32 gateway = 0; gateway < keys.size(); ++gateway) {
      gateways_.push_back({keys[gateway], gateway % opening.institutions});
    }
  }

  const std::vector<JournalEntry>& journal() const { return journal_; }

  std::vector<OperationResult> execute(const GatewayOrder& order, Time time) {
    time_ = time;
    if (order.gateway >= gateways_.size() || gateways_[order.gateway].key != order.key) {
      return {order.operations.size(), {Outcome::not_admitted, journal_.size()}};
    }
    Gateway& gateway = gateways_[order.gateway];
    const std::size_t size = journal_.size();
    const bool is_open = order.session == gateway.session && gateway.token != 0;
    is_fenced_ = order.session != no_session && order.session <= gateway.session && !is_open;
    std::set<Origin> shown{order.after};
    bool pays = false;
    for (const Operation& operation : order.operations) {
      if (!std::holds_alternative<Transfer>(operation)) continue;
      shown.insert(std::get<Transfer>(operation).origin);
      pays = true;
    }
    if (order.session != no_session && pays && !shown.contains(last_origin(order.gateway))) is_fenced_ = true;
    if (!is_fenced_) raise_floor(order.gateway, order.floor);
    std::vector<OperationResult> results;
    for (const Operation& operation : order.operations) {
      results.push_back(
          std::visit([&](const auto& kind) { return perform(order.gateway, kind); }, operation));
    }
    if (order.session == no_session && journal_.size() > size) gateway.token = 0;
    return results;
  }

  OperationResult execute(const OperatorOrder& order, Time time) {
    time_ = time;
    if (order.serial != serial_) {
      return {order.serial < serial_ ? Outcome::decided_earlier : Outcome::too_early, journal_.size(),
              serial_};
    }
    JournalEntry entry = std::visit([&](const auto& action) { return act(action); }, order.action);
    entry.id = serial_++;
    OperationResult result = write(entry);
    if (entry.kind == EntryKind::opening && entry.outcome == Outcome::ok) result.value = entry.credit;
    return result;
  }

 private:
  struct Gateway {
    std::optional<PublicKey> key;
    InstitutionId institution = 0;
    TransferId floor = 1;
    std::map<TransferId, Position> verdicts;
    SessionNumber session = ended_session;
    u64 token = 0;
    u64 admissions = 0;
  };

  static Outcome ok_if(bool valid) { return valid ? Outcome::ok : Outcome::invalid; }

  OperationResult read(AccountId account) const {
    OperationResult result{Outcome::ok, journal_.size(), account < opening_.accounts ? opening_.balance : 0};
    for (Position position = 0; position < journal_.size(); ++position) {
      const JournalEntry& entry = journal_[position];
      if (entry.outcome != Outcome::ok) continue;
      const bool transfer = entry.kind == EntryKind::transfer;
      const bool paid = transfer && entry.debit == account;
      if (!paid && !((transfer || entry.kind == EntryKind::funding) && entry.credit == account)) continue;
      result.value += paid ? -entry.amount : entry.amount;
      result.newest_entry = position;
    }
    return result;
  }

  OperationResult write(JournalEntry entry) {
    entry.time = time_;
    journal_.push_back(entry);
    return {entry.outcome, journal_.size() - 1};
  }

  void raise_floor(GatewayId number, TransferId floor) {
    Gateway& gateway = gateways_[number];
    const TransferId highest = gateway.verdicts.empty() ? 0 : gateway.verdicts.rbegin()->first;
    floor = std::min(floor, std::max(u64{1} << 63, std::max(gateway.floor, highest + 1) + (u64{1} << 22)));
    while (gateway.floor < floor) {
      const auto next = gateway.verdicts.lower_bound(gateway.floor);
      const TransferId end = next == gateway.verdicts.end() ? floor : std::min(floor, next->first);
      if (end > gateway.floor) {
        write({.kind = EntryKind::void_ids,
               .gateway = number,
               .id = gateway.floor,
               .amount = end - gateway.floor});
      }
      gateway.floor = std::max(end, gateway.floor + 1);
    }
  }

  OperationResult perform(GatewayId number, const Transfer& transfer) {
    Gateway& gateway = gateways_[number];
    const auto [id, debit, credit, amount, reference, origin] = transfer;
    if (is_fenced_) return {Outcome::fenced, journal_.size()};
    if (id == 0 || id >= gateway.floor + limits::id_window) return {Outcome::too_early, journal_.size()};
    if (id < gateway.floor || !gateway.verdicts.emplace(id, journal_.size()).second) {
      return {Outcome::decided_earlier, journal_.size(), last_origin(number)};
    }
    JournalEntry entry{EntryKind::transfer, Outcome::ok, number, id, debit, credit, amount, reference};
    entry.origin = origin;
    if (debit >= owners_.size() || credit >= owners_.size() || amount == 0 || debit == credit) {
      entry.outcome = Outcome::invalid;
    } else if (owners_[debit] != gateway.institution) {
      entry.outcome = Outcome::forbidden;
    } else if (read(debit).value < amount) {
      entry.outcome = Outcome::insufficient_funds;
    } else {
      entry.previous_of_debit = read(debit).newest_entry;
      entry.previous_of_credit = read(credit).newest_entry;
    }
    return write(entry);
  }

  OperationResult perform(GatewayId number, const ReadAccount& query) const {
    if (query.account >= owners_.size()) return {Outcome::invalid, journal_.size()};
    if (owners_[query.account] != gateways_[number].institution) return {Outcome::forbidden, journal_.size()};
    return read(query.account);
  }

  OperationResult perform(GatewayId number, const ReadNextId& /*query*/) const {
    const Gateway& gateway = gateways_[number];
    const TransferId highest = gateway.verdicts.empty() ? 0 : gateway.verdicts.rbegin()->first;
    return {Outcome::ok, journal_.size(), std::max(gateway.floor, highest + 1)};
  }

  OperationResult perform(GatewayId number, const ReadGateway& query) const {
    const Gateway& gateway = gateways_[number];
    std::array<u64, 5> fields{gateway.session, gateway.token, gateway.admissions};
    for (const auto& [id, position] : gateway.verdicts) {
      if (journal_[position].origin == 0) continue;
      fields[3] = id + 1;
      fields[4] = journal_[position].origin;
    }
    return {Outcome::ok, journal_.size(), fields[static_cast<std::size_t>(query.field)]};
  }

  Origin last_origin(GatewayId number) const {
    return perform(number, ReadGateway{GatewayField::last_origin}).value;
  }

  OperationResult perform(GatewayId number, const OpenSession& open) {
    Gateway& gateway = gateways_[number];
    if (open.number != gateway.session + 1) {
      return {open.number <= gateway.session ? Outcome::decided_earlier : Outcome::too_early,
              journal_.size()};
    }
    gateway.session = open.number;
    gateway.token = open.token;
    return {Outcome::ok, journal_.size()};
  }

  JournalEntry act(const OpenAccounts& action) {
    const JournalEntry entry{.kind = EntryKind::opening,
                             .outcome = ok_if(action.count > 0 && action.count <= limits::accounts_per_order),
                             .debit = action.institution,
                             .credit = owners_.size(),
                             .amount = action.count,
                             .reference = action.reference};
    if (entry.outcome == Outcome::ok) owners_.insert(owners_.end(), action.count, action.institution);
    return entry;
  }

  JournalEntry act(const FundAccount& action) const {
    Amount room = limits::money;
    for (AccountId account = 0; account < owners_.size(); ++account) room -= read(account).value;
    const bool valid = action.account < owners_.size() && action.amount > 0 && action.amount <= room;
    return {.kind = EntryKind::funding,
            .outcome = ok_if(valid),
            .credit = action.account,
            .amount = action.amount,
            .reference = action.reference,
            .previous_of_credit = valid ? read(action.account).newest_entry : no_position};
  }

  JournalEntry act(const AdmitGateway& action) {
    const bool is_new = action.gateway == gateways_.size();
    if (is_new) gateways_.push_back({.institution = action.institution});
    const bool valid =
        action.gateway < gateways_.size() && gateways_[action.gateway].institution == action.institution;
    if (valid) {
      gateways_[action.gateway].key = action.key;
      gateways_[action.gateway].token = 0;
      gateways_[action.gateway].admissions += 1 + static_cast<u64>(time_.time_since_epoch().count());
    }
    JournalEntry entry{EntryKind::admission, ok_if(valid), action.gateway, 0, action.institution};
    std::copy_n(action.key.begin(), entry.reference.size(), entry.reference.begin());
    std::memcpy(&entry.credit, &action.key[16], 8);
    std::memcpy(&entry.amount, &action.key[24], 8);
    return entry;
  }

  JournalEntry act(const RevokeGateway& action) {
    const bool valid = action.gateway < gateways_.size();
    if (valid) gateways_[action.gateway].key.reset();
    return {EntryKind::revocation, ok_if(valid), action.gateway};
  }

  static JournalEntry act(const SetTime& action) {
    return {.kind = EntryKind::set_time,
            .outcome = ok_if(is_date(action.not_before)),
            .amount = static_cast<Amount>(action.not_before.time_since_epoch().count())};
  }

  Opening opening_;
  std::vector<InstitutionId> owners_;
  std::vector<Gateway> gateways_;
  std::vector<JournalEntry> journal_;
  u64 serial_ = 1;
  Time time_;
  bool is_fenced_ = false;
};

}  // namespace keelhold
