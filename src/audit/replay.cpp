#include "audit/replay.hpp"

#include "protocol/admitted_key.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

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
void decide_up_to(Replay::Gateway& gateway, TransferId end) {
  std::set<TransferId>& above = gateway.decided_above;
  for (; !above.empty() && *above.begin() == end; ++end) above.erase(above.begin());
  gateway.lowest_undecided = end;
}

Expected<> decide(Replay::Gateway& gateway, TransferId id) {
  if (id < gateway.lowest_undecided || gateway.decided_above.contains(id)) {
    return failure("id {} was decided before", id);
  }
  // The journal does not show the floor, but the floor is never above an undecided id.
  if (id - gateway.lowest_undecided >= limits::id_window || id == ~TransferId{0}) {
    return failure("id {} is beyond its gateway's window", id);
  }
  if (id == gateway.lowest_undecided) {
    decide_up_to(gateway, id + 1);
  } else {
    gateway.decided_above.insert(id);
  }
  return {};
}

Expected<> follow_set_time(const JournalEntry& entry) {
  const Time not_before{Duration(entry.amount)};
  if (!is_date(not_before)) return expect(entry, Outcome::invalid);
  if (entry.time < not_before) return failure("its time is earlier than the operators allowed");
  return expect(entry, Outcome::ok);
}

}  // namespace

Replay::Replay(const Opening& opening)
    : accounts_(opening.accounts),
      gateways_(opening.gateways),
      opening_money_(opening.accounts * opening.balance) {
  for (AccountId number = 0; number < accounts_.size(); ++number) {
    accounts_[number].balance = opening.balance;
    accounts_[number].institution = static_cast<InstitutionId>(number % opening.institutions);
  }
  for (GatewayId number = 0; number < gateways_.size(); ++number) {
    gateways_[number].institution = number % opening.institutions;
  }
}

Expected<> Replay::apply(const JournalEntry& entry) {
  if (const auto followed = follow(entry); !followed) {
    return failure("the journal entry at position {} is wrong: {}", position_, followed.error().message);
  }
  time_ = entry.time;
  ++position_;
  return {};
}

void Replay::prefetch(const JournalEntry& entry) const {
  if (entry.debit < accounts_.size()) __builtin_prefetch(&accounts_[entry.debit]);
  if (entry.credit < accounts_.size()) __builtin_prefetch(&accounts_[entry.credit]);
}

Expected<> Replay::check_read(AccountId account, const OperationResult& read) const {
  const Account& replayed = accounts_[account];
  const OperationResult right{
      .position = position_, .value = replayed.balance, .newest_entry = replayed.newest_entry};
  if (read == right) return {};
  return failure(
      "the cluster read account {} at position {} as {}, balance {}, newest entry {}; the journal gives "
      "balance {}, newest entry {} at position {}",
      account, read.position, to_string(read.outcome), read.value, read.newest_entry, right.value,
      right.newest_entry, position_);
}

Expected<Amount> Replay::count_money() const {
  const Amount created = opening_money_ + totals_.funded;
  Amount sum = 0;
  for (const Account& account : accounts_) {
    if (account.balance > created - sum) return failure("the balances add up to more than {}", created);
    sum += account.balance;
  }
  if (sum != created) return failure("the balances add up to {}, and should to {}", sum, created);
  return sum;
}

Expected<> Replay::follow(const JournalEntry& entry) {
  if (entry.time < time_ && !entry.begins_era()) return failure("its time is earlier than the last entry's");
  if (is_operators_order(entry.kind) && entry.id != ++totals_.operator_orders) {
    return failure("its serial is {} and should be {}", entry.id, totals_.operator_orders);
  }
  switch (entry.kind) {
    case EntryKind::transfer:
      return follow_transfer(entry);
    case EntryKind::void_ids:
      return follow_void(entry);
    case EntryKind::funding:
      return follow_funding(entry);
    case EntryKind::opening:
      return follow_opening(entry);
    case EntryKind::admission:
      return follow_admission(entry);
    case EntryKind::revocation:
      return follow_revocation(entry);
    case EntryKind::set_time:
      return follow_set_time(entry);
  }
  return failure("its kind is unknown");
}

Expected<> Replay::follow_transfer(const JournalEntry& entry) {
  if (!is_admitted(entry.gateway)) return failure("gateway {} is not admitted", entry.gateway);
  KEELHOLD_TRY(decide(gateways_[entry.gateway], entry.id));
  if (const Outcome verdict = right_verdict(entry); verdict != Outcome::ok) {
    ++totals_.declined;
    return expect(entry, verdict);
  }
  ++totals_.settled;
  Account& payer = accounts_[entry.debit];
  Account& payee = accounts_[entry.credit];
  payer.balance -= entry.amount;
  payee.balance += entry.amount;
  return expect(entry, Outcome::ok, std::exchange(payer.newest_entry, position_),
                std::exchange(payee.newest_entry, position_));
}

Expected<> Replay::follow_void(const JournalEntry& entry) {
  // An upgrade voids the ids that a gateway has skipped, even if it is revoked.
  const bool has_skipped =
      entry.gateway < gateways_.size() && !gateways_[entry.gateway].decided_above.empty();
  if (!is_admitted(entry.gateway) && !has_skipped)
    return failure("gateway {} is not admitted", entry.gateway);
  Gateway& gateway = gateways_[entry.gateway];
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
  ++totals_.void_runs;
  return expect(entry, Outcome::ok);
}

Expected<> Replay::follow_funding(const JournalEntry& entry) {
  const Amount room = limits::money - opening_money_ - totals_.funded;
  if (entry.credit >= accounts_.size() || entry.amount == 0 || entry.amount > room) {
    return expect(entry, Outcome::invalid);
  }
  Account& account = accounts_[entry.credit];
  account.balance += entry.amount;
  totals_.funded += entry.amount;
  return expect(entry, Outcome::ok, no_position, std::exchange(account.newest_entry, position_));
}

Expected<> Replay::follow_opening(const JournalEntry& entry) {
  if (entry.credit != accounts_.size()) return failure("the next account is {}", accounts_.size());
  if (entry.amount == 0 || entry.amount > limits::accounts_per_order ||
      entry.amount > limits::accounts - accounts_.size()) {
    return expect(entry, Outcome::invalid);
  }
  accounts_.insert(accounts_.end(), entry.amount, {.institution = static_cast<InstitutionId>(entry.debit)});
  return expect(entry, Outcome::ok);
}

Expected<> Replay::follow_admission(const JournalEntry& entry) {
  if (entry.gateway == gateways_.size() && gateways_.size() < limits::gateways) {
    gateways_.push_back({.institution = static_cast<InstitutionId>(entry.debit)});
  }
  if (entry.gateway >= gateways_.size() || gateways_[entry.gateway].institution != entry.debit) {
    return expect(entry, Outcome::invalid);
  }
  gateways_[entry.gateway].admitted = true;
  gateways_[entry.gateway].key = admitted_key(entry);
  return expect(entry, Outcome::ok);
}

Expected<> Replay::follow_revocation(const JournalEntry& entry) {
  if (entry.gateway >= gateways_.size()) return expect(entry, Outcome::invalid);
  gateways_[entry.gateway].admitted = false;
  return expect(entry, Outcome::ok);
}

bool Replay::is_admitted(GatewayId gateway) const {
  return gateway < gateways_.size() && gateways_[gateway].admitted;
}

Outcome Replay::right_verdict(const JournalEntry& transfer) const {
  if (std::max(transfer.debit, transfer.credit) >= accounts_.size()) return Outcome::invalid;
  if (transfer.amount == 0 || transfer.debit == transfer.credit) return Outcome::invalid;
  const Account& payer = accounts_[transfer.debit];
  if (payer.institution != gateways_[transfer.gateway].institution) return Outcome::forbidden;
  return transfer.amount <= payer.balance ? Outcome::ok : Outcome::insufficient_funds;
}

}  // namespace keelhold
