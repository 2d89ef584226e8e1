// When every door is slow, a gateway's races and retries add little to the load.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class Overload : public OneGateway {
 protected:
  Overload() {
    service.network.on_caller_send = [this](const FakeNode&, const FakeNode&, const ToDoor& message) {
      for (const Call& call : body_of(message).calls) transfers_sent += call.operations.size();
    };
  }

  // As in a real door's queue, small requests overtake large ones.
  void queue_large_requests_for(Duration wait) {
    const auto tell = [wait](FromDoor& message) {
      if (auto* standing = std::get_if<DoorStanding>(&message)) standing->wait = wait;
      return true;
    };
    std::ranges::fill(service.manners, Manners{.delay_if_large = wait, .tamper = tell});
  }

  const std::vector<Payment> file{100, {0, 1, 1}};
  std::size_t transfers_sent = 0;
};

TEST_F(Overload, ALargeRequestStandsInOneQueue) {
  queue_large_requests_for(8s);
  for (int count = 0; count < 4; ++count) EXPECT_EQ(pay_all(file, 8100ms).back().status, PayStatus::decided);
  EXPECT_EQ(transfers_sent, 4 * file.size());
}

TEST_F(Overload, SoItDoesIfCanariesWaitAsLong) {
  queue_large_requests_for(8s);
  for (Manners& manners : service.manners) std::swap(manners.delay, manners.delay_if_large);
  EXPECT_EQ(pay_all(file, 8100ms).back().status, PayStatus::decided);
  EXPECT_EQ(transfers_sent, file.size());
}

TEST_F(Overload, QueriesLearnThatHistoryIsSlow) {
  pay();
  std::size_t asked = 0;
  for (Seat seat = 0; seat < 4; ++seat) {
    service.manners[seat].tamper = [&, seat, is_due = std::make_shared<bool>()](FromDoor& message) {
      if (!std::holds_alternative<Entries>(message) || std::exchange(*is_due, false)) return true;
      ++asked;
      service.scheduler.after(3s, [=, this] {
        *is_due = true;
        service.doors[seat]->tell_all(message);
        *is_due = false;
      });
      return false;
    };
  }
  for (int count = 0; count < 20; ++count) EXPECT_TRUE(read(0, 1));
  EXPECT_LT(asked, 20U * 4);
}

TEST_F(Overload, QueriesThatHistoryRefusesShareOnePause) {
  pay();
  int asked = 0;
  std::ranges::fill(service.manners, Manners{.tamper = [&](FromDoor& message) {
                      if (auto* found = std::get_if<Entries>(&message)) {
                        found->entries.clear();
                        ++asked;
                      }
                      return true;
                    }});
  EXPECT_FALSE(read(0, 1, 10s));
  asked = 0;
  for (int count = 0; count < 5; ++count) EXPECT_FALSE(read(0, 1, 3s));
  EXPECT_EQ(asked, 5) << "each is tried once";
  std::ranges::fill(service.manners, Manners{});
  EXPECT_TRUE(read(0, 1, 20ms));
}

TEST_F(Overload, ABacklogOfLookUpsClearsAsFastAsHistoryAnswers) {
  const TransferId last = pay_all(std::vector(500, Payment{0, 1, 1})).back().id;
  service.network.weather = {.shortest_delay = 10ms, .longest_delay = 10ms};
  std::ranges::fill(service.manners, Manners{.misread = [](ToDoor& message) {
                      if (auto* find = std::get_if<FindVerdict>(&message)) find->journal_size = 0;
                    }});
  TransferId answered = 0;
  for (TransferId id = 1; id <= last; ++id) gateway()->look_up(0, id, never, [&](auto) { ++answered; });
  run_for(25s);
  std::ranges::fill(service.manners, Manners{});
  run_for(2500ms);
  EXPECT_EQ(answered, last);
}

TEST_F(Overload, MostOfALongBacklogStaysInTheGateway) {
  queue_large_requests_for(8s);
  pay_all(std::vector<Payment>(50'000, {0, 1, 1}), 1s);
  EXPECT_LE(transfers_sent, 20'000U);
}

TEST_F(Overload, ItStillGetsAwayFromADoorThatWithholdsIt) {
  queue_large_requests_for(2s);
  service.manners[first_seat()].withholds = true;
  EXPECT_EQ(pay_all(file, 10s).back().status, PayStatus::decided);
  EXPECT_EQ(service.balance_of(1), opening_balance + file.size());
}

TEST_F(Overload, FewSmallRequestsAreCopied) {
  std::ranges::fill(service.manners, Manners{.delay = 1200ms});
  for (int count = 0; count < 100; ++count) EXPECT_LT(time_to_pay(), 1210ms);
  EXPECT_LT(transfers_sent, 130U);
}

TEST_F(Overload, OneTimelyAnswerMakesHedgesPromptAgain) {
  std::ranges::fill(service.manners, Manners{.delay = 600ms});
  for (int count = 0; count < 4; ++count) pay();
  std::ranges::fill(service.manners, Manners{});
  run_for(300ms);
  service.manners[first_seat()].withholds = true;
  EXPECT_LT(time_to_pay(), 300ms);
}

TEST_F(Overload, WhatNobodyAwaitsIsNotSentAgainAndItsRetryPaysOnce) {
  std::ranges::fill(service.manners, Manners{.withholds = true});
  const TransferReply given_up = pay({0, 1, 5}, 10ms);
  ASSERT_EQ(given_up.status, PayStatus::unknown);
  std::ranges::fill(service.manners, Manners{});
  for (Seat seat = 0; seat < 4; ++seat) service.start_door(seat);
  run_for(10s);
  EXPECT_EQ(transfers_sent, 1U);
  EXPECT_EQ(ask_again(given_up).verdict, Verdict::ok);
  EXPECT_EQ(service.balance_of(1), opening_balance + 5);
}

TEST_F(Overload, ARetryFindsThatADroppedCommandHadPaid) {
  service.is_stalled = true;
  const TransferReply given_up = pay({0, 1, 5}, 10ms);
  for (Seat seat = 0; seat < 4; ++seat) service.start_door(seat);
  run_for(10s);
  service.is_stalled = false;
  EXPECT_EQ(transfers_sent, 1U);
  EXPECT_EQ(ask_again(given_up).id, 1U);
  EXPECT_EQ(service.balance_of(1), opening_balance + 5);
}

TEST_F(Overload, AGapInTheBookIsReadAheadOfAllStatements) {
  pay();
  const auto starves_statements = [](FromDoor& message) { return !std::holds_alternative<Entries>(message); };
  std::ranges::fill(service.manners, Manners{.tamper = starves_statements});
  for (int count = 0; count < 100; ++count) gateway()->statement(0, 1, never, [](const auto& /*reply*/) {});
  service.order(service.keys.request(0, {Payment{0, 1, 1}}), [](const Answer& /*answer*/) {});
  run_for(100ms);
  ASSERT_EQ(pay().id, 3U);
  run_for(300ms);
  EXPECT_EQ(gateway()->payer(0)->cache()->end(), 3U);
}

TEST(RingWindow, OneCommandGoesAtATimeWhileTheRingTurnsOverBetweenTwo) {
  const auto at = [](u64 rings, Disposition disposition) {
    return GatewayResult{.position = rings * limits::remembered_calls, .calls = {{disposition}}};
  };
  RingWindow window;
  window.on_result(window.on_sent({}), at(0, Disposition::behind), {});  // as beside a sibling
  const RingWindow::Sent first = window.on_sent({});
  ASSERT_TRUE(window.has_room());
  const RingWindow::Sent second = window.on_sent({});
  window.on_result(first, at(1, Disposition::executed), {});
  window.on_result(second, at(3, Disposition::behind), {});
  window.on_result(window.on_sent({}), at(5, Disposition::executed), {});
  const RingWindow::Sent alone = window.on_sent({});
  EXPECT_FALSE(window.has_room());
  window.on_result(alone, at(5, Disposition::executed), {});
  window.on_sent({});
  EXPECT_TRUE(window.has_room());
}

TEST(RingWindow, StaysWideWhileTheLedgerKeepsWhatLeavesTheRing) {
  RingWindow window;
  RingWindow::Sent older = window.on_sent({});
  for (u64 rings = 1; rings < 10; ++rings) {
    ASSERT_TRUE(window.has_room());
    const RingWindow::Sent newer = window.on_sent({});
    window.on_result(std::exchange(older, newer),
                     {.position = rings * limits::remembered_calls, .calls = {{}}}, {});
  }
}

// At 120,000 entries a second, half of the ring goes by in many a pause of a gateway that pays twice a
// second.
TEST(RingWindow, WhatItTurnsWhileNothingIsInFlightDoesNotCount) {
  const auto at = [](Time time) {
    return GatewayResult{.position = 120 * static_cast<u64>((time - Time()) / 1ms), .calls = {{}}};
  };
  RingWindow window;
  GatewayResult overtaken = at(Time() + 3s);
  overtaken.calls = {{Disposition::behind}};
  window.on_result(window.on_sent({}), overtaken, Time() + 3s);
  window.on_result(window.on_sent(Time() + 3s), at(Time() + 3100ms), Time() + 3100ms);
  for (Time now = Time() + 5s; now < Time() + 15s; now += 2s) {
    const RingWindow::Sent first = window.on_sent(now);
    ASSERT_TRUE(window.has_room());
    const RingWindow::Sent second = window.on_sent(now + 100ms);
    window.on_result(first, at(now + 250ms), now + 250ms);
    window.on_result(second, at(now + 350ms), now + 350ms);
  }
}

}  // namespace
}  // namespace keelhold::fakes
