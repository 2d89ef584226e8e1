#include "ordering/punctuality.hpp"

#include <algorithm>

namespace keelhold {

void Punctuality::on_certified(u64 number, Time now) {
  if (number <= certified_) return;
  certified_ = number;
  awaited_.push_back({number, now});
}

void Punctuality::on_decided(u64 number, Time now, Duration usual_bound) {
  // On a quick network a block may be decided before its certificate is noticed.
  certified_ = std::max(certified_, number);
  for (; !awaited_.empty() && awaited_.front().number <= number; awaited_.pop_front()) {
    if (now > awaited_.front().since + usual_bound) {
      marks_ = std::min(marks_ + marks_for_being_late, most_marks);
    } else if (marks_ > 0) {
      --marks_;
    }
  }
}

void Punctuality::postpone(Duration by) {
  for (Awaited& awaited : awaited_) awaited.since += by;
}

}  // namespace keelhold
