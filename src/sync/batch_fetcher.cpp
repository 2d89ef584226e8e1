#include "sync/batch_fetcher.hpp"

namespace keelhold {
namespace {

constexpr u64 window_bytes = limits::replies_ahead * limits::contents_reply_bytes;
constexpr Duration least_retry = 10ms;
constexpr Duration most_reply_time = 3s;
constexpr Duration failed_source_rests = 3s;
// So that a seat which has long been slow is not passed over for as long.
constexpr Duration most_wasted = 1s;
constexpr u64 blocks_in_mean = 16;

u64 bytes_of(const std::vector<SharedBatch>& batches) {
  u64 bytes = 0;
  for (const SharedBatch& batch : batches) bytes += batch->bytes();
  return bytes;
}

}  // namespace

void BatchFetcher::on_contents(PeerId from, const Contents& contents) {
  const auto request = std::ranges::find_if(requests_, [&](const Request& one) {
    return one.link == from && one.asked.slot == contents.slot && !one.answered_after;
  });
  if (request == requests_.end()) return;
  for (const SharedBatch& batch : contents.batches) {
    if (request->bytes >= request->asked.length) break;
    request->bytes += batch->bytes();
    request->batches.try_emplace(batch->digest(), batch);
  }
  if (!contents.ends_reply) return;
  Source& source = sources_[request->seat];
  source.last_reply_time = process_.now() - request->sent;
  if (request->asked.offset == 0 || request->bytes > 0)
    source.had_nothing = request->bytes == 0 && executed_ < request->asked.first;
  // One whole reply is kept for a range, however many seats were late with it.
  const auto is_rival = [&](const Request& other) {
    return other.answered_after && other.range.begin <= request->range.begin &&
           request->range.end <= other.range.end;
  };
  if (request->is_late && std::ranges::any_of(requests_, is_rival)) {
    keep_held();
    requests_.erase(request);
  } else {
    request->answered_after = source.last_reply_time;
  }
}

SharedBatch BatchFetcher::find(const Tip& tip) const {
  if (const auto found = kept_.find(tip.digest); found != kept_.end()) return found->second;
  for (const Request& request : requests_) {
    if (const auto found = request.batches.find(tip.digest); found != request.batches.end())
      return found->second;
  }
  return nullptr;
}

void BatchFetcher::on_missing(std::vector<SharedBatch> held, bool leads) {
  leads_ = leads;
  held_ = std::move(held);
  held_bytes_ = bytes_of(held_);
  missing_since_ = std::min(missing_since_, process_.now());
  for (Request& request : requests_) request.has_been_searched = request.answered_after.has_value();
}

void BatchFetcher::on_found(const std::vector<SharedBatch>& batches) {
  missing_since_ = never;
  held_ = batches;
  held_bytes_ = bytes_of(held_);
  // The same object, and not an equal one from the lanes.
  const auto was_fetched = [&](const SharedBatch& batch) { return find(batch->tip()) == batch; };
  if (is_fetching_ && std::ranges::any_of(batches, was_fetched)) needed_at_ = front();
}

void BatchFetcher::on_executed(Height height) {
  if (height == executed_ + 1) {
    const u64 bytes = std::max<u64>(held_bytes_, limits::least_block_bytes);
    position_ += bytes;
    mean_block_bytes_ = (mean_block_bytes_ * (blocks_in_mean - 1) + bytes) / blocks_in_mean;
  } else {
    // A checkpoint was installed. All that has been asked for lies before it.
    position_ = front() + 2 * window_bytes;
    forget_empty_replies();
  }
  executed_ = height;
  missing_since_ = never;
  held_.clear();
  held_bytes_ = 0;
  kept_.clear();
}

bool BatchFetcher::is_turned_away() const {
  const auto empty = std::ranges::count_if(sources_, &Source::had_nothing);
  return static_cast<std::size_t>(empty) >= process_.cluster.weak_quorum();
}

bool BatchFetcher::is_owed_the_front() const {
  return std::ranges::any_of(peers_.all(), [&](const auto& entry) {
    const ReplicaPeers::Peer& peer = entry.second;
    return peer.executed > executed_ && sources_[peer.lease.terms.seat].lacked != front();
  });
}

bool BatchFetcher::is_resting(const Source& source) const {
  return process_.now() <= source.failed_at + failed_source_rests;
}

void BatchFetcher::rest(Seat seat, Duration wasted) {
  Source& source = sources_[seat];
  source.wasted = std::min(wasted + (is_resting(source) ? source.wasted : Duration{}), most_wasted);
  source.failed_at = process_.now();
}

void BatchFetcher::keep_held() {
  for (const SharedBatch& batch : held_) kept_.try_emplace(batch->digest(), batch);
}

void BatchFetcher::forget_empty_replies() {
  for (Source& source : sources_) source.had_nothing = false;
}

Time BatchFetcher::poll(Height peers_executed, Height decided_through) {
  if (peers_executed <= executed_) {
    reply_time_ = limits::least_reply_time;
    forget_empty_replies();
  }
  notice_late_replies();
  notice_short_reply();
  drop_passed_ranges();
  Time wake = ask_for_front(peers_executed);
  hedge_front(peers_executed);
  ask_ahead(peers_executed, decided_through);
  for (const Request& request : requests_) {
    if (!request.answered_after && !request.is_late) wake = std::min(wake, request.due);
  }
  return wake;
}

// Under a fixed limit, sources that are all slow would be asked again and again. No answer raises the limit,
// or a faulty source could stretch it.
void BatchFetcher::notice_late_replies() {
  for (Request& request : requests_) {
    if (request.answered_after || request.is_late || process_.now() < request.due) continue;
    request.is_late = true;
    rest(request.seat, request.due - request.sent);
    sources_[request.seat].last_reply_time = request.due - request.sent;
    if (request.range.contains(front())) reply_time_ = std::min(2 * reply_time_, most_reply_time);
  }
}

// Near the head, an honest source may not have had the block yet.
void BatchFetcher::notice_short_reply() {
  if (missing_since_ == never) return;
  const auto is_short = [&](const Request& one) {
    return one.has_been_searched && one.range.contains(front());
  };
  for (auto found = std::ranges::find_if(requests_, is_short); found != requests_.end();
       found = std::ranges::find_if(requests_, is_short)) {
    const Seat seat = found->seat;
    if (found->asked.offset == 0 && found->range.begin == front()) {
      rest(seat, std::max<Duration>(*found->answered_after, limits::least_reply_time));
      sources_[seat].lacked = front();
      missing_since_ = process_.now();
      retry_at_ = process_.now() + least_retry;
    } else if (executed_ + limits::pipeline_depth < found->peers_executed) {
      rest(seat, *found->answered_after);
    }
    // Its later replies are probably no better, and each would cost another round trip.
    keep_held();
    std::erase_if(requests_, [&](const Request& one) { return one.seat == seat && one.answered_after; });
  }
}

void BatchFetcher::drop_passed_ranges() {
  for (auto request = requests_.begin(); request != requests_.end();) {
    const bool is_over = request->answered_after || request->sent + most_reply_time < process_.now();
    if (request->range.end > front() || !is_over) {
      ++request;
      continue;
    }
    if (request->answered_after)
      reply_time_ = std::clamp<Duration>(2 * *request->answered_after, limits::least_reply_time, reply_time_);
    if (missing_since_ != never) keep_held();
    request = requests_.erase(request);
  }
}

// The first range from there on that no seat has sent, or is expected to.
BatchFetcher::Range BatchFetcher::first_gap(u64 from) const {
  const auto counts = [](const Request& one) { return one.answered_after || !one.is_late; };
  while (true) {
    const auto covering = std::ranges::find_if(
        requests_, [&](const Request& one) { return counts(one) && one.range.contains(from); });
    if (covering == requests_.end()) break;
    from = covering->range.end;
  }
  Range gap{from, from + limits::contents_reply_bytes};
  for (const Request& request : requests_) {
    if (counts(request) && request.range.begin > from) gap.end = std::min(gap.end, request.range.begin);
  }
  return gap;
}

// Near the head the lanes fetch single batches, which is quicker, so this gives them a moment first.
Time BatchFetcher::ask_for_front(Height peers_executed) {
  const Range gap = first_gap(front());
  if (missing_since_ == never || gap.begin != front()) return never;
  const Time now = process_.now();
  const bool is_far_behind = peers_executed > executed_ + limits::pipeline_depth;
  const Duration wait = is_far_behind ? Duration{} : least_retry + 3 * process_.gauge.delay();
  if (const Time due = std::max(missing_since_ + wait, retry_at_); now < due) return due;
  if (!ask(gap, peers_executed)) return now + least_retry;
  is_fetching_ = true;
  needed_at_ = front();
  return never;
}

SeatSet BatchFetcher::asked_for_front() const {
  SeatSet seats;
  for (const Request& request : requests_) {
    if (!request.is_late && request.range.contains(front())) seats.set(request.seat);
  }
  return seats;
}

void BatchFetcher::hedge_front(Height peers_executed) {
  if (!leads_ || missing_since_ == never || process_.now() < retry_at_ || asked_for_front().none()) return;
  while (asked_for_front().count() < process_.cluster.blocking_set()) {
    if (!ask({front(), front() + limits::contents_reply_bytes}, peers_executed)) return;
  }
}

// Only as far as the peers' blocks probably go, and only while the lanes do not bring the batches anyway.
void BatchFetcher::ask_ahead(Height peers_executed, Height decided_through) {
  if (front() > needed_at_ + limits::contents_reply_bytes) is_fetching_ = false;
  const Height last = std::min(peers_executed, decided_through);
  if (!is_fetching_ || last <= executed_) return;
  // A long block may go on for as much again.
  const u64 expected = (last.value - executed_.value - 1) * mean_block_bytes_ + held_bytes_;
  while (true) {
    const Range gap = first_gap(front());
    if (gap.begin == front() || gap.begin >= front() + std::min(expected, window_bytes)) return;
    if (!ask(gap, peers_executed)) return;
  }
}

bool BatchFetcher::ask(Range range, Height peers_executed) {
  const bool is_front = range.begin == front();
  const Height at_least = is_front ? Height{} : peers_executed - limits::pipeline_depth;
  const auto link = choose_source(std::max(at_least, executed_ + 1), is_front);
  if (!link) return false;
  const Seat seat = peers_.all().at(*link).lease.terms.seat;
  sources_[seat].last_link = *link;

  const auto user_of = [&](u8 slot) {
    return std::ranges::find_if(requests_, [&](const Request& one) {
      return one.seat == seat && one.asked.slot == slot && !one.answered_after;
    });
  };
  u8 slot = 0;
  while (slot < limits::replies_at_once && user_of(slot) != requests_.end()) ++slot;
  if (slot == limits::replies_at_once) {
    // The oldest request that is late is given up.
    const auto given_up = std::ranges::find_if(requests_, [&](const Request& one) {
      return one.seat == seat && one.is_late && !one.answered_after;
    });
    KEELHOLD_ASSERT(given_up != requests_.end());
    slot = given_up->asked.slot;
    keep_held();
    requests_.erase(given_up);
  }

  const FetchContents fetch{executed_ + 1, static_cast<u32>(held_.size()),
                            static_cast<u32>(range.begin - front()),
                            static_cast<u32>(range.end - range.begin), slot};
  const Time now = process_.now();
  requests_.push_back(
      {seat, *link, fetch, range, peers_executed, now, now + reply_time_ + 2 * process_.gauge.delay()});
  peers_.send(*link, fetch);
  return true;
}

// The least busy seat, and of those the quickest. If all rest, the one that has wasted least. Then in turn
// among that seat's links. Were links judged, a faulty seat would make a new one for each request.
std::optional<PeerId> BatchFetcher::choose_source(Height at_least, bool is_front) {
  const SeatSet asked = is_front ? asked_for_front() : SeatSet();
  std::optional<std::tuple<bool, Duration, Time, std::size_t, Duration, Seat, bool, PeerId>> best;
  for (const auto& [id, peer] : peers_.all()) {
    const Seat seat = peer.lease.terms.seat;
    const Source& source = sources_[seat];
    const auto awaited = static_cast<std::size_t>(std::ranges::count_if(requests_, [&](const Request& one) {
      return one.seat == seat && !one.answered_after && !one.is_late;
    }));
    const bool rests = is_resting(source);
    if (peer.executed < at_least || awaited >= limits::replies_at_once || (rests && !is_front) || asked[seat])
      continue;
    const std::tuple rank(rests, rests ? source.wasted : Duration{}, rests ? source.failed_at : Time{},
                          awaited, source.last_reply_time, seat, id <= source.last_link, id);
    if (!best || rank < *best) best = rank;
  }
  return best ? std::optional(std::get<7>(*best)) : std::nullopt;
}

}  // namespace keelhold
