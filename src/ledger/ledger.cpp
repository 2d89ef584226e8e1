#include "ledger/ledger.hpp"

#include "protocol/admitted_key.hpp"
#include "protocol/payments.hpp"

namespace keelhold {
namespace {

// A snapshot's first page. The accounts, the gateways and the journal follow, each from a fresh page.
struct Contents {
  u64 accounts = 0;
  u64 gateways = 0;
  u64 journal_size = 0;
  Amount money = 0;
  u64 next_serial = 0;
  u64 era = 0;
};

// How many operations ahead accounts are fetched from memory.
constexpr std::size_t lookahead = 8;

}  // namespace

Ledger Ledger::open(const Cluster& cluster, std::span<const PublicKey> gateway_keys) {
  const Opening& opening = cluster.genesis().opening;
  return {Accounts(opening), Gateways(opening, gateway_keys), Journal(cluster.segment_entries())};
}

Expected<Ledger> Ledger::restore(const Cluster& cluster, const Snapshot& pages) {
  if (pages.empty() || !pages.front()) return failure("the snapshot is empty");
  const auto contents = decode<Contents>(*pages.front());
  KEELHOLD_TRY(contents);
  if (contents->next_serial == 0 || contents->next_serial - 1 > contents->journal_size) {
    return failure("the snapshot has an impossible serial");
  }
  UnreadPages unread = UnreadPages(pages).subspan(1);
  auto accounts = Accounts::restore(contents->accounts, contents->money, contents->journal_size, unread);
  KEELHOLD_TRY(accounts);
  auto gateways = Gateways::restore(contents->gateways, unread);
  KEELHOLD_TRY(gateways);
  auto journal = Journal::restore(cluster.segment_entries(), contents->journal_size, unread);
  KEELHOLD_TRY(journal);
  if (!unread.empty()) return failure("the snapshot has too many pages");
  return Ledger(std::move(*accounts), std::move(*gateways), std::move(*journal), contents->next_serial,
                contents->era);
}

Ledger::Ledger(Accounts accounts, Gateways gateways, Journal journal, u64 next_serial, u64 era)
    : accounts_(std::move(accounts)),
      gateways_(std::move(gateways)),
      journal_(std::move(journal)),
      next_serial_(next_serial),
      era_(era) {}

void Ledger::prepare_snapshot(double share) {
  accounts_.copy_ahead(share);
  gateways_.copy_ahead(share);
}

Snapshot Ledger::snapshot() {
  Snapshot pages;
  pages.reserve(1 + accounts_.page_count() + gateways_.page_count() + journal_.page_count());
  pages.push_back(std::make_shared<const Bytes>(encode(Contents{.accounts = accounts_.size(),
                                                                .gateways = gateways_.size(),
                                                                .journal_size = journal_.size(),
                                                                .money = accounts_.money(),
                                                                .next_serial = next_serial_,
                                                                .era = era_})));
  accounts_.share_into(pages);
  gateways_.share_into(pages);
  journal_.share_into(pages);
  return pages;
}

std::optional<InstitutionId> Ledger::owner(AccountId account) const {
  if (account >= accounts_.size()) return std::nullopt;
  return accounts_[account].institution;
}

// A session alone cannot tell apart two copies of one process, as after a machine is restored with its
// memory. So every order that pays must also show that its signer has the last payment, and with it all
// earlier ones.
bool Ledger::is_fenced(const GatewayOrder& order) const {
  if (order.session == no_session || order.gateway >= gateways_.size()) return false;
  if (gateways_.has_ended(order.gateway, order.session)) return true;
  const Origin last = gateways_.read(order.gateway, GatewayField::last_origin);
  if (order.after == last) return false;
  bool pays = false;
  for (const Operation& operation : order.operations) {
    const auto* transfer = payment_in(operation);
    if (transfer == nullptr) continue;
    // A copy of an order that has executed must get its verdicts.
    if (transfer->origin == last) return false;
    pays = true;
  }
  return pays;
}

void Ledger::prefetch(const GatewayOrder& order) const {
  gateways_.prefetch(order.gateway, order.floor);
  for (std::size_t index = 0; index < std::min(lookahead, order.operations.size()); ++index) {
    prefetch(order.operations[index]);
  }
}

std::vector<OperationResult> Ledger::execute(const GatewayOrder& order, Time time) {
  const std::vector<Operation>& operations = order.operations;
  const auto admitted = gateways_.find(order.gateway);
  if (!admitted || admitted->key != order.key) {
    return std::vector<OperationResult>(operations.size(), reply(Outcome::not_admitted));
  }
  const Sender sender{order.gateway, admitted->institution, is_fenced(order)};
  const u64 entries_before = journal_.size();
  if (!sender.is_fenced) raise_floor(order.gateway, order.floor, time);

  std::vector<OperationResult> results;
  results.reserve(operations.size());
  for (std::size_t index = 0; index < operations.size(); ++index) {
    if (index + lookahead < operations.size()) prefetch(operations[index + lookahead]);
    results.push_back(std::visit([&](const auto& operation) { return perform(operation, sender, time); },
                                 operations[index]));
  }
  // The session's holder must learn that ids were used, or it would go on giving out spent ones.
  if (order.session == no_session && journal_.size() != entries_before) gateways_.end_session(order.gateway);
  journal_.hash_appended();
  return results;
}

void Ledger::prefetch(const Operation& operation) const {
  if (const auto* transfer = std::get_if<Transfer>(&operation)) {
    accounts_.prefetch(transfer->debit);
    accounts_.prefetch(transfer->credit);
  } else if (const auto* read = std::get_if<ReadAccount>(&operation)) {
    accounts_.prefetch(read->account);
  }
}

void Ledger::raise_floor(GatewayId gateway, TransferId floor, Time time) {
  for (const IdRun run : gateways_.raise_floor(gateway, floor)) {
    journal_.append({.kind = EntryKind::void_ids,
                     .gateway = gateway,
                     .id = run.first,
                     .amount = run.count,
                     .time = time});
  }
}

OperationResult Ledger::perform(const Transfer& transfer, Sender sender, Time time) {
  if (sender.is_fenced) return reply(Outcome::fenced);
  const Outcome claim = gateways_.claim(sender.gateway, transfer.id, transfer.origin);
  if (claim == Outcome::decided_earlier)
    return reply(claim, gateways_.read(sender.gateway, GatewayField::last_origin));
  if (claim != Outcome::ok) return reply(claim);
  JournalEntry entry{.gateway = sender.gateway,
                     .id = transfer.id,
                     .debit = transfer.debit,
                     .credit = transfer.credit,
                     .amount = transfer.amount,
                     .reference = transfer.reference,
                     .time = time,
                     .origin = transfer.origin};
  accounts_.transfer(sender.institution, entry, journal_.size());
  return {.outcome = entry.outcome, .position = journal_.append_unhashed(entry)};
}

OperationResult Ledger::perform(const ReadAccount& read, Sender sender, Time /*time*/) const {
  if (read.account >= accounts_.size()) return reply(Outcome::invalid);
  const Account account = accounts_[read.account];
  if (account.institution != sender.institution) return reply(Outcome::forbidden);
  return {.position = journal_.size(), .value = account.balance, .newest_entry = account.newest_entry};
}

OperationResult Ledger::perform(const ReadNextId& /*read*/, Sender sender, Time /*time*/) const {
  return reply(Outcome::ok, gateways_.next_id(sender.gateway));
}

OperationResult Ledger::perform(const ReadGateway& read, Sender sender, Time /*time*/) const {
  return reply(Outcome::ok, gateways_.read(sender.gateway, read.field));
}

OperationResult Ledger::perform(const OpenSession& open, Sender sender, Time /*time*/) {
  return reply(gateways_.open_session(sender.gateway, open));
}

OperationResult Ledger::execute(const OperatorOrder& order, Time time) {
  if (order.serial < next_serial_) return reply(Outcome::decided_earlier, next_serial_);
  if (order.serial > next_serial_) return reply(Outcome::too_early, next_serial_);
  JournalEntry entry{.id = next_serial_++, .time = time};
  std::visit([&](const auto& action) { perform(action, entry); }, order.action);
  const bool opened = entry.kind == EntryKind::opening && entry.outcome == Outcome::ok;
  return {.outcome = entry.outcome, .position = journal_.append(entry), .value = opened ? entry.credit : 0};
}

void Ledger::perform(const OpenAccounts& action, JournalEntry& entry) {
  entry.kind = EntryKind::opening;
  entry.debit = action.institution;
  entry.credit = accounts_.size();
  entry.amount = action.count;
  entry.reference = action.reference;
  entry.outcome = accounts_.open(action.institution, action.count);
}

void Ledger::perform(const FundAccount& action, JournalEntry& entry) {
  entry.kind = EntryKind::funding;
  entry.credit = action.account;
  entry.amount = action.amount;
  entry.reference = action.reference;
  accounts_.fund(entry, journal_.size());
}

void Ledger::perform(const AdmitGateway& action, JournalEntry& entry) {
  entry.kind = EntryKind::admission;
  entry.gateway = action.gateway;
  entry.debit = action.institution;
  set_admitted_key(entry, action.key);
  entry.outcome = gateways_.admit(action, entry.time);
}

void Ledger::perform(const RevokeGateway& action, JournalEntry& entry) {
  entry.kind = EntryKind::revocation;
  entry.gateway = action.gateway;
  entry.outcome = gateways_.revoke(action.gateway);
}

void Ledger::perform(const SetTime& action, JournalEntry& entry) {
  entry.kind = EntryKind::set_time;
  entry.amount = static_cast<Amount>(action.not_before.time_since_epoch().count());
  entry.outcome = is_date(action.not_before) ? Outcome::ok : Outcome::invalid;
  if (entry.begins_era()) ++era_;
}

std::optional<Time> Ledger::time_set_by(const OperatorOrder& order, Time agreed) const {
  const auto* action = std::get_if<SetTime>(&order.action);
  if (action == nullptr || order.serial != next_serial_ || !is_date(action->not_before)) return std::nullopt;
  return std::max(agreed, action->not_before);
}

}  // namespace keelhold
