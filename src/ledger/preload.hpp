#pragma once

// Gives a new cluster a past: real journal, made from a seed, whose replay gives the balances.

#include <functional>

#include "ledger/past.hpp"
#include "protocol/history_messages.hpp"

namespace keelhold {

// The fewest segments whose entries take at least `bytes`.
u64 segments_for(u8 segment_bits, u64 bytes);

// Gets the segments in order, on the caller's thread. An error ends the preload.
using SegmentSink = std::function<Expected<>(const SealedSegment&)>;

// Hands every segment to `sink`, and returns the ledger that follows them, for format_first_disk(). Hashes on
// up to `threads` threads, each of which holds one segment in memory. With no segments this is
// Ledger::open().
Expected<Ledger> preload_history(const Cluster& cluster, std::span<const PublicKey> gateway_keys,
                                 const HistoryPlan& plan, unsigned threads, const SegmentSink& sink);

// Only the segments, to fill a store on a machine that has no replica.
Expected<> preload_segments(const Cluster& cluster, const HistoryPlan& plan, unsigned threads,
                            const SegmentSink& sink);

// Invents the genesis file's history again, and compares a journal with it.
class InventedEntryCheck {
 public:
  explicit InventedEntryCheck(const Cluster& cluster);

  // Every entry of the journal, in order.
  void add(Position position, ByteView entry);
  // Names the first that differed.
  const Expected<>& outcome() const { return outcome_; }

 private:
  const Cluster& cluster_;
  std::optional<Past> past_;
  Bytes segment_;
  Expected<> outcome_;
};

}  // namespace keelhold
