#pragma once

// What a gateway is asked, and what it tells its caller.

#include "protocol/journal_entry.hpp"

namespace keelhold {

struct Trace;

// A transfer before it has an id.
struct Payment {
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
};

enum class Fate : u8 {
  unknown,      // the deadline passed. It may have been executed, or yet be: ask again with this id
  decided,      // `outcome` is the id's one verdict, and `position` its journal entry
  id_conflict,  // the id was decided for other contents, at `position`; these moved nothing
  void_id,      // the id never had a verdict and never will; nothing moved
  held,    // its id is spent, but the outbox keeps it. It is not sent again unless the member releases it
  unused,  // the ledger has seen no id as high so far. An order with this one may still be under way
};

std::string_view to_string(Fate fate);

struct TransferReply {
  Transfer transfer;  // as asked; for a look-up, as decided
  Fate fate = Fate::unknown;
  Outcome outcome = Outcome::invalid;  // only if decided
  Position position = no_position;
  // On the last reply to a call of transfer(), if a door sampled the request that completed the call.
  std::shared_ptr<const Trace> trace;
};

// The verdict that gives a held payment up for good: its release, with the amount 0.
bool is_discard(const TransferReply& reply);

// What the last word on an id means for one who asked with these contents.
TransferReply reply_to(const Transfer& asked, const TransferReply& last_word);

struct StatementLine {
  Position position = 0;
  JournalEntry entry;
};

// One account, as it was when the journal had exactly `position` entries.
struct AccountReply {
  Outcome outcome = Outcome::ok;  // or invalid, forbidden, not_admitted
  Position position = 0;
  Amount balance = 0;
  std::vector<StatementLine> lines;  // a statement's settled transfers, newest first
  Position older = no_position;      // the account's next entry before the last line

  bool has_older() const { return older != no_position; }
};

}  // namespace keelhold
