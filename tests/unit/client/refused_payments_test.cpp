// Doors refuse every order that has a transfer while the vaults are full, which may be for hours.

#include <numeric>

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

bool pays(const ToDoor& message) {
  return !body_of(message).calls.empty();
}

class RefusedPayments : public OneGateway {
 protected:
  void refuse_payments() {
    for (Seat seat = 0; seat < service.cluster().seats(); ++seat) {
      service.manners[seat].misread = [this, seat](ToDoor& message) {
        if (!is_full || service.manners[seat].withholds || !pays(message)) return;
        ++refusals;
        const auto* submit = std::get_if<Submit>(&message);
        service.doors[seat]->tell_all(Refusal{request_digest(submit->request), RefusalReason::busy, 1s});
        message = Probe{};
      };
    }
  }

  bool is_full = true;
  int refusals = 0;
};

TEST_F(RefusedPayments, HoldUpNoRead) {
  refuse_payments();
  EXPECT_NE(pay({0, 1, 5}, 5s).status, PayStatus::decided);
  refusals = 0;
  for (int reads = 0; reads < 20; ++reads) {
    ASSERT_TRUE(read(0, 0, 500ms));
    run_for(130ms);
  }
  EXPECT_LE(refusals, 8) << "the reads' answers made the payment go out more often";
}

// The payment stays with the silent door, and is the oldest request for as long as the others refuse it.
TEST_F(RefusedPayments, HoldUpNoReadBesideASilentDoor) {
  refuse_payments();
  service.manners[first_seat()].withholds = true;
  EXPECT_NE(pay({0, 1, 5}, 5s).status, PayStatus::decided);
  EXPECT_TRUE(read(0, 0, 33s));
  EXPECT_TRUE(read(0, 0, 500ms)) << "the door that answered did not become the primary";
}

// By refusing reads, it has left the gateway room for one request, and the payment takes that.
TEST_F(RefusedPayments, HoldUpNoReadBesideADoorThatHasNarrowedTheWindow) {
  for (Manners& manners : service.manners) manners.refuses = RefusalReason::busy;
  EXPECT_FALSE(read(0, 0, 1s));
  const Payment payment{0, 1, 5};
  ASSERT_TRUE(gateway().transfer({&payment, 1}, in(1h), [](auto /*replies*/) {}));
  for (Manners& manners : service.manners) manners = {};
  refuse_payments();
  // Whichever door gets the payment first falls silent.
  bool has_chosen = false;
  for (Manners& manners : service.manners) {
    manners.misread = [&, refuse = manners.misread](ToDoor& message) {
      if (pays(message) && !std::exchange(has_chosen, true)) manners.withholds = true;
      refuse(message);
    };
  }
  run_for(5s);
  ASSERT_TRUE(has_chosen);
  EXPECT_TRUE(read(0, 0, 33s));
}

TEST_F(RefusedPayments, HoldUpNoLookUpThatWaitedWithThem) {
  ASSERT_EQ(pay().status, PayStatus::decided);
  // While there is no room, the two wait together.
  for (Manners& manners : service.manners) manners.refuses = RefusalReason::busy;
  EXPECT_FALSE(read(0, 0, 1s));
  const Payment payment{0, 1, 5};
  ASSERT_TRUE(gateway().transfer({&payment, 1}, in(1h), [](auto /*replies*/) {}));
  std::optional<ReadReply<PlacedEntry>> reply;
  gateway()->look_up(0, 1, in(1min), [&](auto told) { reply = told; });
  for (Manners& manners : service.manners) manners = {};
  refuse_payments();
  EXPECT_TRUE(await(reply));
  is_full = false;
  EXPECT_EQ(pay().status, PayStatus::decided);
}

TEST_F(RefusedPayments, HoldUpNoLookUpThoughOnlyOneSeatsDoorAnswers) {
  ASSERT_EQ(pay().status, PayStatus::decided);
  const Seat honest = first_seat();
  for (Manners& manners : service.manners) manners.refuses = RefusalReason::busy;
  EXPECT_FALSE(read(0, 0, 1s));
  const Payment payment{0, 1, 5};
  ASSERT_TRUE(gateway().transfer({&payment, 1}, in(1h), [](auto /*replies*/) {}));
  std::optional<ReadReply<PlacedEntry>> reply;
  gateway()->look_up(0, 1, in(100s), [&](auto told) { reply = told; });
  for (Seat seat = 0; seat < 4; ++seat) service.manners[seat] = {.withholds = seat != honest};
  refuse_payments();
  EXPECT_TRUE(await(reply));
}

TEST_F(RefusedPayments, AreReportedUntilTheyAreMade) {
  refuse_payments();
  EXPECT_NE(pay({0, 1, 5}, 2s).status, PayStatus::decided);
  EXPECT_FALSE(gateway()->router().are_payments_refused()) << "that may be a short overload";
  run_for(4s);
  EXPECT_TRUE(gateway()->router().are_payments_refused());
  is_full = false;
  run_for(3s);
  EXPECT_FALSE(gateway()->router().are_payments_refused());
}

TEST_F(RefusedPayments, AreReportedByAGatewayThatHasSentNone) {
  const auto are_taken = [&] {
    std::optional<bool> answer;
    gateway()->probe_payments(in(2s), [&](bool told) { answer = told; });
    run_for(3s);
    return answer.value();
  };
  refuse_payments();
  const Position before = read(0)->position;
  EXPECT_FALSE(are_taken());
  is_full = false;
  run_for(3s);
  EXPECT_TRUE(are_taken());
  EXPECT_EQ(read(0)->position, before);
}

TEST_F(RefusedPayments, AreReportedByEachOfManyChecksInARow) {
  refuse_payments();
  for (int check = 0; check < 20; ++check) {
    std::optional<bool> answer;
    ASSERT_TRUE(read(0));
    gateway()->probe_payments(in(3s), [&](bool told) { answer = told; });
    do run_for(200ms);
    while (!answer);
    ASSERT_FALSE(*answer) << "check " << check;
  }
}

TEST_F(RefusedPayments, AreNotReportedOnOneSeatsWord) {
  service.manners[first_seat()].refuses = RefusalReason::busy;
  service.is_stalled = true;
  EXPECT_NE(pay({0, 1, 5}, 10s).status, PayStatus::decided);
  EXPECT_FALSE(gateway()->router().are_payments_refused());
}

TEST_F(RefusedPayments, AreMadeOnceDoorsTakeThemThoughReadsNeverStop) {
  refuse_payments();
  EXPECT_NE(pay({0, 1, 5}, 5s).status, PayStatus::decided);
  is_full = false;
  const Time deadline = in(3s);
  while (service.balance_of(0) == opening_balance && in(0s) < deadline) read(0);
  EXPECT_EQ(read(0).has_value() ? service.balance_of(0) : 0, opening_balance - 5);
}

TEST_F(RefusedPayments, LetFewReadsPassIfDoorsRefuseThoseToo) {
  for (Manners& manners : service.manners) manners = {.refuses = RefusalReason::busy, .retry_after = 1s};
  EXPECT_NE(pay({0, 1, 5}, 5s).status, PayStatus::decided);
  std::ranges::fill(service.submits, 0);
  for (int reads = 0; reads < 100; ++reads) EXPECT_FALSE(read(0, 0, 100ms));
  // In these 10 s the payment and one read each go out about once a second, and the search sends copies.
  EXPECT_LE(std::accumulate(service.submits.begin(), service.submits.end(), u64{0}), 50U);
  for (Manners& manners : service.manners) manners = {};
  EXPECT_TRUE(read(0));
}

}  // namespace
}  // namespace keelhold::fakes
