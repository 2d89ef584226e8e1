// As door, drops all that chosen gateways send, every handover, and now and then one request of the others,
// whose later ids it forwards. In any role it does not vouch for the victims' lanes. As leader it also hears
// nothing from the victims, so that each of its certificates is sound and leaves their lanes out.

#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr GatewayId one_gateway_in = 3;
constexpr u64 one_request_in = 50;

class Censor final : public Attack {
 public:
  using Attack::Attack;

  void from_caller(CallerId from, ToDoor message) override {
    if (const auto* submit = as<Submit>(message)) {
      const auto* request = as<GatewayRequest>(submit->request);
      if (request == nullptr) return foothold_.count("dropped a warden's or an operator's request");
      if (request->command.gateway % one_gateway_in == 0)
        return foothold_.count("dropped a gateway's request");
      if (foothold_.one_in(one_request_in)) return foothold_.count("withheld one id");
    }
    Attack::from_caller(from, std::move(message));
  }

  void from_peer(PeerId from, PeerMessage message) override {
    if (foothold_.leads()) {
      const auto* batch = as<SharedBatch>(message);
      const bool is_from_victim = foothold_.is_victim(foothold_.seat_of(from));
      // A batch that another seat sends was asked for, and is needed to execute what is already decided.
      if (is_from_victim && (batch || as<SharedSummary>(message))) return foothold_.count("left out a lane");
      if (as<Reminder>(message)) return foothold_.count("ignored a reminder");
    }
    Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    const auto* own = as<SharedSummary>(message);
    if (own == nullptr) return Attack::to_peers(to, message);
    Summary summary = (*own)->summary;
    if (std::erase_if(summary.lanes, [&](const LaneAck& ack) { return foothold_.is_victim(ack.lane.seat); }) >
        0)
      foothold_.count("denied having a batch");
    foothold_.send(to, foothold_.signed_summary(std::move(summary)));
  }
};

}  // namespace

std::unique_ptr<Attack> censor(Foothold& foothold) {
  return std::make_unique<Censor>(foothold);
}

}  // namespace keelhold::attack
