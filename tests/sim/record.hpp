#pragma once

// What gateways asked and what they accepted, and the check that one order of events explains it all. The
// check shares no code with src/ledger.

#include <map>
#include <set>

#include "client/core/book_payer.hpp"
#include "client/core/replies.hpp"

namespace keelhold::sim {

struct Span {
  Time began;
  Time ended;
};

using BookKey = std::pair<BookId, KeyDigest>;

struct CallContents {
  std::vector<CallOperation> operations;
  bool atomic = false;

  bool operator==(const CallContents&) const = default;
};

struct SentCall {
  CallContents contents;
  Time when;  // for the first time
};

// A final answer to one attempt.
struct SeenAnswer {
  GatewayId gateway = 0;
  BookKey key;
  CallContents contents;
  Time when;
  PayAnswer answer;
};

struct SeenRead {
  GatewayId gateway = 0;
  AccountId account = 0;
  Span span;
  u32 lines_wanted = 0;
  AccountReply reply;
};

// A member's limits, debt and status, as of that position.
struct SeenMember {
  Position position = 0;
  MemberReading reading;
};

struct SeenLookUp {
  BookId book = 0;
  TransferId id = 0;
  u64 size_before = 0;             // of the journal that honest replicas had attested when it began
  std::optional<PageEntry> found;  // nothing: the book has no such id
};

struct SeenEvents {
  GatewayId gateway = 0;
  SequenceNumber after = 0;
  u64 size_before = 0;
  std::vector<PageEntry> entries;
  bool is_all = false;  // the gateway said that there were no more
};

struct Record {
  std::multimap<BookKey, SentCall> sent;
  std::vector<SeenAnswer> answers;
  std::vector<SeenRead> reads;
  std::vector<SeenLookUp> look_ups;
  std::vector<SeenEvents> events;
  std::set<u64> signed_serials;  // of operators' commands; operator_record.hpp has the rest
  std::vector<SeenMember> members;
  u64 ring = limits::remembered_calls;
  LedgerVersion opening_version = first_ledger_version;

  void note_sent(const BookKey& key, const CallContents& contents, Time when);
  void note_sent(const Call& call, Time when) {
    note_sent({call.book, call.key}, {call.operations, call.atomic}, when);
  }
};

// `journal` is the order that the cluster claims. It is believed in nothing else.
Expected<> check_record(const Opening& opening, const Record& record, std::span<const Entry> journal);

}  // namespace keelhold::sim
