#pragma once

#include "client/core/gateway.hpp"
#include "sim/record.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

// Connects `logic`, which outlives the connection, to a door.
DoorId dial_door(FakeNode& node, const Address& address, const PublicKey& own_key, DoorLogic& logic);

constexpr Site gateway_site(GatewayId gateway) {
  return first_outside_site + (gateway * sites_per_seat);
}

// What a caller stores before its first attempt.
struct KeyedCall {
  std::string key;
  CallContents contents;
};

// One run of the real Gateway with one book. It enters each attempt and each final answer in the record.
class GatewayProcess final : DoorLinks {
 public:
  struct Setting {
    GatewayId id = 0;
    Site site = 0;
    Duration skew{};
    PayerOptions payer;
    Files* files = nullptr;
  };

  GatewayProcess(Stage& stage, Record& record, const Setting& setting);

  // `done` may run before this returns.
  void attempt(const KeyedCall& call, Duration timeout, std::function<void(const PayAnswer&)> done);
  bool is_ready() const { return !payer_.refusal(); }

  Gateway& gateway() { return gateway_; }
  FakeRuntime& runtime() { return runtime_; }

 private:
  DoorId dial(const Address& address) override;
  void send(DoorId door, const ToDoor& message) override { node_.send_to_door(door, message); }
  void close(DoorId door) override { node_.hang_up(door); }

  Stage& stage_;
  Record& record_;
  BookId book_;
  FakeRuntime runtime_;
  FakeNode node_;
  Trust trust_;
  Gateway gateway_;
  BookPayer& payer_;
};

}  // namespace keelhold::sim
