#pragma once

#include "protocol/command_result.hpp"

namespace keelhold {

// How many commands with calls a gateway may have in flight. In an overload, the ledger's ring of calls can
// turn over between two of them. The second is then `behind`, and so is its repeat if a third has executed
// meanwhile. A command that is alone in flight never is.
//
// From version 3 on the ledger keeps such calls, and a narrow window would only starve the busiest gateways.
// So it narrows only in an overload in which a call has been `behind`.
class RingWindow {
 public:
  struct Sent {
    Time at;
    // The journal's length as last seen, and when that was.
    Position position = 0;
    Time seen_at;
  };

  bool has_room() const { return in_flight_ < size_; }

  Sent on_sent(Time now) {
    ++in_flight_;
    return {now, position_, seen_at_};
  }
  void on_dropped() { --in_flight_; }

  void on_result(const Sent& sent, const GatewayResult& result, Time now) {
    position_ = std::max(position_, result.position);
    seen_at_ = now;
    // What the ring turned while the gateway had nothing to send does not count.
    const double share_in_flight = in_seconds(now - sent.at + 1us) / in_seconds(now - sent.seen_at + 1us);
    const auto overtaken_by = static_cast<u64>(
        static_cast<double>(result.position - std::min(result.position, sent.position)) * share_in_flight);
    const bool has_turned = overtaken_by >= limits::remembered_calls;
    u64 operations = 0;
    for (const CallResult& call : result.calls) operations += std::max<u64>(call.count, 1);
    // A gateway whose calls fit one command loses no throughput by going to one early.
    const bool is_early = operations < few_operations && overtaken_by >= limits::remembered_calls / 2;
    const bool is_behind =
        std::ranges::count(result.calls, Disposition::behind, &CallResult::disposition) > 0;
    const bool is_at_risk = (has_turned || is_early) && (is_behind || now < wary_until_);
    if (is_at_risk) wary_until_ = now + wariness;
    if (!is_at_risk) {
      size_ = std::min(size_ + 1, max_size);
    } else if ((is_early && in_flight_ > 1) || is_behind) {
      size_ = std::max<std::size_t>(1, std::min(size_, in_flight_) / 2);
    }
    --in_flight_;
  }

 private:
  static constexpr std::size_t max_size = 4096;  // more than the router's own window
  static constexpr u64 few_operations = 200;
  static constexpr Duration wariness = 1min;

  std::size_t size_ = max_size;
  std::size_t in_flight_ = 0;
  Position position_ = 0;
  Time seen_at_;
  Time wary_until_;
};

}  // namespace keelhold
