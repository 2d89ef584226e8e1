#include "cli/acting_gateway.hpp"

namespace keelhold::cli {

Expected<std::unique_ptr<PayingGateway>> PayingGateway::open(const LocalGateways& local, GatewayId id,
                                                             Duration patience) {
  const auto key = local.key(id);
  KEELHOLD_TRY(key);
  auto claim = local.claim(id, 1, patience);
  KEELHOLD_TRY(claim);
  const auto least_id = local.lowest_free_id();
  KEELHOLD_TRY(least_id);

  std::unique_ptr<PayingGateway> made(new PayingGateway{std::move(*claim), *key, {local.cluster(), *key}});
  ClientLoop& client = made->client;
  auto outbox = SqliteOutbox::open(client.loop(), local.outbox_file(id), local.cluster(), id, *least_id);
  KEELHOLD_TRY(outbox);
  made->outbox = std::move(*outbox);
  KEELHOLD_TRY(made->outbox->keep_keyless_until_told());
  made->gateway.emplace(id, *key, client.trust(), client.loop(), client.links(), *made->outbox);
  return made;
}

}  // namespace keelhold::cli
