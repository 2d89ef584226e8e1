#include "consensus/view_change.hpp"

#include <map>

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// The lock of the latest view at one height, and whether another block is locked in that view too.
struct LatestLock {
  const Lock* lock = nullptr;
  bool is_tied = false;
};

std::map<Height, LatestLock> latest_locks(const NewView& new_view) {
  std::map<Height, LatestLock> by_height;
  for (const SignedViewChange& change : new_view.changes) {
    for (const Lock& lock : change.change.locks) {
      LatestLock& latest = by_height[lock.block.height];
      if (latest.lock == nullptr || latest.lock->view < lock.view) {
        latest = {&lock};
      } else if (latest.lock->view == lock.view && latest.lock->block != lock.block) {
        latest.is_tied = true;
      }
    }
  }
  return by_height;
}

}  // namespace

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
  const auto is_for_this_view = [&](const SignedViewChange& change) {
    return change.change.view == new_view.view && is_valid(context, change);
  };
  const auto has_ended = [&, now = context.now()](const SignedViewChange& change) {
    return context.verifier.has_ended(change.endorsement.lease, now);
  };
  // Leases come last, since a later signature may bring the news that an earlier one's warden was replaced.
  return new_view.changes.size() == context.cluster.quorum() &&
         is_increasing(new_view.changes, [](const auto& change) { return change.endorsement.seat(); }) &&
         std::ranges::all_of(new_view.changes, is_for_this_view) &&
         std::ranges::none_of(new_view.changes, has_ended);
}

std::optional<std::vector<Block>> carried_over(const NewView& new_view, Height epoch_start) {
  const std::map<Height, LatestLock> latest = latest_locks(new_view);
  std::vector<Block> blocks;
  if (latest.empty()) return blocks;
  const Height top = latest.rbegin()->first;
  for (Height height = std::max(epoch_start, top - limits::pipeline_depth) + 1; height <= top; ++height) {
    const auto found = latest.find(height);
    if (found != latest.end() && found->second.is_tied) return std::nullopt;
    blocks.push_back(found != latest.end() ? found->second.lock->block : Block{new_view.epoch, height});
  }
  return blocks;
}

}  // namespace keelhold
