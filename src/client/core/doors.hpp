#pragma once

#include "client/core/door_links.hpp"
#include "client/core/host_search.hpp"
#include "client/core/seat_ranking.hpp"
#include "client/core/trust.hpp"

namespace keelhold {

// One gateway's connections. It keeps doors open in its two best seats that have one: the first takes the
// requests, and the second is warm. A third connection is for changing over.
class Doors {
 public:
  // Beside these, up to f - 1 dials that are slow to be greeted.
  static constexpr std::size_t most_connections = 3;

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
  bool is_greeted(DoorId id) const;
  bool is_shunned(DoorId id) const;
  // The replicas' keys, as the first door gives them.
  std::span<const PublicKey> members() const;
  // The doors that stopped serving since the last call. What was sent there must be sent again.
  std::vector<DoorId> take_lost() { return std::exchange(lost_, {}); }

  // A door that leaves a probe unanswered is dropped.
  void probe(DoorId id, u64 query);
  // A door is not closed for a better one while answers are due from it.
  void count_awaited(DoorId id, int change);

  void credit(DoorId id);
  void shun(DoorId id);
  // For a door that stayed silent or lied: shuns it, hangs up, and looks elsewhere.
  void dismiss(DoorId id);
  // Lets the other door go first for a while, without blame.
  void step_aside(DoorId id);
  // Looks for another seat instead of this one, without blame.
  void rotate(DoorId id);
  // For a door that is needed now. With f > 1 both may be faulty, and would pass the gateway to and fro.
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
    Time ends;  // the time to greet, then the lease's end
    std::optional<PublicKey> key;
    std::optional<DoorState> state;  // once greeted
    Time probe_due = never;
    Time aside_until;
    Time successor_due;  // while joining: until when it stands in for its seat
    int awaited = 0;
    bool passed_trial = false;
    std::vector<PublicKey> members;

    bool serves() const { return state == DoorState::open || state == DoorState::leaving; }
  };

  Door* find(DoorId id);
  const Door* find(DoorId id) const;
  const Door* find(Seat seat, std::optional<DoorState> state) const;
  const Door* best(std::optional<Seat> excluded, Time now) const;
  std::size_t open_seats() const;

  void set_state(Door& door, DoorState state);
  void drop(DoorId id);
  void drop_overdue(Time now);
  void arrange(Time now);
  bool cover(Seat seat, Time now);
  bool dial(Seat seat, Time now);
  bool make_room(Seat seat);
  void close_surplus(const std::vector<Seat>& chosen);
  void choose_first();
  Time next_change(Time now) const;

  Trust& trust_;
  Runtime& runtime_;
  DoorLinks& links_;
  SeatRanking ranking_;
  std::vector<HostSearch> searches_;  // by seat
  std::vector<Door> doors_;
  std::optional<DoorId> first_;
  std::vector<DoorId> lost_;
  Time dial_after_;
  Time arrange_at_;
  bool has_surplus_ = false;
  Duration quickest_greeting_ = Duration::max();
};

}  // namespace keelhold
