#include "attack/drill/back_door.hpp"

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
      interposer_({process.cluster(), process.identity(), process.loop(), process.files(), wires_,
                   process.mesh(), callers}),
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
                           .on_message =
                               [this](const Order& order) {
                                 interposer_.on_order(order);
                                 beat_.set(process_.loop().now() + sighting_after_order);
                               },
                           .on_down = [this, id](const Error& /*reason*/) { raiders_.erase(id); },
                       });
  tell_all();
}

void BackDoor::tell_all() {
  if (raiders_.empty()) return;
  const Sighting sighting = interposer_.sighting();
  for (auto& [id, raider] : raiders_) raider.send(sighting);
  beat_.set(process_.loop().now() + sighting_period);
}

}  // namespace keelhold::attack
