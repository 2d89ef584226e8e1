#pragma once

#include "client/core/door_ranking.hpp"
#include "client/core/endpoint_discovery.hpp"
#include "client/core/trust.hpp"

namespace keelhold {

// The order in which the owner of `key` prefers the seats. It is a hash, so that gateways spread evenly.
std::vector<Seat> preferred_seats(const Cluster& cluster, const PublicKey& key);

// One gateway's connections: a door in each of f + 1 seats, of which one is honest. The seats stand in a
// line, at first in the order of preference, and it takes the first that serve. It dials only to replace a
// door that is lost, leaves or has lied, to go back to a seat that has returned, and for exchange().
class ConnectionPool {
 public:
  // One more is for changing over. Up to f - 1 dials that are slow to be greeted come on top.
  static std::size_t most_connections(const Cluster& cluster) { return cluster.blocking_set() + 1; }

  ConnectionPool(Trust& trust, Runtime& runtime, DoorLinks& links, const PublicKey& own_key);

  void on_up(DoorId id, const PublicKey& key);
  void on_down(DoorId id);
  void on_greeting(DoorId id, const Greeting& greeting);
  void on_standing(DoorId id, const DoorStanding& standing);
  void on_not_open(DoorId id);
  void poll(WakeTime& wake);
  bool has_work() const { return runtime_.now() >= arrange_at_; }

  // One door of each seat that has one, best first. The first is the primary, and the others are spare.
  std::span<const Route> routes() const { return routes_; }
  // Which of two seats it uses if their doors are equally quick: the nearer, or else the first in the line.
  bool prefers(Seat one, Seat other) const { return preference(one) < preference(other); }
  bool are_all_open() const;
  bool is_greeted(DoorId id) const;
  // It must be connected.
  Seat seat_of(DoorId id) const;
  // The replicas' keys, as the primary gives them.
  std::span<const PublicKey> members() const;
  // The doors that stopped serving since the last call. What was sent there must be sent again.
  std::vector<DoorId> take_lost() { return std::exchange(lost_, {}); }
  void send(DoorId id, const ToDoor& message);
  // For a second, the door is not closed merely because it is no longer wanted.
  void expect_answer(DoorId id);
  bool is_awaited(DoorId id);

  // Call sort_routes() after anything that may change the order.
  DoorRanking& ranking() { return ranking_; }
  const DoorRanking& ranking() const { return ranking_; }
  void sort_routes();
  void demote(Seat seat, DoorRanking::Fault fault);
  // For a door that is dead or has lied: demotes it, hangs up, and looks elsewhere.
  void dismiss(DoorId id);
  // The first seat goes to the end of the line, without blame. No door can change that order, so every seat's
  // turn comes, and there every host's.
  // Its door stays until the next seat's is open, and for as long as it holds a request or is needed.
  void exchange();
  // Other seats could keep that door needed, and so the gateway from the seat's other doors, by hanging up.
  void hang_up_on_last_seat();
  // A request is waiting for another door, so a lost one is replaced soon.
  void hurry();

 private:
  struct Connection {
    DoorId id = 0;
    Seat seat = 0;
    Address address;
    Time dialled;
    Time ends = never;  // once up, the time to greet; then the lease's end
    std::optional<PublicKey> key;
    std::optional<DoorState> state;  // once greeted
    Time promising_until;            // while it does not serve: no other seat is dialled in its place
    Time lingers_until;              // answers may be due, so it is not closed just for being surplus
    Time awaited_until;              // it holds a request
    std::vector<PublicKey> members;
    Time closed_at;                    // when it last stopped serving
    Time barred_until;                 // it has closed again and again, and is not believed to be open
    std::optional<DoorState> claimed;  // meanwhile

    bool serves() const { return state == DoorState::open || state == DoorState::leaving; }
  };

  struct SeatState {
    EndpointDiscovery discovery;
    std::size_t rank = 0;  // its place in the line
    Duration distance{};   // to its latest door
    u32 failures = 0;
    u32 wasted_handshakes = 0;  // since a connection last lasted
    Time failed_at;
    Time retry_at;
    Time avoid_until;  // it is dialled only if too few others can be
  };

  Connection* find(DoorId id);
  const Connection* find(Seat seat, std::optional<DoorState> state) const;
  std::pair<Duration, std::size_t> preference(Seat seat) const;
  void set_state(Connection& connection, DoorState state);
  bool has_room(Time now) const;
  void back_off(Seat seat, bool is_alone_at_fault);
  void drop(DoorId id);
  void arrange(Time now);
  bool cover(Seat seat, std::span<const Seat> better, Time now);
  bool make_room(std::span<const Seat> better, Time now);
  bool dial(Seat seat);

  Trust& trust_;
  Runtime& runtime_;
  DoorLinks& links_;
  std::size_t wanted_;
  DoorRanking ranking_;
  std::vector<SeatState> seats_;
  std::vector<Connection> connections_;
  std::vector<Route> routes_;
  std::vector<DoorId> lost_;
  std::optional<DoorId> asked_for_leases_;
  Duration nearest_{};  // of the doors that serve
  Time arrange_at_;
  Time dial_after_;
  Time leave_joining_after_;
  bool has_had_door_ = false;
  bool is_doorless_ = false;  // after it has had one
};

}  // namespace keelhold
