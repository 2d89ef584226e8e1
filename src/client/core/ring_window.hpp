#pragma once

#include "protocol/command_result.hpp"

namespace keelhold {

// How many commands with calls a gateway may have in flight. In an overload, the ledger's ring of calls can
// turn over between two of them. The second is then `behind`, and so is its repeat if a third has executed
// meanwhile. A command that is alone in flight never is.
class RingWindow {
 public:
  bool has_room() const { return in_flight_ < size_; }

  // Returns the journal's length as last seen, for on_result().
  Position on_sent() {
    ++in_flight_;
    return position_;
  }
  void on_dropped() { --in_flight_; }

  void on_result(Position sent_at, const GatewayResult& result) {
    position_ = std::max(position_, result.position);
    const u64 overtaken_by = result.position - std::min(result.position, sent_at);
    const bool has_turned = overtaken_by >= limits::remembered_calls;
    u64 operations = 0;
    for (const CallResult& call : result.calls) operations += std::max<u64>(call.count, 1);
    // A gateway whose calls fit one command loses no throughput by going to one early.
    const bool is_early = operations < few_operations && overtaken_by >= limits::remembered_calls / 2;
    if (!has_turned && !is_early) {
      size_ = std::min(size_ + 1, max_size);
    } else if ((is_early && in_flight_ > 1) ||
               std::ranges::count(result.calls, Disposition::behind, &CallResult::disposition) > 0) {
      size_ = std::max<std::size_t>(1, std::min(size_, in_flight_) / 2);
    }
    --in_flight_;
  }

 private:
  static constexpr std::size_t max_size = 4096;  // more than the router's own window
  static constexpr u64 few_operations = 200;

  std::size_t size_ = max_size;
  std::size_t in_flight_ = 0;
  Position position_ = 0;
};

}  // namespace keelhold
