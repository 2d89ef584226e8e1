// The two forms of `audit --export`: transfers alone, or with --detailed, entries of every type.
#pragma once

#include <map>

#include "parsed_lines.hpp"

namespace checker {

__extension__ using Wide = __int128;

enum class Type : uint8_t {
  transfer,
  hold,
  capture,
  void_hold,
  expiry,
  return_payment,
  opening,
  account_state,
  cancellation,
  void_ids,
  funding,
  defunding,
  admission,
  revocation,
  member_added,
  limits,
  suspension,
  resumption,
  window,
  window_closed,
  window_settled,
  set_time,
  version,
  recovery,
  listing,
  delegation
};
enum class AccountState : uint8_t { active, debits_blocked, frozen, closed };

struct Entry {
  uint64_t position = 0;
  Transfer transfer{};  // 0 for an empty cell, so the id is 0 unless it is a book's
  Outcome outcome = Outcome::ok;
  Type type = Type::transfer;
  int64_t time = 0;     // in microseconds
  uint64_t window = 0;  // 0 in the plain export, and for format 1
  uint64_t member = 0;
  std::optional<uint64_t> related;
  std::string public_key;
  // The other details that are no numbers: a code, an envelope's keys, rights, sharers and officers.
  std::map<std::string, std::string, std::less<>> words;
  bool has_remittance = false;  // or a listing's name
  // A time is in microseconds, a state is an AccountState, `true` is 1, and `none` and `impossible` are -1.
  std::map<std::string, Wide, std::less<>> details;

  Wide detail(std::string_view name, Wide if_absent = 0) const {
    const auto found = details.find(name);
    return found != details.end() ? found->second : if_absent;
  }
};

class JournalReader {
 public:
  explicit JournalReader(std::string path) : blocks_(std::move(path)) {}

  // Null at the end. The entry lasts until the next call.
  const Entry* next();
  // A later entry, if it is at hand.
  const Entry* peek(size_t skipped) const { return entries_ ? entries_->peek(skipped) : nullptr; }

 private:
  BlockReader blocks_;
  std::optional<ParsedLines<Entry>> entries_;
};

}  // namespace checker
