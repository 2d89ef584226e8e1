#pragma once

#include "scenario/scenario.hpp"

namespace keelhold::sim {

// What the stories in *_attack_test.cpp share. Attacks on handovers are in handover_test.cpp.
class Attacks : public Scenario {
 protected:
  static constexpr GatewayId other_gateway = 1;

  // The seat through which the gateway sends its next payment.
  Seat find_door() {
    std::optional<Seat> door;
    for (Seat seat = 0; seat < 4; ++seat) {
      door_of(seat).hooks.from_caller = [&, seat](const ToDoor& message) {
        if (!door && transfer_in(message) != nullptr) door = seat;
        return true;
      };
    }
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
    for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks = {};
    return door.value();
  }

  static const Transfer* transfer_in(const ToDoor& message) {
    const auto* submit = std::get_if<Submit>(&message);
    const auto* request = submit != nullptr ? std::get_if<GatewayRequest>(&submit->request) : nullptr;
    return request != nullptr ? std::get_if<Transfer>(&request->order.operations.back()) : nullptr;
  }

  Result ask_as_other_gateway(Seat door, std::vector<Operation> operations, TransferId floor = 1) {
    const Request request = stage().keys.request(other_gateway, std::move(operations), floor);
    submit(door, TestCluster::gateway_key(other_gateway), request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return result_of(request).value();
  }
};

}  // namespace keelhold::sim
