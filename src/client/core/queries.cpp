#include "client/core/queries.hpp"

#include "base/overloaded.hpp"
#include "protocol/query_source.hpp"

namespace keelhold {
namespace {

constexpr std::size_t most_in_flight = 16;
constexpr Duration prompt_reply = 200ms;
// A full page may wait behind seven others, and a copy of it is dear.
constexpr Duration time_per_page_entry = 100us;
constexpr Duration longest_timeout = 4s;
constexpr Duration first_pause = 2ms;
constexpr Duration longest_pause = 1s;
constexpr Duration max_shared_pause = 8s;
constexpr Duration max_urgent_pause = 2s;
// Queries stand in line by their numbers.
constexpr u64 first_ordinary_number = u64{1} << 48;
constexpr u32 tries_out_of_turn = 4;
constexpr Duration overtaken_retry_gap = 4s;
// Parts that come at this pace, about 0.5 Mbit/s, do not make a query overdue. More copies would choke such
// a link.
constexpr Duration slow_link_per_entry = 8ms;
constexpr Duration detour_time = 10min;

bool waits_for_news(const Query& query) {
  const auto* read = std::get_if<ReadPage>(&query.question);
  return read != nullptr && read->page.waits;
}

u64 entries_in(const Query::Question& question) {
  if (const auto* walk = std::get_if<WalkAccount>(&question)) return walk->count;
  const auto* read = std::get_if<ReadPage>(&question);
  return read != nullptr && !read->page.waits ? read->page.count : 0;
}

u64 entries_in(const FromDoor& reply) {
  if (const auto* walked = std::get_if<Entries>(&reply)) return walked->entries.size();
  const auto* read = std::get_if<PageReply>(&reply);
  return read != nullptr ? read->page.entries.size() : 0;
}

Query::Question first_part(Query::Question question, u64 entries) {
  const auto count = static_cast<u16>(entries);
  if (auto* walk = std::get_if<WalkAccount>(&question)) walk->count = count;
  if (auto* read = std::get_if<ReadPage>(&question)) read->page.count = count;
  return question;
}

}  // namespace

Queries::Queries(const Cluster& cluster, Runtime& runtime, ConnectionPool& pool,
                 const RequestTimeout& timeout, const SigningKey& key)
    : cluster_(cluster),
      runtime_(runtime),
      pool_(pool),
      timeout_(timeout),
      key_(key),
      searched_(cluster.seats()),
      pause_(runtime, max_shared_pause),
      urgent_pause_(runtime, max_urgent_pause) {}

Query::Question Queries::signed_question(Query::Question question) const {
  std::visit(Overloaded{[](Probe& /*anybody may ask*/) {},
                        [this](auto& one) { one.signature = cluster_.sign(key_, query_digest(one)); }},
             question);
  return question;
}

u64 Queries::ask(Query query) {
  query.question = signed_question(std::move(query.question));
  const u64 number = ++last_number_ + (query.is_urgent ? 0 : first_ordinary_number);
  std::visit([&](auto& question) { question.query = number; }, query.question);
  const bool is_long = entries_in(query.question) > 2 * PagePace::min_part;
  asking_.emplace(number, Asking{.query = std::move(query), .number = number, .is_long = is_long});
  return number;
}

void Queries::amend(u64 number, Query::Question question) {
  const auto found = asking_.find(number);
  if (found == asking_.end()) return;
  std::visit([&](auto& one) { one.query = number; }, question);
  found->second.query.question = signed_question(std::move(question));
}

void Queries::on_reply(DoorId door, u64 number, const FromDoor& reply) {
  const auto found = asking_.find(without_source(number));
  if (found == asking_.end()) return;
  Asking& asking = found->second;
  const std::optional<Seat> source = source_in(number);
  const bool is_awaited = asking.door == door && asking.source == source;
  // A door that was given up on may still be the first with a good answer.
  const Query::Finding finding = asking.query.examine(reply);
  if (finding == Query::Finding::in_part) {
    if (entries_in(reply) >= PagePace::min_part) on_progress(door, is_awaited, entries_in(reply), asking);
    return on_short_page(is_awaited, asking);
  }
  if (finding == Query::Finding::answered) {
    if (asking.first_sent != never) on_progress(door, is_awaited, entries_in(reply), asking);
    if (asking.is_searched) {
      first_seat_ = pool_.seat_of(door);
      detour_ = {*first_seat_, source, runtime_.now() + detour_time};
      for_each_tried([this](Asking& other) { other.next_seat = first_seat_; });
      // Only a search that was of use earns another, so an overload of history adds few copies.
      if (source) searched_.assign(cluster_.seats(), 0);
    }
    const bool was_news = waits_for_news(asking.query);
    asking_.erase(found);
    if (!was_news) retry_one();
    return;
  }
  const bool is_late_copy = asking.is_long && finding == Query::Finding::not_here && entries_in(reply) > 0;
  if (is_awaited && !is_late_copy) on_failed(asking);
  // A door cannot check a reply. The lie may be its replica's, and it may be the only way to other seats'.
  if (finding == Query::Finding::lie && is_awaited && !source)
    pool_.demote(pool_.seat_of(door), DoorRanking::Fault::silent);
}

bool Queries::is_stuck(const Asking& asking) const {
  return asking.failures >= cluster_.blocking_set();
}

// At the whole answer, or a part that is worth a round trip.
void Queries::on_progress(DoorId door, bool is_awaited, u64 entries, Asking& asking) {
  const Time now = runtime_.now();
  pause_of(asking).on_answer(now - (is_awaited ? asking.last_sent : std::min(asking.first_sent, now)));
  if (is_awaited) first_seat_ = pool_.seat_of(door);
  if (asking.part_asked != never && asking.is_long)
    time_part(pool_.seat_of(door), is_awaited, entries, asking);
}

// A door keeps a long page only while it gives all that it is asked for, and quickly. So a hostile one can
// neither set the pace, nor have its silence taken for a slow link.
void Queries::time_part(Seat seat, bool is_awaited, u64 entries, Asking& asking) {
  const Time first_asked = std::exchange(asking.part_asked, never);
  const bool is_first_round = is_awaited && asking.silences < pool_.routes().size();
  const Duration taken = runtime_.now() - (is_first_round ? asking.last_sent : first_asked);
  pace_.on_part(entries, taken);
  if (entries >= PagePace::min_part)
    asking.first_sent =
        std::min(runtime_.now(), asking.first_sent + slow_link_per_entry * static_cast<int>(entries));
  if (taken > PagePace::quick && asking.silences == 0) first_seat_ = seat + 1;
  if (taken <= PagePace::quick && is_awaited && entries >= asking.part) asking.next_seat = seat;
}

void Queries::on_short_page(bool is_awaited, Asking& asking) {
  // A page that comes out of turn has no say in which door is next.
  if (is_awaited) asking.door.reset();
  if (is_awaited && asking.source) detour_ = {};
  if (!asking.door) asking.next_try = {};
  asking.failures = asking.silences = 0;
  asking.first_sent = std::min(asking.first_sent, runtime_.now());
}

void Queries::for_each_tried(const std::function<void(Asking&)>& act) {
  auto next = asking_.begin();
  for (std::size_t left = most_in_flight; left > 0 && next != asking_.end(); --left) act(next++->second);
  if (const auto overtaker = asking_.find(overtaker_); overtaker != asking_.end()) act(overtaker->second);
}

Time Queries::first_sent() {
  Time earliest = never;
  for_each_tried([&](const Asking& asking) { earliest = std::min(earliest, asking.first_sent); });
  return earliest;
}

void Queries::ask_other_replicas(Time sent_by) {
  Asking* oldest = nullptr;
  for_each_tried([&](Asking& asking) {
    if (oldest == nullptr || asking.first_sent < oldest->first_sent) oldest = &asking;
  });
  if (oldest == nullptr || oldest->first_sent > sent_by) return;
  const bool is_probe = std::holds_alternative<Probe>(oldest->query.question);
  for (const Route& route : pool_.routes()) {
    if (std::exchange(searched_[route.seat], route.door) == route.door) continue;
    oldest->is_searched = true;
    send(*oldest, route.door, std::nullopt);
    for (std::size_t step = 1; step < cluster_.blocking_set() && !is_probe; ++step)
      send(*oldest, route.door, static_cast<Seat>((route.seat + step) % cluster_.seats()));
    retries_ += cluster_.blocking_set();
  }
}

void Queries::on_lost(DoorId door) {
  for (auto& [number, asking] : asking_) {
    if (asking.door == door) on_failed(asking);
  }
}

// A query that waits is never overdue, since there may be nothing to tell. It only goes round the open doors.
void Queries::send_waiting(Asking& asking) {
  const Route route = route_from(news_seat_);
  asking.door = route.door;
  asking.next_seat = route.seat + 1;
  asking.last_sent = runtime_.now();
  asking.next_try = asking.last_sent + PageQuery::max_wait + 2 * prompt_reply;
  send(asking, *asking.door, std::nullopt);
}

void Queries::on_no_news(Asking& asking) {
  asking.door.reset();
  news_seat_ = asking.next_seat;
  asking.next_try = asking.last_sent + PageQuery::wait_interval;
}

void Queries::on_failed(Asking& asking) {
  if (waits_for_news(asking.query)) return on_no_news(asking);
  if (asking.source) detour_ = {};
  asking.door.reset();
  const Duration own_pause = doubled(first_pause, asking.failures++, longest_pause);
  const bool is_out_of_turn = asking.number == overtaker_ && asking.failures <= tries_out_of_turn;
  asking.next_try = is_out_of_turn
                        ? runtime_.now() + jittered(runtime_, own_pause)
                        : pause_of(asking).on_failure(asking.last_sent, own_pause, is_stuck(asking));
}

// Each answer lets one resting query try again at once. So a backlog clears as fast as history answers, and
// these retries stop when it stops.
void Queries::retry_one() {
  Asking* chosen = nullptr;
  for_each_tried([&](Asking& asking) {
    const bool rests = !asking.door && asking.next_try > runtime_.now() && !waits_for_news(asking.query);
    if (rests && (chosen == nullptr || asking.last_sent < chosen->last_sent)) chosen = &asking;
  });
  if (chosen != nullptr) chosen->next_try = {};
}

void Queries::expire(Asking& asking) {
  if (!asking.door || runtime_.now() < asking.next_try) return;
  on_failed(asking);
  ++asking.silences;
}

// By the seats' numbers, since doors can change the order of the routes.
Route Queries::route_from(std::optional<Seat> seat) const {
  if (!seat) return pool_.routes().front();
  const std::size_t seats = cluster_.seats();
  return std::ranges::min(pool_.routes(), {},
                          [&](Route route) { return (route.seat + seats - *seat) % seats; });
}

void Queries::send(Asking& asking) {
  if (pool_.routes().empty()) return;
  if (waits_for_news(asking.query)) return send_waiting(asking);
  if (asking.failures > 0) ++retries_;
  Route route = route_from(asking.next_seat ? asking.next_seat : first_seat_);
  const auto has_detour = [&](Seat seat) {
    return detour_.source && runtime_.now() < detour_.until && seat == detour_.of_door &&
           !std::holds_alternative<Probe>(asking.query.question);
  };
  // A door that is known to be silent gets its try, but no time of its own. One with a detour may only have
  // been demoted for its own replica's lies.
  while (route.door != pool_.routes().front().door && pool_.ranking().is_silent(route.seat) &&
         !has_detour(route.seat)) {
    send(asking, route.door, std::nullopt);
    route = route_from(route.seat + 1);
  }
  asking.door = route.door;
  asking.next_seat = route.seat + 1;
  asking.last_sent = runtime_.now();
  asking.first_sent = std::min(asking.first_sent, asking.last_sent);
  asking.part_asked = std::min(asking.part_asked, asking.last_sent);
  Duration timeout = std::min(timeout_.get(), longest_timeout);
  if (const auto* read = std::get_if<ReadPage>(&asking.query.question))
    timeout += time_per_page_entry * read->page.count;
  if (asking.is_long && pace_.part() < entries_in(asking.query.question))
    timeout = std::max(timeout, 2 * PagePace::quick);
  if (asking.is_long) timeout = std::max(timeout, std::min(pace_.timeout(), longest_timeout));
  const auto rounds = static_cast<u32>(asking.silences / pool_.routes().size());
  asking.next_try = runtime_.now() + doubled(timeout, rounds, longest_timeout);
  asking.part = asking.silences > 0 ? PagePace::min_part : pace_.part();
  asking.source = has_detour(route.seat) ? detour_.source : std::nullopt;
  send(asking, *asking.door, asking.source);
}

void Queries::send(const Asking& asking, DoorId door, std::optional<Seat> source) {
  // The answer to the last try may still be on its way, and a whole copy would only slow it down.
  const u64 part = asking.door != door || asking.source != source ? PagePace::min_part : asking.part;
  const Query::Question& whole = asking.query.question;
  std::visit(
      [&](auto question) {
        question.query = with_source(question.query, source);
        pool_.send(door, question);
      },
      asking.is_long && part < entries_in(whole) ? signed_question(first_part(whole, part)) : whole);
}

bool Queries::tend(Asking& asking) {
  expire(asking);
  if (!asking.door && !asking.query.is_wanted()) return false;
  if (!asking.door && runtime_.now() >= asking.next_try) send(asking);
  return true;
}

void Queries::poll(WakeTime& wake) {
  auto next = asking_.begin();
  for (std::size_t active = 0; next != asking_.end() && active < most_in_flight;) {
    if (!tend(next->second)) {
      next = asking_.erase(next);
      continue;
    }
    wake.offer(next->second.next_try);
    ++active;
    ++next;
  }
  if (next == asking_.end()) return;
  const u64 first_in_line = next->first;
  overtake(first_in_line, wake);
  retry_overtaken(first_in_line, wake);
}

// Those whose tries out of turn have all failed get one more each, slowly, round and round.
void Queries::retry_overtaken(u64 first_in_line, WakeTime& wake) {
  if (runtime_.now() < next_retry_) return wake.offer(next_retry_);
  next_retry_ = runtime_.now() + overtaken_retry_gap;
  wake.offer(next_retry_);
  const auto end = asking_.upper_bound(std::max(first_in_line, overtaker_));
  auto next = asking_.lower_bound(first_in_line);
  Asking* chosen = nullptr;
  while (next != end) {
    Asking& asking = next->second;
    if (!asking.query.is_wanted()) {
      next = asking_.erase(next);
      continue;
    }
    const bool is_spent = asking.failures >= tries_out_of_turn;
    if (is_spent && (chosen == nullptr || asking.last_sent < chosen->last_sent)) chosen = &asking;
    ++next;
  }
  if (chosen == nullptr) return;
  expire(*chosen);
  send(*chosen);
}

// The oldest may all be waiting for one lost segment. So each of the rest gets a few tries, one at a time.
void Queries::overtake(u64 first_in_line, WakeTime& wake) {
  for (auto next = asking_.lower_bound(std::max(first_in_line, overtaker_)); next != asking_.end();) {
    Asking& asking = next->second;
    overtaker_ = next->first;
    expire(asking);
    if (asking.failures >= tries_out_of_turn) {
      ++next;
    } else if (tend(asking)) {
      wake.offer(asking.next_try);
      // One that waits for news never fails, and would keep the turn.
      if (!waits_for_news(asking.query)) return;
      ++next;
    } else {
      next = asking_.erase(next);
    }
  }
}

}  // namespace keelhold
