#include "ledger/preload.hpp"

#include <deque>
#include <future>

namespace keelhold {
namespace {

SealedSegment seal(SegmentNumber number, Bytes entries) {
  auto tree = std::make_shared<const MerkleTree>(tree_of(entries));
  return {.number = number,
          .root = tree->root(),
          .entries = std::make_shared<const Bytes>(std::move(entries)),
          .tree = tree};
}

// Execution cannot be split, but hashing, which costs several times as much, can.
Expected<> seal_all(Past& past, SegmentNumber end, unsigned threads, const SegmentSink& sink) {
  std::deque<std::future<SealedSegment>> sealing;
  for (SegmentNumber number = 0; number < end || !sealing.empty();) {
    if (number < end && sealing.size() < std::max(threads, 1U)) {
      sealing.push_back(std::async(std::launch::async, seal, number++, past.next_segment()));
    } else {
      KEELHOLD_TRY(sink(sealing.front().get()));
      sealing.pop_front();
    }
  }
  return {};
}

}  // namespace

u64 segments_for(u8 segment_bits, u64 bytes) {
  const u64 segment_bytes = u64{JournalEntry::encoded_bytes} << segment_bits;
  return bytes / segment_bytes + (bytes % segment_bytes != 0 ? 1 : 0);
}

Expected<Ledger> preload_history(const Cluster& cluster, std::span<const PublicKey> gateway_keys,
                                 const HistoryPlan& plan, unsigned threads, const SegmentSink& sink) {
  if (plan.segments == 0) return Ledger::open(cluster, gateway_keys);
  auto past = Past::begin(cluster, plan);
  KEELHOLD_TRY(past);
  OpenPages pages{TreeShape(cluster)};
  KEELHOLD_TRY(seal_all(*past, plan.segments, threads, [&](const SealedSegment& segment) {
    pages.add(segment.root);
    return sink(segment);
  }));
  return std::move(*past).finish(gateway_keys, std::move(pages));
}

Expected<> preload_segments(const Cluster& cluster, const HistoryPlan& plan, unsigned threads,
                            const SegmentSink& sink) {
  if (plan.segments == 0) return {};
  auto past = Past::begin(cluster, plan);
  KEELHOLD_TRY(past);
  return seal_all(*past, plan.segments, threads, sink);
}

InventedEntryCheck::InventedEntryCheck(const Cluster& cluster) : cluster_(cluster) {
  if (cluster.invented_entries() == 0) return;
  outcome_ = Past::begin(cluster, *cluster.genesis().invented).map([&](Past past) {
    past_.emplace(std::move(past));
  });
}

void InventedEntryCheck::add(Position position, ByteView entry) {
  if (!outcome_ || position >= cluster_.invented_entries()) return;
  const u64 index = position % cluster_.segment_entries();
  if (index == 0) segment_ = past_->next_segment();
  constexpr std::size_t length = JournalEntry::encoded_bytes;
  if (std::ranges::equal(entry, ByteView(segment_).subspan(index * length, length))) return;
  outcome_ =
      failure("the journal entry at position {} is not the one that the genesis file invents", position);
}

}  // namespace keelhold
