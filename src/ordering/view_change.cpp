#include "ordering/view_change.hpp"

#include <map>

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

bool is_valid(Verifier& verifier, const EpochTerms& terms, const Lock& lock) {
  if (lock.block.epoch != terms.epoch || lock.prepares.size() != verifier.cluster().quorum()) return false;
  const Digest subject = digest_of(ballot_of(lock.view, lock.block));
  return is_increasing(lock.prepares, &Endorsement::seat) &&
         std::ranges::all_of(lock.prepares, [&](const Endorsement& prepare) {
           return terms.has_member(prepare.lease) && verifier.is_genuine(prepare, subject);
         });
}

Ballot ballot_of(View view, const Block& block) {
  return {block.epoch, view, block.height, digest_of(block)};
}

bool is_valid(const Context& context, const SignedViewChange& signed_change) {
  const ViewChange& change = signed_change.change;
  return change.epoch == context.terms.epoch && change.locks.size() <= limits::pipeline_depth &&
         context.terms.has_member(signed_change.endorsement.lease) &&
         context.verifier.is_genuine(signed_change.endorsement, digest_of(change)) &&
         std::ranges::all_of(change.locks, [&](const Lock& lock) {
           return lock.view <= change.view && is_valid(context.verifier, context.terms, lock);
         });
}

bool is_valid(const Context& context, const NewView& new_view) {
  return new_view.changes.size() == context.cluster.quorum() &&
         is_increasing(new_view.changes, [](const auto& change) { return change.endorsement.seat(); }) &&
         std::ranges::all_of(new_view.changes, [&](const SignedViewChange& change) {
           return change.change.view == new_view.view && is_valid(context, change);
         });
}

std::vector<Block> carried_over(const NewView& new_view, Height epoch_start) {
  std::map<Height, const Lock*> latest;
  for (const SignedViewChange& change : new_view.changes) {
    for (const Lock& lock : change.change.locks) {
      const Lock*& best = latest[lock.block.height];
      if (best == nullptr || best->view < lock.view) best = &lock;
    }
  }
  std::vector<Block> blocks;
  if (latest.empty()) return blocks;
  const Height top = latest.rbegin()->first;
  for (Height height = std::max(epoch_start, top - limits::pipeline_depth) + 1; height <= top; ++height) {
    const auto found = latest.find(height);
    blocks.push_back(found != latest.end() ? found->second->block : Block{new_view.epoch, height});
  }
  return blocks;
}

}  // namespace keelhold
