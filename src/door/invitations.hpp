#pragma once

#include <map>

#include "protocol/links.hpp"
#include "protocol/wait_question.hpp"

namespace keelhold {

// The questions of gateways that are late elsewhere, each held until this door would be quicker. In a stall
// or an overload it is not, so a late gateway neither copies its request nor has to ask again. A caller has
// one question here at most.
class Invitations {
 public:
  using WaitOf = std::function<Duration(CallerId caller)>;
  using Reply = std::function<void(CallerId caller, const Probe& question)>;

  Invitations(WaitOf wait_of, Reply reply) : wait_of_(std::move(wait_of)), reply_(std::move(reply)) {}

  // `question` must have an age.
  void on_question(CallerId caller, const Probe& question, bool may_reply_at_once, Time now) {
    const Duration age = age_in(question).value();
    if (may_reply_at_once && is_worth_a_copy(wait_of_(caller), age)) return reply_(caller, question);
    held_[caller] = {question, now - age};
  }

  void forget(CallerId caller) { held_.erase(caller); }

  Time poll(Time now) {
    if (held_.empty()) return never;
    if (now < next_round_) return next_round_;
    next_round_ = now + round;
    auto next = held_.lower_bound(next_caller_);
    for (std::size_t left = questions_per_round; left > 0 && next != held_.end(); --left) {
      const auto one = next++;
      if (!is_worth_a_copy(wait_of_(one->first), now - one->second.since)) continue;
      reply_(one->first, one->second.question);
      held_.erase(one);
    }
    next_caller_ = next != held_.end() ? next->first : CallerId{};
    return next_round_;
  }

 private:
  struct Held {
    Probe question;
    Time since;
  };

  // When a stall ends, all are due at once, and most of their requests are about to be answered anyway.
  static constexpr Duration round = 5ms;
  static constexpr std::size_t questions_per_round = 100;

  WaitOf wait_of_;
  Reply reply_;
  std::map<CallerId, Held> held_;
  CallerId next_caller_{};
  Time next_round_;
};

}  // namespace keelhold
