#include "replica/warden_news.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration rest_after_check = 5ms;

}  // namespace

void WardenNews::on_shown(CallerId caller, SignedWardenList wardens) {
  if (encoded_size(wardens) > limits::warden_list_bytes) return callers_.close(caller);
  if (has_news(wardens.list)) unchecked_[caller] = std::move(wardens);
}

bool WardenNews::has_news(const WardenList& list) const {
  return std::ranges::any_of(list.appointments, [&](const Appointment& one) {
    if (one.seat >= verifier_.cluster().seats()) return false;
    const Appointment& known = verifier_.warden(one.seat);
    return combine(known, one) != known;
  });
}

Time WardenNews::poll(Time now) {
  if (!unchecked_.empty() && now >= next_check_) {
    next_check_ = now + rest_after_check;
    const auto oldest = unchecked_.extract(unchecked_.begin());
    if (!verifier_.learn(oldest.mapped())) callers_.close(oldest.key());
  }
  return unchecked_.empty() ? never : next_check_;
}

}  // namespace keelhold
