#include "protocol/verdict.hpp"

namespace keelhold {

std::string_view to_string(Verdict verdict) {
  constexpr auto names = std::to_array<std::string_view>(
      {"ok", "invalid", "forbidden", "insufficient_funds", "member_suspended", "debit_blocked",
       "exceeds_net_debit_cap", "exceeds_quota", "wrong_member", "credit_closed", "credit_blocked",
       "no_open_hold", "exceeds_pending_amount", "too_late", "exceeds_returnable_amount", "not_empty",
       "linked_failed"});
  static_assert(names.size() == static_cast<std::size_t>(highest(Verdict{})) + 1);
  return names[static_cast<std::size_t>(verdict)];
}

}  // namespace keelhold
