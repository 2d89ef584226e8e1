#pragma once

#include <map>

#include "attack/drill/socket_wires.hpp"
#include "attack/mischief.hpp"
#include "net/door_connection.hpp"
#include "os/logic_loop.hpp"

namespace keelhold::attack {

// Stolen gateways, each connected to every open door, which take turns at one kind of mischief.
class Mob {
 public:
  Mob(LogicLoop& loop, const Cluster& cluster, std::vector<StolenGateway> gateways, const Mischief& mischief);

  const std::map<std::string, u64>& acts() const { return acts_; }
  const std::map<std::string, u64>& replies() const { return replies_; }

  Time poll();

 private:
  struct Line {
    Address door;
    std::optional<DoorConnection> connection;
    bool is_open = false;
    Greeting greeting;
    Time dial_at;
  };

  struct Member {
    StolenGateway gateway;
    std::list<Line> lines;
  };

  void dial(Member& member, Line& line);
  void on_message(Member& member, Line& line, const FromDoor& message);
  void play(Member& member);

  LogicLoop& loop_;
  const Cluster& cluster_;
  const Mischief& mischief_;
  Handshaker handshaker_;
  SocketWires wires_;
  std::vector<Member> members_;
  u64 turns_ = 0;
  Time next_turn_at_;
  std::map<std::string, u64> acts_;
  std::map<std::string, u64> replies_;
};

}  // namespace keelhold::attack
