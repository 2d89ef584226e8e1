// Doors refuse every order that has a transfer while the vaults are full, which may be for hours.

#include "fakes/known_bug.hpp"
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
  const KnownBug known("G20");
  for (int reads = 0; reads < 20; ++reads) {
    ASSERT_TRUE(read(0, 0, 500ms));
    run_for(130ms);
  }
}

}  // namespace
}  // namespace keelhold::fakes
