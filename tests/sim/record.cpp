#include "sim/record.hpp"

#include "audit/any_entry.hpp"
#include "audit/replay.hpp"

namespace keelhold::sim {
namespace {

using Journal = std::span<const Entry>;

MemberId member_of(const Opening& opening, GatewayId gateway) {
  return gateway % opening.institutions;
}

bool names(const Entry& entry, MemberId member) {
  return entry.first_member == member || entry.second_member == member;
}

// All that the member may learn of it.
Entry as_seen_by(MemberId member, Entry entry) {
  entry.seed = {};
  if (entry.first_member != member) entry.first = {};
  if (entry.second_member != member) entry.second = {};
  return entry;
}

bool is_true_view(const PageEntry& seen, MemberId member, Journal journal) {
  const auto entry = decode_view(seen.view);
  return entry && seen.position < journal.size() && *entry == as_seen_by(member, journal[seen.position]);
}

std::optional<Time> first_sent(const Record& record, const BookKey& key, const CallContents& contents) {
  for (auto [sent, end] = record.sent.equal_range(key); sent != end; ++sent) {
    if (sent->second.contents == contents) return sent->second.when;
  }
  return std::nullopt;
}

struct PaidCall {
  CallContents contents;
  CallResult result;
};
using PaidCalls = std::map<BookKey, PaidCall>;

void add_operation(PaidCall& call, const Entry& entry) {
  CallResult& result = call.result;
  call.contents.operations.push_back(operation_of(entry).value_or(CancelKey{}));
  result.verdicts.push_back(entry.verdict);
  const EntryType type = entry.type();
  if (entry.verdict == Verdict::ok &&
      (type == EntryType::capture || type == EntryType::void_hold || type == EntryType::opening))
    result.filled_in.push_back({entry.first.index, entry.debit, entry.credit, entry.amount});
  if (entry.first.ends_call() && std::ranges::count(result.verdicts, result.verdict) == result.count)
    result.verdicts.clear();
}

Expected<PaidCalls> paid_calls(Journal journal) {
  PaidCalls calls;
  for (Position position = 0; position < journal.size(); ++position) {
    const Entry& entry = journal[position];
    const FirstSide& side = entry.first;
    if (!side.is_of_call()) continue;
    const BookKey key{side.book, side.key};
    const PaidCall begun{{.atomic = side.atomic},
                         {Disposition::executed, side.id, position, side.count, entry.time, entry.verdict}};
    PaidCall& call = calls.try_emplace(key, begun).first->second;
    if (position != call.result.position + side.index) {
      return failure("a key of book {} was paid twice, at {} and {}", side.book, call.result.position,
                     position);
    }
    add_operation(call, entry);
  }
  return calls;
}

// The accounts as their members would keep them, each from its own feed alone.
class Books {
 public:
  Books(const Opening& opening, Journal journal) : opening_(opening), journal_(journal) {
    for (AccountId account = 0; account < opening.accounts; ++account)
      accounts_.push_back({static_cast<MemberId>(account % opening.institutions), opening.balance});
  }

  void post(Position position) {
    const Entry& entry = journal_[position];
    if (entry.verdict != Verdict::ok) return;
    if (const auto* opening = std::get_if<tail::Opening>(&entry.tail))
      return accounts_.resize(accounts_.size() + entry.amount, {opening->member});
    Account elsewhere;
    const auto account = [&](AccountId number) -> Account& {
      return names(entry, accounts_.at(number).owner) ? accounts_[number] : elsewhere;
    };
    const EntryType type = entry.type();
    if (entry.moves_money() && type != EntryType::funding) account(entry.debit).balance -= entry.amount;
    if (entry.moves_money() && type != EntryType::defunding) account(entry.credit).balance += entry.amount;
    if (entry.moves_money() && entry.first.is_of_call()) {
      for (const AccountId party : {entry.debit, entry.credit}) account(party).statement.push_back(position);
    }
    if (type == EntryType::hold) account(entry.debit).reserved += entry.amount;
    if (type == EntryType::void_hold || type == EntryType::expiry)
      account(entry.debit).reserved -= entry.amount;
    if (const auto* capture = std::get_if<tail::Capture>(&entry.tail))
      account(entry.debit).reserved -= journal_[capture->hold].amount;
    if (const auto* change = std::get_if<tail::State>(&entry.tail))
      account(entry.credit).state = change->state;
  }

  Expected<> check(const SeenRead& read) const {
    const MemberId member = member_of(opening_, read.gateway);
    const AccountReply& reply = read.reply;
    const auto wrong = [&](std::string_view what) {
      return failure("gateway {} accepted a wrong {} of account {} at {}", read.gateway, what, read.account,
                     reply.position);
    };
    if (reply.verdict != verdict_on_reading(read.account, member)) return wrong("read");
    if (reply.verdict != Verdict::ok) return {};
    const Account& account = accounts_[read.account];
    if (reply.balance != account.balance || reply.reserved != account.reserved ||
        reply.state != account.state)
      return wrong("read");
    if (reply.lines.size() != std::min<std::size_t>(read.lines_wanted, account.statement.size()))
      return wrong("statement");
    auto position = account.statement.rbegin();
    for (const StatementLine& line : reply.lines) {
      if (line.position != *position++ || line.entry != as_seen_by(member, journal_[line.position]))
        return wrong("statement");
    }
    return {};
  }

 private:
  struct Account {
    MemberId owner = 0;
    Amount balance = 0;
    Amount reserved = 0;
    AccountState state = AccountState::active;
    std::vector<Position> statement;
  };

  Verdict verdict_on_reading(AccountId account, MemberId member) const {
    if (account >= accounts_.size()) return Verdict::invalid;
    return accounts_[account].owner == member ? Verdict::ok : Verdict::forbidden;
  }

  const Opening& opening_;
  Journal journal_;
  std::vector<Account> accounts_;
};

bool is_true(const MemberReading& reading, const replay::State& state) {
  // The replay lists its members from the first entry on.
  if (state.position > 0 && !state.has_member(reading.member)) return false;
  const replay::Member member =
      state.position > 0 ? state.members[state.member_places.at(reading.member)] : replay::Member{};
  return std::tie(reading.suspension, reading.sequence, reading.window, reading.debt, reading.limits) ==
         std::tie(member.suspension, member.sequence, state.open_window, member.debt, member.limits);
}

Expected<> check_rules(const Opening& opening, const Record& record, Journal journal) {
  std::multimap<Position, const MemberReading*> readings;
  for (const SeenMember& seen : record.members) readings.emplace(seen.position, &seen.reading);
  Replay replay(opening, record.ring, Replay::default_key_span, record.opening_version);
  for (auto reading = readings.begin();;) {
    for (; reading != readings.end() && reading->first == replay.entries(); ++reading) {
      if (!is_true(*reading->second, replay.state()))
        return failure("member {} was read wrongly at {}", reading->second->member, reading->first);
    }
    if (replay.entries() == journal.size()) {
      if (reading != readings.end()) return failure("a member was read beyond the journal's end");
      return replay.check_end();
    }
    const Entry& entry = journal[replay.entries()];
    if (serial_of(entry) != 0 && !record.signed_serials.contains(serial_of(entry)))
      return failure("entry {} is an order that no operator gave", replay.entries());
    KEELHOLD_TRY(replay.apply(encode_entry(entry)));
  }
}

Expected<> check_reads(const Opening& opening, const Record& record, Journal journal) {
  std::multimap<Position, const SeenRead*> reads;
  for (const SeenRead& read : record.reads) reads.emplace(read.reply.position, &read);
  Books books(opening, journal);
  auto read = reads.begin();
  for (Position position = 0; position <= journal.size(); ++position) {
    for (; read != reads.end() && read->first == position; ++read) KEELHOLD_TRY(books.check(*read->second));
    if (position < journal.size()) books.post(position);
  }
  if (read != reads.end()) return failure("a read saw entries that the journal has lost");
  return {};
}

PayStatus right_status(const CallContents& asked, const CallContents& paid) {
  const CallContents cancellation{{CancelKey{}}};
  if (paid == cancellation) return PayStatus::discarded;
  if (paid == asked) return PayStatus::decided;
  return asked == cancellation ? PayStatus::already_decided : PayStatus::other_contents;
}

bool has_result(const PayAnswer& answer) {
  return answer.status == PayStatus::decided || answer.status == PayStatus::discarded;
}

// The position of the first call under the key that makes this answer the right one.
Expected<Position> call_behind(const SeenAnswer& seen, const PaidCalls& calls) {
  const auto paid = calls.find(seen.key);
  if (paid == calls.end()) return failure("gateway {} answered for a key that has no entry", seen.gateway);
  const auto& [contents, result] = paid->second;
  if (seen.answer.status == right_status(seen.contents, contents) &&
      (!has_result(seen.answer) || seen.answer.result == result))
    return result.position;
  return failure("gateway {} gave a wrong answer for the call at {}", seen.gateway, result.position);
}

Expected<> check_answers(const Record& record, const PaidCalls& calls) {
  std::set<Position> told_as_new;
  for (const SeenAnswer& seen : record.answers) {
    const auto position = call_behind(seen, calls);
    KEELHOLD_TRY(position);
    if (has_result(seen.answer) && !seen.answer.is_replay && !told_as_new.insert(*position).second)
      return failure("two attempts were told that they had made the call at {}", *position);
  }
  return {};
}

Expected<> check_look_ups(const Opening& opening, const Record& record, Journal journal) {
  std::map<std::pair<BookId, TransferId>, Position> positions;
  for (Position position = 0; position < journal.size(); ++position) {
    const FirstSide& side = journal[position].first;
    if (side.is_of_call()) positions[{side.book, side.id}] = position;
  }
  for (const SeenLookUp& seen : record.look_ups) {
    const auto used = positions.find({seen.book, seen.id});
    const Position position = used != positions.end() ? used->second : no_position;
    const bool is_true = seen.found ? seen.found->position == position &&
                                          is_true_view(*seen.found, member_of(opening, seen.book), journal)
                                    : position >= seen.size_before;
    if (!is_true) return failure("gateway {} accepted a wrong entry for id {}", seen.book, seen.id);
  }
  return {};
}

Expected<> check_feeds(const Opening& opening, const Record& record, Journal journal) {
  std::map<MemberId, std::vector<Position>> feeds;
  for (Position position = 0; position < journal.size(); ++position) {
    for (const auto& member : std::set{journal[position].first_member, journal[position].second_member}) {
      if (member) feeds[*member].push_back(position);
    }
  }
  for (const SeenEvents& seen : record.events) {
    const MemberId member = member_of(opening, seen.gateway);
    const std::vector<Position>& feed = feeds[member];
    SequenceNumber read = seen.after;
    for (const PageEntry& event : seen.entries) {
      if (read >= feed.size() || event.position != feed[read] || !is_true_view(event, member, journal))
        return failure("gateway {} accepted a wrong event after number {}", seen.gateway, read);
      ++read;
    }
    if (seen.is_all && read < feed.size() && feed[read] < seen.size_before)
      return failure("gateway {} wrongly said that its feed ended at number {}", seen.gateway, read);
  }
  return {};
}

// Nothing may end before something that is ahead of it in the order has begun.
Expected<> check_real_time(const Record& record, const PaidCalls& calls, u64 journal_size) {
  // A read at position p has place 2p, and the entry at p has place 2p + 1.
  std::vector<Span> places((2 * journal_size) + 1, {Time::min(), never});
  const auto add = [&](u64 place, Span span) {
    places[place] = {std::max(places[place].began, span.began), std::min(places[place].ended, span.ended)};
  };
  for (const auto& [key, call] : calls) {
    const std::optional<Time> sent = first_sent(record, key, call.contents);
    if (!sent) return failure("entry {} begins a call that no gateway sent", call.result.position);
    add((2 * call.result.position) + 1, {*sent, never});
  }
  for (const SeenAnswer& seen : record.answers)
    add((2 * *call_behind(seen, calls)) + 1, {Time::min(), seen.when});
  for (const SeenRead& seen : record.reads) add(2 * seen.reply.position, seen.span);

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

void Record::note_sent(const BookKey& key, const CallContents& contents, Time when) {
  if (!first_sent(*this, key, contents)) sent.emplace(key, SentCall{contents, when});
}

Expected<> check_record(const Opening& opening, const Record& record, Journal journal) {
  const auto calls = paid_calls(journal);
  KEELHOLD_TRY(calls);
  KEELHOLD_TRY(check_answers(record, *calls));
  KEELHOLD_TRY(check_rules(opening, record, journal));
  KEELHOLD_TRY(check_reads(opening, record, journal));
  KEELHOLD_TRY(check_look_ups(opening, record, journal));
  KEELHOLD_TRY(check_feeds(opening, record, journal));
  return check_real_time(record, *calls, journal.size());
}

}  // namespace keelhold::sim
