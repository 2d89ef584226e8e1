#pragma once

#include <map>

#include "base/ids.hpp"
#include "base/rank.hpp"
#include "client/core/jitter.hpp"

namespace keelhold {

// How many requests a gateway may have in flight. A refusal slows the whole gateway, not just one request, so
// a cluster that stays busy sees about one request a second from it, however long its queue.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime) : runtime_(runtime) {}

  bool allows(std::size_t in_flight) const { return in_flight < size_ && runtime_.now() >= paused_until_; }
  Time paused_until() const { return paused_until_; }

  void on_answer() {
    size_ = std::min(size_ + 1, largest);
    backoff_count_ /= 2;
    retry_at_.clear();
  }

  // False if this refusal belongs to a pause that has already begun. The pause grows only once as many
  // `doors` as include an honest one have refused, or hostile ones could idle it beside an honest one.
  bool on_refusal(std::size_t in_flight, Duration timeout, std::size_t doors) {
    const Time now = runtime_.now();
    if (now < paused_until_) return false;
    size_ = std::max<std::size_t>(1, std::min(size_, in_flight) / 2);
    const auto rounds = static_cast<u32>(++backoff_count_ / std::max<std::size_t>(doors, 1));
    paused_until_ =
        now + jittered(runtime_, doubled(std::min(timeout / 8, pause_max), 2 * rounds, pause_max));
    return true;
  }

  // A door may lie, so the gateway waits only as long as f + 1 seats have asked it to.
  void on_retry_after(Seat seat, Duration retry_after, std::size_t weak_quorum) {
    retry_at_[seat] = runtime_.now() + std::clamp(retry_after, 0us, pause_max);
    if (retry_at_.size() < weak_quorum) return;
    std::vector<Time> times;
    for (const auto& [asker, time] : retry_at_) times.push_back(time);
    paused_until_ = std::max(paused_until_, nth_highest(std::move(times), weak_quorum));
  }

 private:
  static constexpr std::size_t largest = 256;
  static constexpr Duration pause_max = 1s;

  Runtime& runtime_;
  std::size_t size_ = 32;
  u32 backoff_count_ = 0;  // pauses that answers have not yet made up for
  Time paused_until_;
  std::map<Seat, Time> retry_at_;  // since the last answer
};

}  // namespace keelhold
