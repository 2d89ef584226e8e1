#include "disaster/later_clusters.hpp"

#include <set>

#include "history/stored_checkpoint.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_owners = 1024;

// A kept store has the mark of every cluster that has used it.
std::set<Digest> owners_of(StoreReader& store) {
  std::set<Digest> owners;
  // Whatever reads the store next reports a failure.
  std::ignore = store.list(ObjectKind::owner, 0, [&](const ObjectId& id) {
    owners.insert(id.root);
    return owners.size() < max_owners;
  });
  return owners;
}

// By the owner's newest intact checkpoint, or 0 without one.
Expected<Position> position_reached(const Cluster& cluster, const Digest& owner, StoreReader& store) {
  const auto slots = checkpoint_slots(store);
  KEELHOLD_TRY(slots);
  for (const u64 slot : *slots) {
    const auto checkpoints = checkpoints_of_slot(owner, slot, store);
    KEELHOLD_TRY(checkpoints);
    for (const StoredCheckpoint& checkpoint : *checkpoints) {
      const auto pages = read_checkpoint(checkpoint, store);
      if (is_unreadable(pages)) return tl::unexpected(pages.error());
      if (!pages || pages->empty()) continue;
      // The first page is the chain's.
      if (const auto ledger = Ledger::restore(cluster, UnreadPages(*pages).subspan(1)))
        return ledger->state().next_position();
    }
  }
  return 0;
}

}  // namespace

Expected<bool> was_used_by_later_cluster(const Cluster& cluster, StoreReader& store) {
  std::set<Digest> owners = owners_of(store);
  owners.erase(cluster.id());
  const std::optional<Descent>& descent = cluster.genesis().descent;
  if (!descent) return !owners.empty();
  const bool may_have_forebears = owners.erase(descent->parent) > 0 && descent->parent != descent->origin;
  owners.erase(descent->origin);
  if (!may_have_forebears) return !owners.empty();
  // A genesis file names only its first and last forebears. But no recovery gives a position out again, so
  // none of the others got beyond the one at which this cluster was founded.
  for (const Digest& owner : owners) {
    const auto reached = position_reached(cluster, owner, store);
    KEELHOLD_TRY(reached);
    if (*reached > cluster.positions().number_of(cluster.first_entries())) return true;
  }
  return false;
}

}  // namespace keelhold
