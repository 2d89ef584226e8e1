#include "unit/door/lone_door.hpp"

namespace keelhold {

LoneDoor::LoneDoor() : SevenSeats(Incarnation{1}) {
  runtime.drive([this] { return door.poll(); });
}

void LoneDoor::settle(Duration duration) {
  runtime.wake();
  scheduler.run_for(duration);
}

PeerId LoneDoor::link(const Identity& replica) {
  const auto [found, is_new] = links.try_emplace(replica.key.public_key(), links.size() + 1);
  if (is_new) door.on_peer_up(found->second, replica.lease);
  return found->second;
}

void LoneDoor::deliver(const Identity& from, PeerMessage message) {
  door.on_peer_message(link(from), std::move(message));
  settle();
}

RegistryPage LoneDoor::first_page() const {
  RegistryPage page;
  for (const PublicKey& key : keys.gateway_keys()) {
    const auto institution = static_cast<InstitutionId>(page.gateways.size() % 2);
    page.gateways.emplace_back(AdmittedGateway{institution, key});
  }
  return page;
}

void LoneDoor::serve_registry(const Identity& from, const RegistryPage& page, Height height) {
  deliver(from, RegistryIndex{height, {digest_of(page)}});
  for (const auto& [key, peer] : links) door.on_peer_message(peer, page);
  settle();
}

void LoneDoor::open() {
  for (Seat seat = 0; seat < seats; ++seat) {
    tell({seat}, {header});
    serve_registry(member(seat), first_page());
  }
  KEELHOLD_ASSERT(door.report().serving);
}

CallerId LoneDoor::call(const SigningKey& key) {
  door.on_caller_up(++last_caller, key.public_key());
  return last_caller;
}

void LoneDoor::ask(CallerId caller, ToDoor message) {
  door.on_caller_message(caller, std::move(message));
  settle();
}

SharedBatch LoneDoor::pay() {
  ask(call(keys.gateway_key(0)), Submit{keys.request(0, {MakeTransfer{0, 1, 5}})});
  return sent_to<OrderingMessage, SharedBatch>(member(0)).back();
}

LoneDoor::Executed LoneDoor::execute(const SharedBatch& batch) {
  constexpr u32 results_of_others = 3;
  MerkleTree tree;
  for (u8 other = 0; other < results_of_others; ++other) tree.append(digest_of(Result{{other}}));
  ResultRange range{batch->epoch, batch->id(), results_of_others, static_cast<u32>(batch->size())};
  for (std::size_t index = 0; index < batch->size(); ++index) {
    const Result result{batch->request_digest(index), GatewayResult{.position = header.journal_size++}};
    append_encoded(range.results, result);
    tree.append(digest_of(result));
  }
  range.border = MerklePaths(tree).border(range.first, range.count);
  ++header.height;
  header.result_count = static_cast<u32>(tree.size());
  header.results_root = tree.root();
  return {header, range};
}

BlockResults LoneDoor::signed_by(const Identity& replica, const Executed& executed) const {
  return {executed.header, endorse(replica, executed.header).signature, executed.range};
}

void LoneDoor::tell(std::initializer_list<Seat> members, const Executed& executed) {
  for (const Seat seat : members) deliver(member(seat), signed_by(member(seat), executed));
}

}  // namespace keelhold
