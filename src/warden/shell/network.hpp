#pragma once

#include <map>

#include "net/door_connection.hpp"
#include "warden/shell/config.hpp"
#include "warden/warden.hpp"

namespace keelhold {

// A warden's connections: one kept up to each of its agents and to each other warden, and one to each door
// that it has a use for.
class WardenNetwork final : public WardenLinks {
 public:
  WardenNetwork(EventLoop& loop, Handshaker& handshaker, const SigningKey& key, const WardenConfig& config);

  // Before the first poll.
  void deliver_to(Warden& warden) { warden_ = &warden; }

  void send_to_agent(HostId host, const ToAgent& message) override;
  void send_to_door(const Address& door, const ToDoor& message) override;

  void send_to_warden(Seat seat, const ClockMessage& message) override;

  // Takes the session if another seat's warden, or one that it has replaced, is at the other end.
  bool accept_warden(Session& session);

  // Dials agents and wardens, and hangs up where the other end has fallen silent.
  Time poll();

 private:
  using AgentLink = Link<AgentReport, ToAgent>;

  struct AgentLine {
    std::unique_ptr<AgentLink> link;
    Time heard;
    PublicKey key{};
  };

  struct DoorLine {
    std::unique_ptr<DoorConnection> link;
    Time heard;
    std::optional<ToDoor> waiting;  // the last that was sent while dialling
    Time used;
  };

  using ClockLink = Link<ClockMessage, ClockMessage>;

  struct WardenLine {
    std::unique_ptr<ClockLink> link;
    Time heard;
    PublicKey key{};
  };

  // Each warden dials every other, and both links carry everything. So a new warden at a new address is heard
  // before anybody else's configuration has changed.
  struct OtherWarden {
    Address address;
    bool is_lists_turn = false;  // its address in the list and that in the configuration are dialled in turn
    WardenLine dialled;
    WardenLine accepted;
    std::unique_ptr<ClockLink> replaced;  // from an earlier warden of that seat
  };

  ClockLink::Handlers handlers_of(Seat seat, WardenLine& line);
  void tell_replaced_warden(Seat seat, Session session);
  void dial_agent(HostId host);
  void dial_door(const Address& door);

  EventLoop& loop_;
  Handshaker& handshaker_;
  const SigningKey& key_;
  std::vector<AgentContact> contacts_;
  Warden* warden_ = nullptr;
  std::vector<AgentLine> agents_;
  std::map<Address, DoorLine> doors_;
  std::map<Seat, OtherWarden> wardens_;
  Time next_round_;
};

}  // namespace keelhold
