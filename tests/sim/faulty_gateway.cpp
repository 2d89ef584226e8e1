#include "sim/faulty_gateway.hpp"

namespace keelhold::sim {

FaultyGateway::FaultyGateway(World& world, GatewayId id)
    : world_(world),
      id_(id),
      key_(TestCluster::gateway_key(id)),
      runtime_(world.stage.scheduler),
      doors_(world.stage, runtime_, first_outside_site + id * sites_per_seat, key_.public_key(),
             [](const Address& /*door*/, const FromDoor& /*answer*/) {}) {}

GatewayRequest FaultyGateway::request(const std::map<Seat, Lease>& replicas) {
  Stage& stage = world_.stage;
  Random& random = stage.random();
  CommandBody body{.reads = {ReadBook{id_}}};
  if (transfers_ < world_.plan.most_transfers_per_gateway && random.percent(50)) {
    // A good tag proves who wrote the order as well as a signature does, so it may be executed.
    const MakeTransfer transfer{id_ % world_.plan.shape.opening.institutions, random.below(4), 1};
    body = {{stage.keys.call(id_, {transfer})}};
    world_.record.note_sent(body.calls.front(), stage.now());
    ++transfers_;
  }
  GatewayRequest request = stage.keys.body_request(id_, body);
  if (random.percent(80)) request.signature = {};
  request.tags.resize(stage.cluster().seats());
  const Digest order = digest_of(request.command);
  for (const auto& [seat, lease] : replicas) {
    if (random.percent(40)) continue;
    const auto [known, is_new] = tag_keys_.try_emplace(lease.terms.key);
    if (is_new) known->second = derive_tag_key(stage.cluster(), key_, lease.terms.key).value();
    request.tags[seat] = tag_of(known->second, order);
  }
  return request;
}

void FaultyGateway::submit(const Lease& door, const GatewayRequest& request) {
  doors_.send(door.terms.addresses.door, Submit{request});
  world_.stage.count("requests of faulty gateways");
}

}  // namespace keelhold::sim
