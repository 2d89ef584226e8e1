#pragma once

// What a gateway tells its caller about a read. For payments, see book_payer.hpp.

#include "protocol/command_result.hpp"
#include "protocol/feed.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

enum class ReadError : u8 {
  // These two say nothing about the ledger.
  unavailable,  // the deadline passed
  busy,         // too many reads are waiting
  // These are proved.
  not_admitted,  // this gateway is revoked, or has another signing key
  wrong_book,    // the book is unknown, closed, or another member's
  not_found,
  cursor_lost,  // it is beyond the feed, or its tag is not that entry's
  too_early,    // it needs version 3 of the ledger
  not_listed,   // it needs a member that the operators have listed
  // This one is about the gateway alone.
  no_envelope_key,  // it holds neither its member's nor the one before
};

template <class Value>
using ReadReply = tl::expected<Value, ReadError>;
template <class Value>
using OnRead = std::function<void(ReadReply<Value> reply)>;

// What some ordered reads saw, all at one moment.
struct Readings {
  std::vector<ReadResult> reads;  // one for each, in order: a DeclinedRead, or the read's own kind
  Position position = 0;          // they saw the entries below this
  u64 admissions = 0;             // the reading gateway's
  std::shared_ptr<const AttestedHeader> attested;
};

// An entry of either format, as its member sees it.
struct PlacedEntry {
  Position position = 0;
  std::variant<JournalEntry, EntryView> entry;
};

struct StatementLine {
  Position position = 0;
  // Another member's side is left empty, so `first.is_of_call()` tells whether it has a book and an id. A
  // transfer of format 1 always has them, and names no members.
  Entry entry;
};

// One account, as it was when the journal had exactly `position` entries.
struct AccountReply {
  Verdict verdict = Verdict::ok;  // or invalid, forbidden
  Position position = 0;
  Amount balance = 0;  // what is reserved is part of it
  Amount reserved = 0;
  AccountState state = AccountState::active;
  std::vector<StatementLine> lines;  // settled transfers, captures and returns, newest first
  Position older = no_position;      // the account's next entry before the last line

  bool has_older() const { return older != no_position; }
};

// For a verified entry of that member's feed.
inline FeedCursor cursor_after(const PageEntry& entry, MemberId member) {
  return FeedCursor::after(entry.view.sequence_of(member), view_leaf(entry.view).value_or(Digest{}));
}

// Consecutive entries of a member's feed.
struct FeedEvents {
  std::vector<PageEntry> entries;
  FeedCursor next;  // after the last of them
};

}  // namespace keelhold
