#include "history/entries.hpp"

#include "protocol/journal_entry.hpp"

namespace keelhold {
namespace {

template <class Take>
void for_each_run(ByteView bytes, Take take) {
  const auto take_feed = [&](MemberId member, SequenceNumber sequence) {
    if (sequence != 0) take(IndexRow{{Stream::Kind::feed, member}, sequence, 1});
  };
  if (const auto frame = frame_of(bytes)) {
    const EntryHead& head = frame->head;
    if (const auto ids = ids_used_by(head, frame->first))
      take(IndexRow{{Stream::Kind::book, ids->book}, ids->first, ids->count});
    if (head.is_first(head.first_member)) take_feed(head.first_member, frame->first.sequence);
    if (head.is_second(head.second_member)) take_feed(head.second_member, frame->second.sequence);
  } else if (const auto old = decode<JournalEntry>(bytes)) {
    const Stream book{Stream::Kind::book, old->gateway};
    if (old->kind == EntryKind::transfer) take(IndexRow{book, old->id, 1});
    if (old->kind == EntryKind::void_ids) take(IndexRow{book, old->id, old->amount});
  }
}

}  // namespace

u64 nominal_segment_bytes(TreeShape shape) {
  return shape.segment_entries() * JournalEntry::encoded_bytes;
}

std::optional<std::vector<ByteView>> split_entries(ByteView bytes, u64 count) {
  std::vector<ByteView> entries;
  entries.reserve(count);
  while (entries.size() < count) {
    const auto length = entry_length(bytes);
    if (!length) return std::nullopt;
    entries.push_back(bytes.first(*length));
    bytes = bytes.subspan(*length);
  }
  if (!bytes.empty()) return std::nullopt;
  return entries;
}

std::vector<Digest> leaves_of(std::span<const ByteView> entries) {
  std::vector<Digest> leaves(entries.size());
  std::ranges::transform(entries, leaves.begin(), entry_leaf);
  return leaves;
}

Digest root_over(std::vector<Digest> nodes) {
  KEELHOLD_ASSERT(std::has_single_bit(nodes.size()));
  for (std::size_t count = nodes.size() / 2; count > 0; count /= 2) {
    for (std::size_t index = 0; index < count; ++index)
      nodes[index] = merkle_parent(nodes[2 * index], nodes[2 * index + 1]);
  }
  return nodes[0];
}

std::optional<Digest> root_of_chunk(TreeShape shape, ByteView chunk) {
  const auto entries = split_entries(chunk, shape.fan_out());
  return entries ? std::optional(root_over(leaves_of(*entries))) : std::nullopt;
}

void append_rows(ByteView entry, u16 child, std::vector<IndexRow>& rows) {
  for_each_run(entry, [&](const IndexRow& run) {
    if (run.count > 0) rows.push_back({run.stream, run.first, run.count, child});
  });
}

bool takes_number(ByteView entry, Stream stream, u64 number) {
  bool takes = false;
  for_each_run(entry, [&](const IndexRow& run) { takes = takes || run.has(stream, number); });
  return takes;
}

u64 number_after(ByteView entry, Stream stream) {
  u64 after = 0;
  for_each_run(entry, [&](const IndexRow& run) {
    if (run.stream == stream) after = run.first + run.count;
  });
  return after;
}

Position previous_of(ByteView entry, AccountId account) {
  if (const auto frame = frame_of(entry)) {
    const EntryHead& head = frame->head;
    const AccountId of_first = (head.flags & EntryHead::first_is_payee) != 0 ? head.credit : head.debit;
    return account == of_first ? frame->first.previous : frame->second.previous;
  }
  const auto old = decode<JournalEntry>(entry);
  return old ? old->previous_of(account) : no_position;
}

}  // namespace keelhold
