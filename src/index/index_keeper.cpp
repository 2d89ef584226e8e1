#include "index/index_keeper.hpp"

#include "base/files.hpp"
#include "os/private_files.hpp"

namespace keelhold {
namespace {

constexpr ProblemType index_damaged{problems::unavailable.status, problems::unavailable.name,
                                    "The index is being made anew"};
// Each save syncs the disk. What a crash loses is read again.
constexpr Duration save_interval = 1s;
constexpr Duration follow_wait = 20s;
constexpr Duration failure_pause = 1s;

}  // namespace

Problem damaged_index(std::string_view why) {
  return {index_damaged, fmt::format("Indexing begins again, since {}.", why)};
}

bool is_damaged_index(const Problem& problem) {
  return problem.type.title == index_damaged.title;
}

Problem as_problem(const Error& error) {
  if (!error.unreadable) return damaged_index(error.message);
  return {problems::unavailable, fmt::format("This gateway {}.", error.message)};
}

Expected<> IndexKeeper::make_directory(const std::filesystem::path& directory) {
  std::error_code making_it_tells;
  if (std::filesystem::is_directory(directory, making_it_tells)) return {};
  return make_private_directory(directory);
}

IndexKeeper::IndexKeeper(ReadingThread& reader, const LocalGateways& local, std::filesystem::path directory)
    : reader_(reader),
      runtime_(reader.runtime()),
      cluster_(local.cluster().id()),
      directory_(std::move(directory)),
      envelope_keys_(runtime_, local.cluster().ledger_id(), local.envelope_keys(runtime_)),
      next_save_(runtime_.now() + save_interval) {}

IndexKeeper::~IndexKeeper() {
  if (const auto saved = kept_ ? kept_->index.save() : Expected<>(); !saved)
    runtime_.warn("its newest events will be read again, since {}", saved.error().message);
}

OrProblem<IndexKeeper::Kept> IndexKeeper::kept(MemberId member) {
  const std::scoped_lock lock(mutex_);
  if (kept_) return *kept_;
  if (const auto made = make_directory(directory_); !made)
    return problem(problems::unavailable, made.error().message);
  const std::filesystem::path path = directory_ / fmt::format("member-{}.sqlite", member);
  const Digest feed = sha256({cluster_, encode(member)});
  auto index = EventIndex::open(path, feed);
  if (!index && !is_unreadable(index)) {
    runtime_.warn("{}", as_problem(index.error()).detail);
    RecordFile::remove(path);
    index = EventIndex::open(path, feed);
  }
  KEELHOLD_TRY_READ(index);
  size_ = index->size();
  return kept_.emplace(Kept{std::move(*index)});
}

void IndexKeeper::discard(const EventIndex& index, const Problem& why) {
  const std::scoped_lock lock(mutex_);
  if (!kept_ || &kept_->index.file() != &index.file()) return;
  runtime_.warn("{}", why.detail);
  index.file().discard();
  kept_.reset();
  size_ = 0;
}

OrProblem<EventIndex> IndexKeeper::reach(const MemberReading& member, const Patience& patience) {
  for (bool has_discarded = false;;) {
    const auto now = kept(member.member);
    KEELHOLD_TRY_READ(now);
    const SequenceNumber size = now->index.size();
    if (now->is_checked && size >= member.sequence) return now->index;
    // A whole page makes the reader fetch the next ones meanwhile.
    const u64 limit =
        std::clamp<u64>(member.sequence - std::min(size, member.sequence), 1, PageQuery::max_entries);
    auto taken = runtime_.now() < patience.deadline
                     ? take_page(member.member, now->index, limit, Time{}, patience.from(runtime_.now()))
                     : problem(problems::unavailable, "It is taking in the rest.");
    if (taken || (is_damaged_index(taken.error()) && !std::exchange(has_discarded, true))) continue;
    taken.error().detail = fmt::format("The index has {} of the member's {} events. {}", size,
                                       member.sequence, taken.error().detail);
    return tl::unexpected(taken.error());
  }
}

OrProblem<> IndexKeeper::take_page(MemberId member, const EventIndex& from, u64 limit, Time wait_until,
                                   Time deadline) {
  const auto page = reader_.await<FeedEvents>([&](Gateway& gateway, Payments& /*payments*/, auto done) {
    gateway.events(from.cursor(), static_cast<u16>(limit), wait_until, deadline, std::move(done));
  });
  OrProblem<> taken =
      page.and_then([&](const FeedEvents& events) { return append(member, from, events.entries); });
  if (!taken && taken.error().type.name == problems::cursor_lost.name)
    taken = tl::unexpected(damaged_index("the index has an event that the feed has not"));
  if (!taken && is_damaged_index(taken.error())) discard(from, taken.error());
  return taken;
}

// Another thread may have appended some or all of the page since it was asked for.
OrProblem<> IndexKeeper::append(MemberId member, const EventIndex& from, std::span<const PageEntry> page) {
  const std::scoped_lock lock(mutex_);
  if (!kept_ || &kept_->index.file() != &from.file()) return {};
  EventIndex index = kept_->index;
  page = page.subspan(std::min<u64>(index.size() - from.size(), page.size()));
  std::vector<IndexedEvent> events;
  events.reserve(page.size());
  for (const auto& [position, view] : page) {
    const auto entry = decode_view(view);
    if (!entry) {
      return problem(problems::unavailable,
                     fmt::format("The entry at position {} takes a later release of the gateway.", position));
    }
    events.push_back(IndexedEvent::of(member, position, *entry));
    events.back().customers = IndexedEvent::customers_of(*entry, envelope_keys_);
  }
  KEELHOLD_TRY_READ(
      index.append(events, [&](std::size_t place) { return cursor_after(page[place], member); }));
  if (runtime_.now() >= next_save_) {
    KEELHOLD_TRY_READ(index.save());
    next_save_ = runtime_.now() + save_interval;
  }
  size_ = index.size();
  kept_ = {std::move(index), true};
  return {};
}

void IndexKeeper::follow(Duration timeout) {
  std::optional<MemberId> member;
  for (bool has_warned = false; !reader_.is_stopped();) {
    const auto followed = follow_once(member, timeout);
    if (!std::exchange(has_warned, !followed) && !followed && !reader_.is_stopped())
      runtime_.warn("the index stands at event {}: {}", size(), followed.error().detail);
    if (!followed) reader_.sleep(failure_pause);
  }
}

OrProblem<> IndexKeeper::follow_once(std::optional<MemberId>& member, Duration timeout) {
  if (!member) {
    const auto readings = reader_.read({ReadMember{}}, runtime_.now() + timeout);
    KEELHOLD_TRY_READ(readings);
    member = std::get<MemberReading>(readings->reads.front()).member;
  }
  const auto now = kept(*member);
  KEELHOLD_TRY_READ(now);
  const Time wait_until = runtime_.now() + follow_wait;
  return take_page(*member, now->index, PageQuery::max_entries, wait_until, wait_until + timeout);
}

}  // namespace keelhold
