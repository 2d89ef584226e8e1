#pragma once

#include <bitset>

#include "client/core/door_links.hpp"
#include "client/core/host_search.hpp"
#include "client/core/seat_ranking.hpp"
#include "client/core/trust.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// One gateway's connections. It keeps doors open in its best seats that have one: the first takes the
// requests, and the others are warm. One more connection is for changing over.
class Doors {
 public:
  // f + 1, so that one is honest. Above three that would take too many of the doors' connections, and a
  // gateway makes do with two that it changes from time to time.
  static std::size_t wanted(const Cluster& cluster) { return cluster.f() == 2 ? 3 : 2; }
  // Beside these, dials that are slow to be greeted may bring it to f + 2.
  static std::size_t most_connections(const Cluster& cluster) { return wanted(cluster) + 1; }

  Doors(Trust& trust, Runtime& runtime, DoorLinks& links, const PublicKey& own_key);

  void on_up(DoorId id, const PublicKey& key);
  void on_down(DoorId id);
  void on_greeting(DoorId id, const Greeting& greeting);
  void on_standing(DoorId id, const DoorStanding& standing);
  void on_not_open(DoorId id);
  void poll(WakeTime& wake);

  std::optional<DoorId> first() const { return first_; }
  // The best door that serves, in another seat than `id`'s.
  std::optional<DoorId> other_than(DoorId id) const;
  std::optional<DoorId> second() const { return first_ ? other_than(*first_) : std::nullopt; }
  // The best door of each other seat, best first, and no more than are kept warm.
  std::vector<DoorId> warm_beside(DoorId id) const;
  std::size_t wanted() const { return wanted_; }
  bool are_all_open() const { return open_seats() >= wanted_; }
  bool may_all_be_in_faulty_seats() const { return wanted_ <= trust_.cluster().f(); }
  // A door that is a process of its own may be hostile in any seat.
  bool may_all_be_faulty() const {
    return may_all_be_in_faulty_seats() ||
           std::ranges::any_of(trust_.cluster().genesis().seats, &SeatCharter::has_doors);
  }
  bool is_greeted(DoorId id) const;
  bool has_answered(DoorId id) const;
  // An open door beside the first that has yet to show that it takes requests.
  std::optional<DoorId> unproven() const;
  bool is_shunned(DoorId id) const;
  // The replicas' keys, as the first door gives them.
  std::span<const PublicKey> members() const;
  // The doors that stopped serving since the last call. What was sent there must be sent again.
  std::vector<DoorId> take_lost() { return std::exchange(lost_, {}); }

  // A door that leaves a probe unanswered is dropped.
  void probe(DoorId id, u64 query);
  // A door is not closed for a better one while answers are due from it.
  void count_awaited(DoorId id, int change);

  void on_answer(DoorId id);
  void credit(DoorId id);
  void shun(DoorId id);
  // For a door that stayed silent or lied: shuns it, hangs up, and looks elsewhere.
  void dismiss(DoorId id);
  // Lets the other doors go first for a while, without blame.
  void step_aside(DoorId id, Duration duration = 2s);
  // The door answered a late request just after a copy went through another. It may have passed nothing on,
  // and seen the copy's result. That happens by chance in an overload, so it is not blamed. The others go
  // first until it has answered a sample, and after a repeat for a while longer.
  void on_free_ride(DoorId id);
  // Looks for another seat instead of this one, without blame.
  void rotate(DoorId id);
  // For a door that is needed now. If all are faulty, they would pass the gateway to and fro.
  void replace_if_shunned(std::optional<DoorId> id);
  // The door answered a sample in good time, so it may go first again once it is no longer shunned.
  void on_passed_trial(DoorId id);
  // Ends the pause before a lost second door is replaced.
  void hurry();

  // The shortest time that any door took from being dialled to its greeting.
  Duration quickest_greeting() const { return quickest_greeting_; }

 private:
  struct Door {
    DoorId id = 0;
    Seat seat = 0;
    Address address;
    Time dialled;
    Time ends = never;  // once up, the time to greet; then the lease's end
    std::optional<PublicKey> key;
    std::optional<DoorState> state;  // once greeted
    Time probe_due = never;
    Time aside_until;
    Time new_until;
    Time successor_due;  // while joining: until when it stands in for its seat
    int awaited = 0;
    bool has_answered = false;
    bool passed_trial = false;
    std::vector<PublicKey> members;

    bool serves() const { return state == DoorState::open || state == DoorState::leaving; }
  };

  Door* find(DoorId id);
  const Door* find(DoorId id) const;
  const Door* find(Seat seat, std::optional<DoorState> state) const;
  using Seats = std::bitset<limits::seats>;
  const Door* best(Seats excluded) const;
  std::size_t open_seats() const;

  void set_state(Door& door, DoorState state);
  void drop(DoorId id);
  void drop_overdue(Time now);
  void arrange(Time now);
  void start_afresh();
  bool cover(Seat seat, std::span<const Seat> better, Time now);
  bool dial(Seat seat, Time now);
  bool make_room(Seat seat, std::span<const Seat> better, Time now);
  void close_surplus(const std::vector<Seat>& chosen);
  void choose_first();
  void put_off_dials();
  Time next_change(Time now) const;

  Trust& trust_;
  Runtime& runtime_;
  DoorLinks& links_;
  std::size_t wanted_;
  SeatRanking ranking_;
  std::vector<HostSearch> searches_;  // by seat
  std::vector<Door> doors_;
  std::optional<DoorId> first_;
  std::vector<DoorId> lost_;
  Time dial_after_;
  Time leave_joining_after_;
  Time arrange_at_;
  bool has_had_door_ = false;
  bool is_doorless_ = false;  // after it has had one
  bool has_surplus_ = false;
  Duration quickest_greeting_ = Duration::max();
};

}  // namespace keelhold
