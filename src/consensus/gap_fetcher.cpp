#include "consensus/gap_fetcher.hpp"

namespace keelhold {
namespace {

constexpr Duration min_retry = 5ms;
// A fifth of what a link between two of seven replicas carries.
constexpr std::size_t hedged_bytes_per_microsecond = 8;
constexpr Duration hedged_burst = 50ms;
// A batch that was listed and never prepared may be lost for good. After this many rounds of all seats, it is
// asked for only on the beat.
constexpr std::size_t quick_rounds = 4;
constexpr std::size_t max_doublings = 3;

}  // namespace

GapFetcher::GapFetcher(const Context& context) : context_(context), hedged_bytes_(hedged_burst) {}

void GapFetcher::on_filled(const Batch& batch) {
  const Time now = context_.now();
  if (hedged_bytes_.allows(now + hedged_burst))
    hedged_bytes_.spend(now, Duration(batch.bytes() / hedged_bytes_per_microsecond));
}

Time GapFetcher::poll(Lane& lane) {
  Time wake = never;
  if (!lane.gaps().empty()) had_gap_at_[lane.executed().lane.seat] = context_.now();
  for (auto& [name, gap] : lane.gaps()) {
    if (const SeatSet sources = choose_sources(gap); sources.any()) {
      const auto& [id, digest] = name;
      const Tip tip{lane.executed().lane, id.run, id.number, digest};
      context_.send(sources, FetchBatches{context_.terms.epoch, lane.vouched_below(id), tip});
      gap.asked |= sources;
      const bool is_quick = ++gap.times_asked < quick_rounds * context_.cluster.seats();
      // In an overload the reply is probably only late, and others would queue behind it.
      const std::size_t doublings = is_overloaded() ? std::min(gap.times_asked - 1, max_doublings) : 0;
      gap.ask_at = context_.now() + (is_quick ? min_retry : beat) + (2 << doublings) * context_.gauge.delay();
    }
    wake = std::min(wake, gap.ask_at);
  }
  return wake;
}

// Hostile writers leave gaps in the lanes of f seats at most. With more, it is this replica that is short of
// time.
bool GapFetcher::is_overloaded() const {
  const auto is_recent = [since = context_.now() - beat](Time time) { return time >= since; };
  return std::cmp_greater(std::ranges::count_if(had_gap_at_, is_recent), context_.cluster.f());
}

// In the end every seat is asked: a writer can stop those who hold a batch from listing it, by opening
// another run.
SeatSet GapFetcher::choose_sources(Lane::Gap& gap) {
  const Time now = context_.now();
  const Seat seats = context_.cluster.seats();
  const bool is_due = gap.ask_at <= now;
  // A holder that is named while a request is out is asked at once.
  const bool hedges = (is_due || gap.asked.any()) && hedged_bytes_.allows(now) && !is_overloaded();
  SeatSet sources;
  for (std::size_t step = 1, from = last_holder_; step <= seats; ++step) {
    const auto seat = static_cast<Seat>((from + step) % seats);
    if (seat == context_.seat() || !gap.holders[seat] || gap.asked[seat]) continue;
    const bool lacks_honest_holder =
        ((gap.asked & gap.holders) | sources).count() < context_.cluster.blocking_set();
    if (!(hedges && lacks_honest_holder) && !(is_due && sources.none())) break;
    sources.set(seat);
    last_holder_ = seat;
  }
  if (is_due && sources.none()) sources.set((context_.seat() + 1 + gap.times_asked % (seats - 1U)) % seats);
  return sources;
}

}  // namespace keelhold
