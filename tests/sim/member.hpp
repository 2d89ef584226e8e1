#pragma once

#include "sim/gateway_process.hpp"

namespace keelhold::sim {

using Payment = MakeTransfer;

// A credit union's machine: the real Gateway, its files, and a caller that follows the developer's guide. It
// stores each key, repeats it until the answer is final, and writes down all it is told.
class Member final {
 public:
  Member(Stage& stage, Record& record, GatewayId id, Duration skew);

  void boot();
  // The caller's keys and cursor are left, and some of the gateway's files.
  void crash();
  // From true time. If the clock is set far back, the gateway ends and is started again.
  void set_clock(Duration skew);
  Duration skew() const { return skew_; }

  // Each of these does nothing until the gateway has started.
  void call(CallContents contents, Duration timeout = forever);
  // In as few calls as they fit.
  void pay(std::span<const Payment> payments, Duration timeout = forever);
  // The key has a final answer already. The contents may differ.
  void ask_again(const KeyedCall& call);
  void look_up(TransferId id);

  // Each of these does nothing while the gateway is down.
  void read(AccountId account, u32 statement_lines = 0);
  void read_own_limits();
  // From the stored cursor to the end, in pages of `limit`. If there is nothing new, it waits that long.
  void follow_feed(u16 limit, Duration wait = {});

  bool is_started() const { return running_ && running_->is_ready(); }
  // The gateway has started, and all that was asked of it by then has its last word.
  bool is_answered(Time asked_by) const;

  GatewayId id() const { return id_; }
  Site site() const { return gateway_site(id_); }
  // Of all its calls.
  u64 operations() const { return operations_; }
  const std::vector<KeyedCall>& answered_calls() const { return answered_; }
  // Each is null while the gateway is down.
  Gateway* gateway() { return running_ ? &running_->gateway() : nullptr; }
  FakeRuntime* runtime() { return running_ ? &running_->runtime() : nullptr; }

 private:
  static constexpr Duration forever = 1000h;

  struct Awaited {
    KeyedCall call;
    Time since;
  };

  void see_through(u64 number, Duration timeout);
  void repeat_until_final(const KeyedCall& call, Duration timeout, const std::function<void()>& done);
  std::function<void()> open_question();

  Stage& stage_;
  Record& record_;
  GatewayId id_;
  Duration skew_;
  MemoryFiles files_;
  u64 operations_ = 0;
  std::map<u64, Awaited> awaited_;  // oldest first
  std::vector<KeyedCall> answered_;
  FeedCursor cursor_;
  std::multiset<Time> questions_;  // when each open one was asked
  std::unique_ptr<GatewayProcess> running_;
};

}  // namespace keelhold::sim
