#pragma once

#include "client/core/jitter.hpp"

namespace keelhold {

// When a gateway may dial a seat beyond its usual two. A slow cluster looks just like two colluding doors,
// and it looks so to all gateways at once, whose handshakes would slow it further. So only a few dials are
// prompt. After those a request must have waited long, and longer for every few dials that did not help,
// but only while the cluster is known to be slow. Stalls that are over must not buy colluders time.
class DialBudget {
 public:
  DialBudget(Runtime& runtime, u32 prompt_dials) : runtime_(runtime), prompt_dials_(prompt_dials) {}

  bool has_prompt_dials() const { return debt() < prompt_dials_; }
  // The latency that this gateway is used to. It follows slowly, and only so far, since doors can raise it.
  Duration usual_latency() const { return std::min(usual_, usual_max); }

  // How long a request must have been unanswered to justify a dial. `jitter` is from 0 to 1.
  Duration required_wait(double jitter) const {
    const Duration prompt_wait = std::min(8 * usual_latency(), prompt_wait_max * (prompt_dials_ + 1));
    const Duration wait = has_prompt_dials() ? prompt_wait : wait_when_overdrawn();
    return std::chrono::duration_cast<Duration>(wait * (1 - jitter / 4));
  }

  void on_answer(Duration took) {
    if (answers_ < first_answers) {
      usual_ += (took - usual_) / ++answers_;
    } else {
      usual_ += (std::min(took, 2 * usual_) - usual_) / 128;
    }
  }

  // For every answer. Only with a door in f + 1 seats does a late one show that the cluster is slow.
  void on_wait(Duration waited, bool is_widest) {
    slowness_ = is_widest ? waited : std::min(waited, slowness());
    slowness_seen_ = runtime_.now();
  }

  void spend() {
    const u32 debt_max = prompt_dials_ + 5 * dials_per_doubling;
    repaid_at_ = runtime_.now() + std::min(debt() + 1, debt_max) * repayment_time;
  }

  // A further seat did what the first two would not, so the dials were no waste.
  void refund() { repaid_at_ = {}; }

 private:
  static constexpr Duration usual_max = 40ms;
  static constexpr Duration prompt_wait_max = 80ms;  // times f, since larger clusters are slower
  static constexpr int first_answers = 8;
  static constexpr Duration overdrawn_wait = 360ms;
  static constexpr Duration wait_max = 4s;
  static constexpr u32 dials_per_doubling = 4;
  static constexpr Duration repayment_time = 1min;  // for each dial
  static constexpr Duration slowness_memory = 5s;

  Duration slowness() const { return runtime_.now() < slowness_seen_ + slowness_memory ? slowness_ : 0us; }

  Duration wait_when_overdrawn() const {
    const Duration most = doubled(overdrawn_wait, (debt() - prompt_dials_) / dials_per_doubling, wait_max);
    return std::clamp(2 * slowness(), overdrawn_wait, most);
  }

  u32 debt() const {
    const Time now = runtime_.now();
    return now < repaid_at_ ? static_cast<u32>((repaid_at_ - now - 1us) / repayment_time) + 1 : 0;
  }

  Runtime& runtime_;
  u32 prompt_dials_;
  Time repaid_at_;
  Duration usual_ = usual_max;
  int answers_ = 0;
  Duration slowness_{};
  Time slowness_seen_;
};

}  // namespace keelhold
