#include "sim/record.hpp"

namespace keelhold::sim {
namespace {

Transfer transfer_of(const JournalEntry& entry) {
  return {entry.id, entry.debit, entry.credit, entry.amount, entry.reference, entry.origin};
}

bool is_verdict_on(const JournalEntry& entry, GatewayId gateway, const Transfer& transfer) {
  return entry.kind == EntryKind::transfer && entry.gateway == gateway && transfer_of(entry) == transfer;
}

std::optional<Time> first_sent(const Record& record, const JournalEntry& entry) {
  const auto found = record.sent.find({entry.gateway, entry.id});
  if (found == record.sent.end() || found->second.transfer != transfer_of(entry)) return {};
  return found->second.when;
}

// One copy of the ledger, executing one thing at a time.
class Model {
 public:
  Model(const Opening& opening, const Record& record, std::span<const JournalEntry> journal)
      : opening_(opening),
        record_(record),
        journal_(journal),
        balances_(opening.accounts, opening.balance),
        statements_(opening.accounts) {}

  Expected<> execute(Position position) {
    const JournalEntry& entry = journal_[position];
    if (entry.kind != EntryKind::transfer && entry.kind != EntryKind::void_ids) return obey(position);
    const u64 ids = entry.kind == EntryKind::void_ids ? entry.amount : 1;
    KEELHOLD_TRY(use_ids(entry.gateway, entry.id, entry.id + ids));
    if (entry.kind == EntryKind::void_ids) return {};
    if (entry.outcome != verdict(entry)) return failure("entry {} has the wrong verdict", position);
    if (entry.outcome != Outcome::ok) return {};
    balances_[entry.debit] -= entry.amount;
    balances_[entry.credit] += entry.amount;
    statements_[entry.debit].push_back(position);
    statements_[entry.credit].push_back(position);
    return {};
  }

  Expected<> check(const SeenRead& read) const {
    const Outcome outcome = read.account >= balances_.size()    ? Outcome::invalid
                            : !owns(read.gateway, read.account) ? Outcome::forbidden
                                                                : Outcome::ok;
    if (read.outcome != outcome || (outcome == Outcome::ok && read.balance != balances_[read.account])) {
      return failure("gateway {} accepted a wrong read of account {} at {}", read.gateway, read.account,
                     read.position);
    }
    if (outcome != Outcome::ok) return {};
    std::vector<std::pair<Position, JournalEntry>> expected;
    const std::vector<Position>& all = statements_[read.account];
    for (auto next = all.rbegin(); next != all.rend() && expected.size() < read.lines_wanted; ++next) {
      expected.emplace_back(*next, journal_[*next]);
    }
    if (read.statement == expected) return {};
    return failure("gateway {} accepted a wrong statement of account {} at {}", read.gateway, read.account,
                   read.position);
  }

 private:
  Expected<> obey(Position position) {
    const JournalEntry& entry = journal_[position];
    if (entry.id != ++last_serial_ || !record_.signed_serials.contains(entry.id))
      return failure("entry {} is an order that no operator gave", position);
    const bool funds = entry.kind == EntryKind::funding;
    if (!funds && entry.kind != EntryKind::opening) return {};
    const bool is_valid =
        entry.amount > 0 && (funds ? entry.credit < balances_.size() : entry.credit == balances_.size());
    if (is_valid != (entry.outcome == Outcome::ok))
      return failure("entry {} has the wrong verdict", position);
    if (is_valid && funds) {
      balances_[entry.credit] += entry.amount;
    } else if (is_valid) {
      later_owners_.insert(later_owners_.end(), entry.amount, static_cast<InstitutionId>(entry.debit));
      balances_.resize(balances_.size() + entry.amount);
      statements_.resize(balances_.size());
    }
    return {};
  }

  bool owns(GatewayId gateway, AccountId account) const {
    if (account >= opening_.accounts)
      return gateway % opening_.institutions == later_owners_[account - opening_.accounts];
    return gateway % opening_.institutions == account % opening_.institutions;
  }

  Outcome verdict(const JournalEntry& entry) const {
    if (entry.debit >= balances_.size() || entry.credit >= balances_.size()) return Outcome::invalid;
    if (entry.amount == 0 || entry.debit == entry.credit) return Outcome::invalid;
    if (!owns(entry.gateway, entry.debit)) return Outcome::forbidden;
    return balances_[entry.debit] < entry.amount ? Outcome::insufficient_funds : Outcome::ok;
  }

  Expected<> use_ids(GatewayId gateway, TransferId first, TransferId end) {
    std::map<TransferId, TransferId>& used = used_ids_[gateway];
    const auto above = used.lower_bound(end);
    if (above != used.begin() && std::prev(above)->second > first) {
      return failure("id {} of gateway {} was decided twice", first, gateway);
    }
    used[first] = end;
    return {};
  }

  const Opening& opening_;
  const Record& record_;
  u64 last_serial_ = 0;
  std::vector<InstitutionId> later_owners_;  // of the accounts that operators opened
  std::span<const JournalEntry> journal_;
  std::vector<Amount> balances_;
  std::vector<std::vector<Position>> statements_;
  std::map<GatewayId, std::map<TransferId, TransferId>> used_ids_;  // runs, from first to end
};

Expected<> check_replay(const Opening& opening, const Record& record, std::span<const JournalEntry> journal) {
  std::multimap<Position, const SeenRead*> reads;
  for (const SeenRead& read : record.reads) reads.emplace(read.position, &read);
  Model model(opening, record, journal);
  auto read = reads.begin();
  for (Position position = 0; position <= journal.size(); ++position) {
    for (; read != reads.end() && read->first == position; ++read) KEELHOLD_TRY(model.check(*read->second));
    if (position < journal.size()) KEELHOLD_TRY(model.execute(position));
  }
  if (read != reads.end()) return failure("a read saw entries that the journal has lost");
  return {};
}

Expected<> check_answers(const Record& record, std::span<const JournalEntry> journal) {
  for (const SeenVerdict& seen : record.verdicts) {
    if (seen.position >= journal.size() || journal[seen.position].outcome != seen.outcome ||
        !is_verdict_on(journal[seen.position], seen.gateway, seen.transfer)) {
      return failure("the verdict that gateway {} saved for id {} is not at position {}", seen.gateway,
                     seen.transfer.id, seen.position);
    }
  }
  for (const SeenConflict& seen : record.conflicts) {
    if (seen.position >= journal.size() || !journal[seen.position].decides(seen.gateway, seen.transfer.id) ||
        is_verdict_on(journal[seen.position], seen.gateway, seen.transfer)) {
      return failure("gateway {} was wrongly told that id {} is another's", seen.gateway, seen.transfer.id);
    }
  }
  return {};
}

// Nothing may end before something that is ahead of it in the order has begun.
Expected<> check_real_time(const Record& record, std::span<const JournalEntry> journal) {
  // A read at position p has place 2p, and the entry at p has place 2p + 1.
  std::vector<Span> places(2 * journal.size() + 1, {Time::min(), never});
  const auto add = [&](u64 place, Span span) {
    places[place] = {std::max(places[place].began, span.began), std::min(places[place].ended, span.ended)};
  };
  for (Position position = 0; position < journal.size(); ++position) {
    if (journal[position].kind != EntryKind::transfer) continue;
    const std::optional<Time> sent = first_sent(record, journal[position]);
    if (!sent) return failure("entry {} is a transfer that no gateway sent", position);
    add(2 * position + 1, {*sent, never});
  }
  for (const SeenVerdict& seen : record.verdicts) add(2 * seen.position + 1, {Time::min(), seen.when});
  for (const SeenRead& seen : record.reads) add(2 * seen.position, seen.span);

  Time latest_beginning = Time::min();
  for (u64 place = 0; place < places.size(); ++place) {
    if (places[place].ended < latest_beginning) {
      return failure("an answer at position {} came before an earlier one was asked for", place / 2);
    }
    latest_beginning = std::max(latest_beginning, places[place].began);
  }
  return {};
}

}  // namespace

Expected<> check_record(const Opening& opening, const Record& record, std::span<const JournalEntry> journal) {
  KEELHOLD_TRY(check_answers(record, journal));
  KEELHOLD_TRY(check_replay(opening, record, journal));
  return check_real_time(record, journal);
}

}  // namespace keelhold::sim
