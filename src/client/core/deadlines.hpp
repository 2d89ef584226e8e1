#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/core/jitter.hpp"

namespace keelhold {

class Deadlines {
 public:
  using Handle = std::pair<Time, u64>;

  Handle add(Time deadline, std::function<void()> expire) {
    const Handle handle{deadline, ++last_number_};
    if (deadline != never) pending_.emplace(handle, std::move(expire));
    return handle;
  }
  void cancel(const Handle& handle) { pending_.erase(handle); }

  void expire_until(Time now) {
    while (next() <= now) pending_.extract(pending_.begin()).mapped()();
  }
  Time next() const { return pending_.empty() ? never : pending_.begin()->first.first; }

 private:
  std::map<Handle, std::function<void()>> pending_;
  u64 last_number_ = 0;
};

// A caller that is told exactly once: the reply, or `fallback` if its deadline comes first.
template <class Reply>
class Waiter {
 public:
  static std::shared_ptr<Waiter> make(Deadlines& deadlines, Time deadline, Reply fallback,
                                      std::function<void(Reply)> done) {
    auto waiter = std::make_shared<Waiter>(deadlines, std::move(done));
    waiter->handle_ = deadlines.add(deadline, [waiter, fallback] { waiter->tell(fallback); });
    return waiter;
  }

  Waiter(Deadlines& deadlines, std::function<void(Reply)> done)
      : deadlines_(deadlines), done_(std::move(done)) {}

  bool is_waiting() const { return done_ != nullptr; }

  void tell(Reply reply) {
    if (!is_waiting()) return;
    deadlines_.cancel(handle_);
    std::exchange(done_, nullptr)(std::move(reply));
  }

 private:
  Deadlines& deadlines_;
  Deadlines::Handle handle_;
  std::function<void(Reply)> done_;
};

}  // namespace keelhold
