#pragma once

#include <gtest/gtest.h>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {

// Gateway 0, which may debit the even accounts, with calls that wait for their replies.
class OneGateway : public testing::Test {
 protected:
  static constexpr Amount opening_balance = FakeService::opening_balance;

  explicit OneGateway(Seat seats = 4) : service(seats) {}

  void SetUp() override { restart(); }

  void restart(const TestGateway::MakeOutbox& make_outbox = {}) {
    process.reset();
    process.emplace(service, trust, 0, make_outbox);
    run_for(1500ms);
  }

  TestGateway& gateway() { return *process; }
  void run_for(Duration duration) { service.scheduler.run_for(duration); }
  Time in(Duration duration) { return service.scheduler.now() + duration; }

  template <class Reply>
  Reply await(const Expected<>& taken, const std::optional<Reply>& reply) {
    EXPECT_TRUE(taken);
    EXPECT_TRUE(service.scheduler.run_until([&] { return reply.has_value(); }, 2min));
    return reply.value();
  }

  std::vector<TransferReply> pay_all(std::span<const Payment> payments, Duration patience = 10s) {
    std::optional<std::vector<TransferReply>> replies;
    const auto done = [&](auto told) { replies.emplace(told.begin(), told.end()); };
    return await(gateway()->transfer(payments, in(patience), done), replies);
  }

  TransferReply pay(const Payment& payment = {0, 1, 5}, Duration patience = 10s) {
    return pay_all({&payment, 1}, patience).front();
  }

  TransferReply ask_again(const Transfer& transfer, Duration patience = 10s) {
    std::optional<TransferReply> reply;
    return await(gateway()->ask_again(transfer, in(patience), [&](auto told) { reply = told; }), reply);
  }

  TransferReply look_up(TransferId id) {
    std::optional<TransferReply> reply;
    return await(gateway()->look_up(id, in(10s), [&](auto told) { reply = told; }), reply);
  }

  std::optional<AccountReply> read(AccountId account, std::size_t lines = 0, Duration patience = 10s) {
    std::optional<std::optional<AccountReply>> reply;
    return await(gateway()->statement(account, lines, in(patience), [&](auto told) { reply.emplace(told); }),
                 reply);
  }

  Duration time_to_pay() {
    const Time start = service.scheduler.now();
    EXPECT_EQ(pay({0, 1, 1}, 1min).fate, Fate::decided);
    return service.scheduler.now() - start;
  }

  // The longest wait of payments that are made one every `gap`, whatever became of earlier ones.
  Duration longest_of_payments(int count, Duration gap) {
    Duration longest{};
    int waiting = count;
    for (int made = 0; made < count; ++made) {
      const Payment payment{0, 1, 1};
      EXPECT_TRUE(gateway()->transfer({&payment, 1}, in(1min), [&, due = in(0s)](auto /*replies*/) {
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
};

}  // namespace keelhold::fakes
