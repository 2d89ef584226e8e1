#include "index/event_index.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

namespace keelhold {
namespace {

// Raise it with any change to what is stored, or to what an event's keys are. Old files are then made anew.
constexpr u32 layout = 2;

// A run's records are its blocks, the earliest time in each, and then its buckets.
constexpr u64 times_slot = EventIndex::run_blocks;
constexpr u64 first_bucket_slot = times_slot + 1;
constexpr u64 buckets = 1024;
constexpr u64 run_slots = first_bucket_slot + buckets;
// A page of hits asks for all their ends and returns at once, so these share few buckets.
constexpr u64 buckets_of_links = 8;
// An account with fewer payments in a run is added up from its blocks.
constexpr u64 min_totalled_payments = 8;

struct AccountTotal {
  AccountId account = 0;
  Turnover turnover;
};

struct Bucket {
  std::vector<u32> postings;  // in rising order: 24 bits of a key's hash, then a block that has the key
  std::vector<AccountTotal> totals;
};

struct KeyPlace {
  u64 bucket = 0;
  u32 posting = 0;  // for block 0

  auto operator<=>(const KeyPlace&) const = default;
};

static_assert(EventIndex::run_blocks == 256, "a posting has one byte for its block");

// With the finalizer of SplitMix64.
KeyPlace place_of(IndexField field, u64 value) {
  u64 hash = value + (static_cast<u64>(field) + 1) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  hash ^= hash >> 31;
  const bool is_link = field == IndexField::ended_hold || field == IndexField::original;
  return {hash % (is_link ? buckets_of_links : buckets), static_cast<u32>(hash >> 40) << 8};
}

RecordFile::Number number_of(u64 run, u64 slot) {
  return static_cast<RecordFile::Number>(1 + run * run_slots + slot);
}

template <class Record>
Expected<Record> read_record(RecordFile& file, u64 run, u64 slot) {
  return file.read(number_of(run, slot)).and_then([](const Bytes& bytes) { return decode<Record>(bytes); });
}

EventRange part_of(u64 number, u64 length) {
  return {number * length, (number + 1) * length};
}

// Gathers what is stored beside a run's blocks.
class RunDigest {
 public:
  void add(std::span<const IndexedEvent> block) {
    const auto number = static_cast<u32>(earliest_.size());
    earliest_.push_back(std::ranges::min(block, {}, &IndexedEvent::time).time);
    for (const IndexedEvent& event : block) {
      for (const auto& [field, value] : event.keys()) {
        const KeyPlace place = place_of(field, value);
        std::vector<u32>& postings = buckets_[place.bucket].postings;
        if (postings.empty() || postings.back() != place.posting + number)
          postings.push_back(place.posting + number);
      }
      for (const auto& account : {event.debit, event.credit}) {
        if (account && event.moves_money) totals_[*account].add(event, *account);
      }
    }
  }

  void write(u64 run, std::vector<RecordFile::Record>& records) {
    records.emplace_back(number_of(run, times_slot), encode(earliest_));
    for (const auto& [account, turnover] : totals_) {
      if (turnover.credits + turnover.debits >= min_totalled_payments)
        buckets_[place_of(IndexField::account, account).bucket].totals.push_back({account, turnover});
    }
    for (u64 slot = first_bucket_slot; Bucket & bucket : buckets_) {
      std::ranges::sort(bucket.postings);
      bucket.postings.erase(std::ranges::unique(bucket.postings).begin(), bucket.postings.end());
      records.emplace_back(number_of(run, slot++), encode(bucket));
    }
  }

 private:
  std::vector<Time> earliest_;
  std::vector<Bucket> buckets_{buckets};
  boost::unordered_flat_map<AccountId, Turnover> totals_;
};

}  // namespace

void Turnover::add(const IndexedEvent& event, AccountId account) {
  if (!event.moves_money) return;
  if (event.credit == account) add({.credits = 1, .credited = {event.amount}});
  if (event.debit == account) add({.debits = 1, .debited = {event.amount}});
}

void Turnover::add(const Turnover& other) {
  credits += other.credits;
  credited += other.credited.value();
  debits += other.debits;
  debited += other.debited.value();
}

Expected<EventIndex> EventIndex::open(const std::filesystem::path& path, const Digest& feed) {
  auto file = RecordFile::open(path, sha256({feed, encode(layout)}));
  KEELHOLD_TRY(file);
  EventIndex index;
  index.file_ = std::move(*file);
  KEELHOLD_TRY(index.file_->last().and_then([&](RecordFile::Number last) { return index.load(last); }));
  return index;
}

// A run's last block is written with the rest of its records.
Expected<> EventIndex::load(RecordFile::Number last) {
  if (last == 0) return {};
  const u64 slot = static_cast<u64>(last - 1) % run_slots;
  const bool is_sealed = slot + 1 >= run_blocks;
  sealed_runs_ = static_cast<u64>(last - 1) / run_slots + (is_sealed ? 1 : 0);
  saved_ = is_sealed ? 0 : slot + 1;
  const u64 first = sealed_runs_ * run_blocks;
  for (u64 number = is_sealed ? first - 1 : first; number < first + saved_; ++number) {
    auto stored = stored_block(number);
    KEELHOLD_TRY(stored);
    newest_ = std::move(*stored);
    if (!is_sealed) open_run_.push_back(newest_);
  }
  return {};
}

Expected<> EventIndex::append(std::span<const IndexedEvent> events,
                              const std::function<FeedCursor(std::size_t)>& cursor_after) {
  for (std::size_t next = 0; next < events.size();) {
    Block grown{.open_holds = open_holds()};
    grown.events.reserve(block_events);
    if (size() % block_events != 0) {
      grown.events = newest_->events;
      open_run_.pop_back();
    }
    for (; next < events.size() && grown.events.size() < block_events; ++next) {
      const IndexedEvent& event = grown.events.emplace_back(events[next]);
      if (event.places_hold()) ++grown.open_holds;
      if (event.ends_hold()) --grown.open_holds;
    }
    grown.end = cursor_after(next - 1);
    newest_ = open_run_.emplace_back(std::make_shared<Block>(std::move(grown)));
    if (size() % run_events == 0) KEELHOLD_TRY(seal());
  }
  return {};
}

std::vector<RecordFile::Record> EventIndex::unsaved_blocks() const {
  std::vector<RecordFile::Record> records;
  for (u64 slot = saved_; slot < open_run_.size() && open_run_[slot]->events.size() == block_events; ++slot)
    records.emplace_back(number_of(sealed_runs_, slot), encode(*open_run_[slot]));
  return records;
}

Expected<> EventIndex::save() {
  std::vector<RecordFile::Record> records = unsaved_blocks();
  const std::size_t count = records.size();
  if (count > 0) KEELHOLD_TRY(file_->write(std::move(records)));
  saved_ += count;
  return {};
}

Expected<> EventIndex::seal() {
  std::vector<RecordFile::Record> records = unsaved_blocks();
  RunDigest digest;
  for (const SharedBlock& whole : open_run_) digest.add(whole->events);
  digest.write(sealed_runs_, records);
  KEELHOLD_TRY(file_->write(std::move(records)));
  ++sealed_runs_;
  open_run_.clear();
  saved_ = 0;
  return {};
}

Expected<EventIndex::SharedBlock> EventIndex::block(u64 number) const {
  if (number / run_blocks == sealed_runs_) return open_run_.at(number % run_blocks);
  return stored_block(number);
}

Expected<EventIndex::SharedBlock> EventIndex::stored_block(u64 number) const {
  auto stored = read_record<Block>(*file_, number / run_blocks, number % run_blocks);
  KEELHOLD_TRY(stored);
  if (stored->events.size() != block_events || stored->end.sequence != (number + 1) * block_events)
    return failure("block {} of the index is malformed", number);
  return std::make_shared<const Block>(std::move(*stored));
}

Expected<EventIndex::Blocks> EventIndex::candidates(u64 run, std::span<const IndexTerm> terms) const {
  Blocks with_all = Blocks().set();
  for (const IndexTerm& term : terms) {
    std::vector<KeyPlace> places;
    places.reserve(term.values.size());
    for (const u64 value : term.values) places.push_back(place_of(term.field, value));
    std::ranges::sort(places);
    Blocks with_any;
    for (auto place = places.begin(); place != places.end();) {
      const auto bucket = read_record<Bucket>(*file_, run, first_bucket_slot + place->bucket);
      KEELHOLD_TRY(bucket);
      for (const u64 number = place->bucket; place != places.end() && place->bucket == number; ++place) {
        const auto first = std::ranges::lower_bound(bucket->postings, place->posting);
        for (auto one = first; one != bucket->postings.end() && *one - place->posting < run_blocks; ++one)
          with_any.set(*one - place->posting);
      }
    }
    with_all &= with_any;
    if (with_all.none()) break;
  }
  return with_all;
}

Expected<EventIndex::Blocks> EventIndex::dated_before(u64 run, Time time) const {
  const auto earliest = read_record<std::vector<Time>>(*file_, run, times_slot);
  KEELHOLD_TRY(earliest);
  Blocks blocks;
  for (std::size_t slot = 0; slot < std::min<u64>(earliest->size(), run_blocks); ++slot)
    blocks[slot] = (*earliest)[slot] < time;
  return blocks;
}

// `select` says which of a sealed run's blocks to read.
Expected<EventRange> EventIndex::walk(EventRange range, const Select& select, Order order, const Visit& visit,
                                      u64 max_blocks) const {
  range = range.within({0, size()});
  const bool is_forward = order == Order::oldest_first;
  const auto next = [&] { return is_forward ? range.after : range.last - 1; };
  const auto pass = [&](const EventRange& part) {
    range = range.within(is_forward ? EventRange{part.last, range.last} : EventRange{0, part.after});
  };
  while (!range.is_empty()) {
    const u64 run = next() / run_events;
    const auto selected = run < sealed_runs_ ? select(run) : Blocks().set();
    KEELHOLD_TRY(selected);
    while (!range.is_empty() && next() / run_events == run) {
      const u64 number = next() / block_events;
      if (!selected->test(number % run_blocks)) {
        pass(part_of(number, block_events));
        continue;
      }
      if (max_blocks-- == 0) return range;
      const auto read = block(number);
      KEELHOLD_TRY(read);
      for (; !range.is_empty() && next() / block_events == number; pass(part_of(next(), 1))) {
        if (!visit(next() + 1, (*read)->events[next() % block_events])) return range;
      }
    }
  }
  return range;
}

Expected<EventRange> EventIndex::scan(EventRange range, std::span<const IndexTerm> terms, Order order,
                                      const Visit& visit, u64 max_blocks) const {
  const auto if_met = [&](SequenceNumber sequence, const IndexedEvent& event) {
    return !meets_all(event, terms) || visit(sequence, event);
  };
  return walk(range, [&](u64 run) { return candidates(run, terms); }, order, if_met, max_blocks);
}

Expected<IndexedEvent> EventIndex::at(SequenceNumber sequence) const {
  KEELHOLD_ASSERT(sequence >= 1 && sequence <= size());
  return block((sequence - 1) / block_events).map([&](const SharedBlock& read) {
    return read->events[(sequence - 1) % block_events];
  });
}

Expected<SequenceNumber> EventIndex::last_before(Time time, SequenceNumber count) const {
  const auto is_later = [&](SequenceNumber /*sequence*/, const IndexedEvent& event) {
    return event.time >= time;
  };
  return walk(
             {0, count}, [&](u64 run) { return dated_before(run, time); }, Order::newest_first, is_later,
             ~u64{0})
      .map([](const EventRange& rest) { return rest.last; });
}

Expected<Turnover> EventIndex::turnover(AccountId account, EventRange range) const {
  KEELHOLD_ASSERT(range.last <= size());
  const std::array terms{IndexTerm{IndexField::account, {account}}};
  const u64 slot = first_bucket_slot + place_of(IndexField::account, account).bucket;
  Turnover sum;
  const auto unless_totalled = [&](u64 run) -> Expected<Blocks> {
    const EventRange whole = part_of(run, run_events);
    if (whole.after < range.after || whole.last > range.last) return candidates(run, terms);
    const auto bucket = read_record<Bucket>(*file_, run, slot);
    KEELHOLD_TRY(bucket);
    const auto total = std::ranges::find(bucket->totals, account, &AccountTotal::account);
    if (total == bucket->totals.end()) return candidates(run, terms);
    sum.add(total->turnover);
    return Blocks();
  };
  const auto add = [&](SequenceNumber /*sequence*/, const IndexedEvent& event) {
    sum.add(event, account);
    return true;
  };
  KEELHOLD_TRY(walk(range, unless_totalled, Order::oldest_first, add, ~u64{0}));
  return sum;
}

}  // namespace keelhold
