#pragma once

// The rows of the ledger's tables. Their encodings are the pages of a checkpoint.

#include <tuple>

#include "ledger/paged_table.hpp"
#include "protocol/command_result.hpp"
#include "protocol/key_digest.hpp"

namespace keelhold {

template <class Row>
using TableOf = PagedTable<Row, Row::encoded_bytes>;

// Takes the pages of `rows` rows from the front of `unread`. Both are untrusted.
template <class Table, class... More>
Expected<> restore_into(Table& table, u64 rows, UnreadPages& unread, const More&... more) {
  return Table::restore(rows, unread, more...).map([&](Table restored) { table = std::move(restored); });
}

// A member's place in the order in which they joined. Rows hold this, so a payment looks up no member.
using MemberIndex = u32;

struct AccountRow {
  static constexpr std::size_t encoded_bytes = 29;

  Amount balance = 0;
  Amount reserved = 0;                  // by holds; never above the balance
  Position newest_entry = no_position;  // the index of the last that moved money here
  MemberIndex member = 0;
  AccountState state = AccountState::active;

  Amount available() const { return balance - reserved; }
};

struct MemberRow {
  static constexpr std::size_t encoded_bytes = 185;
  static constexpr BookId no_book = ~BookId{0};

  MemberId id = 0;
  BookId first_book = no_book;
  SequenceNumber sequence = 0;
  Position suspension = no_position;
  u64 resumptions = 0;
  bool has_cap = false;
  Amount net_debit_cap = 0;
  u64 max_accounts = limits::default_quota;
  u64 max_holds = limits::default_quota;
  u64 max_returns = limits::default_quota;
  // What counts against those three.
  u64 accounts = 0;
  u64 holds = 0;
  u64 returns = 0;
  // Paid to other members, less received from them, in all unsettled windows; plus its holds to them.
  Sum debt;
  WindowTotals totals;  // of the open window

  bool is_suspended() const { return suspension != no_position; }
};

// A gateway, and the book of the same number. Revoking the gateway leaves the book to its siblings.
struct BookRow {
  static constexpr std::size_t encoded_bytes = 95;

  PublicKey key{};
  MemberIndex member = 0;
  bool revoked = false;
  // The gateway was revoked when format 1 ended, so its open payments may have been made anew under other
  // keys. Nobody pays in the book until the gateway is admitted again.
  bool closed = false;
  u64 admissions = 0;  // a sum over its admissions, which each one changes
  TransferId last_id = 0;
  TransferId dropped_to = 0;  // every call with a higher id is in the ring
  Format1Book format1;
  Position last_stop = no_position;  // the entry of its latest stop command, even if that has been lifted
  bool stopped = false;              // it has not been admitted since
};

// A key that a gateway had before it was given another.
struct FormerKeyRow {
  static constexpr std::size_t encoded_bytes = 36;

  PublicKey key{};
  GatewayId gateway = 0;
};

// A key that a stop command has revoked.
struct StoppedKeyRow {
  static constexpr std::size_t encoded_bytes = 40;

  PublicKey key{};
  Position stop = 0;
};

struct HoldRow {
  static constexpr std::size_t encoded_bytes = 48;

  Position position = 0;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  u64 era = 0;
  Time expires_at;

  Position key() const { return position; }
  static u32 queue() { return 0; }
  std::tuple<u64, Time, Position> rank() const { return {era, expires_at, position}; }
  bool is_due(u64 present_era, Time now) const { return era < present_era || expires_at <= now; }
};

// A key's place in RightsTable.
using KeyIndex = u32;
inline constexpr KeyIndex no_key = ~KeyIndex{0};

// What version 3 adds to a hold that is an offer, or was signed by a key with named rights.
struct HoldTermsRow {
  static constexpr std::size_t encoded_bytes = 21;

  Position position = 0;
  WindowNumber window = 0;  // in which it was placed
  KeyIndex key_charged = no_key;
  bool is_offer = false;

  Position key() const { return position; }
  static u32 queue() { return 0; }
  Position rank() const { return position; }
};

// What version 4 adds to every hold.
struct HoldSignerRow {
  static constexpr std::size_t encoded_bytes = 45;

  Position position = 0;
  MemberIndex payer = 0;
  bool is_known = false;  // not if the hold is from before version 4
  PublicKey signer{};

  Position key() const { return position; }
  u32 queue() const { return payer; }
  Position rank() const { return position; }
  bool may_be(const PublicKey& revoked) const { return !is_known || signer == revoked; }
};

// An entry that set the time back, and the time that the journal had reached before it.
struct SetBack {
  Position position = 0;
  Time from;
};

struct ListingRow {
  static constexpr std::size_t encoded_bytes = 159;

  MemberIndex member = 0;
  RoutingNumber routing = 0;
  std::array<u8, limits::name_bytes> name{};  // padded with zeros
  AccountId inbox = 0;
  bool is_inbox_only = false;
  PublicKey key{};
  // Gateways learn of a new key some seconds late, and seal with this one until then.
  PublicKey former_key{};
  Position position = 0;  // of its last entry

  bool has_key(const PublicKey& named) const { return named == key || named == former_key; }
};

// A key whose rights an order has named.
struct KeyRow {
  static constexpr std::size_t encoded_bytes = 60;

  PublicKey key{};
  Rights rights;
  bool has_limit = false;
  Amount max_paid = 0;
  Sum paid;  // or reserved, in the open window
};

// How much of one payment has been returned.
struct ReturnRow {
  static constexpr std::size_t encoded_bytes = 28;

  struct Key {
    MemberIndex member = 0;
    Position original = 0;

    bool operator==(const Key&) const = default;
  };

  MemberIndex member = 0;
  Position original = 0;
  Amount returned = 0;
  Time deadline;  // the last moment at which more can be

  Key key() const { return {member, original}; }
  u32 queue() const { return member; }
  std::tuple<Time, Position> rank() const { return {deadline, original}; }
  bool has_lapsed(Time now) const { return deadline < now; }
};

// A closed window. Member k's totals are in the entry at first_entry + k.
struct WindowRow {
  static constexpr std::size_t encoded_bytes = 12;

  Position first_entry = 0;
  u32 members = 0;
};

struct CallRow {
  static constexpr std::size_t encoded_bytes = 38;

  BookId book = 0;
  KeyDigest key{};
  TransferId first_id = 0;
  Position position = 0;
  u16 count = 0;

  TransferId last_id() const { return first_id + count - 1; }
};

}  // namespace keelhold
