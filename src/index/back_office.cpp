#include "index/back_office.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "client/text_forms.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::size_t cursor_tag_bytes = 8;

// The number of the event that closed it, or 0.
Expected<SequenceNumber> closing_of(const EventIndex& index, WindowNumber window, SequenceNumber count) {
  const std::array terms{IndexTerm{IndexField::closed_window, {window}}};
  return index.scan({0, count}, terms, EventIndex::Order::newest_first, [](auto&&...) { return false; })
      .map([](const EventRange& rest) { return rest.last; });
}

OrProblem<PeriodEvents> events_of_window(const Inquiry& inquiry, WindowNumber window, const Moment& moment) {
  const EventIndex& index = inquiry.index;
  const auto closing = closing_of(index, window, index.size());
  KEELHOLD_TRY_READ(closing);
  if (window > inquiry.member.window || (window < inquiry.member.window && *closing == 0)) {
    return problem(problems::not_found, fmt::format("This member has no window {}. The open one is {}.",
                                                    window, inquiry.member.window));
  }
  PeriodEvents events{.range = {0, moment.sequence}, .to = moment.time};
  if (events.range.has(*closing)) {
    const auto last = index.at(*closing);
    KEELHOLD_TRY_READ(last);
    events = {.range = {0, *closing}, .to = last->time, .is_final = true};
  }
  const auto before = closing_of(index, window - 1, events.range.last);
  KEELHOLD_TRY_READ(before);
  events.range.after = *before;
  return events;
}

OrProblem<PeriodEvents> events_between(const Inquiry& inquiry, const Period& period, const Moment& moment) {
  const bool has_ended = period.to && *period.to <= moment.time;
  const auto last = has_ended ? inquiry.last_before(*period.to, moment) : moment.sequence;
  KEELHOLD_TRY_READ(last);
  const auto after = period.from ? inquiry.last_before(*period.from, moment) : 0;
  KEELHOLD_TRY_READ(after);
  if (!has_ended) {
    // The next period may begin at `to`, so this one's events must all be dated before it.
    const auto newest = *last > 0 ? inquiry.index.at(*last) : IndexedEvent();
    KEELHOLD_TRY_READ(newest);
    return PeriodEvents{.range = {*after, *last}, .to = std::max(moment.time, newest->time + 1us)};
  }
  // While the ledger's clock is ahead, `set-time` can bring the period back, and this clock may be fast too.
  const Time now = inquiry.reader.runtime().now();
  const Duration margin = moment.time > now ? 2 * limits::clock_skew : Duration{};
  return PeriodEvents{.range = {*after, *last}, .to = *period.to, .is_final = *period.to <= now - margin};
}

}  // namespace

OrProblem<PeriodEvents> Inquiry::events_of(const Period& period, const Moment& moment) const {
  auto events =
      period.window ? events_of_window(*this, *period.window, moment) : events_between(*this, period, moment);
  KEELHOLD_TRY_READ(events);
  events->from = period.from.value_or(events->to);
  if (!period.from && events->range.last > 0) {
    const auto first = index.at(std::max<SequenceNumber>(events->range.after, 1));
    KEELHOLD_TRY_READ(first);
    events->from = first->time;
  }
  events->from = std::min(events->from, events->to);
  return events;
}

OrProblem<SequenceNumber> Inquiry::last_before(Time time, const Moment& moment) const {
  if (feed_began && time < *feed_began) {
    return problem(
        problems::bad_parameter,
        fmt::format("{} is before the feed, which began with the upgrade at {}. Give a later time, or "
                    "read the account's statement with no period.",
                    format_time(time), format_time(*feed_began)));
  }
  const auto last = index.last_before(time, moment.sequence);
  KEELHOLD_TRY_READ(last);
  return *last;
}

OrProblem<std::vector<PageEntry>> Inquiry::prove(std::span<const IndexedEvent> events) const {
  auto proved = reader.await_each<PageEntry>(
      events.size(),
      [&, until = deadline()](Gateway& gateway, Payments& /*payments*/, std::size_t place, auto done) {
        gateway.entry_at(events[place].position, until, std::move(done));
      });
  const auto differs = tl::unexpected(damaged_index("the index has an event that the ledger has not"));
  if (!proved && proved.error().type.name == problems::not_found.name) return differs;
  for (std::size_t place = 0; proved && place < events.size(); ++place) {
    const auto& [proved_at, view] = (*proved)[place];
    const auto entry = decode_view(view);
    if (!entry || !events[place].describes(member.member, proved_at, *entry)) return differs;
  }
  return proved;
}

std::string Inquiry::cursor_of(std::span<const u64> numbers, ByteView question) const {
  const std::string text = fmt::to_string(fmt::join(numbers, "-"));
  const Digest tag = sha256({cluster.id(), encode(member.member), encode(text), question});
  return fmt::format("{}-{}", text, to_hex(ByteView(tag).first(cursor_tag_bytes)));
}

OrProblem<std::vector<u64>> Inquiry::numbers_in(std::string_view cursor, std::size_t count,
                                                ByteView question) const {
  std::vector<u64> numbers;
  for (const auto part : std::views::split(cursor, '-'))
    numbers.push_back(parse_whole_number({part.begin(), part.end()}).value_or(0));
  numbers.resize(count);
  if (cursor == cursor_of(numbers, question)) return numbers;
  return problem(problems::bad_parameter, "Give as `cursor` the `next_cursor` of the same question.");
}

Expected<std::unique_ptr<BackOffice>> BackOffice::open(const LocalGateways& local, GatewayId id,
                                                       const SigningKey& key,
                                                       const std::filesystem::path& directory) {
  if (const auto made = IndexKeeper::make_directory(directory); !made)
    return failure("--index: {}", made.error().message);
  return std::unique_ptr<BackOffice>(new BackOffice(local, id, key, directory));
}

OrProblem<Inquiry> BackOffice::begin(std::optional<AccountId> account, const Patience& patience) {
  std::vector<LedgerRead> reads{ReadMember{}, ReadBook{reader_.id()}};
  if (account) reads.emplace_back(ReadBalance{*account});
  const auto readings = reader_.read(reads, patience.from(reader_.runtime().now()));
  KEELHOLD_TRY_READ(readings);
  const auto& member = std::get<MemberReading>(readings->reads.at(0));
  // A trial's invented history is of format 1 too.
  const Time upgraded = std::max(std::get<BookReading>(readings->reads.at(1)).format1_ended,
                                 cluster_.genesis().invented.value_or(HistoryPlan()).ends);
  if (const auto* declined = std::get_if<DeclinedRead>(&readings->reads.back()))
    return tl::unexpected(problem_of_account(account.value_or(0), declined->verdict));
  auto index = keeper_.reach(member, patience);
  KEELHOLD_TRY_READ(index);
  Inquiry inquiry{reader_,           cluster_, patience,
                  std::move(*index), member,   {member.sequence, readings->attested->header.time}};
  if (upgraded != Time{}) inquiry.feed_began = std::chrono::floor<std::chrono::seconds>(upgraded) + 1s;
  if (account) inquiry.balance = std::get<BalanceReading>(readings->reads.back()).balance;
  return inquiry;
}

}  // namespace keelhold
