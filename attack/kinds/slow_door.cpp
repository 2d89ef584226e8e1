// Holds each answer until just before its gateway would call it late. A gateway compares doors by sending
// some requests through another. Those show up in that door's lane, so this one sees them, and for once
// answers promptly. It sees the copy of a late request in the same way, and then answers at once, so that the
// copy seems needless.

#include "attack/kinds.hpp"
#include "client/core/request_timeout.hpp"

namespace keelhold::attack {
namespace {

constexpr int share_of_timeout_percent = 85;
constexpr Duration way_there_and_back = 1ms;
// A request through another door may overtake one that was sent beside it.
constexpr Duration rival_lead = 5ms;
constexpr std::size_t most_awaited = 100'000;

class SlowDoor final : public Attack {
 public:
  using Attack::Attack;

  void from_caller(CallerId from, ToDoor message) override {
    const auto* submit = as<Submit>(message);
    if (const auto* request = submit ? as<GatewayRequest>(submit->request) : nullptr) {
      if (awaited_.size() >= most_awaited) awaited_.clear();
      awaited_[digest_of(request->command)] = {request->command.gateway, foothold_.now()};
    }
    Attack::from_caller(from, std::move(message));
  }

  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* batch = as<SharedBatch>(message); batch && (*batch)->lane.seat != foothold_.seat()) {
      for (const Request& request : (*batch)->requests()) {
        const auto* seen = as<GatewayRequest>(request);
        if (seen == nullptr) continue;
        Victim& victim = victims_[seen->command.gateway];
        victim.rival_at = foothold_.now();
        if (!victim.held.empty() && victim.held.contains(digest_of(seen->command))) {
          foothold_.count("hurried for a copy");
          release(victim, digest_of(seen->command));
        }
      }
    }
    Attack::from_peer(from, std::move(message));
  }

  void to_caller(CallerId to, FromDoor message) override {
    const auto* answer = as<Answer>(message);
    const auto found = answer ? awaited_.find(answer->result.request) : awaited_.end();
    if (found == awaited_.end()) return Attack::to_caller(to, std::move(message));
    const Awaited awaited = awaited_.extract(found).mapped();
    Victim& victim = victims_[awaited.gateway];
    const bool is_raced = victim.rival_at + rival_lead >= awaited.since;
    const Duration wait = RequestTimeout::min * share_of_timeout_percent / 100 - way_there_and_back;
    const Duration hold = is_raced ? 0s : std::max<Duration>(0s, awaited.since + wait - foothold_.now());
    foothold_.count(is_raced ? "hurried for a trial" : "held an answer");
    const Digest request = answer->result.request;
    victim.held.emplace(request, Held{to, std::move(message)});
    foothold_.later(hold, [this, &victim, request] { release(victim, request); });
  }

 private:
  struct Awaited {
    GatewayId gateway = 0;
    Time since;
  };

  struct Held {
    CallerId caller = 0;
    FromDoor answer;
  };

  struct Victim {
    Time rival_at;
    std::map<Digest, Held> held;
  };

  void release(Victim& victim, const Digest& request) {
    const auto held = victim.held.extract(request);
    if (!held) return;
    foothold_.answer(held.mapped().caller, held.mapped().answer);
  }

  std::map<Digest, Awaited> awaited_;
  std::map<GatewayId, Victim> victims_;
};

}  // namespace

std::unique_ptr<Attack> slow_door(Foothold& foothold) {
  return std::make_unique<SlowDoor>(foothold);
}

}  // namespace keelhold::attack
