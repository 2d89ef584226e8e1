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

}  // namespace

GapFetcher::GapFetcher(const Context& context) : context_(context), hedged_bytes_(hedged_burst) {}

void GapFetcher::on_filled(const Batch& batch) {
  const Time now = context_.now();
  if (hedged_bytes_.allows(now + hedged_burst))
    hedged_bytes_.spend(now, Duration(batch.bytes() / hedged_bytes_per_microsecond));
}

Time GapFetcher::poll(Lane& lane) {
  Time wake = never;
  for (auto& [name, gap] : lane.gaps()) {
    if (const SeatSet sources = choose_sources(gap); sources.any()) {
      const auto& [id, digest] = name;
      const Tip tip{lane.executed().lane, id.run, id.number, digest};
      context_.send(sources, FetchBatches{context_.terms.epoch, lane.vouched_below(id), tip});
      gap.asked |= sources;
      const bool is_quick = ++gap.times_asked < quick_rounds * context_.cluster.seats();
      gap.ask_at = context_.now() + (is_quick ? min_retry : beat) + 2 * context_.gauge.delay();
    }
    wake = std::min(wake, gap.ask_at);
  }
  return wake;
}

// In the end every seat is asked: a writer can stop those who hold a batch from listing it, by opening
// another run.
SeatSet GapFetcher::choose_sources(Lane::Gap& gap) {
  const Time now = context_.now();
  const Seat seats = context_.cluster.seats();
  const bool is_due = gap.ask_at <= now;
  // A holder that is named while a request is out is asked at once.
  const bool hedges = (is_due || gap.asked.any()) && hedged_bytes_.allows(now);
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
