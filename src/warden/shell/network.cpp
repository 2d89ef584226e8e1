#include "warden/shell/network.hpp"

namespace keelhold {
namespace {

constexpr Duration redial_beat = 50ms;
// A machine that lost power closes no connection.
constexpr Duration silence_limit = 4s;
constexpr FrameLimits agent_limits{.frame_bytes = 16 * mib, .send_queue_bytes = 256 * kib};

}  // namespace

WardenNetwork::WardenNetwork(EventLoop& loop, Handshaker& handshaker, const SigningKey& key,
                             std::vector<AgentContact> agents)
    : loop_(loop),
      handshaker_(handshaker),
      key_(key),
      contacts_(std::move(agents)),
      agents_(contacts_.size()) {}

void WardenNetwork::send_to_agent(HostId host, const ToAgent& message) {
  if (const auto& link = agents_[host].link) link->send(message);
}

void WardenNetwork::send_to_door(const Address& door, const ToDoor& message) {
  if (!doors_.contains(door)) dial_door(door);
  DoorLine& line = doors_.at(door);
  if (!line.link->send(message)) line.waiting = message;
}

Time WardenNetwork::poll() {
  const Time now = loop_.now();
  if (now < next_round_) return next_round_;
  std::erase_if(doors_, [&](const auto& door) { return now > door.second.heard + silence_limit; });
  for (HostId host = 0; host < static_cast<HostId>(agents_.size()); ++host) {
    if (!agents_[host].link || now > agents_[host].heard + silence_limit) dial_agent(host);
  }
  return next_round_ = now + redial_beat;
}

void WardenNetwork::dial_agent(HostId host) {
  AgentLine& line = agents_[host];
  AgentLink::Handlers handlers{.on_up =
                                   [this, host, &line](const PublicKey& key) {
                                     if (key != contacts_[host].key) line.link.reset();
                                   },
                               .on_message =
                                   [this, host, &line](AgentReport report) {
                                     line.heard = loop_.now();
                                     warden_->on_agent_report(host, std::move(report));
                                   },
                               .on_down = [&line](const Error& /*reason*/) { line.link.reset(); }};
  line.heard = loop_.now();
  line.link = std::make_unique<AgentLink>(loop_, handshaker_, contacts_[host].address, key_, agent_limits,
                                          std::move(handlers), encode(warden_->wardens()));
}

void WardenNetwork::dial_door(const Address& door) {
  DoorLine& line = doors_[door];
  DoorConnection::Handlers handlers{
      .on_up = [&line](const PublicKey& /*key*/) { line.link->send(*line.waiting); },
      .on_message =
          [this, door, &line](const FromDoor& message) {
            line.heard = loop_.now();
            warden_->on_door_message(door, message);
          },
      .on_down = [this, door](const Error& /*reason*/) { doors_.erase(door); }};
  line.heard = loop_.now();
  line.link = std::make_unique<DoorConnection>(loop_, handshaker_, door, key_, std::move(handlers));
}

}  // namespace keelhold
