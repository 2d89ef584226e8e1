#include "cluster/store_check.hpp"

#include <thread>

#include "disaster/later_clusters.hpp"
#include "disaster/stored_state.hpp"
#include "history/number_set.hpp"
#include "history/stored_checkpoint.hpp"
#include "history/stored_tail.hpp"

namespace keelhold {
namespace {

// A vault stores several objects at once, so a store in use may show a gap for a moment.
constexpr Duration time_to_close_a_gap = 3s;
constexpr Duration listing_gap = 250ms;

// Hides the segments and the parts of the tail that were stored after the check for gaps.
class StoreUpTo final : public StoreReader {
 public:
  StoreUpTo(StoreReader& store, SegmentNumber end, u64 tail_end)
      : store_(store), end_(end), tail_end_(tail_end) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    return store_.read(copy, offset, size);
  }
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override { return store_.copies(id); }
  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override {
    return store_.list(kind, level, [&](const ObjectId& id) { return is_later(id) || visit(id); });
  }
  Expected<std::vector<ObjectId>> list_folder(ObjectKind kind, u8 level, u64 folder) override {
    auto ids = store_.list_folder(kind, level, folder);
    if (ids && kind == ObjectKind::piece)
      std::erase_if(*ids, [&](const ObjectId& id) { return is_later(id); });
    return ids;
  }
  void overlap(std::size_t count, const std::function<void(std::size_t)>& job) override {
    store_.overlap(count, job);
  }

 private:
  bool is_later(const ObjectId& id) const {
    if (id.kind == ObjectKind::segment) return id.node.number >= end_;
    return id.kind == ObjectKind::piece && id.node.level == tail_level && id.node.number > tail_end_;
  }

  StoreReader& store_;
  SegmentNumber end_;
  u64 tail_end_;
};

// The pieces are written in order. One whose manifest is damaged cannot be told from a finished one.
Expected<bool> is_finished(const StoredCheckpoint& checkpoint, StoreReader& store) {
  if (checkpoint.manifest.pieces.empty()) return true;
  return store.copies(checkpoint.piece(checkpoint.manifest.pieces.size() - 1))
      .map([](const std::vector<StoredCopy>& copies) { return !copies.empty(); });
}

// How many segments come before the highest finished checkpoint, if there is one.
Expected<std::optional<SegmentNumber>> sealed_at_newest_checkpoint(const Cluster& cluster,
                                                                   StoreReader& store) {
  const auto ranked = rank_checkpoints(cluster.id(), std::array{&store});
  KEELHOLD_TRY(ranked);
  for (const RankedCheckpoint& checkpoint : *ranked) {
    const auto finished =
        checkpoint.load().and_then([&](const StoredCheckpoint& whole) { return is_finished(whole, store); });
    KEELHOLD_TRY(finished);
    if (!*finished) continue;
    const auto state = restore_checkpoint(cluster, checkpoint);
    if (!state) return in_context("its newest checkpoint cannot be restored", state.error());
    return state->ledger().journal().sealed();
  }
  return std::nullopt;
}

Expected<SegmentNumber> end_of_segments(const Cluster& cluster, StoreReader& store,
                                        std::optional<SegmentNumber> checkpointed, SegmentNumber first,
                                        u64 tail_end) {
  NumberSet numbers;
  KEELHOLD_TRY(store.list(ObjectKind::segment, 0, [&](const ObjectId& id) {
    if (TreeShape(cluster).is_valid(id.node)) numbers.insert(id.node.number);
    return true;
  }));
  const SegmentNumber end = numbers.next_absent(first);
  if (const auto later = numbers.next_present(end))
    return failure("it has a GAP: segment {} is missing, and the next that it has is {}", end, *later);
  if (end < checkpointed.value_or(0)) {
    return failure("it has a GAP: segment {} is missing, and its newest checkpoint comes after segment {}",
                   end, *checkpointed - 1);
  }
  if (end < tail_end / cluster.segment_entries())
    return failure("it has a GAP: segment {} is missing, and its tail goes on to entry {}", end, tail_end);
  if (end == 0 && !checkpointed)
    return failure("it is EMPTY: it has no segment, and no checkpoint of this cluster");
  return end;
}

Expected<SegmentNumber> check_gaps(const Cluster& cluster, StoreReader& store, bool accepts_lost_history,
                                   u64 tail_end = 0) {
  const auto deadline = std::chrono::steady_clock::now() + time_to_close_a_gap;
  Expected<std::optional<SegmentNumber>> checkpointed;
  while (true) {
    const bool is_last = std::chrono::steady_clock::now() > deadline;
    // Read first, so that every segment before it is due in the listing.
    if (!*checkpointed) checkpointed = sealed_at_newest_checkpoint(cluster, store);
    KEELHOLD_TRY(checkpointed);
    const SegmentNumber first = accepts_lost_history ? checkpointed->value_or(0) : 0;
    auto end = end_of_segments(cluster, store, *checkpointed, first, tail_end);
    if (end || is_last) return end;
    std::this_thread::sleep_for(listing_gap);
  }
}

}  // namespace

Expected<SegmentNumber> check_has_no_gap(const Cluster& cluster, StoreReader& store) {
  return check_gaps(cluster, store, false);
}

Expected<Salvaged> verify_store(const Cluster& cluster, StoreReader& store, SalvageOrders orders) {
  const auto is_later = was_used_by_later_cluster(cluster, store);
  KEELHOLD_TRY(is_later);
  if (*is_later) {
    return failure(
        "it was used by a cluster that this genesis file does not know. If there has been a recovery since, "
        "put that cluster's public files into --dir");
  }
  // Read first, so that every segment before it is due in the listing.
  const auto tail_end = tail_reach(cluster, std::array{&store}, 0);
  KEELHOLD_TRY(tail_end);
  const auto end = check_gaps(cluster, store, orders.accept_lost_history, *tail_end);
  KEELHOLD_TRY(end);
  StoreUpTo checked(store, *end, *tail_end);
  // A store alone restores the same ledger, whichever seat's it is.
  orders.disks = {{0, nullptr, Role::vault, &checked, "the store"}};
  orders.trusted = 0;
  auto salvaged = salvage(cluster, orders, [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  if (!salvaged) return in_context("a restore from it alone, as seat 0's, would fail", salvaged.error());
  if (salvaged->has_gap_in_tail) {
    return failure("it has a GAP: entries from position {} on are missing or damaged in its tail",
                   salvaged->end_of_stores->position);
  }
  return salvaged;
}

}  // namespace keelhold
