#include "warden/clock_check.hpp"

#include <fmt/ranges.h>

#include "base/overloaded.hpp"
#include "base/rank.hpp"
#include "warden/state.hpp"

namespace keelhold {
namespace {

constexpr Duration hosts_change_gap = 5s;
constexpr Duration confirmed_query_interval = 500ms;
constexpr Duration unconfirmed_query_interval = 100ms;
// Bounds the work that a hostile warden can ask for.
constexpr Duration reply_interval = 20ms;
// A true list is checked once, and a false one each time that it is sent.
constexpr Duration cost_of_a_check = 10ms;
constexpr Duration burst_of_checks = 32 * cost_of_a_check;
// For the other wardens to start, or a connection to come back, before an alarm is raised.
constexpr Duration alarm_delay = 5s;

}  // namespace

ClockCheck::ClockCheck(Verifier& verifier, const SignedWardenList& carried, Seat seat, Runtime& runtime,
                       WardenLinks& links)
    : verifier_(verifier),
      cluster_(verifier.cluster()),
      seat_(seat),
      runtime_(runtime),
      links_(links),
      carried_(carried),
      peers_(cluster_.seats()),
      last_confirmed_(runtime.now()) {}

void ClockCheck::on_message(Seat from, const PublicKey& key, const ClockMessage& message) {
  KEELHOLD_ASSERT(from < cluster_.seats() && from != seat_);
  std::visit(Overloaded{[&](const ClockQuery& query) { on_query(from, key, query); },
                        [&](const ClockReading& reading) { on_reading(from, key, reading); }},
             message);
}

void ClockCheck::on_saved(const SignedWardenList& wardens, Time obeyed_at) {
  saved_ = wardens;
  saved_counts_until_ = obeyed_at + saved_list_lifetime;
}

void ClockCheck::set_added_hosts(std::vector<HostAddresses> hosts) {
  hosts.resize(std::min(hosts.size(), AddedHost::most_per_seat));
  peers_[seat_].added_hosts = std::move(hosts);
}

std::vector<AddedHost> ClockCheck::added_hosts() const {
  std::vector<AddedHost> all;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    for (const HostAddresses& addresses : peers_[seat].added_hosts) all.push_back({seat, addresses});
  }
  return all;
}

// It answers whether or not its own clock is confirmed, or no cluster could start.
void ClockCheck::on_query(Seat from, const PublicKey& key, const ClockQuery& query) {
  const Time now = runtime_.now();
  if (key != verifier_.warden(from).key || now < peers_[from].next_reply) return;
  peers_[from].next_reply = now + reply_interval;
  const bool is_provisional = !saved_ || now >= saved_counts_until_;
  ClockReading reading{query.nonce, now, saved_.value_or(carried_), is_provisional,
                       peers_[seat_].added_hosts};
  if (query.address_list.value < addresses_.list.number) reading.addresses = {addresses_};
  links_.send_to_warden(from, reading);
}

void ClockCheck::on_reading(Seat from, const PublicKey& key, const ClockReading& reading) {
  const auto query = std::ranges::find(queries_, reading.nonce, &Query::nonce);
  std::optional<Reading>& known = peers_[from].reading;
  // A thief who answers first must not keep its successor from being heard.
  if (query == queries_.end() || (known && known->key == key && known->asked >= query->asked)) return;
  Allowance& allowance = list_checks_.try_emplace(key, burst_of_checks).first->second;
  if (!allowance.allows(runtime_.now())) return;
  const u64 checks_before = verifier_.checks();
  const bool is_true = verifier_.learn(reading.wardens);
  allowance.spend(runtime_.now(), static_cast<int>(verifier_.checks() - checks_before) * cost_of_a_check);
  if (!is_true || key != verifier_.warden(from).key) return;
  if (const SignedAddressList& shown = reading.addresses.value; !learn(shown))
    allowance.spend(runtime_.now(), cluster_.genesis().operator_threshold * cost_of_a_check);
  // Each new address is dialled, so a faulty warden must not name ever new ones as fast as it likes.
  Peer& peer = peers_[from];
  peer.hosts_changed = std::min(peer.hosts_changed, runtime_.now());
  if (reading.added_hosts != peer.added_hosts && reading.added_hosts.size() <= AddedHost::most_per_seat &&
      runtime_.now() >= peer.hosts_changed + hosts_change_gap) {
    peer.added_hosts = reading.added_hosts;
    peer.hosts_changed = runtime_.now();
  }
  if (reading.is_provisional) return;
  known = Reading{key, query->asked, runtime_.now(), is_date(reading.time) ? reading.time : Time{},
                  reading.wardens.list};
}

Time ClockCheck::poll() {
  const Time now = runtime_.now();
  std::erase_if(queries_, [&](const Query& query) { return now >= query.asked + reading_lifetime; });
  const bool is_confirmed = confirms(now);
  if (is_confirmed) last_confirmed_ = now;
  const Duration interval = is_confirmed ? confirmed_query_interval : unconfirmed_query_interval;
  if (queries_.empty() || now >= queries_.back().asked + interval) {
    queries_.push_back({runtime_.random(), now});
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
      if (seat != seat_)
        links_.send_to_warden(seat, ClockQuery{queries_.back().nonce, {addresses_.list.number}});
    }
  }
  return queries_.back().asked + interval;
}

const ClockCheck::Reading* ClockCheck::reading_of(Seat seat, Time now) const {
  const std::optional<Reading>& reading = peers_[seat].reading;
  const bool counts =
      reading && now < reading->asked + reading_lifetime && reading->key == verifier_.warden(seat).key;
  return counts ? &*reading : nullptr;
}

bool ClockCheck::confirms(const Reading* reading) const {
  return reading != nullptr && reading->agrees() && carries_news_of(carried_.list, reading->saved);
}

bool ClockCheck::confirms(Time now) const {
  std::size_t agreeing = 0;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    if (confirms(reading_of(seat, now))) ++agreeing;
  }
  return agreeing >= cluster_.quorum() - 1;
}

bool ClockCheck::is_announced(Time now) const {
  const Appointment own = warden_of(cluster_, carried_.list, seat_);
  std::size_t saved = 0;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    const Reading* reading = reading_of(seat, now);
    if (reading != nullptr && warden_of(cluster_, reading->saved, seat_) == own) ++saved;
  }
  return saved >= cluster_.quorum() - 1;
}

// Over the median of 2f + 1 clocks or more, its own among them. No f of them can move that beyond the others.
std::optional<Duration> ClockCheck::lead(Time now) const {
  std::vector<Duration> leads{0s};
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    if (const Reading* reading = reading_of(seat, now)) leads.push_back(reading->lead());
  }
  if (leads.size() < cluster_.honest_majority()) return std::nullopt;
  const std::size_t count = leads.size();
  // Of two middle values, the one that is nearer to its own.
  return std::clamp<Duration>(0s, nth_highest(leads, count / 2 + 1), nth_highest(leads, (count + 1) / 2));
}

void ClockCheck::describe(WardenStatus& status) const {
  const Time now = runtime_.now();
  status.clock_ahead = lead(now);
  if (confirms(now)) return;
  if (status.clock_ahead && std::chrono::abs(*status.clock_ahead) > tolerance) {
    status.alarms.push_back(
        {"clock_wrong", fmt::format("the clock of seat {}'s warden is {} the other wardens'", seat_,
                                    describe_lead(*status.clock_ahead))});
    return;
  }
  if (now < last_confirmed_ + alarm_delay) return;
  std::vector<std::string> reasons;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    const Reading* reading = reading_of(seat, now);
    if (seat == seat_ || confirms(reading)) continue;
    reasons.push_back(reading == nullptr ? fmt::format("seat {}'s does not answer", seat)
                      : reading->agrees()
                          ? fmt::format("seat {}'s has another list of wardens", seat)
                          : fmt::format("seat {}'s is {} this one", seat, describe_lead(-reading->lead())));
  }
  status.alarms.push_back(
      {"clock_unconfirmed",
       fmt::format("no lease is signed until {} other wardens agree with this one's clock: {}",
                   cluster_.quorum() - 1, fmt::join(reasons, ", "))});
}

std::string describe_lead(Duration lead) {
  return fmt::format("{:.0f} s {}", in_seconds(std::chrono::abs(lead)), lead > 0s ? "ahead of" : "behind");
}

}  // namespace keelhold
