#include "disaster/stored_state.hpp"

#include "history/store_marks.hpp"
#include "history/stored_checkpoint.hpp"
#include "history/stored_history.hpp"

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

bool has_pages(const OpenPages& pages, StoreReader& store) {
  StoredHistory history(pages.shape(), store);
  return std::ranges::all_of(pages.nodes(), [&](const TreeNode& node) {
    return history.descend(node, {0, pages.shape().end_segment(node.id) - 1})
        .and_then([&](const TreeNode& last) { return history.roots(last); })
        .has_value();
  });
}

}  // namespace

Expected<StoredState> newest_stored_state(const Cluster& cluster, const Remains& remains, Seat seat,
                                          Height min_height, bool accepts_loss) {
  std::multimap<u64, StoreReader*, std::greater<>> slots;
  SegmentNumber given_up = 0;
  for (const SurvivingDisk& disk : remains.object_holders) {
    if (disk.seat != seat || disk.store == nullptr) continue;
    const auto listed = checkpoint_slots(*disk.store);
    KEELHOLD_TRY(listed);
    for (const u64 slot : *listed) slots.emplace(slot, disk.store);
    const auto accepted = given_up_below(*disk.store);
    KEELHOLD_TRY(accepted);
    given_up = std::max(given_up, *accepted);
  }
  const SegmentNumber lacking = first_lacking_segment(remains, given_up);
  u64 passed_over = 0;
  for (const auto& [slot, store] : slots) {
    const auto checkpoints = checkpoints_of_slot(cluster.id(), slot, *store);
    KEELHOLD_TRY(checkpoints);
    for (const StoredCheckpoint& checkpoint : *checkpoints) {
      if (checkpoint.manifest.height < min_height) continue;
      auto state = read_checkpoint(checkpoint, *store).and_then([&](const Snapshot& pages) {
        return StateMachine::restore(cluster, pages);
      });
      if (is_unreadable(state)) return tl::unexpected(state.error());
      if (state && (accepts_loss || state->ledger().journal().sealed() <= lacking)) {
        const bool has_its_pages = has_pages(state->ledger().journal().pages(), *store);
        return StoredState{std::move(*state), passed_over, has_its_pages};
      }
      ++passed_over;
    }
  }
  return StoredState{{}, passed_over};
}

std::map<Seat, Expected<u64>> stored_sizes(const Cluster& cluster, const Remains& remains, const Trail& trail,
                                           bool accepts_loss) {
  std::map<Seat, Expected<u64>> sizes;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const auto stored = newest_stored_state(cluster, remains, seat,
                                            trail.state ? trail.state->height() + 1 : Height{}, accepts_loss);
    if (!stored) sizes[seat] = in_context(fmt::format("the store of seat {}", seat), stored.error());
    if (stored && stored->state) sizes[seat] = stored->state->ledger().journal().size();
  }
  return sizes;
}

bool has_stored_checkpoint(const Remains& remains) {
  return std::ranges::any_of(remains.object_holders, [](const SurvivingDisk& disk) {
    return disk.store != nullptr && !checkpoint_slots(*disk.store).value_or(std::vector<u64>()).empty();
  });
}

}  // namespace keelhold
