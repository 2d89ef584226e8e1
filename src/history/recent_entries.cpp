#include "history/recent_entries.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

// About 20 MB each. At 120,000 transfers a second, they last for two seconds.
constexpr std::size_t segments_kept = 4;
// The longest texts make a segment of the default size 50 MB, and the largest 200 MB. The newest always
// stays.
constexpr std::size_t bytes_kept = 256 * mib;
constexpr u64 entries_per_step = 64;
constexpr u64 buckets_per_entry = 2;
// A number in each of two feeds.
constexpr u64 max_rows_of_a_kind = 2;

}  // namespace

void RecentEntries::on_state(const Journal& journal) {
  journal_ = &journal;
  sealed_.clear();
  indexes_.clear();
}

void RecentEntries::on_sealed(const SealedSegment& segment) {
  const bool is_usable = segment.tree != nullptr && !segment.offsets.empty();
  if (!is_usable || (!sealed_.empty() && segment.number != sealed_.back().number + 1)) sealed_.clear();
  if (is_usable) sealed_.push_back(segment);
  std::size_t bytes = 0;
  for (const SealedSegment& one : sealed_) bytes += one.entries->size();
  while (sealed_.size() > (bytes > bytes_kept ? 1 : segments_kept)) {
    bytes -= sealed_.front().entries->size();
    sealed_.pop_front();
  }
}

const SealedSegment* RecentEntries::sealed(SegmentNumber number) const {
  if (sealed_.empty() || number - sealed_.front().number >= sealed_.size()) return nullptr;
  return &sealed_[number - sealed_.front().number];
}

ByteView RecentEntries::entry(Position position) const {
  if (position >= journal_->tail_start()) return journal_->entry(position);
  const SealedSegment& segment = *sealed(position / segment_entries_);
  const u32* const offset = &segment.offsets[position % segment_entries_];
  return ByteView(*segment.entries).subspan(offset[0], offset[1] - offset[0]);
}

std::optional<FoundEntry> RecentEntries::at(Position position) const {
  const SealedSegment* segment = sealed(position / segment_entries_);
  const bool is_in_tail = position >= journal_->tail_start();
  if (position >= journal_->size() || (!is_in_tail && segment == nullptr)) return std::nullopt;
  const MerkleTree& tree = is_in_tail ? journal_->tail_tree() : *segment->tree;
  const ByteView bytes = entry(position);
  FoundEntry found{position, {bytes.begin(), bytes.end()}};
  found.path.reserve(std::bit_width(journal_->size()));
  for (u64 index = position % segment_entries_; (index ^ 1U) < tree.size() >> found.path.size(); index /= 2)
    found.path.push_back(tree.level(found.path.size())[index ^ 1U]);
  return found;
}

std::size_t RecentEntries::bucket(Stream stream, u64 number) const {
  const u64 owner = u64{stream.owner} << 1U | static_cast<u8>(stream.kind);
  const u64 mixed = (number + owner * std::rotl(salt_, 32)) * salt_;
  return ((mixed ^ (mixed >> 32U)) * salt_) >> (64 - std::countr_zero(buckets_per_entry * segment_entries_));
}

// The tail's index takes the memory of one that is dropped, since fresh pages cost as much as filling them.
void RecentEntries::follow_journal(Indexes& indexes) const {
  Index spare;
  for (auto one = indexes.begin(); one != indexes.end();) {
    if (one->first == journal_->sealed() || sealed(one->first) != nullptr) {
      ++one;
    } else {
      spare = std::move(indexes.extract(one++).mapped());
    }
  }
  const auto [tail, is_new] = indexes.try_emplace(journal_->sealed());
  if (!is_new) return;
  tail->second = {.newest = std::move(spare.newest), .rows = std::move(spare.rows)};
  tail->second.rows.clear();
}

bool RecentEntries::catch_up(Stream::Kind kind) {
  Indexes& indexes = indexes_[kind];
  follow_journal(indexes);
  u64 budget = entries_per_step;
  for (auto& [number, index] : indexes) {
    const Position start = number * segment_entries_;
    const u64 missing = std::min(segment_entries_, journal_->size() - start) - index.entries;
    if (missing > 0) take_in(index, kind, start + index.entries, std::min(missing, budget));
    if (missing > budget) return false;
    budget -= missing;
  }
  return true;
}

// Entries and buckets both miss the cache. Those misses overlap only in loops that do little else.
void RecentEntries::take_in(Index& index, Stream::Kind kind, Position first, u64 count) {
  if (index.entries == 0) {
    index.newest.assign(buckets_per_entry * segment_entries_, none);
    index.rows.reserve(max_rows_of_a_kind * segment_entries_);
  }
  for (u64 taken = 0; taken < count; ++taken)
    prefetch_bytes(entry(first + taken).data(), JournalEntry::encoded_bytes);
  rows_.clear();
  for (u64 taken = 0; taken < count; ++taken)
    append_rows(entry(first + taken), static_cast<u16>(taken), rows_);
  const std::size_t rows_before = index.rows.size();
  for (const IndexRow& row : rows_) {
    if (row.stream.kind != kind) continue;
    const auto offset = static_cast<u32>(index.entries + row.child);
    if (row.count > 1) {
      index.voids[{row.stream, row.first}] = {row, offset};
    } else {
      index.rows.push_back({row.stream, row.first, offset});
    }
  }
  for (std::size_t place = rows_before; place < index.rows.size(); ++place) {
    Row& row = index.rows[place];
    row.earlier = std::exchange(index.newest[bucket(row.stream, row.number)], static_cast<u32>(place));
  }
  index.entries += count;
}

std::optional<Position> RecentEntries::find(Stream stream, u64 number) const {
  for (const auto& [segment, index] : indexes_.at(stream.kind)) {
    if (index.entries == 0) continue;
    const Position start = segment * segment_entries_;
    for (u32 place = index.newest[bucket(stream, number)]; place != none; place = index.rows[place].earlier) {
      const Row& row = index.rows[place];
      if (row.stream == stream && row.number == number) return start + row.offset;
    }
    const auto range = index.voids.lower_bound(std::pair(stream, number));
    if (range != index.voids.end() && range->second.ids.has(stream, number))
      return start + range->second.offset;
  }
  return std::nullopt;
}

}  // namespace keelhold
