#include "warden/shell/network.hpp"

namespace keelhold {
namespace {

constexpr Duration redial_beat = 50ms;
// A warden that starts dials the others at once, so they need not look for it often.
constexpr Duration warden_redial_interval = 500ms;
// A machine that lost power closes no connection.
constexpr Duration silence_limit = 4s;
constexpr int most_queries_when_replaced = 40;
constexpr FrameLimits agent_limits{.frame_bytes = 16 * mib, .send_queue_bytes = 256 * kib};
constexpr FrameLimits clock_limits{.frame_bytes = limits::warden_list_bytes + 64 +
                                                  AddedHost::most_per_seat * sizeof(HostAddresses) +
                                                  SignedAddressList::max_bytes,
                                   .send_queue_bytes = 16 * kib + SignedAddressList::max_bytes};

}  // namespace

WardenNetwork::WardenNetwork(EventLoop& loop, Handshaker& handshaker, const SigningKey& key,
                             const WardenConfig& config)
    : loop_(loop), handshaker_(handshaker), key_(key), contacts_(config.agents), agents_(contacts_.size()) {
  for (Seat seat = 0; seat < static_cast<Seat>(config.wardens.size()); ++seat) {
    if (seat != config.settings.seat) wardens_[seat].address = config.wardens[seat];
  }
}

void WardenNetwork::send_to_agent(HostId host, const ToAgent& message) {
  const AgentLine& line = agents_[host];
  if (line.link && line.key == warden_->key_of_host(host)) line.link->send(message);
}

void WardenNetwork::send_to_door(const Address& door, const ToDoor& message) {
  if (!doors_.contains(door)) dial_door(door);
  DoorLine& line = doors_.at(door);
  line.used = loop_.now();
  if (!line.link->send(message)) line.waiting = message;
}

void WardenNetwork::send_to_warden(Seat seat, const ClockMessage& message) {
  OtherWarden& other = wardens_.at(seat);
  for (WardenLine* line : {&other.dialled, &other.accepted}) {
    if (line->link) line->link->send(message);
  }
}

bool WardenNetwork::accept_warden(Session& session) {
  const auto wardens = decode<SignedWardenList>(session.peer_hello);
  if (wardens) warden_->learn(*wardens);
  const std::optional<Seat> seat = warden_->other_seat_kept_by(session.peer_key);
  if (!seat) {
    const auto former = wardens ? warden_->other_seat_once_kept_by(session.peer_key, *wardens) : std::nullopt;
    if (former) tell_replaced_warden(*former, std::move(session));
    return former.has_value();
  }
  WardenLine& line = wardens_.at(*seat).accepted;
  line.key = session.peer_key;
  line.link = std::make_unique<ClockLink>(loop_, std::move(session), clock_limits, handlers_of(*seat, line));
  return true;
}

// Nobody confirms its clock, so it asks no replica, and would never find out. It gets one answer, which
// confirms nothing, and is cut off if it goes on for long.
void WardenNetwork::tell_replaced_warden(Seat seat, Session session) {
  std::unique_ptr<ClockLink>& link = wardens_.at(seat).replaced;
  const auto on_message = [this, &link, heard = 0](const ClockMessage& message) mutable {
    const auto* query = std::get_if<ClockQuery>(&message);
    if (query == nullptr || ++heard > most_queries_when_replaced) return link.reset();
    if (heard == 1) link->send(ClockReading{query->nonce, {}, warden_->wardens(), true});
  };
  link = std::make_unique<ClockLink>(
      loop_, std::move(session), clock_limits,
      ClockLink::Handlers{.on_message = on_message,
                          .on_down = [&link](const Error& /*reason*/) { link.reset(); }});
}

WardenNetwork::ClockLink::Handlers WardenNetwork::handlers_of(Seat seat, WardenLine& line) {
  return {.on_up =
              [this, seat, &line](const PublicKey& key) {
                line.key = key;
                // A new warden introduces itself when it dials.
                if (warden_->other_seat_kept_by(key) != seat) line.link.reset();
              },
          .on_message =
              [this, seat, &line](const ClockMessage& message) {
                line.heard = loop_.now();
                warden_->on_warden_message(seat, line.key, message);
              },
          .on_down = [&line](const Error& /*reason*/) { line.link.reset(); }};
}

Time WardenNetwork::poll() {
  const Time now = loop_.now();
  if (now < next_round_) return next_round_;
  std::erase_if(doors_, [&](const auto& door) {
    // One that is no longer asked anything must not keep itself open by talking.
    return now > door.second.heard + silence_limit || now > door.second.used + 3 * silence_limit;
  });
  for (HostId host = 0; host < static_cast<HostId>(agents_.size()); ++host) {
    const AgentLine& line = agents_[host];
    if (!line.link || now > line.heard + silence_limit || line.key != warden_->key_of_host(host))
      dial_agent(host);
  }
  for (auto& [seat, other] : wardens_) {
    WardenLine& line = other.dialled;
    if (now < line.heard + (line.link ? silence_limit : warden_redial_interval)) continue;
    line.heard = now;
    const Credentials credentials{
        .key = key_, .hello = encode(warden_->wardens()), .callee = HolderOf{warden_->key_of_warden(seat)}};
    const AddressList& list = warden_->addresses().list;
    other.is_lists_turn = list.number > 0 && !other.is_lists_turn;
    const Address& address = other.is_lists_turn ? list.seats[seat].warden : other.address;
    line.link = std::make_unique<ClockLink>(loop_, handshaker_, address, credentials, clock_limits,
                                            handlers_of(seat, line));
  }
  return next_round_ = now + redial_beat;
}

void WardenNetwork::dial_agent(HostId host) {
  AgentLine& line = agents_[host];
  AgentLink::Handlers handlers{.on_up =
                                   [&line](const PublicKey& key) {
                                     if (key != line.key) line.link.reset();
                                   },
                               .on_message =
                                   [this, host, &line](AgentReport report) {
                                     line.heard = loop_.now();
                                     warden_->on_agent_report(host, line.key, std::move(report));
                                   },
                               .on_down = [&line](const Error& /*reason*/) { line.link.reset(); }};
  line.heard = loop_.now();
  line.key = warden_->key_of_host(host);
  const Credentials credentials{.key = key_, .hello = encode(warden_->hello()), .callee = HolderOf{line.key}};
  line.link = std::make_unique<AgentLink>(loop_, handshaker_, contacts_[host].address, credentials,
                                          agent_limits, std::move(handlers));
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
  line.link = std::make_unique<DoorConnection>(loop_, handshaker_, door, key_, std::move(handlers),
                                               Urgency::usual, encode(warden_->wardens()));
}

}  // namespace keelhold
