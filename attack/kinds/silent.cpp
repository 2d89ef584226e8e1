// Says nothing, but keeps its connections and greets gateways as an open door, so that only waiting can tell
// it from a healthy replica. It still listens, which keeps its reports to the warden plausible.

#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

class Silent final : public Attack {
 public:
  using Attack::Attack;

  void to_peers(std::span<const PeerId> to, const PeerMessage& /*message*/) override {
    foothold_.count("withheld from a peer", to.size());
  }

  void from_caller(CallerId /*from*/, ToDoor /*message*/) override { foothold_.count("ignored a caller"); }

  void to_caller(CallerId to, FromDoor message) override {
    if (as<Greeting>(message)) foothold_.answer(to, always_open(std::move(message)));
  }
};

}  // namespace

std::unique_ptr<Attack> silent(Foothold& foothold) {
  return std::make_unique<Silent>(foothold);
}

}  // namespace keelhold::attack
