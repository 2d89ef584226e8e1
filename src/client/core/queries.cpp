#include "client/core/queries.hpp"

#include "base/overloaded.hpp"
#include "protocol/query_source.hpp"

namespace keelhold {
namespace {

constexpr std::size_t most_in_flight = 16;
constexpr Duration longest_first_timeout = 200ms;
// A full page may wait behind seven others, and a copy of it is dear.
constexpr Duration time_per_page_entry = 100us;
constexpr Duration longest_timeout = 4s;
constexpr Duration first_pause = 2ms;
constexpr Duration longest_pause = 1s;
constexpr Duration longest_wait_for_turn = most_in_flight * longest_pause;
constexpr int retry_gaps_remembered = 4;
// Queries stand in line by their numbers.
constexpr u64 first_ordinary_number = u64{1} << 48;
constexpr u32 failures_to_take_turns = 8;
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
  asking_.emplace(number, Asking{.query = std::move(query), .is_long = is_long});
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
  const bool was_stuck = asking.failures >= failures_to_take_turns;
  if (finding == Query::Finding::answered && asking.turn != 0 && turns_.door() == door) {
    detour_ = {pool_.seat_of(door), source, runtime_.now() + detour_time};
    turns_.promote();
  }
  if (finding == Query::Finding::answered || finding == Query::Finding::in_part) {
    if (asking.is_long) time_part(door, entries_in(reply), asking);
    if (finding == Query::Finding::in_part) {
      on_short_page(door, is_awaited, asking);
    } else {
      adapt_retry_gap(asking);
      asking_.erase(found);
    }
    if (was_stuck) retry_at_once();
    return;
  }
  const bool is_late_copy = asking.is_long && finding == Query::Finding::not_here && entries_in(reply) > 0;
  if (is_awaited && !is_late_copy) on_failed(asking);
  // A door cannot check a reply. The lie may be its replica's, and it may be the only way to other seats'.
  if (finding == Query::Finding::lie && is_awaited && !source) {
    pool_.scores().eject(pool_.seat_of(door), DoorScores::Evidence::clear);
    pool_.sort_routes();
  }
}

void Queries::slow_down(Duration retry_gap) {
  const Time now = runtime_.now();
  retry_gap_ = std::clamp(retry_gap, now < retry_gap_until_ ? retry_gap_ : 0us, longest_timeout);
  retry_gap_until_ = now + retry_gaps_remembered * retry_gap_;
}

// If every open door failed a query that was then answered slowly, history is overloaded. Later queries must
// not each begin with quick retries again.
void Queries::adapt_retry_gap(const Asking& answered) {
  if (answered.first_sent == never) return;
  const Time now = runtime_.now();
  if (now - answered.last_sent < longest_first_timeout) {
    // Those that still rest keep their places in line, and would hold up a long backlog.
    if (std::exchange(retry_gap_, retry_gap_ / 2) > longest_first_timeout &&
        retry_gap_ <= longest_first_timeout)
      retry_at_once();
  } else if (answered.failures >= std::max<std::size_t>(pool_.routes().size(), 2)) {
    slow_down(2 * (now - answered.first_sent));
  }
}

// The next part after a slow one goes to another door, so that a hostile one cannot set the pace.
void Queries::time_part(DoorId door, u64 entries, Asking& asking) {
  if (asking.part_asked == never) return;
  const Duration taken = runtime_.now() - std::exchange(asking.part_asked, never);
  pace_.on_part(entries, taken);
  if (entries >= PagePace::min_part)
    asking.first_sent =
        std::min(runtime_.now(), asking.first_sent + slow_link_per_entry * static_cast<int>(entries));
  if (taken > PagePace::quick && asking.silences == 0) last_to_fail_ = door;
}

void Queries::on_short_page(DoorId door, bool is_awaited, Asking& asking) {
  // A page that comes out of turn has no say in which door is next.
  if (is_awaited) last_to_fail_ = std::exchange(asking.door, std::nullopt);
  if (is_awaited && asking.source) detour_ = {};
  if (!asking.door) asking.next_try = {};
  if (turns_.door() == door) asking.turn = 0;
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

void Queries::hand_over(DoorId door, Time sent_by) {
  Asking* oldest = nullptr;
  for_each_tried([&](Asking& asking) {
    if (oldest == nullptr || asking.first_sent < oldest->first_sent) oldest = &asking;
  });
  if (oldest == nullptr || oldest->first_sent > sent_by || oldest->turn == turns_.number()) return;
  oldest->turn = turns_.number();
  send(*oldest, door, std::nullopt);
  if (std::holds_alternative<Probe>(oldest->query.question)) return;
  const Seat own = pool_.seat_of(door);
  for (std::size_t step = 1; step < cluster_.blocking_set(); ++step)
    send(*oldest, door, static_cast<Seat>((own + step) % cluster_.seats()));
}

void Queries::on_lost(DoorId door) {
  for (auto& [number, asking] : asking_) {
    if (asking.door == door) on_failed(asking);
  }
}

// A query that waits is never overdue, since there may be nothing to tell. It only goes round the open doors.
void Queries::send_waiting(Asking& asking) {
  asking.door = door_after(last_without_news_);
  asking.last_sent = runtime_.now();
  asking.next_try = asking.last_sent + PageQuery::max_wait + 2 * longest_first_timeout;
  send(asking, *asking.door, std::nullopt);
}

void Queries::on_no_news(Asking& asking) {
  last_without_news_ = std::exchange(asking.door, std::nullopt);
  asking.next_try = asking.last_sent + PageQuery::wait_interval;
}

void Queries::on_failed(Asking& asking) {
  if (waits_for_news(asking.query)) return on_no_news(asking);
  if (asking.source) detour_ = {};
  last_to_fail_ = std::exchange(asking.door, std::nullopt);
  const Duration pause = jittered(runtime_, doubled(first_pause, asking.failures, longest_pause));
  asking.next_try = runtime_.now() + pause;
  // What so many doors could not answer waits for the vaults. Such queries take turns, or in a long outage
  // their retries and changes of door would crowd out the transfers.
  if (asking.failures >= failures_to_take_turns) {
    last_turn_ =
        std::min(std::max(last_turn_, runtime_.now()) + pause, runtime_.now() + longest_wait_for_turn);
    asking.next_try = last_turn_;
  }
  asking.next_try = std::max(asking.next_try, std::min(asking.last_sent + retry_gap_, retry_gap_until_));
  ++asking.failures;
}

void Queries::retry_at_once() {
  last_turn_ = {};
  for (auto& [number, asking] : asking_) {
    if (!asking.door) asking.next_try = {};
  }
}

void Queries::expire(Asking& asking) {
  if (!asking.door || runtime_.now() < asking.next_try) return;
  on_failed(asking);
  ++asking.silences;
}

DoorId Queries::door_after(std::optional<DoorId> door) const {
  const auto routes = pool_.routes();
  auto next = std::ranges::find(routes, door, &Route::door);
  return next != routes.end() && ++next != routes.end() ? next->door : routes.front().door;
}

void Queries::send(Asking& asking) {
  if (pool_.routes().empty()) return;
  if (waits_for_news(asking.query)) return send_waiting(asking);
  asking.door = door_after(last_to_fail_);
  asking.last_sent = runtime_.now();
  asking.first_sent = std::min(asking.first_sent, asking.last_sent);
  asking.part_asked = std::min(asking.part_asked, asking.last_sent);
  Duration timeout = std::min(pool_.timeout(), longest_first_timeout);
  if (const auto* read = std::get_if<ReadPage>(&asking.query.question))
    timeout += time_per_page_entry * read->page.count;
  if (asking.is_long && pace_.part() < entries_in(asking.query.question))
    timeout = std::max(timeout, 2 * PagePace::quick);
  if (asking.is_long) timeout = std::clamp(pace_.timeout(), timeout, longest_timeout);
  const auto rounds = static_cast<u32>(asking.silences / pool_.routes().size());
  asking.next_try = runtime_.now() + doubled(timeout, rounds, longest_timeout);
  const bool takes_detour = runtime_.now() < detour_.until &&
                            pool_.seat_of(*asking.door) == detour_.of_door &&
                            !std::holds_alternative<Probe>(asking.query.question);
  asking.source = takes_detour ? detour_.source : std::nullopt;
  send(asking, *asking.door, asking.source);
}

void Queries::send(const Asking& asking, DoorId door, std::optional<Seat> source) {
  // The answer to the last try may still be on its way, and a whole copy would only slow it down.
  const u64 part = asking.silences > 0 || asking.door != door || asking.source != source ? PagePace::min_part
                                                                                         : pace_.part();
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
