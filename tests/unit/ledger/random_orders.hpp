#pragma once

#include <map>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// Orders for a small ledger, of which many are wrong in some way, with ids and floors near every edge.
class RandomOrders {
 public:
  RandomOrders(u64 seed, const Opening& opening) : random_(seed), opening_(opening) {}

  GatewayOrder from_gateway() {
    const GatewayId gateway = any_gateway();
    TransferId& floor = floors_[gateway];
    if (random_.percent(20)) floor += random_.one_of<u64>({1, 2, 9, 70, limits::id_window, 9000});
    GatewayOrder order{.gateway = gateway,
                       .key = key_of(random_.percent(5) ? any_gateway() : gateway),
                       .floor = random_.percent(10) ? floor / 2 : floor};
    for (u64 count = random_.between(1, 12); count > 0; --count) order.operations.push_back(operation(floor));
    // Near the gateway's own, so that sessions are open, ended and not yet opened.
    SessionNumber& session = sessions_.try_emplace(gateway, ended_session).first->second;
    if (random_.percent(15)) {
      const SessionNumber number = random_.percent(70) ? ++session : random_.below(session + 3);
      order.operations.emplace_back(OpenSession{number, random_.next()});
    }
    if (random_.percent(30)) order.session = session - random_.below(2);
    order.after = order.floor % 3;
    return order;
  }

  OperatorOrder from_operators() {
    return {.serial = random_.percent(80) ? ++serial_ : random_.one_of<u64>({0, serial_, serial_ + 2}),
            .action = action()};
  }

 private:
  static PublicKey key_of(GatewayId gateway) {
    static std::map<GatewayId, PublicKey> keys;
    if (!keys.contains(gateway)) keys[gateway] = fakes::TestCluster::gateway_key(gateway).public_key();
    return keys[gateway];
  }

  GatewayId any_gateway() { return static_cast<GatewayId>(random_.below(opening_.gateways + 2)); }
  AccountId any_account() {
    return random_.percent(2) ? random_.next() : random_.below(opening_.accounts + 4);
  }
  InstitutionId any_institution() { return static_cast<InstitutionId>(random_.below(opening_.institutions)); }
  Amount any_amount() {
    if (random_.percent(5)) return random_.one_of<u64>({0, limits::money, ~u64{0}});
    return random_.below(opening_.balance);
  }

  Operation operation(TransferId floor) {
    if (random_.percent(5)) return ReadNextId{};
    if (random_.percent(5)) return ReadGateway{static_cast<GatewayField>(random_.below(5))};
    if (random_.percent(15)) return ReadAccount{any_account()};
    const TransferId near = floor + random_.one_of<u64>({0, 0, 0, 64, limits::id_window});
    return Transfer{.id = near + random_.below(40) - 8,
                    .debit = any_account(),
                    .credit = any_account(),
                    .amount = any_amount(),
                    .reference = random_.bytes<16>(),
                    .origin = random_.below(3)};
  }

  OperatorAction action() {
    if (random_.percent(20)) {
      return OpenAccounts{any_institution(), random_.one_of<u32>({0, 1, 3, limits::accounts_per_order + 1})};
    }
    if (random_.percent(40)) return FundAccount{any_account(), any_amount(), random_.bytes<16>()};
    const GatewayId gateway = any_gateway();
    if (random_.percent(15)) return RevokeGateway{gateway};
    return AdmitGateway{gateway, any_institution(), key_of(random_.percent(90) ? gateway : 0)};
  }

  fakes::Random random_;
  Opening opening_;
  std::map<GatewayId, TransferId> floors_;
  std::map<GatewayId, SessionNumber> sessions_;
  u64 serial_ = 0;
};

}  // namespace keelhold
