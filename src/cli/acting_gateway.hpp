#pragma once

#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "client/local_gateways.hpp"
#include "client/sqlite_outbox.hpp"

namespace keelhold::cli {

// A gateway that sends no transfer. It needs no outbox, and any number of processes may act as it at once.
struct ReadingGateway {
  ReadingGateway(const Cluster& cluster, GatewayId id, const SigningKey& key)
      : client(cluster, key), gateway(id, key, client.trust(), client.loop(), client.links(), outbox) {}

  ClientLoop client;
  ForgetfulOutbox outbox;
  Gateway gateway;
};

// A gateway with its outbox, which no other process can send transfers as meanwhile.
struct PayingGateway {
  // Waits up to `patience` for another process to let go of it. `local` outlives it.
  static Expected<std::unique_ptr<PayingGateway>> open(const LocalGateways& local, GatewayId id,
                                                       Duration patience);

  Descriptor claim;
  SigningKey key;
  ClientLoop client;
  std::unique_ptr<SqliteOutbox> outbox;
  std::optional<Gateway> gateway;
};

}  // namespace keelhold::cli
