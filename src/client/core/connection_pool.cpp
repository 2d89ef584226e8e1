#include "client/core/connection_pool.hpp"

#include <numeric>
#include <ranges>

namespace keelhold {
namespace {

constexpr Duration greeting_timeout = 2s;  // doubles twice with a seat's failures
// A dial that takes longer is left to run, and another seat is tried beside it.
constexpr Duration slow_dial = 600ms;
// A door's death reaches all its gateways in the same instant. They replace it over this long.
constexpr Duration redial_spread = 1500ms;
constexpr Duration first_retry = 200ms;
constexpr Duration first_avoidance = 4s;
constexpr Duration avoidance_max = 32s;
// A connection that has served this long was worth its handshake.
constexpr Duration stable_age = 5s;
// Each time that a door hangs up, another seat's gets a handshake too. So failures are remembered this long.
constexpr Duration failure_memory = 1min;
// Between handshakes with one seat, doubling from `first_retry` while they lead to nothing.
constexpr Duration max_handshake_gap = 16s;
// After a blackout every door is joining, and going round them would cost a handshake at each step.
constexpr Duration joining_timeout = 2s;
constexpr Duration linger = 1s;
// Doors that are no further than this beyond the nearest count as near as it, and share its gateways.
constexpr Duration same_site = 4ms;
// For a door that stops serving twice within `stable_age`.
constexpr Duration barring_time = 1s;

}  // namespace

std::vector<Seat> preferred_seats(const Cluster& cluster, const PublicKey& key) {
  std::vector<Seat> order(cluster.seats());
  std::iota(order.begin(), order.end(), Seat{0});
  std::ranges::sort(order, {}, [&](Seat seat) { return DigestHash{}(sha256({key, encode(seat)})); });
  return order;
}

ConnectionPool::ConnectionPool(Trust& trust, Runtime& runtime, DoorLinks& links, const PublicKey& own_key)
    : trust_(trust),
      runtime_(runtime),
      links_(links),
      wanted_(trust.cluster().blocking_set()),
      ranking_(runtime, trust.cluster().seats()) {
  for (Seat seat = 0; seat < trust.cluster().seats(); ++seat)
    seats_.push_back({{trust.cluster().hosts_of(seat), runtime}});
  std::size_t rank = 0;
  for (const Seat seat : preferred_seats(trust.cluster(), own_key)) seats_[seat].rank = rank++;
}

ConnectionPool::Connection* ConnectionPool::find(DoorId id) {
  const auto found = std::ranges::find(connections_, id, &Connection::id);
  return found == connections_.end() ? nullptr : &*found;
}

const ConnectionPool::Connection* ConnectionPool::find(Seat seat, std::optional<DoorState> state) const {
  const auto found = std::ranges::find_if(
      connections_, [&](const Connection& one) { return one.seat == seat && one.state == state; });
  return found == connections_.end() ? nullptr : &*found;
}

bool ConnectionPool::is_greeted(DoorId id) const {
  return std::ranges::any_of(connections_, [&](const Connection& one) { return one.id == id && one.state; });
}

Seat ConnectionPool::seat_of(DoorId id) const {
  const auto found = std::ranges::find(connections_, id, &Connection::id);
  KEELHOLD_ASSERT(found != connections_.end());
  return found->seat;
}

bool ConnectionPool::are_all_open() const {
  const auto is_open = [&](const Route& route) { return find(route.seat, DoorState::open) != nullptr; };
  return std::cmp_greater_equal(std::ranges::count_if(routes_, is_open), wanted_);
}

std::span<const PublicKey> ConnectionPool::members() const {
  if (routes_.empty()) return {};
  return std::ranges::find(connections_, routes_.front().door, &Connection::id)->members;
}

void ConnectionPool::expect_answer(DoorId id) {
  if (Connection* connection = find(id))
    connection->lingers_until = connection->awaited_until = runtime_.now() + linger;
}

bool ConnectionPool::is_awaited(DoorId id) {
  const Connection* connection = find(id);
  return connection != nullptr && runtime_.now() < connection->awaited_until;
}

void ConnectionPool::send(DoorId id, const ToDoor& message) {
  if (Connection* connection = find(id)) connection->lingers_until = runtime_.now() + linger;
  links_.send(id, message);
}

std::pair<Duration, std::size_t> ConnectionPool::preference(Seat seat) const {
  // In an overload distance hardly counts, and the nearest doors must not have all the gateways.
  const Duration as_near = nearest_ + std::max(same_site, ranking_.latency() / 16);
  return {std::max(seats_[seat].distance, as_near), seats_[seat].rank};
}

void ConnectionPool::sort_routes() {
  nearest_ = 1h;
  for (const Connection& one : connections_) {
    if (one.serves()) nearest_ = std::min(nearest_, seats_[one.seat].distance);
  }
  std::ranges::sort(connections_, {}, [&](const Connection& one) {
    return std::tuple(ranking_.demotion(one.seat), one.state != DoorState::open,
                      !ranking_.is_chosen(one.seat), preference(one.seat), one.id);
  });
  routes_.clear();
  for (const Connection& one : connections_) {
    if (one.serves() && std::ranges::count(routes_, one.seat, &Route::seat) == 0)
      routes_.push_back({one.id, one.seat});
  }
  has_had_door_ = has_had_door_ || !routes_.empty();
  arrange_at_ = {};
}

void ConnectionPool::demote(Seat seat, DoorRanking::Fault fault) {
  ranking_.demote(seat, fault);
  sort_routes();
}

void ConnectionPool::on_up(DoorId id, const PublicKey& key) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  connection->key = key;
  connection->ends =
      runtime_.now() + doubled(greeting_timeout, seats_[connection->seat].failures, 4 * greeting_timeout);
  arrange_at_ = std::min(arrange_at_, connection->ends);
}

void ConnectionPool::on_down(DoorId id) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  SeatState& seat = seats_[connection->seat];
  const Time now = runtime_.now();
  const bool was_wasted = connection->key && (!connection->state || now - connection->dialled <= stable_age);
  if (was_wasted) ++seat.wasted_handshakes;
  if (connection->serves()) {
    set_state(*connection, DoorState::joining);
    back_off(find(id)->seat, true);
  }
  drop(id);
}

void ConnectionPool::on_greeting(DoorId id, const Greeting& greeting) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  const Time now = runtime_.now();
  const auto is_door_of_seat = [&](const Lease& lease) {
    return lease.terms.seat == connection->seat && trust_.is_door(lease, now);
  };
  const LeaseTerms& terms = greeting.lease.terms;
  if (connection->key != terms.key || !is_door_of_seat(greeting.lease)) return on_down(id);
  if (greeting.state == DoorState::closed) return on_down(id);
  if (!connection->state) seats_[connection->seat].distance = links_.distance(id);
  connection->ends = terms.expires;
  if (greeting.members.size() == seats_.size()) connection->members = greeting.members;
  EndpointDiscovery& discovery = seats_[connection->seat].discovery;
  discovery.learn(terms);
  discovery.on_greeted(connection->address);
  // Only when it begins to leave, so a door cannot have signatures checked without end.
  const bool begins_to_leave = greeting.state == DoorState::leaving && connection->state != greeting.state;
  if (begins_to_leave && greeting.successor && is_door_of_seat(*greeting.successor))
    discovery.follow(greeting.successor->terms);
  set_state(*connection, greeting.state);
}

// A false lease costs a signature check, so only a door that was asked is heard, and only about lost seats.
void ConnectionPool::on_standing(DoorId id, const DoorStanding& standing) {
  if (asked_for_leases_ != id) return;
  asked_for_leases_.reset();
  for (const std::span<const Lease> leases : {std::span(standing.replicas), std::span(standing.doors)}) {
    for (const Lease& lease : leases.first(std::min(leases.size(), 2 * seats_.size()))) {
      if (lease.terms.seat >= seats_.size() || seats_[lease.terms.seat].failures == 0) continue;
      if (trust_.is_door(lease, runtime_.now())) seats_[lease.terms.seat].discovery.learn(lease.terms);
    }
  }
}

// If it was only catching up, it will greet again.
void ConnectionPool::on_not_open(DoorId id) {
  if (Connection* connection = find(id)) set_state(*connection, DoorState::joining);
}

void ConnectionPool::set_state(Connection& connection, DoorState state) {
  connection.claimed.reset();
  if (connection.state == state) return;
  const Time now = runtime_.now();
  if (now < connection.barred_until) {
    connection.claimed = state;
    return;
  }
  if (SeatState& seat = seats_[connection.seat];
      connection.serves() && now - connection.dialled > stable_age) {
    seat.wasted_handshakes = 0;
    if (now - seat.failed_at > failure_memory) seat.failures = 0;
  }
  if (connection.serves() && state == DoorState::joining) {
    lost_.push_back(connection.id);
    if (dial_after_ <= now) dial_after_ = now + between(runtime_, 0s, redial_spread);
    if (now < std::exchange(connection.closed_at, now) + stable_age)
      connection.barred_until = now + barring_time;
  }
  if (state == DoorState::open) seats_[connection.seat].discovery.end_sweep();
  connection.promising_until = {};
  connection.state = state;
  sort_routes();
}

void ConnectionPool::back_off(Seat seat, bool is_alone_at_fault) {
  SeatState& state = seats_[seat];
  const Time now = runtime_.now();
  state.discovery.end_sweep();
  // A host that refuses the connection costs nothing, so a seat that was down is soon found again.
  const Duration gap = std::max(doubled(first_retry, state.failures, redial_spread),
                                doubled(first_retry / 2, state.wasted_handshakes, max_handshake_gap));
  state.retry_at = now + jittered(runtime_, gap);
  const auto is_successor = [&](const Connection& one) {
    return one.seat == seat && one.promising_until == never;
  };
  if (std::ranges::any_of(connections_, is_successor)) return;
  // After an outage of many seats, gateways must not stay long with those that happened to be back first.
  const Duration avoidance = is_alone_at_fault && state.failures > 0 ? avoidance_max : first_avoidance;
  ++state.failures;
  state.failed_at = now;
  state.avoid_until = std::max(state.avoid_until, now + jittered(runtime_, avoidance));
}

void ConnectionPool::drop(DoorId id) {
  const Connection* connection = find(id);
  if (connection == nullptr) return;
  if (connection->serves()) lost_.push_back(id);
  std::erase_if(connections_, [&](const Connection& one) { return one.id == id; });
  links_.close(id);
  sort_routes();
}

void ConnectionPool::dismiss(DoorId id) {
  const Connection* connection = find(id);
  if (connection == nullptr) return;
  ranking_.demote(connection->seat, DoorRanking::Fault::silent);
  seats_[connection->seat].avoid_until = ranking_.rests_until(connection->seat);
  on_down(id);
}

void ConnectionPool::hang_up_on_last_seat() {
  for (const Connection& one : std::vector(connections_)) {
    if (seats_[one.seat].rank == seats_.size() - 1) drop(one.id);
  }
}

void ConnectionPool::exchange() {
  for (SeatState& seat : seats_) {
    if (seat.rank == 0) seat.discovery.pass_over_last_host();
    seat.rank = (seat.rank + seats_.size() - 1) % seats_.size();
    if (seat.rank == wanted_ - 1) seat.avoid_until = {};
  }
  dial_after_ = {};
  sort_routes();
}

void ConnectionPool::hurry() {
  dial_after_ = std::min(dial_after_, runtime_.now() + between(runtime_, 0s, first_retry));
  for (Connection& one : connections_) {
    if (one.state) one.promising_until = std::min(one.promising_until, runtime_.now() + first_retry);
  }
  arrange_at_ = {};
}

void ConnectionPool::poll(WakeTime& wake) {
  const Time now = runtime_.now();
  if (now >= arrange_at_) {
    arrange(now);
    WakeTime next(now);
    for (const Time time : {dial_after_, leave_joining_after_}) next.offer(time);
    for (const SeatState& seat : seats_) {
      for (const Time time : {seat.retry_at, seat.avoid_until}) next.offer(time);
    }
    for (const Connection& one : connections_) {
      for (const Time time : {one.ends, one.promising_until, one.barred_until}) next.offer(time);
      // Every request puts this off, so waking for it would cost a quiet gateway one more poll for each.
      if (connections_.size() > wanted_ || !are_all_open()) next.offer(one.lingers_until);
    }
    arrange_at_ = next.earliest();
  }
  wake.offer(arrange_at_);
}

void ConnectionPool::arrange(Time now) {
  for (const Connection& one : std::vector(connections_)) {
    if (now >= one.ends) on_down(one.id);
    if (Connection* kept = find(one.id); kept != nullptr && one.claimed) set_state(*kept, *one.claimed);
  }
  // What took all of this gateway's doors took everybody's, and each needs one before any needs a spare one.
  // So on losing the last door, and on finding one again, dials that still wait are in the wrong queue.
  if (is_doorless_ != (has_had_door_ && routes_.empty())) {
    is_doorless_ = !is_doorless_;
    for (const Connection& one : std::vector(connections_)) {
      if (one.key) continue;
      seats_[one.seat].discovery.end_sweep();
      drop(one.id);
    }
    dial_after_ = now + between(runtime_, 0s, redial_spread);
  }
  std::vector<Seat> order(seats_.size());
  std::iota(order.begin(), order.end(), Seat{0});
  std::ranges::sort(order, {}, [&](Seat seat) {
    return std::pair(std::max(seats_[seat].avoid_until, now), seats_[seat].rank);
  });
  std::vector<Seat> chosen;
  for (const Seat seat : order) {
    if (chosen.size() < (is_doorless_ ? 1 : wanted_) && cover(seat, chosen, now)) chosen.push_back(seat);
  }
  const auto is_open = [&](Seat seat) { return find(seat, DoorState::open) != nullptr; };
  if (chosen.size() < wanted_ || !std::ranges::all_of(chosen, is_open)) return;
  for (const Connection& one : std::vector(connections_)) {
    const bool is_wanted =
        std::ranges::count(chosen, one.seat) > 0 && find(one.seat, DoorState::open)->id == one.id;
    if (!is_wanted && one.state && now >= one.lingers_until) drop(one.id);
  }
}

// Whether the seat has an open door, or is likely to have one soon.
bool ConnectionPool::cover(Seat seat, std::span<const Seat> better, Time now) {
  if (find(seat, DoorState::open) != nullptr) return true;
  const bool is_leaving = find(seat, DoorState::leaving) != nullptr;
  for (Connection& one : connections_) {
    if (one.seat != seat || one.serves()) continue;
    // A leaving door's successor is as good as open, and waiting a little for it saves two handshakes.
    if (is_leaving) one.promising_until = never;
    if (!is_leaving && one.promising_until == never)
      one.promising_until = now + jittered(runtime_, joining_timeout);
    if (!one.state || now < one.promising_until) return now < one.promising_until;
  }
  if (now < seats_[seat].retry_at) return false;
  // A leaving door has spread its gateways out already, and its successor will soon be needed.
  const bool can_wait = !routes_.empty() && ranking_.demotion(routes_.front().seat) == 0 && !is_leaving;
  return (can_wait && now < dial_after_) || (make_room(better, now) && dial(seat));
}

bool ConnectionPool::has_room(Time now) const {
  // Faulty seats may accept a connection and never greet, and f of them must not fill every place.
  const auto is_slow_dial = [&](const Connection& one) { return !one.state && now >= one.promising_until; };
  const auto slow_dials = static_cast<std::size_t>(std::ranges::count_if(connections_, is_slow_dial));
  return connections_.size() < std::min(wanted_ + 1 + slow_dials, 2 * wanted_ - 1);
}

// Gives up the worst greeted connection that is not in use, if there is no other way.
bool ConnectionPool::make_room(std::span<const Seat> better, Time now) {
  if (has_room(now)) return true;
  for (const Connection& one : connections_ | std::views::reverse) {
    if (!one.serves()) {
      if (!one.state || now < leave_joining_after_) continue;
      leave_joining_after_ = now + jittered(runtime_, joining_timeout);
      back_off(one.seat, false);
    } else if ((now < one.awaited_until || std::ranges::count(better, one.seat) > 0) &&
               one.state == DoorState::open) {
      continue;
    } else if (routes_.size() <= wanted_ && std::ranges::count(routes_, one.id, &Route::door) > 0) {
      continue;
    }
    drop(one.id);
    return true;
  }
  return false;
}

bool ConnectionPool::dial(Seat seat) {
  seats_[seat].discovery.set_listed(trust_.listed_doors(seat));
  while (const auto address = seats_[seat].discovery.next()) {
    if (std::ranges::count(connections_, *address, &Connection::address) > 0) continue;
    connections_.push_back({links_.dial(*address), seat, *address, runtime_.now()});
    connections_.back().promising_until = runtime_.now() + slow_dial;
    return true;
  }
  back_off(seat, are_all_open());
  // The seat may have moved to a host that the genesis file does not name.
  if (!routes_.empty()) links_.send(asked_for_leases_.emplace(routes_.front().door), Probe{});
  return false;
}

}  // namespace keelhold
