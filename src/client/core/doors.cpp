#include "client/core/doors.hpp"

namespace keelhold {
namespace {

constexpr Duration first_greeting_timeout = 2s;
constexpr Duration longest_greeting_timeout = 8s;
// A dial that takes longer is left to run, and another seat is tried beside it.
constexpr Duration slow_dial = 600ms;
constexpr Duration probe_timeout = 2s;
// A door's death reaches all its gateways in the same instant. They replace it over this long.
constexpr Duration redial_spread = 1500ms;
// Gateways move to a better door over this long.
constexpr Duration drift_spread = 1s;
constexpr Duration successor_patience = 3s;
constexpr Duration good_while = 5s;
// After a blackout every door is joining, and going round them would cost a handshake at each step.
constexpr Duration joining_patience = 2s;
constexpr Duration rotation_time = 30s;

}  // namespace

Doors::Doors(Trust& trust, Runtime& runtime, DoorLinks& links, const PublicKey& own_key)
    : trust_(trust),
      runtime_(runtime),
      links_(links),
      wanted_(wanted(trust.cluster())),
      ranking_(trust.cluster(), runtime, own_key) {
  for (const SeatCharter& charter : trust.cluster().genesis().seats) searches_.emplace_back(charter, runtime);
}

Doors::Door* Doors::find(DoorId id) {
  const auto found = std::ranges::find(doors_, id, &Door::id);
  return found == doors_.end() ? nullptr : &*found;
}

const Doors::Door* Doors::find(DoorId id) const {
  const auto found = std::ranges::find(doors_, id, &Door::id);
  return found == doors_.end() ? nullptr : &*found;
}

const Doors::Door* Doors::find(Seat seat, std::optional<DoorState> state) const {
  const auto found = std::ranges::find_if(
      doors_, [&](const Door& door) { return door.seat == seat && door.state == state; });
  return found == doors_.end() ? nullptr : &*found;
}

bool Doors::is_greeted(DoorId id) const {
  const Door* door = find(id);
  return door != nullptr && door->state;
}

bool Doors::has_answered(DoorId id) const {
  const Door* door = find(id);
  return door != nullptr && door->has_answered;
}

std::optional<DoorId> Doors::unproven() const {
  const auto found = std::ranges::find_if(doors_, [&](const Door& door) {
    const bool is_in_doubt = ranking_.is_doubted(door.seat) && !door.passed_trial;
    return door.state == DoorState::open && (!door.has_answered || is_in_doubt) && door.id != first_;
  });
  return found == doors_.end() ? std::nullopt : std::optional(found->id);
}

std::span<const PublicKey> Doors::members() const {
  const Door* door = first_ ? find(*first_) : nullptr;
  return door != nullptr ? door->members : std::span<const PublicKey>();
}

bool Doors::is_shunned(DoorId id) const {
  const Door* door = find(id);
  return door != nullptr && ranking_.shunned_since(door->seat, runtime_.now());
}

std::size_t Doors::open_seats() const {
  Seats open;
  for (const Door& door : doors_) {
    if (door.state == DoorState::open) open.set(door.seat);
  }
  return open.count();
}

const Doors::Door* Doors::best(Seats excluded) const {
  const Time now = runtime_.now();
  const auto faults = [&](const Door& door) {
    const bool untried =
        (ranking_.has_strikes(door.seat) || ranking_.is_doubted(door.seat)) && !door.passed_trial;
    return std::tuple(ranking_.shunned_since(door.seat, now), std::max(door.aside_until, now), untried,
                      door.state == DoorState::leaving, std::max(door.new_until, now),
                      ranking_.rank(door.seat));
  };
  const Door* chosen = nullptr;
  for (const Door& door : doors_) {
    if (!door.serves() || excluded[door.seat]) continue;
    if (chosen == nullptr || faults(door) < faults(*chosen)) chosen = &door;
  }
  return chosen;
}

std::optional<DoorId> Doors::other_than(DoorId id) const {
  const Door* door = find(id);
  const Door* other = best(door != nullptr ? Seats().set(door->seat) : Seats());
  return other != nullptr ? std::optional(other->id) : std::nullopt;
}

std::vector<DoorId> Doors::warm_beside(DoorId id) const {
  Seats taken;
  if (const Door* door = find(id)) taken.set(door->seat);
  std::vector<DoorId> warm;
  while (warm.size() + 1 < wanted_) {
    const Door* next = best(taken);
    if (next == nullptr) break;
    taken.set(next->seat);
    warm.push_back(next->id);
  }
  return warm;
}

void Doors::choose_first() {
  const Door* door = best({});
  has_had_door_ = has_had_door_ || door != nullptr;
  first_ = door != nullptr ? std::optional(door->id) : std::nullopt;
  arrange_at_ = {};
}

void Doors::on_up(DoorId id, const PublicKey& key) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->key = key;
  door->ends = runtime_.now() +
               doubled(first_greeting_timeout, searches_[door->seat].failures(), longest_greeting_timeout);
  arrange_at_ = std::min(arrange_at_, door->ends);
}

void Doors::on_down(DoorId id) {
  const Door* door = find(id);
  if (door == nullptr) return;
  if (door->serves()) {
    const Time now = runtime_.now();
    if (now - door->dialled > good_while) searches_[door->seat].forgive();
    // A seat that is replaced again and again would cost a handshake each time, and leave gaps.
    if (searches_[door->seat].failures() > 1) rotate(id);
    searches_[door->seat].rest();
    put_off_dials();
  }
  drop(id);
}

void Doors::on_greeting(DoorId id, const Greeting& greeting) {
  Door* door = find(id);
  if (door == nullptr) return;
  const Time now = runtime_.now();
  const LeaseTerms& terms = greeting.lease.terms;
  if (door->key != terms.key || terms.seat != door->seat || !trust_.is_door(greeting.lease, now)) {
    return on_down(id);
  }
  if (!door->state) quickest_greeting_ = std::min(quickest_greeting_, now - door->dialled);
  door->ends = terms.expires;
  if (greeting.members.size() == searches_.size()) door->members = greeting.members;
  searches_[door->seat].learn(terms);
  // Only when it begins to leave, so a door cannot have signatures checked without end.
  const std::optional<Lease>& successor = greeting.successor;
  if (successor && greeting.state == DoorState::leaving && door->state != DoorState::leaving &&
      successor->terms.seat == door->seat && trust_.is_door(*successor, now)) {
    searches_[door->seat].follow(successor->terms);
  }
  set_state(*door, greeting.state);
}

void Doors::on_standing(DoorId id, const DoorStanding& standing) {
  Door* door = find(id);
  if (door == nullptr || door->probe_due == never) return;
  door->probe_due = never;
  // Addresses matter only while a seat is being searched for, and a false lease costs a signature check.
  const std::size_t most_leases = 2 * searches_.size();
  for (const std::span<const Lease> leases : {std::span(standing.replicas), std::span(standing.doors)}) {
    for (const Lease& lease : leases.first(std::min(leases.size(), most_leases))) {
      if (lease.terms.seat >= searches_.size() || searches_[lease.terms.seat].failures() == 0) continue;
      if (trust_.is_door(lease, runtime_.now())) searches_[lease.terms.seat].learn(lease.terms);
    }
  }
  set_state(*door, standing.state);
}

void Doors::on_not_open(DoorId id) {
  // If it was only catching up, it will greet again.
  if (Door* door = find(id); door != nullptr && door->serves()) set_state(*door, DoorState::joining);
}

void Doors::set_state(Door& door, DoorState state) {
  if (door.state == state) return;
  if (state == DoorState::closed) return on_down(door.id);
  const Time now = runtime_.now();
  if (state == DoorState::joining && door.serves()) {
    lost_.push_back(door.id);
    put_off_dials();
  }
  if (state == DoorState::leaving && now - door.dialled > good_while) searches_[door.seat].forgive();
  if (state == DoorState::open) {
    searches_[door.seat].end_sweep();
    if (first_) door.new_until = now + between(runtime_, 0s, drift_spread);
  }
  door.state = state;
  choose_first();
}

void Doors::drop(DoorId id) {
  const Door door = *find(id);
  if (door.serves()) lost_.push_back(id);
  std::erase_if(doors_, [&](const Door& one) { return one.id == id; });
  links_.close(id);
  for (Door& successor : doors_) {
    if (door.state != DoorState::leaving || successor.seat != door.seat) continue;
    successor.successor_due = runtime_.now() + jittered(runtime_, successor_patience);
  }
  choose_first();
}

void Doors::probe(DoorId id, u64 query) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->probe_due = std::min(door->probe_due, runtime_.now() + probe_timeout);
  arrange_at_ = std::min(arrange_at_, door->probe_due);
  links_.send(id, Probe{query});
}

void Doors::count_awaited(DoorId id, int change) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->awaited += change;
  if (door->awaited == 0 && has_surplus_) arrange_at_ = {};
}

void Doors::on_answer(DoorId id) {
  if (Door* door = find(id)) door->has_answered = true;
}

void Doors::credit(DoorId id) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->passed_trial = true;
  ranking_.credit(door->seat);
}

void Doors::shun(DoorId id) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->passed_trial = false;
  const bool is_repeat = ranking_.has_strikes(door->seat);
  ranking_.shun(door->seat);
  // It may have been a hiccup, which thousands of gateways saw. So it costs no handshake if a warm door is
  // honest.
  if (is_repeat && may_all_be_faulty()) ranking_.demote_while_shunned(door->seat);
  choose_first();
}

void Doors::dismiss(DoorId id) {
  const Door* door = find(id);
  if (door == nullptr) return;
  shun(id);
  ranking_.demote_while_shunned(door->seat);
  rotate(id);
  on_down(id);
}

void Doors::step_aside(DoorId id, Duration duration) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->aside_until = std::max(door->aside_until, runtime_.now() + duration);
  choose_first();
}

void Doors::on_free_ride(DoorId id) {
  Door* door = find(id);
  if (door == nullptr) return;
  door->passed_trial = false;
  if (ranking_.is_doubted(door->seat)) step_aside(id, rotation_time);
  ranking_.doubt(door->seat);
  choose_first();
}

void Doors::rotate(DoorId id) {
  if (const Door* door = find(id)) ranking_.demote(door->seat, rotation_time + between(runtime_, 0s, 1s));
  arrange_at_ = {};
}

void Doors::replace_if_shunned(std::optional<DoorId> id) {
  if (!id || !is_shunned(*id) || !may_all_be_faulty()) return;
  rotate(*id);
  hurry();
}

void Doors::on_passed_trial(DoorId id) {
  if (Door* door = find(id)) door->passed_trial = true;
  choose_first();
}

void Doors::put_off_dials() {
  dial_after_ = runtime_.now() + between(runtime_, 0s, redial_spread);
}

void Doors::hurry() {
  dial_after_ = {};
  arrange_at_ = {};
}

void Doors::poll(WakeTime& wake) {
  const Time now = runtime_.now();
  if (now >= arrange_at_) {
    drop_overdue(now);
    choose_first();
    arrange(now);
    arrange_at_ = next_change(now);
  }
  wake.offer(arrange_at_);
}

void Doors::drop_overdue(Time now) {
  for (const Door& door : std::vector(doors_)) {
    if (now >= door.ends) {
      on_down(door.id);
    } else if (now >= door.probe_due) {
      dismiss(door.id);
    }
  }
}

void Doors::arrange(Time now) {
  if (is_doorless_ != (has_had_door_ && !first_)) start_afresh();
  // What took all of this gateway's doors took everybody's, and each needs one before any needs a warm one.
  const std::size_t seats = is_doorless_ ? 1 : wanted_;
  std::vector<Seat> chosen;
  for (const Seat seat : ranking_.in_order(now)) {
    if (chosen.size() < seats && cover(seat, chosen, now)) chosen.push_back(seat);
  }
  close_surplus(chosen);
}

// On losing the last door, and on finding one again: dials that still wait are in the wrong line.
void Doors::start_afresh() {
  is_doorless_ = !is_doorless_;
  for (const Door& door : std::vector(doors_)) {
    if (door.key) continue;
    searches_[door.seat].end_sweep();
    drop(door.id);
  }
  put_off_dials();
}

// Whether the seat has an open door, or is likely to have one soon.
bool Doors::cover(Seat seat, std::span<const Seat> better, Time now) {
  if (find(seat, DoorState::open) != nullptr) return true;
  if (const Door* joining = find(seat, DoorState::joining)) {
    if (now < joining->successor_due || find(seat, DoorState::leaving) != nullptr) return true;
  }
  if (const Door* dialling = find(seat, std::nullopt)) return now < dialling->dialled + slow_dial;
  if (now < searches_[seat].rests_until(!are_all_open())) return false;
  // A leaving door has spread its gateways out already, and its successor will soon be needed.
  const bool can_wait = first_ && !is_shunned(*first_) && find(seat, DoorState::leaving) == nullptr;
  if (can_wait && now < dial_after_) return true;
  return make_room(seat, better, now) && dial(seat, now);
}

bool Doors::dial(Seat seat, Time now) {
  HostSearch& search = searches_[seat];
  while (const auto address = search.next()) {
    if (std::ranges::find(doors_, *address, &Door::address) != doors_.end()) continue;
    doors_.push_back({.id = links_.dial(*address), .seat = seat, .address = *address, .dialled = now});
    return true;
  }
  search.rest();
  // The seat may have moved to a host that the genesis file does not name.
  if (first_) probe(*first_, 0);
  return false;
}

// Gives up a greeted connection that is neither the first door nor a warm one, if there is no other way.
bool Doors::make_room(Seat seat, std::span<const Seat> better, Time now) {
  // Faulty seats may accept a connection and never greet, and f of them must not fill every place.
  const auto is_slow_dial = [&](const Door& door) { return !door.state && now >= door.dialled + slow_dial; };
  const auto slow_dials = static_cast<std::size_t>(std::ranges::count_if(doors_, is_slow_dial));
  const Cluster& cluster = trust_.cluster();
  if (doors_.size() < std::min<std::size_t>(most_connections(cluster) + slow_dials, cluster.f() + 2))
    return true;
  const std::vector<DoorId> warm = first_ ? warm_beside(*first_) : std::vector<DoorId>();
  const auto spare = std::ranges::find_if(doors_, [&](const Door& door) {
    if (!door.serves()) return door.state && now >= leave_joining_after_;
    // It would be dialled again at once, in place of the one that took its own.
    if (door.state == DoorState::open && std::ranges::count(better, door.seat) > 0) return false;
    return door.id != first_ && std::ranges::count(warm, door.id) == 0 && door.awaited == 0;
  });
  has_surplus_ = true;
  if (spare == doors_.end()) return false;
  // Or two seats that are both joining would take the place from each other without pause.
  if (spare->seat != seat && !spare->serves()) searches_[spare->seat].rest();
  if (!spare->serves()) leave_joining_after_ = now + jittered(runtime_, joining_patience);
  drop(spare->id);
  return true;
}

void Doors::close_surplus(const std::vector<Seat>& chosen) {
  const auto is_open = [&](Seat seat) { return find(seat, DoorState::open) != nullptr; };
  if (chosen.size() < wanted_ || !std::ranges::all_of(chosen, is_open)) return;
  for (const Door& door : std::vector(doors_)) {
    const bool is_wanted =
        std::ranges::count(chosen, door.seat) > 0 && find(door.seat, DoorState::open)->id == door.id;
    if (is_wanted || !door.state) continue;
    if (door.awaited == 0) {
      drop(door.id);
    } else if (door.id == first_) {
      step_aside(door.id);
    }
  }
  has_surplus_ = doors_.size() > wanted_;
}

Time Doors::next_change(Time now) const {
  WakeTime wake(now);
  wake.offer(dial_after_);
  wake.offer(leave_joining_after_);
  ranking_.offer_changes(wake);
  for (const HostSearch& search : searches_) wake.offer(search.rests_until(!are_all_open()));
  for (const Door& door : doors_) {
    for (const Time time : {door.ends, door.probe_due, door.aside_until, door.new_until, door.successor_due})
      wake.offer(time);
    if (!door.state) wake.offer(door.dialled + slow_dial);
  }
  return wake.earliest();
}

}  // namespace keelhold
