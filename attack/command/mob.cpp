#include "attack/command/mob.hpp"

namespace keelhold::attack {
namespace {

constexpr std::size_t most_calls = 12'000;
constexpr Duration redial_of_empty_host = 250ms;
// Turns that a busy machine made it miss are not made up for.
constexpr Duration most_arrears = 5ms;

// About its last call, if it has any.
std::string_view last_word(const GatewayResult& result) {
  if (result.calls.empty()) return to_string(result.disposition);
  const CallResult& call = result.calls.back();
  return call.disposition == Disposition::executed ? to_string(call.verdict) : to_string(call.disposition);
}

}  // namespace

Mob::Mob(LogicLoop& loop, const Cluster& cluster, std::vector<StolenGateway> gateways,
         const Mischief& mischief)
    : loop_(loop), cluster_(cluster), mischief_(mischief), wires_(loop, handshaker_, most_calls) {
  members_.reserve(gateways.size());
  for (StolenGateway& gateway : gateways) {
    Member& member = members_.emplace_back(Member{gateway});
    for (const SeatCharter& seat : cluster.genesis().seats) {
      for (const HostAddresses& host : seat.entry_hosts()) member.lines.emplace_back().door = host.door;
    }
  }
}

void Mob::dial(Member& member, Line& line) {
  line.connection.emplace(
      loop_, handshaker_, line.door, member.gateway.key,
      DoorConnection::Handlers{
          .on_message = [this, &member,
                         &line](const FromDoor& message) { on_message(member, line, message); },
          .on_down =
              [this, &line](const Error& /*reason*/) {
                const bool was_open = std::exchange(line.is_open, false);
                line.dial_at = loop_.now() + (was_open ? 0s : redial_of_empty_host);
                line.connection.reset();
              },
      });
}

void Mob::on_message(Member& member, Line& line, const FromDoor& message) {
  if (const auto* greeting = std::get_if<Greeting>(&message)) {
    line.is_open = greeting->state == DoorState::open || greeting->state == DoorState::leaving;
    line.greeting = *greeting;
  }
  if (std::holds_alternative<Refusal>(message)) ++replies_["refused"];
  const auto* answer = std::get_if<Answer>(&message);
  const GatewayResult* result = answer != nullptr ? answer->result.for_gateway() : nullptr;
  if (result == nullptr) return;
  member.gateway.learn(*result);
  ++replies_[std::string(last_word(*result))];
}

void Mob::play(Member& member) {
  std::vector<Address> doors;
  std::vector<const Greeting*> greetings;
  std::vector<DoorConnection*> connections;
  for (Line& line : member.lines) {
    if (!line.connection && line.dial_at <= loop_.now()) dial(member, line);
    if (!line.is_open) continue;
    doors.push_back(line.door);
    greetings.push_back(&line.greeting);
    connections.push_back(&*line.connection);
  }
  if (doors.empty()) return;
  mischief_.play({cluster_, loop_, wires_, member.gateway, doors, greetings,
                  [&](std::size_t door, const ToDoor& message) { connections[door]->send(message); },
                  [this](std::string_view act) { ++acts_[std::string(act)]; }});
}

Time Mob::poll() {
  const Time now = loop_.now();
  const Duration gap = Duration(1s) / mischief_.turns_per_second;
  for (next_turn_at_ = std::max(next_turn_at_, now - most_arrears); next_turn_at_ <= now;
       next_turn_at_ += gap) {
    play(members_[turns_++ % members_.size()]);
  }
  return next_turn_at_;
}

}  // namespace keelhold::attack
