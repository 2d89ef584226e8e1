#pragma once

#include "door/door.hpp"
#include "fakes/fake_process.hpp"

namespace keelhold {

// One real Door, of seat 1 among seven. The test plays the replicas and the callers.
struct LoneDoor : fakes::SevenSeats, PeerLinks, CallerLinks {
  static constexpr Seat own_seat = 1;

  // What the replicas would send after executing a batch, behind some results of other lanes.
  struct Executed {
    BlockHeader header;
    ResultRange range;
  };

  LoneDoor();

  void settle(Duration duration = 20ms);
  // Each process gets a link the first time that it speaks.
  PeerId link(const Identity& replica);
  void deliver(const Identity& from, PeerMessage message);
  // All seven replicas link up, and tell it the first header and the registry.
  void open();
  void serve_registry(const Identity& from, const RegistryPage& page, Height height = {});
  RegistryPage first_page() const;

  CallerId call(const SigningKey& key);
  void ask(CallerId caller, ToDoor message);
  // A new payment by gateway 0, as the door has packed it.
  SharedBatch pay();
  Executed execute(const SharedBatch& batch);
  BlockResults signed_by(const Identity& replica, const Executed& executed) const;
  void tell(std::initializer_list<Seat> members, const Executed& executed);

  template <class Message>
  std::vector<Message> told_callers() const {
    std::vector<Message> found;
    for (const FromDoor& message : told) {
      if (const auto* one = std::get_if<Message>(&message)) found.push_back(*one);
    }
    return found;
  }

  template <class Family, class Message>
  std::vector<Message> sent_to(const Identity& replica) {
    return sent[link(replica)].sent<Family, Message>();
  }

  void send(std::span<const PeerId> peers, const PeerMessage& message) override {
    for (const PeerId peer : peers) sent[peer].messages.push_back(message);
  }
  void send(CallerId caller, FromDoor message) override {
    if (std::holds_alternative<Answer>(message)) answered.push_back(caller);
    told.push_back(std::move(message));
  }
  void close(CallerId /*caller*/) override {}
  void rest(CallerId /*caller*/, Time /*until*/) override { ++throttled; }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  Door door{cluster, keys.identity(own_seat, Role::door), runtime, *this, *this};
  std::map<PublicKey, PeerId> links;
  std::map<PeerId, fakes::FakePeerLinks> sent;
  std::vector<FromDoor> told;
  std::vector<CallerId> answered;
  std::size_t throttled = 0;
  CallerId last_caller = 0;
  BlockHeader header{.roster = Roster(seats, incarnation)};
};

}  // namespace keelhold
