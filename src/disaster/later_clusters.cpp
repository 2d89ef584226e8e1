#include "disaster/later_clusters.hpp"

#include <set>

#include "history/stored_checkpoint.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_owners = 1024;

// A kept store has the mark of every cluster that has used it.
Expected<std::set<Digest>> owners_of(StoreReader& store) {
  std::set<Digest> owners;
  KEELHOLD_TRY(store.list(ObjectKind::owner, 0, [&](const ObjectId& id) {
    owners.insert(id.root);
    return owners.size() < max_owners;
  }));
  return owners;
}

// The furthest that any of those owners got, each by its highest intact checkpoint, or 0 without one.
Expected<Position> position_reached(const Cluster& cluster, std::set<Digest> owners, StoreReader& store) {
  const auto ranked = rank_checkpoints({}, std::array{&store});
  KEELHOLD_TRY(ranked);
  Position reached = 0;
  for (const RankedCheckpoint& checkpoint : *ranked) {
    if (!checkpoint.cluster || !owners.contains(*checkpoint.cluster)) continue;
    const auto pages = checkpoint.read();
    if (is_unreadable(pages)) return tl::unexpected(pages.error());
    if (!pages || pages->empty()) continue;
    // The first page is the chain's.
    const auto ledger = Ledger::restore(cluster, UnreadPages(*pages).subspan(1));
    if (!ledger) continue;
    reached = std::max(reached, ledger->state().next_position());
    owners.erase(*checkpoint.cluster);
  }
  return reached;
}

}  // namespace

Expected<bool> was_used_by_later_cluster(const Cluster& cluster, StoreReader& store) {
  auto listed = owners_of(store);
  KEELHOLD_TRY(listed);
  std::set<Digest>& owners = *listed;
  owners.erase(cluster.id());
  const std::optional<Descent>& descent = cluster.genesis().descent;
  if (!descent) return !owners.empty();
  const bool may_have_forebears = owners.erase(descent->parent) > 0 && descent->parent != descent->origin;
  owners.erase(descent->origin);
  if (!may_have_forebears || owners.empty()) return !owners.empty();
  // A genesis file names only its first and last forebears. But no recovery gives a position out again, so
  // none of the others got beyond the one at which this cluster was founded.
  const auto reached = position_reached(cluster, owners, store);
  KEELHOLD_TRY(reached);
  return *reached > cluster.positions().number_of(cluster.first_entries());
}

}  // namespace keelhold
