#pragma once

// What can be done with a gateway's stolen key.

#include "attack/wires.hpp"
#include "base/runtime.hpp"
#include "protocol/door_messages.hpp"

namespace keelhold::attack {

struct StolenGateway {
  GatewayId id = 0;
  SigningKey key;
  // What its calls must name, by the answers so far.
  u64 admissions = 0;
  TransferId last_id = 0;

  void learn(const GatewayResult& result);
};

// One turn of one stolen gateway.
struct Turn {
  const Cluster& cluster;
  Runtime& runtime;
  Wires& wires;
  StolenGateway& gateway;
  std::span<const Address> doors;              // those that it is connected to
  std::span<const Greeting* const> greetings;  // theirs
  std::function<void(std::size_t door, const ToDoor& message)> send;
  std::function<void(std::string_view act)> count;
};

struct Mischief {
  std::string_view name;
  void (*play)(const Turn&);
  std::size_t turns_per_second = 0;  // of all stolen gateways together
};

std::span<const Mischief> all_mischief();
// Null if there is none of that name.
const Mischief* find_mischief(std::string_view name);

}  // namespace keelhold::attack
