// Sends f honest seats nothing at all: no batch, proposal, vote or attestation. The rest get everything, so
// that blocks are decided without the victims, who must fetch what they lack while their gateways wait.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

class Starve final : public Attack {
 public:
  using Attack::Attack;

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    std::vector<PeerId> fed(to.begin(), to.end());
    const auto starved =
        std::erase_if(fed, [&](PeerId peer) { return foothold_.is_victim(foothold_.seat_of(peer)); });
    if (starved > 0)
      foothold_.count(as<Proposal>(message) ? "withheld a proposal" : "withheld a message", starved);
    foothold_.send(fed, with_complaint(foothold_, message));
  }
};

}  // namespace

std::unique_ptr<Attack> starve(Foothold& foothold) {
  return std::make_unique<Starve>(foothold);
}

}  // namespace keelhold::attack
