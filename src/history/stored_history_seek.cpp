// How StoredHistory finds the entries that a look-up asks for.

#include "history/entries.hpp"
#include "history/stored_history.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 summaries_per_effort = 8;
constexpr std::size_t max_unfinished_searches = 4096;

std::optional<u64> first_number(const RowSummary& summary, Stream stream) {
  const auto row = std::ranges::lower_bound(summary.rows, stream, {}, &IndexRow::stream);
  return row != summary.rows.end() && row->stream == stream ? std::optional(row->first) : std::nullopt;
}

}  // namespace

// A stream's numbers rise along the journal, but a segment may have none of them.
const Subtree* StoredHistory::search_summaries(const Cover& cover, Stream stream, u64 number,
                                               Findings& findings) {
  const auto end_of = [&](const auto& one) { return shape_.end_segment(one->node.id); };
  SegmentRange range;
  for (const auto& top : cover) {
    if (top->lacks_rows) range.end = end_of(top);
    if (range.end > 0 && first_number(top->summary, stream).value_or(number) < number)
      range.first = end_of(top);
  }
  if (range.first >= range.end) return nullptr;
  std::unique_lock lock(mutex_);
  const auto earlier = unfinished_searches_.extract({stream, number});
  lock.unlock();
  Bracket at = earlier ? earlier.mapped() : Bracket{range.first, range.end};
  for (u64 reads = 0; at.first < at.end;) {
    const Bracket lower_half{at.first, Bracket{at.first, at.end}.next};
    const auto top = std::ranges::upper_bound(cover, at.next, {}, end_of);
    if (top == cover.end() || end_of(*top) > at.end) {
      at = lower_half;
      continue;
    }
    // The last unit of effort is for the chunk.
    if (reads++ % summaries_per_effort == 0 && ++findings.effort + 1 >= store_.chunks_per_look_up()) {
      lock.lock();
      if (unfinished_searches_.size() >= max_unfinished_searches) unfinished_searches_.clear();
      unfinished_searches_[{stream, number}] = at;
      break;
    }
    const Stored<RowSummary> read = summary((*top)->node);
    if (!read) findings.flaw = read.error();
    if (read && find_row(read->rows, stream, number) != nullptr) return top->get();
    at.next = end_of(*top);
    if (const auto first = read ? first_number(*read, stream) : std::nullopt)
      at = *first > number ? lower_half : Bracket{at.next, at.end};
  }
  return nullptr;
}

std::optional<StoredHistory::OpenChunk> StoredHistory::chunk_at(const Cover& cover, Position position,
                                                                bool is_alone, Findings& findings) {
  const SegmentNumber segment = position >> shape_.segment_bits();
  const auto top = std::ranges::upper_bound(
      cover, segment, {}, [&](const auto& one) { return shape_.end_segment(one->node.id); });
  if (top == cover.end() || shape_.first_segment((*top)->node.id) > segment) return std::nullopt;
  if (findings.effort++ == store_.chunks_per_look_up()) return std::nullopt;
  const auto choose = [&](const ObjectReader& object) {
    const unsigned level = object.copy().name.id.node.level;
    return level == 0 ? (position >> shape_.fan_bits()) % shape_.chunks()
                      : shape_.index_in_parent(shape_.over(segment, level - 1));
  };
  auto chunk = open_chunk((*top)->node, Order::first_copy_first, choose,
                          is_alone ? std::optional(position) : std::nullopt);
  if (chunk) return std::move(*chunk);
  findings.flaw = chunk.error();
  return std::nullopt;
}

std::optional<StoredHistory::OpenChunk> StoredHistory::chunk_with(const Cover& cover, Stream stream,
                                                                  u64 number, Findings& findings) {
  const auto is_it = [&](ByteView entry) { return takes_number(entry, stream, number); };
  std::vector<const Subtree*> holders;
  for (const auto& top : cover) {
    if (find_row(top->summary.rows, stream, number) != nullptr) holders.push_back(top.get());
  }
  if (holders.empty()) {
    if (const Subtree* found = search_summaries(cover, stream, number, findings)) holders.push_back(found);
  }
  for (const Subtree* top : holders) {
    const auto choose = [&](const ObjectReader& object) {
      return top->rows_name_chunks ? Expected<u64>(find_row(top->summary.rows, stream, number)->child)
                                   : object.child_with(stream, number);
    };
    // False rows show only further down, so the whole search is made again.
    for (const Order order : {Order::first_copy_first, Order::current_copy_first}) {
      if (findings.effort++ == store_.chunks_per_look_up()) return std::nullopt;
      auto chunk = open_chunk(top->node, order, choose);
      if (!chunk) {
        findings.flaw = chunk.error();
        if (chunk.error().kind == Flaw::Kind::unreadable) return std::nullopt;
      } else if (std::ranges::any_of(chunk->entries, is_it)) {
        findings.flaw.reset();
        return std::move(*chunk);
      } else {
        findings.flaw = {
            Flaw::Kind::damaged, {0, chunk->first >> shape_.segment_bits()}, "its rows are wrong"};
      }
    }
  }
  return std::nullopt;
}

StoredHistory::Findings StoredHistory::follow(const Cover& cover, Position start, u32 max_count,
                                              const std::function<Position(const FoundEntry&)>& next_after) {
  const std::size_t count = std::min<std::size_t>(max_count, limits::entries_per_query);
  Findings findings;
  std::optional<OpenChunk> chunk;
  for (Position next = start; next != no_position && findings.entries.size() < count;) {
    if (!chunk || !chunk->has(next)) {
      // Once two entries have been neighbours, more will be.
      const auto gap = chunk ? std::max(next, chunk->first) - std::min(next, chunk->first) : no_position;
      chunk = chunk_at(cover, next, gap > shape_.fan_out(), findings);
    }
    if (!chunk) break;
    next = next_after(findings.entries.emplace_back(chunk->entry(next - chunk->first)));
  }
  return findings;
}

StoredHistory::Findings StoredHistory::seek(const Cover& cover, const ChainFrom& chain) {
  return follow(cover, chain.start, chain.count,
                [&](const FoundEntry& found) { return previous_of(found.entry, chain.account); });
}

StoredHistory::Findings StoredHistory::seek(const Cover& cover, const EntriesAt& run) {
  return follow(cover, run.start, run.count, [](const FoundEntry& found) { return found.position + 1; });
}

// A stream's numbers have no gaps. So while chunks hold few of them, a slow store is asked for the chunks of
// the next several at once.
StoredHistory::Findings StoredHistory::seek(const Cover& cover, NumberIn wanted) {
  const std::size_t count = std::min<std::size_t>(wanted.count, limits::entries_per_query);
  Findings findings;
  std::size_t width = 1;
  for (u64 waits = 0; waits < store_.chunks_per_look_up() && findings.entries.size() < count;) {
    std::vector<Findings> reads(std::min(width, count - findings.entries.size()));
    std::vector<std::optional<OpenChunk>> chunks(reads.size());
    const auto read = [&](std::size_t ahead) {
      chunks[ahead] = chunk_with(cover, wanted.stream, wanted.number + ahead, reads[ahead]);
    };
    reads.size() == 1 ? read(0) : store_.overlap(reads.size(), read);
    waits += std::ranges::max_element(reads, {}, &Findings::effort)->effort;
    for (const Findings& one : reads) {
      findings.effort += one.effort;
      if (!findings.flaw) findings.flaw = one.flaw;
    }
    for (const std::optional<OpenChunk>& chunk : chunks) {
      if (!chunk) return findings;
      const std::size_t before = findings.entries.size();
      for (u64 index = 0; index < chunk->entries.size() && findings.entries.size() < count; ++index) {
        if (!takes_number(chunk->entries[index], wanted.stream, wanted.number)) continue;
        findings.entries.push_back(chunk->entry(index));
        wanted.number = number_after(chunk->entries[index], wanted.stream);
      }
      if (const std::size_t taken = findings.entries.size() - before; taken > 0)
        width = 2 * taken < store_.overlap_width() ? store_.overlap_width() : 1;
    }
  }
  return findings;
}

}  // namespace keelhold
