#include "sim/gateway_process.hpp"

namespace keelhold::sim {

DoorId dial_door(FakeNode& node, const Address& address, const PublicKey& own_key, DoorLogic& logic) {
  const auto door = std::make_shared<DoorId>();
  return *door = node.dial(
             address, own_key,
             {.on_up = [door, &logic](const PublicKey& key) { logic.on_door_up(*door, key); },
              .on_message = [door,
                             &logic](FromDoor message) { logic.on_door_message(*door, std::move(message)); },
              .on_down = [door, &logic] { logic.on_door_down(*door); }});
}

GatewayProcess::GatewayProcess(Stage& stage, Record& record, const Setting& setting)
    : stage_(stage),
      record_(record),
      book_(setting.payer.book),
      runtime_(stage.scheduler,
               stage.runtime_options(fmt::format("gateway {}.{}", setting.id, setting.site % sites_per_seat),
                                     setting.skew)),
      node_(stage.network, runtime_, setting.site),
      trust_(stage.cluster()),
      gateway_(setting.id, TestCluster::gateway_key(setting.id), trust_, runtime_, *this),
      payer_(gateway_.open_book(setting.payer, setting.files)) {
  runtime_.drive([this] { return gateway_.poll(); });
}

void GatewayProcess::attempt(const KeyedCall& call, Duration timeout,
                             std::function<void(const PayAnswer&)> done) {
  const BookKey key{book_, key_digest(stage_.cluster().ledger_id(), book_, call.key)};
  record_.note_sent(key, call.contents, stage_.now());
  payer_.pay({call.key, call.contents.atomic, call.contents.operations}, runtime_.now() + timeout,
             [this, key, contents = call.contents, done = std::move(done)](const PayAnswer& answer) {
               if (is_final(answer.status))
                 record_.answers.push_back({gateway_.id(), key, contents, stage_.now(), answer});
               done(answer);
             });
  runtime_.wake();
}

DoorId GatewayProcess::dial(const Address& address) {
  return dial_door(node_, address, TestCluster::gateway_key(gateway_.id()).public_key(), gateway_);
}

}  // namespace keelhold::sim
