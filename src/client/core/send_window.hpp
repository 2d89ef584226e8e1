#pragma once

#include "client/core/jitter.hpp"

namespace keelhold {

// How many requests a gateway may have in flight. A refusal slows the whole gateway, not just one request, so
// a cluster that stays busy sees about one request a second from it, however long its queue.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime) : runtime_(runtime) {}

  bool allows(std::size_t in_flight) const { return in_flight < size_ && runtime_.now() >= paused_until_; }
  Time paused_until() const { return paused_until_; }
  // Pauses that answers have not yet made up for.
  u32 setbacks() const { return setbacks_; }

  void on_answer() {
    size_ = std::min(size_ + 1, largest);
    setbacks_ /= 2;
  }

  // False if this refusal belongs to a pause that has already begun.
  bool on_refusal(std::size_t in_flight, Duration patience) {
    const Time now = runtime_.now();
    if (now < paused_until_) return false;
    size_ = std::max<std::size_t>(1, std::min(size_, in_flight) / 2);
    paused_until_ =
        now + jittered(runtime_, doubled(std::min(patience / 2, longest_pause), setbacks_++, longest_pause));
    return true;
  }

 private:
  static constexpr std::size_t largest = 256;
  static constexpr Duration longest_pause = 1s;

  Runtime& runtime_;
  std::size_t size_ = 32;
  u32 setbacks_ = 0;
  Time paused_until_;
};

}  // namespace keelhold
