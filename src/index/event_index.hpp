#pragma once

// The index of a member's feed. docs/internals/index.md has its layout, and the reasons.

#include <bitset>

#include "index/indexed_event.hpp"
#include "index/record_file.hpp"
#include "protocol/feed.hpp"

namespace keelhold {

// The events after the number `after`, up to and with `last`.
struct EventRange {
  SequenceNumber after = 0;
  SequenceNumber last = 0;

  bool is_empty() const { return last <= after; }
  bool has(SequenceNumber sequence) const { return sequence > after && sequence <= last; }
  EventRange within(const EventRange& other) const {
    return {std::max(after, other.after), std::min(last, other.last)};
  }
};

// What moved in one account.
struct Turnover {
  u64 credits = 0;
  Sum credited;
  u64 debits = 0;
  Sum debited;

  bool operator==(const Turnover&) const = default;

  void add(const IndexedEvent& event, AccountId account);
  void add(const Turnover& other);
  __int128 net() const { return credited.value() - debited.value(); }
};

// A feed's first size() events. A copy is cheap, does not see what is appended to the original, and may be
// used on another thread. Errors are those of RecordFile.
class EventIndex {
 public:
  static constexpr u64 block_events = 256;
  static constexpr u64 run_blocks = 256;
  static constexpr u64 run_events = block_events * run_blocks;

  enum class Order : u8 { oldest_first, newest_first };
  // False leaves that event in the rest of the range, and ends the scan.
  using Visit = std::function<bool(SequenceNumber, const IndexedEvent&)>;

  // `feed` says whose it is, and in which cluster.
  static Expected<EventIndex> open(const std::filesystem::path& path, const Digest& feed);

  SequenceNumber size() const { return cursor().sequence; }
  const FeedCursor& cursor() const { return newest_->end; }
  u64 open_holds() const { return newest_->open_holds; }
  RecordFile& file() const { return *file_; }

  // `cursor_after` takes a place in `events`. After a failure this copy is of no use.
  Expected<> append(std::span<const IndexedEvent> events,
                    const std::function<FeedCursor(std::size_t)>& cursor_after);
  // Keeps all whole blocks for the next open().
  Expected<> save();

  // Visits each event that meets all the terms. Returns what is left of the range, which is something only if
  // `visit` or `max_blocks` ended it.
  Expected<EventRange> scan(EventRange range, std::span<const IndexTerm> terms, Order order,
                            const Visit& visit, u64 max_blocks = ~u64{0}) const;
  // The number is from 1 to size().
  Expected<IndexedEvent> at(SequenceNumber sequence) const;
  // The last of the first `count` events that is dated before `time`, or 0. Operators can set the time back,
  // so earlier events may have any date.
  Expected<SequenceNumber> last_before(Time time, SequenceNumber count) const;
  Expected<Turnover> turnover(AccountId account, EventRange range) const;

 private:
  struct Block {
    FeedCursor end;
    u64 open_holds = 0;  // at its end
    std::vector<IndexedEvent> events;
  };
  using SharedBlock = std::shared_ptr<const Block>;
  using Blocks = std::bitset<run_blocks>;

  Expected<> load(RecordFile::Number last);
  std::vector<RecordFile::Record> unsaved_blocks() const;
  Expected<> seal();
  Expected<SharedBlock> block(u64 number) const;
  Expected<SharedBlock> stored_block(u64 number) const;
  Expected<Blocks> candidates(u64 run, std::span<const IndexTerm> terms) const;
  Expected<Blocks> dated_before(u64 run, Time time) const;
  using Select = std::function<Expected<Blocks>(u64 run)>;
  Expected<EventRange> walk(EventRange range, const Select& select, Order order, const Visit& visit,
                            u64 max_blocks) const;

  std::shared_ptr<RecordFile> file_;
  u64 sealed_runs_ = 0;
  std::vector<SharedBlock> open_run_;  // only the last may be short
  std::size_t saved_ = 0;              // of those
  SharedBlock newest_ = std::make_shared<Block>();
};

}  // namespace keelhold
