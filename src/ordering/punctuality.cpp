#include "ordering/punctuality.hpp"

#include <algorithm>

namespace keelhold {

void Punctuality::on_certified(const Tips& tips, Time now) {
  if (!advances(tips, certified_)) return;
  raise_tips(certified_, tips);
  awaited_.push_back({tips, now});
}

void Punctuality::on_decided(const Tips& tips, Time now, Duration usual_bound) {
  // On a quick network a block may be decided before its certificate is noticed.
  raise_tips(certified_, tips);
  for (; !awaited_.empty() && !advances(awaited_.front().tips, tips); awaited_.pop_front()) {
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
