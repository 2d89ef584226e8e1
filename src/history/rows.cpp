#include "history/rows.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/codec.hpp"
#include "history/packing.hpp"

namespace keelhold {
namespace {

// A row less the one before it, so that most of its bytes are zero. The differences may wrap.
struct Step {
  Stream::Kind kind{};
  u32 owner = 0;
  u64 first = 0;  // from the end of the last row, if that is of the same stream
  u64 count = 0;
  u16 child = 0;
};
constexpr std::size_t step_bytes = 23;

u64 end_if_same(const IndexRow& last, Stream stream) {
  return last.stream == stream ? last.first + last.count : 0;
}

void append_joined(std::vector<IndexRow>& rows, const IndexRow& row) {
  if (!rows.empty() && rows.back().stream == row.stream && rows.back().child == row.child &&
      rows.back().first + rows.back().count == row.first) {
    rows.back().count += row.count;
  } else {
    rows.push_back(row);
  }
}

}  // namespace

// A stream's rows nearly always come in order, so grouping them does the work of a sort.
void join_rows(std::vector<IndexRow>& rows) {
  const auto key = [](const IndexRow& row) {
    return (u64{static_cast<u8>(row.stream.kind)} << 32) | row.stream.owner;
  };
  boost::unordered_flat_map<u64, std::size_t> places;
  for (const IndexRow& row : rows) ++places[key(row)];
  std::vector<std::pair<u64, std::size_t>> counts(places.begin(), places.end());
  std::ranges::sort(counts);
  std::size_t next = 0;
  for (const auto& [stream, count] : counts) places[stream] = std::exchange(next, next + count);
  std::vector<IndexRow> grouped(rows.size());
  for (const IndexRow& row : rows) grouped[places[key(row)]++] = row;

  rows.clear();
  for (const auto& [stream, count] : counts) {
    const auto group = std::span(grouped).subspan(places[stream] - count, count);
    if (!std::ranges::is_sorted(group)) std::ranges::sort(group);
    for (const IndexRow& row : group) append_joined(rows, row);
  }
}

std::vector<IndexRow> summarize(std::span<const IndexRow> rows) {
  std::vector<IndexRow> joined;
  for (const IndexRow& row : rows) append_joined(joined, {row.stream, row.first, row.count});
  joined.shrink_to_fit();
  return joined;
}

const IndexRow* find_row(std::span<const IndexRow> rows, Stream stream, u64 number) {
  const auto after = std::ranges::upper_bound(rows, std::pair(stream, number), {}, [](const IndexRow& row) {
    return std::pair(row.stream, row.first);
  });
  return after != rows.begin() && std::prev(after)->has(stream, number) ? &*std::prev(after) : nullptr;
}

void pack_rows(std::span<const IndexRow> rows, Bytes& out) {
  Bytes steps(rows.size() * step_bytes);
  std::vector<ByteView> records;
  records.reserve(rows.size());
  IndexRow last;
  for (const IndexRow& row : rows) {
    u8* const at = &steps[records.size() * step_bytes];
    encode_at(at, Step{row.stream.kind, row.stream.owner - last.stream.owner,
                       row.first - end_if_same(last, row.stream), row.count, row.child});
    records.emplace_back(at, step_bytes);
    last = row;
  }
  pack_records(records, out);
}

std::optional<std::vector<IndexRow>> unpack_rows(ByteView packed, u64 max_rows) {
  const auto steps = unpack_records(packed, max_rows * step_bytes);
  if (!steps) return std::nullopt;
  std::vector<IndexRow> rows;
  rows.reserve(steps->size() / step_bytes);
  IndexRow last;
  for (codec::Reader reader(*steps); !reader.at_end();) {
    Step step;
    if (!reader.read(step)) return std::nullopt;
    const Stream stream{step.kind, last.stream.owner + step.owner};
    last =
        rows.emplace_back(IndexRow{stream, end_if_same(last, stream) + step.first, step.count, step.child});
  }
  return rows;
}

}  // namespace keelhold
