// Doors refuse every order that has a transfer while the vaults are full, which may be for hours.

#include <numeric>

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class RefusedPayments : public OneGateway {
 protected:
  void refuse_payments() {
    for (Seat seat = 0; seat < service.cluster().seats(); ++seat) {
      service.manners[seat].misread = [this, seat](ToDoor& message) {
        const auto* submit = std::get_if<Submit>(&message);
        const auto pays = [](const Operation& one) { return std::holds_alternative<Transfer>(one); };
        if (submit == nullptr || !is_full ||
            std::ranges::none_of(std::get<GatewayRequest>(submit->request).order.operations, pays))
          return;
        ++refusals;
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
  EXPECT_NE(pay({0, 1, 5}, 5s).fate, Fate::decided);
  refusals = 0;
  for (int reads = 0; reads < 20; ++reads) {
    ASSERT_TRUE(read(0, 0, 500ms));
    run_for(130ms);
  }
  EXPECT_LE(refusals, 8) << "the reads' answers made the payment go out more often";
}

TEST_F(RefusedPayments, AreMadeOnceDoorsTakeThemThoughReadsNeverStop) {
  refuse_payments();
  EXPECT_NE(pay({0, 1, 5}, 5s).fate, Fate::decided);
  is_full = false;
  const Time deadline = in(3s);
  while (service.ledger.accounts()[0].balance == opening_balance && in(0s) < deadline) read(0);
  EXPECT_EQ(read(0).has_value() ? service.ledger.accounts()[0].balance : 0, opening_balance - 5);
}

TEST_F(RefusedPayments, LetFewReadsPassIfDoorsRefuseThoseToo) {
  for (Manners& manners : service.manners) manners = {.refuses = RefusalReason::busy, .retry_after = 1s};
  EXPECT_NE(pay({0, 1, 5}, 5s).fate, Fate::decided);
  std::ranges::fill(service.submits, 0);
  for (int reads = 0; reads < 100; ++reads) EXPECT_FALSE(read(0, 0, 100ms));
  // In these 10 s the payment and one read each go out about once a second, and the search sends copies.
  EXPECT_LE(std::accumulate(service.submits.begin(), service.submits.end(), u64{0}), 50U);
  for (Manners& manners : service.manners) manners = {};
  EXPECT_TRUE(read(0));
}

}  // namespace
}  // namespace keelhold::fakes
