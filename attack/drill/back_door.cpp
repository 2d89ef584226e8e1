#include "attack/drill/back_door.hpp"

#include "attack/textbook/designs.hpp"
#include "base/overloaded.hpp"

namespace keelhold::attack {
namespace {

constexpr std::size_t most_calls = 2000;
constexpr Duration sighting_period = 50ms;
constexpr Duration sighting_after_order = 2ms;
constexpr FrameLimits frame_limits{.frame_bytes = 1 * mib, .send_queue_bytes = 1 * mib};

}  // namespace

BackDoor::BackDoor(LeasedProcess& process, CallerLinks* callers)
    : process_(process),
      wires_(process.loop(), handshaker_, most_calls),
      system_calls_(process),
      attacker_({process.cluster(), process.identity(), process.loop(), process.files(), wires_,
                 process.mesh(), callers, &system_calls_}),
      textbook_({process.cluster(), process.identity(), process.loop(), process.files(), wires_, attacker_,
                 &attacker_}),
      beat_(process.loop(), [this] { tell_all(); }) {
  const auto is_operator = [&cluster = process.cluster()](const PublicKey& key, ByteView /*hello*/) {
    return std::ranges::count(cluster.genesis().operators, key) > 0;
  };
  const Identity& identity = process.identity();
  auto listener = Listener::open(
      process.loop(), handshaker_, back_door_of(identity.lease.terms.addresses.peers),
      {.key = identity.key, .accepts = is_operator}, [this](Session session) { accept(std::move(session)); });
  if (!listener) process.loop().halt(listener.error());
  listener_ = std::move(*listener);
}

void BackDoor::accept(Session session) {
  const u64 id = ++last_raider_;
  raiders_.try_emplace(id, process_.loop(), std::move(session), frame_limits,
                       RaiderLink::Handlers{
                           .on_message = [this](const Order& order) { obey(order); },
                           .on_down = [this, id](const Error& /*reason*/) { raiders_.erase(id); },
                       });
  tell_all();
}

void BackDoor::obey(const Order& order) {
  std::visit(Overloaded{[&](const TakeOver& take_over) { attacker_.play(find_kind(take_over.kind)); },
                        [&](const Briefing& briefing) { attacker_.brief(briefing); },
                        [&](const GoWithout& go) { textbook_.play(find_textbook_design(go.defence)); }},
             order);
  beat_.set(process_.loop().now() + sighting_after_order);
}

void BackDoor::tell_all() {
  if (raiders_.empty()) return;
  Sighting sighting = attacker_.sighting();
  sighting.goes_without = textbook_.playing();
  for (auto& [id, raider] : raiders_) raider.send(sighting);
  beat_.set(process_.loop().now() + sighting_period);
}

}  // namespace keelhold::attack
