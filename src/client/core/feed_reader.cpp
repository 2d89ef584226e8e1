#include "client/core/feed_reader.hpp"

namespace keelhold {
namespace {

// The longest that doors can hide an entry from a caller that waits.
constexpr Duration count_interval = 5s;
// Half of a gateway's queries in flight, which leaves room for retries and statements.
constexpr u64 pages_ahead = 8;
// About 16 MB, or 80 MB with the longest texts. Pages that callers wait for are kept beyond it.
constexpr u64 max_kept_entries = 65'536;
constexpr std::size_t max_kept_pages = 128;
constexpr Duration page_lifetime = 30s;
// Looking through the pages at every poll was most of what a live follower cost.
constexpr Duration sweep_interval = 1s;

}  // namespace

void FeedReader::read(const FeedCursor& after, u16 limit, Time wait_until, Time deadline,
                      OnRead<FeedEvents> done) {
  KEELHOLD_ASSERT(limit > 0 && limit <= PageQuery::max_entries);
  const bool waits = wait_until > runtime_.now();
  callers_.push_back({after, limit, waits, wait_until, deadline, counts_sent_ + 1, std::move(done)});
  needs_poll_ = true;
}

Time FeedReader::poll() {
  const Time now = runtime_.now();
  if (!std::exchange(needs_poll_, false) && now < wake_) return wake_;
  polled_ = now;
  has_listeners_ = false;
  WakeTime wake(now);
  std::vector<std::pair<OnRead<FeedEvents>, ReadReply<FeedEvents>>> replies;
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    auto reply = serve(*caller);
    if (!reply && now >= caller->deadline) reply = tl::unexpected(ReadError::unavailable);
    if (reply) {
      replies.emplace_back(std::move(caller->done), std::move(*reply));
      caller = callers_.erase(caller);
    } else {
      wake.offer(caller->wait_until);
      wake.offer(caller->deadline);
      ++caller;
    }
  }
  if (has_listeners_) {
    listen();
    if (now >= next_count_ && !is_counting()) count_wanted_ = counts_sent_ + 1;
    wake.offer(next_count_);
  }
  if (count_wanted_ > counts_sent_ && !is_counting()) count();
  forget_pages(wake);
  wake_ = wake.earliest();
  for (auto& [done, reply] : replies) done(std::move(reply));
  return wake_;
}

std::optional<ReadReply<FeedEvents>> FeedReader::serve(Caller& caller) {
  if (last_refused_ >= caller.needs_count) return tl::unexpected(ReadError::not_admitted);
  if (last_counted_ <= last_refused_ && !is_counted(caller)) return std::nullopt;
  if (!caller.is_checked) {
    const std::optional<bool> is_there = is_in_feed(caller);
    if (!is_there) return std::nullopt;
    if (!*is_there) return tl::unexpected(ReadError::cursor_lost);
    caller.is_checked = true;
  }
  if (!caller.last) caller.last = last_to_tell(caller);
  if (!caller.last) return std::nullopt;
  const SequenceNumber last = *caller.last;
  // An empty page hands the cursor back, so a bare number needs its tag first.
  if (last > 0 && last == caller.after.sequence && !caller.after.tag) {
    if (!fetch(last, last)) return std::nullopt;
    caller.after = collect({last - 1}, last).next;
  }
  const bool has_all = fetch(caller.after.sequence + 1, last);
  if (last - caller.after.sequence == caller.limit) {
    fetch(last + 1, std::min(length_, last + pages_ahead * caller.limit));
  }
  if (!has_all) return std::nullopt;
  return collect(caller.after, last);
}

// Nothing until that is known.
std::optional<bool> FeedReader::is_in_feed(const Caller& caller) {
  const SequenceNumber sequence = caller.after.sequence;
  if (sequence > length_) return is_counted(caller) ? std::optional(false) : std::nullopt;
  if (!caller.after.tag) return true;
  if (sequence == 0) return false;
  if (!fetch(sequence, sequence)) return std::nullopt;
  return collect({sequence - 1}, sequence).next == caller.after;
}

// Nothing while the caller must go on waiting.
std::optional<SequenceNumber> FeedReader::last_to_tell(Caller& caller) {
  const u64 available = length_ - caller.after.sequence;
  if (available >= caller.limit) return caller.after.sequence + caller.limit;
  if (caller.waits) {
    if (available > 0) return length_;
    if (polled_ < caller.wait_until) {
      has_listeners_ = true;
      return std::nullopt;
    }
    caller.waits = false;
    caller.needs_count = counts_sent_ + 1;
  }
  return is_counted(caller) ? std::optional(length_) : std::nullopt;
}

// If not, it asks for that.
bool FeedReader::is_counted(const Caller& caller) {
  count_wanted_ = std::max(count_wanted_, caller.needs_count);
  return last_counted_ >= caller.needs_count;
}

// Whether all these entries are here. It asks for those that are not on their way.
bool FeedReader::fetch(SequenceNumber first, SequenceNumber last) {
  bool has_all = true;
  while (first <= last) {
    const auto later = pages_.upper_bound(first);
    if (later == pages_.begin() || std::prev(later)->second.last < first) {
      const SequenceNumber gap_end = later == pages_.end() ? last : later->first - 1;
      fetch_page(first, std::min({last, gap_end, first + PageQuery::max_entries - 1}));
    }
    Page& page = std::prev(later)->second;
    page.used = polled_;
    has_all = has_all && !page.entries.empty();
    first = page.last + 1;
  }
  return has_all;
}

void FeedReader::fetch_page(SequenceNumber first, SequenceNumber last) {
  const u64 number = ++pages_asked_;
  pages_.emplace(first, Page{last, number});
  const auto is_wanted = [=, this] {
    const auto page = pages_.find(first);
    return page != pages_.end() && page->second.number == number;
  };
  const auto keep = [=, this](EntryPage& page) {
    if (is_wanted()) pages_.at(first).entries = std::move(page.entries);
    needs_poll_ = true;
  };
  link_.fetch({FeedAfter{first - 1}, static_cast<u16>(last - first + 1), false, keep, is_wanted});
}

FeedEvents FeedReader::collect(const FeedCursor& after, SequenceNumber last) const {
  FeedEvents events{.next = after};
  events.entries.reserve(last - after.sequence);
  for (SequenceNumber next = after.sequence + 1; next <= last;) {
    const auto& [first, page] = *std::prev(pages_.upper_bound(next));
    for (; next <= std::min(last, page.last); ++next) events.entries.push_back(page.entries[next - first]);
  }
  for (PageEntry& entry : events.entries) entry.position = link_.positions().number_of(entry.position);
  if (!events.entries.empty()) events.next = cursor_after(events.entries.back(), link_.member().value_or(0));
  return events;
}

void FeedReader::count() {
  const auto take = [this, number = ++counts_sent_](const ReadReply<Readings>& readings) {
    const auto* member = readings ? std::get_if<MemberReading>(&readings->reads.front()) : nullptr;
    (member != nullptr ? last_counted_ : last_refused_) = number;
    if (member != nullptr) length_ = std::max(length_, member->sequence);
    next_count_ = runtime_.now() + count_interval;
    needs_poll_ = true;
  };
  link_.read({ReadMember{}}, take, [] { return true; });
}

// Keeps one query waiting at the feed's end.
void FeedReader::listen() {
  if (std::exchange(listening_after_, length_) == length_) return;
  const auto is_wanted = [this, after = length_] {
    if (listening_after_ == after && !has_listeners_) listening_after_.reset();
    return listening_after_ == after;
  };
  const auto keep = [this, after = length_](EntryPage& page) {
    const SequenceNumber last = after + page.entries.size();
    // No page reaches beyond `length_`.
    if (after == length_) pages_.emplace(after + 1, Page{last, 0, runtime_.now(), std::move(page.entries)});
    length_ = std::max(length_, last);
    needs_poll_ = true;
  };
  link_.fetch({FeedAfter{length_}, PageQuery::max_entries, true, keep, is_wanted});
}

void FeedReader::forget_pages(WakeTime& wake) {
  if (polled_ >= next_sweep_ || pages_asked_ >= asked_at_sweep_ + pages_ahead) {
    next_sweep_ = polled_ + sweep_interval;
    asked_at_sweep_ = pages_asked_;
    std::vector<std::pair<Time, SequenceNumber>> by_use;
    by_use.reserve(pages_.size());
    for (const auto& [first, page] : pages_) by_use.emplace_back(page.used, first);
    std::ranges::sort(by_use, std::greater{});
    u64 entries = 0;
    for (std::size_t count = 0; const auto& [used, first] : by_use) {
      entries += pages_.at(first).last - first + 1;
      const bool is_crowded = ++count > max_kept_pages || entries > max_kept_entries;
      if ((is_crowded && used < polled_) || polled_ >= used + page_lifetime) pages_.erase(first);
    }
  }
  if (!pages_.empty()) wake.offer(next_sweep_);
}

}  // namespace keelhold
