#include "protocol/verdict.hpp"

namespace keelhold {
namespace {

constexpr std::string_view name_of(Verdict verdict) {
  switch (verdict) {
    case Verdict::ok:
      return "ok";
    case Verdict::invalid:
      return "invalid";
    case Verdict::forbidden:
      return "forbidden";
    case Verdict::insufficient_funds:
      return "insufficient_funds";
    case Verdict::member_suspended:
      return "member_suspended";
    case Verdict::debit_blocked:
      return "debit_blocked";
    case Verdict::exceeds_net_debit_cap:
      return "exceeds_net_debit_cap";
    case Verdict::exceeds_quota:
      return "exceeds_quota";
    case Verdict::wrong_member:
      return "wrong_member";
    case Verdict::credit_closed:
      return "credit_closed";
    case Verdict::credit_blocked:
      return "credit_blocked";
    case Verdict::no_open_hold:
      return "no_open_hold";
    case Verdict::exceeds_pending_amount:
      return "exceeds_pending_amount";
    case Verdict::too_late:
      return "too_late";
    case Verdict::exceeds_returnable_amount:
      return "exceeds_returnable_amount";
    case Verdict::not_empty:
      return "not_empty";
    case Verdict::linked_failed:
      return "linked_failed";
  }
  return {};
}
static_assert(name_of(Verdict{static_cast<u8>(highest(Verdict{})) + 1}).empty(),
              "highest() must name the last");

}  // namespace

std::string_view to_string(Verdict verdict) {
  return name_of(verdict);
}

}  // namespace keelhold
