#include "format1/ledger.hpp"

#include <limits>

#include "base/overloaded.hpp"

namespace keelhold::format1 {
namespace {

constexpr u64 id_window = 8192;
constexpr u64 max_accounts = 1'000'000'000;
constexpr u64 max_accounts_per_order = 65'536;
constexpr u64 max_gateways = 1'000'000;
constexpr Amount max_money = (u64{1} << 63) - 1;
constexpr TransferId highest_free_floor = u64{1} << 63;
constexpr u64 max_floor_step = u64{1} << 22;

struct Contents {
  u64 accounts = 0;
  u64 gateways = 0;
  u64 journal_size = 0;
  Amount money = 0;
  u64 next_serial = 0;
  u64 era = 0;
};

// An admission's entry has the key in place of these fields.
struct KeyFields {
  Reference reference{};
  AccountId credit = 0;
  Amount amount = 0;
};

template <class Row>
bool read_rows(codec::Reader& pages, u64 count, std::vector<Row>& rows) {
  if (count > pages.rest().size()) return false;
  rows.resize(count);
  return std::ranges::all_of(rows, [&](Row& row) { return pages.read(row); });
}

OperationResult reply(const Ledger& ledger, Outcome outcome, u64 value = 0) {
  return {outcome, ledger.journal.size(), value};
}

bool is_fenced(const Gateway& gateway, const GatewayOrder& order) {
  if (order.session == 0) return false;
  if (order.session < gateway.session || (order.session == gateway.session && gateway.session_token == 0))
    return true;
  if (order.after == gateway.last_origin) return false;
  bool pays = false;
  for (const Operation& operation : order.operations) {
    const auto* transfer = std::get_if<Transfer>(&operation);
    if (transfer != nullptr && transfer->origin == gateway.last_origin) return false;
    pays = pays || transfer != nullptr;
  }
  return pays;
}

Outcome judge(const Ledger& ledger, InstitutionId payer, const Transfer& transfer) {
  const auto& [id, debit, credit, amount, reference, origin] = transfer;
  if (std::max(debit, credit) >= ledger.accounts.size() || amount == 0 || debit == credit)
    return Outcome::invalid;
  if (ledger.accounts[debit].institution != payer) return Outcome::forbidden;
  return ledger.accounts[debit].balance < amount ? Outcome::insufficient_funds : Outcome::ok;
}

void credit(Ledger& ledger, Entry& entry) {
  Account& account = ledger.accounts[entry.credit];
  account.balance += entry.amount;
  entry.previous_of_credit = std::exchange(account.newest_entry, ledger.journal.size());
}

OperationResult pay(Ledger& ledger, GatewayId number, const Transfer& transfer, Time time) {
  Gateway& gateway = ledger.gateways[number];
  const TransferId id = transfer.id;
  if (id == 0 || id == std::numeric_limits<TransferId>::max()) return reply(ledger, Outcome::too_early);
  if (id >= gateway.floor && id - gateway.floor >= id_window) return reply(ledger, Outcome::too_early);
  if (id < gateway.floor || !ledger.spent[number].insert(id).second)
    return reply(ledger, Outcome::decided_earlier, gateway.last_origin);
  gateway.next_id = std::max(gateway.next_id, id + 1);
  if (transfer.origin != 0 && id >= gateway.kept_below) {
    gateway.kept_below = id + 1;
    gateway.last_origin = transfer.origin;
  }
  Entry entry{.outcome = judge(ledger, gateway.institution, transfer),
              .gateway = number,
              .id = id,
              .debit = transfer.debit,
              .credit = transfer.credit,
              .amount = transfer.amount,
              .reference = transfer.reference,
              .time = time,
              .origin = transfer.origin};
  if (entry.outcome == Outcome::ok) {
    Account& payer = ledger.accounts[entry.debit];
    payer.balance -= entry.amount;
    entry.previous_of_debit = std::exchange(payer.newest_entry, ledger.journal.size());
    credit(ledger, entry);
  }
  return {entry.outcome, ledger.journal.append(entry)};
}

// Each of these fills in the entry, and carries the action out if it is valid.
bool perform(Ledger& ledger, const OpenAccounts& open, Entry& entry) {
  entry.kind = EntryKind::opening;
  entry.debit = open.institution;
  entry.credit = ledger.accounts.size();
  entry.amount = open.count;
  entry.reference = open.reference;
  if (open.count == 0 || open.count > max_accounts_per_order || entry.credit + open.count > max_accounts)
    return false;
  ledger.accounts.resize(entry.credit + open.count, {.institution = open.institution});
  return true;
}

bool perform(Ledger& ledger, const FundAccount& fund, Entry& entry) {
  entry.kind = EntryKind::funding;
  entry.credit = fund.account;
  entry.amount = fund.amount;
  entry.reference = fund.reference;
  if (fund.account >= ledger.accounts.size() || fund.amount == 0 || fund.amount > max_money - ledger.money)
    return false;
  ledger.money += fund.amount;
  credit(ledger, entry);
  return true;
}

bool perform(Ledger& ledger, const AdmitGateway& admit, Entry& entry) {
  const KeyFields key = decode<KeyFields>(admit.key).value();
  entry.kind = EntryKind::admission;
  entry.gateway = admit.gateway;
  entry.debit = admit.institution;
  entry.credit = key.credit;
  entry.amount = key.amount;
  entry.reference = key.reference;
  if (admit.gateway > ledger.gateways.size() || admit.gateway >= max_gateways) return false;
  if (admit.gateway == ledger.gateways.size()) {
    ledger.gateways.push_back({.institution = admit.institution});
    ledger.spent.emplace_back();
  }
  Gateway& gateway = ledger.gateways[admit.gateway];
  if (gateway.institution != admit.institution) return false;
  gateway.key = admit.key;
  gateway.revoked = false;
  gateway.session_token = 0;
  gateway.admissions += 1 + static_cast<u64>(entry.time.time_since_epoch().count());
  return true;
}

bool perform(Ledger& ledger, const RevokeGateway& revoke, Entry& entry) {
  entry.kind = EntryKind::revocation;
  entry.gateway = revoke.gateway;
  if (revoke.gateway >= ledger.gateways.size()) return false;
  ledger.gateways[revoke.gateway].revoked = true;
  return true;
}

bool perform(Ledger& ledger, const SetTime& set, Entry& entry) {
  entry.kind = EntryKind::set_time;
  entry.amount = static_cast<Amount>(set.not_before.time_since_epoch().count());
  if (!is_date(set.not_before)) return false;
  ++ledger.era;
  return true;
}

void add_peak(Journal& journal, u64 segments, Digest root) {
  for (; journal.peaks.contains(segments); segments *= 2)
    root = merkle_parent(journal.peaks.extract(segments).mapped(), root);
  journal.peaks[segments] = root;
}

void add_segment(Journal& journal, const Digest& root) {
  journal.segment_roots.append(root);
  add_peak(journal, 1, root);
}

bool read_segment_roots(codec::Reader& pages, SegmentNumber sealed, Journal& journal) {
  for (Digest root{}; journal.segments() < sealed && pages.read(root);) add_segment(journal, root);
  return journal.segments() == sealed;
}

// The oldest comes first. Each is over the largest power of the fan-out that fits.
bool read_open_pages(codec::Reader& pages, SegmentNumber sealed, Journal& journal) {
  const int fan_bits = std::min(8, std::countr_zero(journal.segment_entries) / 2);
  for (Digest root{}; journal.paged < sealed && pages.read(root);) {
    const u64 segments = u64{1} << ((std::bit_width(sealed - journal.paged) - 1) / fan_bits * fan_bits);
    journal.open_pages.push_back(root);
    journal.paged += segments;
    add_peak(journal, segments, root);
  }
  return journal.paged == sealed;
}

}  // namespace

MerkleTree tree_of(ByteView entries) {
  MerkleTree tree;
  for (; entries.size() >= Entry::encoded_bytes; entries = entries.subspan(Entry::encoded_bytes))
    tree.append(digest_of_encoding(Entry::domain, entries.first(Entry::encoded_bytes)));
  return tree;
}

Digest Journal::root() const {
  std::optional<Digest> rest = tail.empty() ? std::nullopt : std::optional(tail_tree.root());
  for (const auto& [segments, peak] : peaks) rest = rest ? merkle_parent(peak, *rest) : peak;
  return rest.value_or(tail_tree.root());
}

Position Journal::append(const Entry& entry) {
  const Position position = size();
  append_encoded(tail, entry);
  tail_tree.append(digest_of(entry));
  if (tail_tree.size() == segment_entries) {
    sealed[segments()] = std::exchange(tail, {});
    add_segment(*this, std::exchange(tail_tree, {}).root());
  }
  return position;
}

std::optional<Ledger> Ledger::read(u64 segment_entries, codec::Reader& pages, Format format) {
  Contents contents;
  Ledger ledger{.journal = {segment_entries}};
  if (!pages.read(contents) || !read_rows(pages, contents.accounts, ledger.accounts) ||
      !read_rows(pages, contents.gateways, ledger.gateways))
    return std::nullopt;
  for (const Gateway& gateway : ledger.gateways) {
    std::array<u8, id_window / 8> ring{};  // a bit for each id
    if (!pages.read(ring) || gateway.next_id - gateway.floor > id_window) return std::nullopt;
    std::set<TransferId>& spent = ledger.spent.emplace_back();
    for (TransferId id = gateway.floor; id < gateway.next_id; ++id) {
      if ((ring[id % id_window / 8] >> (id % 8) & 1) != 0) spent.insert(id);
    }
  }
  const auto read_roots = format == 1 ? read_segment_roots : read_open_pages;
  if (!read_roots(pages, contents.journal_size / segment_entries, ledger.journal) ||
      pages.rest().size() != contents.journal_size % segment_entries * Entry::encoded_bytes)
    return std::nullopt;
  ledger.journal.tail.assign(pages.rest().begin(), pages.rest().end());
  ledger.journal.tail_tree = tree_of(ledger.journal.tail);
  ledger.money = contents.money;
  ledger.next_serial = contents.next_serial;
  ledger.era = contents.era;
  return ledger;
}

void Ledger::raise_floor(GatewayId number, TransferId floor, Time time) {
  Gateway& gateway = gateways[number];
  if (floor > gateway.next_id && floor - gateway.next_id > max_floor_step)
    floor = std::min(floor, std::max(highest_free_floor, gateway.next_id + max_floor_step));
  for (std::set<TransferId>& ids = spent[number]; gateway.floor < floor;) {
    const TransferId end = ids.empty() ? floor : std::min(floor, *ids.begin());
    if (end == gateway.floor) {
      ids.erase(gateway.floor++);
      continue;
    }
    const TransferId first = std::exchange(gateway.floor, end);
    journal.append(
        {.kind = EntryKind::void_ids, .gateway = number, .id = first, .amount = end - first, .time = time});
  }
  gateway.next_id = std::max(gateway.next_id, floor);
}

std::vector<OperationResult> Ledger::execute(const GatewayOrder& order, Time time) {
  if (order.gateway >= gateways.size() || gateways[order.gateway].revoked ||
      gateways[order.gateway].key != order.key)
    return std::vector(order.operations.size(), reply(*this, Outcome::not_admitted));
  Gateway& gateway = gateways[order.gateway];
  const bool fenced = is_fenced(gateway, order);
  const u64 entries_before = journal.size();
  if (!fenced) raise_floor(order.gateway, order.floor, time);
  const auto perform =
      Overloaded{[&](const Transfer& transfer) {
                   return fenced ? reply(*this, Outcome::fenced) : pay(*this, order.gateway, transfer, time);
                 },
                 [&](const ReadAccount& read) {
                   if (read.account >= accounts.size()) return reply(*this, Outcome::invalid);
                   const Account& account = accounts[read.account];
                   if (account.institution != gateway.institution) return reply(*this, Outcome::forbidden);
                   return OperationResult{Outcome::ok, journal.size(), account.balance, account.newest_entry};
                 },
                 [&](const ReadNextId& /*read*/) { return reply(*this, Outcome::ok, gateway.next_id); },
                 [&](const ReadGateway& read) {
                   const std::array fields{gateway.session, gateway.session_token, gateway.admissions,
                                           gateway.kept_below, gateway.last_origin};
                   return reply(*this, Outcome::ok, fields[static_cast<u8>(read.field)]);
                 },
                 [&](const OpenSession& open) {
                   if (open.number <= gateway.session) return reply(*this, Outcome::decided_earlier);
                   if (open.number - gateway.session > 1) return reply(*this, Outcome::too_early);
                   gateway.session = open.number;
                   gateway.session_token = open.token;
                   return reply(*this, Outcome::ok);
                 }};
  std::vector<OperationResult> results;
  results.reserve(order.operations.size());
  for (const Operation& operation : order.operations) results.push_back(std::visit(perform, operation));
  if (order.session == 0 && journal.size() != entries_before) gateway.session_token = 0;
  return results;
}

OperationResult Ledger::execute(const OperatorOrder& order, Time time) {
  if (order.serial != next_serial)
    return reply(*this, order.serial < next_serial ? Outcome::decided_earlier : Outcome::too_early,
                 next_serial);
  Entry entry{.id = next_serial++, .time = time};
  const bool is_valid =
      std::visit([&](const auto& action) { return perform(*this, action, entry); }, order.action);
  entry.outcome = is_valid ? Outcome::ok : Outcome::invalid;
  return {entry.outcome, journal.append(entry),
          is_valid && entry.kind == EntryKind::opening ? entry.credit : 0};
}

}  // namespace keelhold::format1
