#pragma once

// What execution says of a command.

#include "base/hash.hpp"
#include "base/signature.hpp"
#include "protocol/delegation.hpp"
#include "protocol/members.hpp"
#include "protocol/verdict.hpp"

namespace keelhold {

// What became of a command or a call. Only `executed` has written anything. None of the others says that it
// was never executed: a copy of it may have been.
enum class Disposition : u8 {
  executed,
  known,         // the call's key has entries already: fetch them, and compare them with the call
  behind,        // `read_to` is not among the ids that the ledger remembers: read on, and look again
  not_admitted,  // another key, a revoked gateway, an earlier admission, another member's book, no right, or
                 // another delegation than the one in force
  malformed,     // the body breaks a rule of read_body()
  too_early,     // it needs a later version, serial or window, or a window to be settled first
  decided_earlier,  // its serial is spent
  already,          // its target is stopped, its window closed, or the delegation in force
  undone,           // its target has been resumed or admitted since it was signed; a delegation is outdated
  invalid,          // its target is unknown
  deferred,         // holds that are due still reserve money, until a later block: send it again
};
constexpr Disposition highest(Disposition /*disposition*/) {
  return Disposition::deferred;
}

std::string_view to_string(Disposition disposition);

// What the ledger filled in for an `ok` capture, void or opening, as the entry's head has it.
struct FilledIn {
  u16 index = 0;  // of the operation
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;

  bool operator==(const FilledIn&) const = default;
};

// A copy of a command gets the same again, while the ledger remembers it, if `verdicts` and `filled_in` were
// empty. Otherwise it gets `known`.
struct CallResult {
  Disposition disposition = Disposition::executed;
  // With `executed` and `known`: the call's first id and entry, and how many it has.
  TransferId id = 0;
  Position position = 0;
  u16 count = 0;
  // The rest are only for `executed`.
  Time time;
  Verdict verdict = Verdict::ok;  // the first operation's
  std::vector<Verdict> verdicts;  // every operation's; empty if all are the same
  std::vector<FilledIn> filled_in;

  bool operator==(const CallResult&) const = default;

  Verdict verdict_of(std::size_t index) const { return verdicts.empty() ? verdict : verdicts[index]; }
};

struct DeclinedRead {
  Verdict verdict = Verdict::invalid;  // no such thing; or `forbidden`: another member's
  bool operator==(const DeclinedRead&) const = default;
};

struct BalanceReading {
  Amount balance = 0;  // what is reserved is part of it
  Amount reserved = 0;
  AccountState state = AccountState::active;
  Position newest_entry = no_position;  // the index at which the statement starts

  bool operator==(const BalanceReading&) const = default;
};

struct MemberReading {
  MemberId member = 0;
  std::optional<Position> suspension;  // its entry, while it is in force
  u64 resumptions = 0;
  SequenceNumber sequence = 0;  // of its last entry
  WindowNumber window = 0;      // the open one
  Sum debt;
  MemberLimits limits;
  std::optional<BookId> first_book;

  bool operator==(const MemberReading&) const = default;
};

// What a book was when format 1 ended. It never changes, and is all zeros for a later book.
struct Format1Book {
  TransferId last_id = 0;
  TransferId last_payment = 0;  // the highest id that was paid from an outbox, or 0
  u64 last_origin = 0;          // of that payment

  bool operator==(const Format1Book&) const = default;
};

struct BookReading {
  TransferId last_id = 0;
  TransferId dropped_to = 0;  // the ledger remembers the keys of all ids above this
  Format1Book format1;
  Time format1_ended;
  u64 admissions = 0;  // of the gateway whose number the book has
  Time set_back_from;  // the latest time from which operators have set the ledger back

  bool operator==(const BookReading&) const = default;
};

enum class WindowState : u8 { open, closed, settled };
constexpr WindowState highest(WindowState /*state*/) {
  return WindowState::settled;
}

std::string_view to_string(WindowState state);

struct WindowReading {
  WindowState state = WindowState::open;
  WindowTotals totals;           // so far, if it is open
  Position entry = no_position;  // otherwise the member's entry, which has them

  bool operator==(const WindowReading&) const = default;
};

struct ListingReading {
  MemberId member = 0;
  Listing listing;
  PublicKey former_key{};   // its envelope key before that, which is still good. At first the same
  Position changed_at = 0;  // the last entry that changed any listing

  bool operator==(const ListingReading&) const = default;
};

struct RightsReading {
  KeyRights key;
  Sum paid;  // or reserved, in the open window. It is counted only once an order has named the key's rights

  bool operator==(const RightsReading&) const = default;
};

using ReadResult = std::variant<DeclinedRead, BalanceReading, MemberReading, BookReading, WindowReading,
                                ListingReading, RightsReading>;

struct GatewayResult {
  // `executed`, with a result for each call and read; or not_admitted, too_early or malformed, with none.
  Disposition disposition = Disposition::executed;
  u64 admissions = 0;     // the signer's, unless it is not admitted
  Position position = 0;  // the next one after the calls: the reads saw the entries below this
  std::vector<CallResult> calls;
  std::vector<ReadResult> reads;

  bool operator==(const GatewayResult&) const = default;
};

struct MemberTotals {
  MemberId member = 0;
  WindowTotals totals;

  bool operator==(const MemberTotals&) const = default;
};

struct WindowReport {
  static constexpr std::size_t max_totals = 2048;

  WindowState state = WindowState::open;
  u32 members = 0;
  std::vector<MemberTotals> totals;    // so far, if it is open, from ShowWindow::first_member on
  Position first_entry = no_position;  // otherwise the first of the members' entries

  bool operator==(const WindowReport&) const = default;
};

struct GatewayReport {
  MemberId member = 0;
  PublicKey key{};
  bool revoked = false;
  u64 admissions = 0;
  Position last_stop = no_position;  // what an admission must name
  GatewayId gateway = 0;
  bool stopped = false;  // that stop is in force

  bool operator==(const GatewayReport&) const = default;
};

struct MemberFigures {
  MemberReading reading;
  Sum highest_debt;  // what its cap is compared with
  // What counts against its quotas.
  u64 accounts = 0;
  u64 holds = 0;
  u64 returns = 0;
  std::optional<Listing> listing;

  bool operator==(const MemberFigures&) const = default;
};

struct MembersReport {
  static constexpr std::size_t max_members = 512;

  std::vector<MemberFigures> members;  // from ShowMembers::first_member on

  bool operator==(const MembersReport&) const = default;
};

struct BalancesReport {
  static constexpr std::size_t max_balances = 4096;

  std::vector<BalanceReading> balances;  // from ShowBalances::first_account on

  bool operator==(const BalancesReport&) const = default;
};

// For a numbered, a stop or a clerk's command, or a delegation. A handover's has only a disposition and a
// position.
struct OperatorResult {
  Disposition disposition = Disposition::executed;
  Verdict verdict = Verdict::ok;  // if it was executed
  Position position = 0;          // of its entry; if it wrote none, the next
  u64 next_serial = 0;
  AccountId first_account = 0;  // of an `ok` opening
  // The delegation in force, if there is one, comes with `decided_earlier` and `not_admitted`, and in answer
  // to a delegation.
  std::variant<std::monostate, WindowReport, MemberReading, GatewayReport, MembersReport, Delegation,
               BalancesReport>
      report;

  bool operator==(const OperatorResult&) const = default;
};

}  // namespace keelhold
