#pragma once

#include <deque>
#include <map>

#include "base/runtime.hpp"
#include "client/core/door_links.hpp"
#include "protocol/genesis.hpp"

namespace keelhold::bench {

// For the drill of the retry storm: makes a gateway behave as PBFT's clients do. It is connected to every
// seat, and sends its oldest unanswered request to all of them on a fixed timer, whatever they say.
// (Were it to resend all its requests, the load generator would give out before the cluster.)
//
// It stands between the gateway and its sockets. The gateway sees doors that are always open and know of no
// blocks, so its own judgement never comes into play.
class Impatience final : public DoorLinks, public DoorLogic {
 public:
  // Six times the wait that 99 requests in 100 should stay under.
  static constexpr Duration short_timer = 150ms;
  static constexpr Duration calm_timer = 10s;

  Impatience(const Cluster& cluster, Runtime& runtime, DoorLinks& sockets)
      : cluster_(cluster), runtime_(runtime), sockets_(sockets), lines_(cluster.seats()) {}

  // Before the first poll.
  void attach(DoorLogic& gateway) { gateway_ = &gateway; }
  // A storm may never end by itself.
  void calm_down() { timer_ = calm_timer; }
  u64 operations_resent() const { return operations_resent_; }

  DoorId dial(const Address& address) override;
  void send(DoorId shown, const ToDoor& message) override;
  void close(DoorId shown) override { shown_.erase(shown); }

  void on_door_up(DoorId /*door*/, const PublicKey& /*key*/) override {}
  void on_door_down(DoorId door) override;
  void on_door_message(DoorId door, FromDoor message) override;
  Time poll() override;

 private:
  // The real connection to one seat.
  struct Line {
    std::optional<DoorId> door;
    std::optional<Greeting> open;
    std::size_t dials = 0;
    Time dial_at;
  };

  // A door as the gateway knows it.
  struct Shown {
    Seat seat = 0;
    std::optional<Greeting> greeting;
  };

  struct Unanswered {
    DoorId shown = 0;
    ToDoor submit;
    std::size_t operations = 0;
    Time sent;
  };

  Line* line_of(DoorId door);
  void on_greeting(Line& line, const Greeting& greeting);
  void greet();
  Time redial();
  Time resend();

  const Cluster& cluster_;
  Runtime& runtime_;
  DoorLinks& sockets_;
  DoorLogic* gateway_ = nullptr;
  Duration timer_ = short_timer;
  std::vector<Line> lines_;  // by seat
  std::map<DoorId, Shown> shown_;
  DoorId last_shown_ = 0;
  DoorId last_asked_ = 0;
  std::vector<std::pair<DoorId, u64>> probes_;
  std::map<Digest, Unanswered> unanswered_;
  std::deque<Digest> by_age_;  // answered ones too, behind the first
  u64 operations_resent_ = 0;
};

}  // namespace keelhold::bench
