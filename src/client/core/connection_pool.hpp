#pragma once

#include "client/core/dial_budget.hpp"
#include "client/core/door_scores.hpp"
#include "client/core/endpoint_discovery.hpp"
#include "client/core/trust.hpp"

namespace keelhold {

// The order in which the owner of `key` prefers the seats. It is a hash, so that gateways spread evenly.
std::vector<Seat> preferred_seats(const Cluster& cluster, const PublicKey& key);

// One gateway's connections: a door in each of two seats, since every rebuild of a door costs a handshake for
// each of its connections. On need the pool widens, up to f + 1 seats, of which one is honest. When it is
// calm again it closes the extras, and those that are ejected first.
class ConnectionPool {
 public:
  // One more is for changing over. Up to f - 1 dials that are slow to be greeted come on top.
  static std::size_t most_connections(const Cluster& cluster) { return cluster.weak_quorum() + 1; }

  ConnectionPool(Trust& trust, Runtime& runtime, DoorLinks& links, const PublicKey& own_key);

  void on_up(DoorId id, const PublicKey& key);
  void on_down(DoorId id);
  void on_greeting(DoorId id, const Greeting& greeting);
  void on_standing(DoorId id, const DoorStanding& standing);
  void on_not_open(DoorId id);
  void poll(WakeTime& wake);
  bool has_work() const { return runtime_.now() >= arrange_at_; }

  // One door of each seat that has one, best first. The first is the primary, and the others are warm.
  std::span<const Route> routes() const { return routes_; }
  Duration timeout() const { return scores_.timeout(routes_); }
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

  // Call sort_routes() after anything that may eject or readmit a door.
  DoorScores& scores() { return scores_; }
  const DoorScores& scores() const { return scores_; }
  void sort_routes();
  // For a door that is dead or has lied: ejects it, hangs up, and looks elsewhere.
  void dismiss(DoorId id);
  // Exchanges a warm door for one in another seat, without blame.
  void rotate();
  // A request is waiting for another door, so a lost one is replaced soon.
  void hurry();

  // A visit is one door's turn in a search for an honest one. It goes to the seat that was visited longest
  // ago, and there to the host that was. Nothing that another door does can end it, or change that order.
  void visit_next();
  // The doors that it has are the last to be visited.
  void begin_search();
  void end_visit();
  // Once the visited door takes requests.
  std::optional<DoorId> visited_door();
  // Makes the visited door the primary, and its seat the best liked for some minutes.
  void favour_visited();

  bool is_widest() const { return routes_.size() >= widest_; }
  DialBudget& budget() { return budget_; }
  bool can_widen() const { return wanted_ < widest_; }
  // Dials one more seat, unless it has f + 1, and keeps the extras for a while. Ask the budget first.
  void widen();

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
    std::size_t rank = 0;
    u32 failures = 0;
    Time retry_at;
    Time avoid_until;  // it is dialled only if too few others can be
    u64 visited = 0;   // a stamp
  };

  struct Visit {
    Seat seat = 0;
    u64 stamp = 0;
    DoorId door = 0;
  };

  Connection* find(DoorId id);
  const Connection* find(Seat seat, std::optional<DoorState> state) const;
  void set_state(Connection& connection, DoorState state);
  std::size_t rank_of(Seat seat) const;
  bool is_visited(const Connection& one) const { return visit_ && visit_->door == one.id; }
  void visit_next_host();
  void make_room_to_visit();
  bool has_room(Time now) const;
  DoorId connect(Seat seat, const Address& address);
  void back_off(Seat seat, bool is_alone_at_fault);
  void drop(DoorId id);
  void narrow(Time now);
  void arrange(Time now);
  bool cover(Seat seat, std::span<const Seat> better, Time now);
  bool make_room(std::span<const Seat> better, Time now);
  bool dial(Seat seat);

  Trust& trust_;
  Runtime& runtime_;
  DoorLinks& links_;
  std::size_t widest_;
  std::size_t usual_;
  std::size_t wanted_;
  DialBudget budget_;
  DoorScores scores_;
  std::vector<SeatState> seats_;
  std::vector<Connection> connections_;
  std::vector<Route> routes_;
  std::vector<DoorId> lost_;
  std::optional<DoorId> asked_for_leases_;
  std::optional<Visit> visit_;
  u64 stamps_ = 0;
  Seat favourite_ = 0;
  Time favoured_until_;
  Time arrange_at_;
  Time dial_after_;
  Time narrow_at_ = never;
  Time leave_joining_after_;
  bool has_had_door_ = false;
  bool is_doorless_ = false;  // after it has had one
};

}  // namespace keelhold
