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
        if (!door && !calls_in(message).empty()) door = seat;
        return true;
      };
    }
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
    for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks = {};
    return door.value();
  }

  GatewayResult read_as_other_gateway(Seat door, std::vector<LedgerRead> reads) {
    return ask_as_other_gateway(door, {.reads = std::move(reads)});
  }

  CallResult pay_as_other_gateway(Seat door) {
    return ask_as_other_gateway(door, {{stage().keys.call(other_gateway, {MakeTransfer{1, 0, 1}})}})
        .calls.at(0);
  }

  GatewayResult ask_as_other_gateway(Seat door, const CommandBody& body) {
    const Request request = stage().keys.body_request(other_gateway, body);
    submit(door, TestCluster::gateway_key(other_gateway), request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return std::get<GatewayResult>(result_of(request).value().body);
  }
};

}  // namespace keelhold::sim
