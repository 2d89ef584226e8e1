#pragma once

#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "client/core/returns.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::cli {

// A gateway with its own loop. Any number of processes may act as it at once.
struct ActingGateway {
  ActingGateway(const Cluster& cluster, GatewayId id, const SigningKey& key)
      : client(cluster, key), gateway(id, key, client.trust(), client.loop(), client.links()) {}

  // Runs until the read that `begin` makes, with the OnRead that it is given, has been answered.
  template <class Value>
  ReadReply<Value> await(const std::function<void(OnRead<Value>)>& begin) {
    std::optional<ReadReply<Value>> reply;
    begin([&](ReadReply<Value> told) { reply = std::move(told); });
    client.run_until(gateway, [&] { return reply.has_value(); });
    return std::move(reply).value_or(tl::unexpected(ReadError::unavailable));
  }

  // For events, or a statement's lines.
  ReturnDoubts doubts_about(const auto& entries, Duration timeout) {
    return *await<ReturnDoubts>([&](auto done) { check_returns(gateway, entries, client.now() + timeout, done); });
  }

  ClientLoop client;
  Gateway gateway;
};

}  // namespace keelhold::cli
