#pragma once

#include "base/runtime.hpp"
#include "protocol/door_messages.hpp"
#include "protocol/trace.hpp"

namespace keelhold {

// Adds a gateway's own stages to the trace that came with an answer.
class GatewayTracer {
 public:
  explicit GatewayTracer(Runtime& runtime) : runtime_(runtime) {}

  // Before the message is verified.
  void on_message(const FromDoor& message) {
    const auto* answer = std::get_if<Answer>(&message);
    if (answer != nullptr && !answer->stages.empty()) arrived_ = runtime_.now();
  }

  // Around telling the callers of a verified answer, whose request went to the router at `sent`, and to the
  // door that answered at `asked`.
  void begin_answer(const Answer& answer, Time sent, Time asked) {
    if (answer.stages.empty() || arrived_ < sent) return;
    asked = std::clamp(asked, sent, arrived_);
    Trace& trace = answering_.emplace();
    trace[Stage::gateway_retry] = asked - sent;
    trace[Stage::gateway_network] =
        trace.adopt(answer.stages, Stage::door_queue, Stage::door_reply, arrived_ - asked);
  }
  void end_answer() { answering_.reset(); }

  // For a call that ends now. Null unless a sampled answer ends it.
  std::shared_ptr<const Trace> trace_of_call(Time called) const {
    if (!answering_) return nullptr;
    Trace trace = *answering_;
    trace[Stage::gateway_queue] = std::max(arrived_ - called - trace.total(), Duration{});
    trace[Stage::gateway_verify] = runtime_.now() - arrived_;
    return std::make_shared<const Trace>(trace);
  }

 private:
  Runtime& runtime_;
  Time arrived_;
  std::optional<Trace> answering_;
};

}  // namespace keelhold
