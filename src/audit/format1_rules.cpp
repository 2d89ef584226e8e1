#include "audit/rules.hpp"
#include "protocol/admitted_key.hpp"
#include "protocol/limits.hpp"

namespace keelhold::replay {
namespace {

// An id had to be below its gateway's floor plus this.
constexpr u64 id_window = 8192;

// Compares what an entry says with what it should.
Expected<> expect(const JournalEntry& entry, Outcome outcome, Position previous_of_debit = no_position,
                  Position previous_of_credit = no_position) {
  if (entry.outcome != outcome) {
    return failure("its outcome is {} and should be {}", to_string(entry.outcome), to_string(outcome));
  }
  if (entry.previous_of_debit != previous_of_debit || entry.previous_of_credit != previous_of_credit) {
    return failure("a back-pointer is wrong");
  }
  return {};
}

// Everything below `end` is now decided.
void decide_up_to(Gateway& gateway, TransferId end) {
  std::vector<TransferId>& above = gateway.decided_above;
  auto kept = above.begin();
  for (; kept != above.end() && *kept == end; ++kept) ++end;
  above.erase(above.begin(), kept);
  gateway.lowest_undecided = end;
}

Expected<> decide(Gateway& gateway, TransferId id) {
  if (id < gateway.lowest_undecided || std::ranges::binary_search(gateway.decided_above, id)) {
    return failure("id {} was decided before", id);
  }
  // The journal does not show the floor, but the floor is never above an undecided id.
  if (id - gateway.lowest_undecided >= id_window || id == ~TransferId{0}) {
    return failure("id {} is beyond its gateway's window", id);
  }
  if (id == gateway.lowest_undecided) {
    decide_up_to(gateway, id + 1);
  } else {
    gateway.decided_above.insert(std::ranges::lower_bound(gateway.decided_above, id), id);
  }
  return {};
}

Expected<> follow_set_time(const JournalEntry& entry) {
  const Time not_before{Duration(entry.amount)};
  if (!is_date(not_before)) return expect(entry, Outcome::invalid);
  if (entry.time < not_before) return failure("its time is earlier than the operators allowed");
  return expect(entry, Outcome::ok);
}

bool is_admitted(const State& state, GatewayId gateway) {
  return gateway < state.gateways.size() && state.gateways[gateway].admitted;
}

Outcome right_verdict(const State& state, const JournalEntry& transfer) {
  if (std::max(transfer.debit, transfer.credit) >= state.accounts.size()) return Outcome::invalid;
  if (transfer.amount == 0 || transfer.debit == transfer.credit) return Outcome::invalid;
  const Account& payer = state.accounts[transfer.debit];
  if (payer.member != state.gateways[transfer.gateway].member) return Outcome::forbidden;
  return transfer.amount <= payer.balance ? Outcome::ok : Outcome::insufficient_funds;
}

Expected<> follow_transfer(State& state, const JournalEntry& entry) {
  if (!is_admitted(state, entry.gateway)) return failure("gateway {} is not admitted", entry.gateway);
  KEELHOLD_TRY(decide(state.gateways[entry.gateway], entry.id));
  if (const Outcome verdict = right_verdict(state, entry); verdict != Outcome::ok) {
    ++state.totals.declined;
    return expect(entry, verdict);
  }
  ++state.totals.settled;
  Account& payer = state.accounts[entry.debit];
  Account& payee = state.accounts[entry.credit];
  payer.balance -= entry.amount;
  payee.balance += entry.amount;
  return expect(entry, Outcome::ok, std::exchange(payer.newest_entry, state.position),
                std::exchange(payee.newest_entry, state.position));
}

Expected<> follow_void(State& state, const JournalEntry& entry) {
  // An upgrade voids the ids that a gateway has skipped, even if it is revoked.
  const bool has_skipped =
      entry.gateway < state.gateways.size() && !state.gateways[entry.gateway].decided_above.empty();
  if (!is_admitted(state, entry.gateway) && !has_skipped)
    return failure("gateway {} is not admitted", entry.gateway);
  Gateway& gateway = state.gateways[entry.gateway];
  if (entry.id != gateway.lowest_undecided) {
    return failure("it voids from id {}, but the lowest undecided is {}", entry.id, gateway.lowest_undecided);
  }
  const TransferId limit = gateway.decided_above.empty() ? ~TransferId{0} : *gateway.decided_above.begin();
  if (entry.amount == 0 || entry.amount > limit - entry.id) {
    return failure("it voids {} ids, where 1 to {} are undecided", entry.amount, limit - entry.id);
  }
  if (entry.id + entry.amount > TransferId{1} << 63 && entry.amount > u64{1} << 22)
    return failure("it voids {} ids at once, in the upper half of all ids", entry.amount);
  decide_up_to(gateway, entry.id + entry.amount);
  ++state.totals.void_runs;
  return expect(entry, Outcome::ok);
}

Expected<> follow_funding(State& state, const JournalEntry& entry) {
  const Amount room = limits::money - state.money;
  if (entry.credit >= state.accounts.size() || entry.amount == 0 || entry.amount > room) {
    return expect(entry, Outcome::invalid);
  }
  Account& account = state.accounts[entry.credit];
  account.balance += entry.amount;
  state.money += entry.amount;
  state.totals.funded += entry.amount;
  return expect(entry, Outcome::ok, no_position, std::exchange(account.newest_entry, state.position));
}

Expected<> follow_opening(State& state, const JournalEntry& entry) {
  if (entry.credit != state.accounts.size()) return failure("the next account is {}", state.accounts.size());
  if (entry.amount == 0 || entry.amount > limits::accounts_per_order ||
      entry.amount > limits::accounts - state.accounts.size()) {
    return expect(entry, Outcome::invalid);
  }
  state.accounts.open(entry.amount, static_cast<MemberId>(entry.debit));
  return expect(entry, Outcome::ok);
}

Expected<> follow_admission(State& state, const JournalEntry& entry) {
  if (entry.gateway == state.gateways.size() && state.gateways.size() < limits::gateways) {
    state.gateways.push_back({.member = static_cast<MemberId>(entry.debit)});
  }
  if (entry.gateway >= state.gateways.size() || state.gateways[entry.gateway].member != entry.debit) {
    return expect(entry, Outcome::invalid);
  }
  state.gateways[entry.gateway].admitted = true;
  state.gateways[entry.gateway].key = admitted_key(entry);
  return expect(entry, Outcome::ok);
}

Expected<> follow_revocation(State& state, const JournalEntry& entry) {
  if (entry.gateway >= state.gateways.size()) return expect(entry, Outcome::invalid);
  state.gateways[entry.gateway].admitted = false;
  return expect(entry, Outcome::ok);
}

}  // namespace

Expected<> follow_format1(State& state, const JournalEntry& entry) {
  if (entry.time < state.time && !entry.begins_era())
    return failure("its time is earlier than the last entry's");
  if (is_operators_order(entry.kind) && entry.id != ++state.totals.operator_orders) {
    return failure("its serial is {} and should be {}", entry.id, state.totals.operator_orders);
  }
  switch (entry.kind) {
    case EntryKind::transfer:
      return follow_transfer(state, entry);
    case EntryKind::void_ids:
      return follow_void(state, entry);
    case EntryKind::funding:
      return follow_funding(state, entry);
    case EntryKind::opening:
      return follow_opening(state, entry);
    case EntryKind::admission:
      return follow_admission(state, entry);
    case EntryKind::revocation:
      return follow_revocation(state, entry);
    case EntryKind::set_time:
      return follow_set_time(entry);
  }
  return failure("its kind is unknown");
}

}  // namespace keelhold::replay
