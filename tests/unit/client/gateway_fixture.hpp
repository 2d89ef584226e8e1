#pragma once

#include <gtest/gtest.h>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {

// Gateway 0, which may debit the even accounts, with calls that wait for their replies.
class OneGateway : public testing::Test {
 protected:
  static constexpr Amount opening_balance = FakeService::opening_balance;

  explicit OneGateway(Seat seats = 4, Questions questions = Questions::answered_at_once)
      : service(seats, 2, questions) {}

  void SetUp() override { restart(); }

  void restart(bool takes_retries = false) {
    process.reset();
    process.emplace(service, trust, 0, takes_retries);
    run_for(1500ms);
  }

  TestGateway& gateway() { return *process; }
  void run_for(Duration duration) { service.scheduler.run_for(duration); }
  Time in(Duration duration) { return service.scheduler.now() + duration; }

  template <class Reply>
  Reply await(const std::optional<Reply>& reply) {
    EXPECT_TRUE(reply || service.scheduler.run_until([&] { return reply.has_value(); }, 2min));
    return reply.value();
  }

  // Makes the read, with these arguments and then its callback.
  template <class Value, class Read, class... Arguments>
  ReadReply<Value> ask(Read read, const Arguments&... arguments) {
    std::optional<ReadReply<Value>> reply;
    std::invoke(read, *gateway(), arguments..., [&](ReadReply<Value> told) { reply = std::move(told); });
    return await(reply);
  }

  std::vector<TransferReply> pay_all(std::span<const Payment> payments, Duration patience = 10s) {
    std::optional<std::vector<TransferReply>> replies;
    const auto done = [&](auto told) { replies.emplace(told.begin(), told.end()); };
    EXPECT_TRUE(gateway().transfer(payments, in(patience), done));
    return await(replies);
  }

  TransferReply pay(const Payment& payment = {0, 1, 5}, Duration patience = 10s) {
    return pay_all({&payment, 1}, patience).front();
  }

  TransferReply ask_again(const TransferReply& earlier, Duration patience = 10s) {
    std::optional<TransferReply> reply;
    gateway().pay(*earlier.call, in(patience), [&](auto told) { reply = told[earlier.index]; });
    return await(reply);
  }

  ReadReply<PlacedEntry> look_up(TransferId id, Duration patience = 10s) {
    return ask<PlacedEntry>(&Gateway::look_up, BookId{0}, id, in(patience));
  }

  std::optional<AccountReply> read(AccountId account, std::size_t lines = 0, Duration patience = 10s) {
    std::optional<ReadReply<AccountReply>> reply;
    gateway()->statement(account, lines, in(patience), [&](auto told) { reply = std::move(told); });
    return await(reply) ? std::optional(**reply) : std::nullopt;
  }

  void operate(const NumberedAction& action) {
    service.order(service.keys.request(NumberedCommand{++serial_, encode(action)}),
                  [](const Answer& /*answer*/) {});
  }

  Duration time_to_pay() {
    const Time start = service.scheduler.now();
    EXPECT_EQ(pay({0, 1, 1}, 1min).status, PayStatus::decided);
    return service.scheduler.now() - start;
  }

  // The longest wait of payments that are made one every `gap`, whatever became of earlier ones.
  Duration longest_of_payments(int count, Duration gap) {
    Duration longest{};
    int waiting = count;
    for (int made = 0; made < count; ++made) {
      const Payment payment{0, 1, 1};
      EXPECT_TRUE(gateway().transfer({&payment, 1}, in(1min), [&, due = in(0s)](auto /*replies*/) {
        longest = std::max(longest, in(0s) - due);
        --waiting;
      }));
      run_for(gap);
    }
    EXPECT_TRUE(service.scheduler.run_until([&] { return waiting == 0; }, 2min));
    return longest;
  }

  void stall_for(Duration duration) {
    service.is_stalled = true;
    service.scheduler.after(duration, [this] { service.is_stalled = false; });
  }

  // The seats that the gateway likes best, best first.
  std::vector<Seat> favourites() {
    return preferred_seats(service.cluster(), TestCluster::gateway_key(0).public_key());
  }

  // Where requests go now: a canary may go elsewhere, but not three.
  Seat first_seat() {
    std::ranges::fill(service.submits, 0);
    for (int reads = 0; reads < 5; ++reads) read(0);
    return static_cast<Seat>(std::ranges::max_element(service.submits) - service.submits.begin());
  }

  FakeService service;
  Trust trust{service.cluster()};
  std::optional<TestGateway> process;

 private:
  u64 serial_ = 0;
};

}  // namespace keelhold::fakes
