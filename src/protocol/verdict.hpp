#pragma once

#include "base/bytes.hpp"

namespace keelhold {

// What the journal says of one operation, for good. All but `ok` are declines, which move nothing.
// docs/auditor/entries.md says when each applies. The numbers are stored, so add new ones at the end.
enum class Verdict : u8 {
  ok,
  invalid,
  forbidden,
  insufficient_funds,
  member_suspended,
  debit_blocked,
  exceeds_net_debit_cap,
  exceeds_quota,
  wrong_member,
  credit_closed,
  credit_blocked,
  no_open_hold,
  exceeds_pending_amount,
  too_late,
  exceeds_returnable_amount,
  not_empty,
  linked_failed,
};
constexpr Verdict highest(Verdict /*verdict*/) {
  return Verdict::linked_failed;
}

std::string_view to_string(Verdict verdict);

}  // namespace keelhold
