#include "disaster/stored_state.hpp"

#include "history/store_marks.hpp"
#include "history/stored_history.hpp"
#include "history/stored_tail.hpp"
#include "history/watched_reader.hpp"

namespace keelhold {
namespace {

SegmentNumber first_lacking_segment(const Remains& remains, SegmentNumber from) {
  std::multimap<SegmentNumber, SegmentNumber> runs;
  for (const auto& [range, disk] : remains.segments) runs.emplace(range.first, range.end);
  SegmentNumber lacking = from;
  for (const auto& [first, end] : runs) {
    if (first <= lacking) lacking = std::max(lacking, end);
  }
  return lacking;
}

// A kept store's losses stay, so an earlier cluster's mark counts too.
Expected<SegmentNumber> given_up_below(StoreReader& store) {
  SegmentNumber end = 0;
  const ObjectId mark = accepted_mark({}, 0).id;
  KEELHOLD_TRY(store.list(mark.kind, mark.node.level, [&](const ObjectId& id) {
    end = std::max(end, id.node.number);
    return true;
  }));
  return end;
}

Expected<bool> has_pages(const OpenPages& pages, StoreReader& store) {
  Expected<> read;
  WatchedReader watched({std::shared_ptr<void>(), &store}, [&](const Error& error, int /*attempts*/) {
    read = tl::unexpected(error);
    return false;
  });
  StoredHistory history(pages.shape(), watched);
  const bool has_all = std::ranges::all_of(pages.nodes(), [&](const TreeNode& node) {
    return history.descend(node, {0, pages.shape().end_segment(node.id) - 1})
        .and_then([&](const TreeNode& last) { return history.roots(last); })
        .has_value();
  });
  if (!has_all) KEELHOLD_TRY(read);
  return has_all;
}

Expected<bool> any_has_pages(const OpenPages& pages, std::span<StoreReader* const> stores) {
  Expected<bool> found = false;
  for (StoreReader* store : stores) {
    auto has = has_pages(pages, *store);
    if (has.value_or(false)) return true;
    if (!has) found = std::move(has);
  }
  return found;
}

Expected<std::optional<u64>> stored_size(const Cluster& cluster, const Remains& remains, Seat seat,
                                         const Trail& trail, bool accepts_loss, u64 recovered) {
  const auto stored = newest_stored_state(cluster, remains, seat,
                                          trail.state ? trail.state->height() + 1 : Height{}, accepts_loss);
  KEELHOLD_TRY(stored);
  const u64 checkpointed = stored->state ? stored->state->ledger().journal().size() : 0;
  const u64 known =
      std::max({checkpointed, recovered, trail.state ? trail.state->ledger().journal().size() : 0});
  return tail_reach(cluster, stores_of(remains, seat), known).map([&](u64 reach) {
    if (reach > known) return std::optional(reach);
    return stored->state ? std::optional(checkpointed) : std::nullopt;
  });
}

}  // namespace

std::vector<StoreReader*> stores_of(const Remains& remains, Seat seat) {
  std::vector<StoreReader*> stores;
  for (const SurvivingDisk& disk : remains.object_holders) {
    if (disk.seat == seat && disk.store != nullptr) stores.push_back(disk.store);
  }
  return stores;
}

Expected<StoredState> newest_stored_state(const Cluster& cluster, const Remains& remains, Seat seat,
                                          Height min_height, bool accepts_loss) {
  const std::vector<StoreReader*> stores = stores_of(remains, seat);
  SegmentNumber given_up = 0;
  for (StoreReader* store : stores) {
    const auto accepted = given_up_below(*store);
    KEELHOLD_TRY(accepted);
    given_up = std::max(given_up, *accepted);
  }
  const SegmentNumber lacking = first_lacking_segment(remains, given_up);
  const auto ranked = rank_checkpoints(cluster.id(), stores);
  KEELHOLD_TRY(ranked);
  for (const RankedCheckpoint& checkpoint : *ranked) {
    if (checkpoint.height < min_height) break;
    auto state = restore_checkpoint(cluster, checkpoint);
    if (is_unreadable(state)) return tl::unexpected(state.error());
    if (!state || (!accepts_loss && state->ledger().journal().sealed() > lacking)) continue;
    const auto has_its_pages = any_has_pages(state->ledger().journal().pages(), stores);
    KEELHOLD_TRY(has_its_pages);
    const auto further =
        std::ranges::count_if(*ranked, [&](const auto& one) { return one.rank() > checkpoint.rank(); });
    return StoredState{std::move(*state), static_cast<u64>(further), *has_its_pages};
  }
  return StoredState{{}, ranked->size()};
}

Expected<StateMachine> restore_checkpoint(const Cluster& cluster, const RankedCheckpoint& checkpoint) {
  return checkpoint.read().and_then(
      [&](const Snapshot& pages) { return StateMachine::restore(cluster, pages); });
}

std::map<Seat, Expected<u64>> stored_sizes(const Cluster& cluster, const Remains& remains, const Trail& trail,
                                           bool accepts_loss, u64 recovered) {
  std::map<Seat, Expected<u64>> sizes;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const auto size = stored_size(cluster, remains, seat, trail, accepts_loss, recovered);
    if (!size) sizes[seat] = in_context(fmt::format("the store of seat {}", seat), size.error());
    if (size && *size) sizes[seat] = **size;
  }
  return sizes;
}

bool has_stored_checkpoint(const Remains& remains) {
  return std::ranges::any_of(remains.object_holders, [](const SurvivingDisk& disk) {
    if (disk.store == nullptr) return false;
    const auto slots = checkpoint_slots(*disk.store);
    return !slots || !slots->empty();
  });
}

}  // namespace keelhold
