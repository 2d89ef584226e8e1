#pragma once

#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "client/core/payments.hpp"
#include "client/local_gateways.hpp"

namespace keelhold {

// A gateway with its own loop. Any number of processes may act as it at once.
struct ActingGateway {
  ActingGateway(const LocalGateways& local, GatewayId id, const SigningKey& key)
      : client(local.cluster(), key),
        gateway(id, key, client.trust(), client.loop(), client.links()),
        payments(client.loop(), gateway, local.cluster().ledger_id(), local.envelope_keys(client.loop())) {
    client.trust().on_new_addresses = [this, &local](const SignedAddressList& list) {
      local.save(list, client.loop());
    };
  }

  // Runs until the read that `begin` makes, with the OnRead that it is given, has been answered.
  template <class Value>
  ReadReply<Value> await(const std::function<void(OnRead<Value>)>& begin) {
    std::optional<ReadReply<Value>> reply;
    begin([&](ReadReply<Value> told) { reply = std::move(told); });
    client.run_until(gateway, [&] { return reply.has_value(); });
    return std::move(reply).value_or(tl::unexpected(ReadError::unavailable));
  }

  // For events, or a statement's lines.
  EntryNotes notes_on(const auto& entries, Duration timeout) {
    return *await<EntryNotes>([&](auto done) { payments.read_notes(entries, client.now() + timeout, done); });
  }

  // Before a short-lived program ends, so that its next run need not read the same ids.
  void save_keys(BookPayer& payer) {
    payer.save_keys();
    client.run_until(gateway, [&] { return !payer.has_unsaved_keys(); }, client.now() + history_timeout);
  }

  ClientLoop client;
  Gateway gateway;
  Payments payments;
};

}  // namespace keelhold
