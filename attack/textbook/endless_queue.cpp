// A door that is never too busy. What the replica would shed waits in front of it, first come, first served.
// Its leader has a fixed timeout too: Keelhold replaces a dead one before any client's timer runs out.

#include <deque>

#include "attack/textbook/designs.hpp"
#include "attack/textbook/fixed_timeout.hpp"

namespace keelhold::attack {
namespace {

// Endless enough for a drill, and some 300 MB.
constexpr std::size_t most_waiting = 1'000'000;
constexpr Duration retry_period = 1ms;

class EndlessQueue final : public FixedTimeout {
 public:
  using FixedTimeout::FixedTimeout;

  void start() override {
    foothold_.every(retry_period, [this] { offer(); });
  }

  void from_caller(CallerId from, ToDoor message) override {
    if (!as<Submit>(message)) return Attack::from_caller(from, std::move(message));
    if (waiting_.size() < most_waiting) waiting_.emplace_back(from, std::move(message));
    if (waiting_.size() == 1) offer();
  }

  void to_caller(CallerId to, FromDoor message) override {
    const auto* refusal = as<Refusal>(message);
    if (refusal == nullptr || refusal->reason != RefusalReason::busy) {
      return Attack::to_caller(to, std::move(message));
    }
    was_shed_ = true;
  }

 private:
  void offer() {
    for (was_shed_ = false; !waiting_.empty(); waiting_.pop_front()) {
      foothold_.deliver(waiting_.front().first, waiting_.front().second);
      if (was_shed_) return;
    }
  }

  std::deque<std::pair<CallerId, ToDoor>> waiting_;
  bool was_shed_ = false;
};

}  // namespace

std::unique_ptr<Attack> endless_queue(Foothold& foothold) {
  return std::make_unique<EndlessQueue>(foothold);
}

}  // namespace keelhold::attack
