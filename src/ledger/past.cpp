#include "ledger/past.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Transfers are invented this many at a time, so that their accounts arrive from memory together. The
// smallest segment is this long.
constexpr u64 group_size = 16;
constexpr Duration between_groups = 16ms;  // a thousand transfers a second

// Out of 1024 transfers, how many are mistakes of each kind.
constexpr u64 unknown_accounts = 1;
constexpr u64 foreign_accounts = 2;
constexpr u64 huge_amounts = 8;

// Below `count`, which is below 2^32: evenly three times in four, and otherwise evenly over the orders of
// magnitude, so that the lowest numbers are by far the likeliest.
u64 uneven(u64 random, u64 count) {
  const u64 even = (random >> 32) * count >> 32;
  const u64 halvings = (random & 0xFFFF) * static_cast<u64>(std::bit_width(count)) >> 16;
  return even >> ((random >> 16 & 3) == 0 ? halvings : 0);
}

}  // namespace

Expected<Past> Past::begin(const Cluster& cluster, const HistoryPlan& plan) {
  const Opening& opening = cluster.genesis().opening;
  if (opening.gateways == 0 || opening.accounts < opening.institutions) {
    return failure("history needs a gateway, and an account for every institution");
  }
  const auto groups_since_1970 = plan.ends.time_since_epoch() / between_groups;
  if (groups_since_1970 < 0 ||
      plan.segments > static_cast<u64>(groups_since_1970) / (cluster.segment_entries() / group_size)) {
    return failure("{} segments of history would have to start before 1970", plan.segments);
  }
  return Past(cluster, plan);
}

Past::Past(const Cluster& cluster, const HistoryPlan& plan)
    : cluster_(&cluster),
      opening_(cluster.genesis().opening),
      segment_entries_(cluster.segment_entries()),
      random_state_(plan.seed),
      time_(plan.ends -
            between_groups * static_cast<Duration::rep>(plan.segments * segment_entries_ / group_size)),
      accounts_(opening_.accounts, {opening_.balance}),
      next_ids_(opening_.gateways, 1) {}

Bytes Past::next_segment() {
  Bytes entries(segment_entries_ * JournalEntry::encoded_bytes);
  auto* next = entries.data();
  std::array<Draft, group_size> group;
  for (u64 settled = 0; settled < segment_entries_; settled += group_size) {
    time_ += between_groups;
    for (Draft& draft : group) invent(draft);
    for (Draft& draft : group) {
      settle(draft);
      encode_at(next, draft.entry);
      next += JournalEntry::encoded_bytes;
    }
  }
  return entries;
}

Ledger Past::finish(std::span<const PublicKey> gateway_keys, OpenPages pages) && {
  KEELHOLD_ASSERT(pages.sealed() * segment_entries_ == position_);
  Format1State state = opening_state(opening_, gateway_keys);
  state.journal_size = position_;
  state.account = [&](AccountId account) {
    return Format1Account{accounts_[account].balance, accounts_[account].newest_entry,
                          static_cast<InstitutionId>(account % opening_.institutions)};
  };
  // No id was skipped, so nothing is void.
  for (GatewayId gateway = 0; gateway < opening_.gateways; ++gateway)
    state.gateways[gateway].book.last_id = next_ids_[gateway] - 1;
  auto ledger = Ledger::after(*cluster_, state, Journal(std::move(pages)));
  KEELHOLD_ASSERT(ledger.has_value());
  return std::move(*ledger);
}

void Past::settle(Draft& draft) {
  JournalEntry& entry = draft.entry;
  const Position position = position_++;
  if (std::max(entry.debit, entry.credit) >= accounts_.size() || entry.debit == entry.credit) {
    entry.outcome = Outcome::invalid;
  } else if (entry.debit % opening_.institutions != draft.payer) {
    entry.outcome = Outcome::forbidden;
  } else if (accounts_[entry.debit].balance < entry.amount) {
    entry.outcome = Outcome::insufficient_funds;
  } else {
    accounts_[entry.debit].balance -= entry.amount;
    accounts_[entry.credit].balance += entry.amount;
    entry.previous_of_debit = std::exchange(accounts_[entry.debit].newest_entry, position);
    entry.previous_of_credit = std::exchange(accounts_[entry.credit].newest_entry, position);
  }
}

void Past::invent(Draft& draft) {
  const auto gateway = static_cast<GatewayId>(uneven(random(), opening_.gateways));
  const u32 institutions = opening_.institutions;
  const InstitutionId payer = gateway % institutions;
  const u32 accounts_each = static_cast<u32>(opening_.accounts) / institutions;
  // Payers and payees are equally uneven, so busy accounts neither run dry nor gather all the money.
  const u64 bits = random();
  JournalEntry& entry = draft.entry;
  entry = {.gateway = gateway,
           .id = next_ids_[gateway]++,
           .debit = uneven(random(), accounts_each) * institutions + payer,
           .credit = uneven(random(), accounts_each) * institutions +
                     static_cast<GatewayId>(uneven(random(), opening_.gateways)) % institutions,
           .amount = 1 + uneven(bits, std::min<Amount>(opening_.balance / 100 + 1, 1'000'000)),
           .time = time_};
  const std::array<u64, 2> reference{random(), random()};
  entry.reference = std::bit_cast<Reference>(reference);
  const u64 mistake = bits >> 20 & 1023;
  if (mistake < unknown_accounts) {
    entry.credit += limits::accounts;
  } else if (mistake < unknown_accounts + foreign_accounts) {
    ++entry.debit;
  } else if (mistake < unknown_accounts + foreign_accounts + huge_amounts) {
    entry.amount += opening_.accounts * opening_.balance / 2;
  }
  draft.payer = payer;
  for (const AccountId account : {entry.debit, entry.credit}) {
    if (account < accounts_.size()) __builtin_prefetch(&accounts_[account]);
  }
}

// SplitMix64: the standard library's distributions differ between builds.
u64 Past::random() {
  u64 mixed = random_state_ += 0x9E3779B97F4A7C15;
  mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
  mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
  return mixed ^ mixed >> 31;
}

}  // namespace keelhold
