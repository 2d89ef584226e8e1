#include "salvage/trail.hpp"

#include <fmt/ranges.h>

#include "ordering/view_change.hpp"

namespace keelhold {
namespace {

using Claim = Remains::Claim;

std::set<Seat> seats_of(const std::multimap<Seat, CheckpointFile>& copies) {
  std::set<Seat> seats;
  for (const auto& [seat, file] : copies) seats.insert(seat);
  return seats;
}

class Tracker {
 public:
  Tracker(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted)
      : cluster_(cluster), remains_(remains), trusted_(trusted), verifier_(cluster) {}

  Trail run() {
    take_checkpoint();
    while (trail_.state && !trail_.dispute && step()) {
    }
    if (!trail_.dispute) look_further();
    if (trusted_) trail_.dispute.reset();
    return std::move(trail_);
  }

 private:
  bool is_proof(const std::set<Seat>& seats) const { return seats.size() >= cluster_.weak_quorum(); }
  bool is_trusted(const std::set<Seat>& seats) const { return trusted_ && seats.contains(*trusted_); }

  void take_checkpoint() {
    for (const auto& [name, copies] : remains_.checkpoints) {
      const std::set<Seat> seats = seats_of(copies);
      if (!is_proof(seats) && !is_trusted(seats)) continue;
      for (const auto& [seat, file] : copies) {
        auto state = file.read_pages().and_then(
            [&](const Snapshot& pages) { return StateMachine::restore(cluster_, pages); });
        if (!state || state->height() != name.height) continue;
        trail_.state.emplace(std::move(*state));
        return note_backing(seats);
      }
    }
  }

  void note_backing(const std::set<Seat>& seats) {
    is_proved_ = is_proved_ && is_proof(seats);
    is_certain_ = is_certain_ && (is_proof(seats) || is_trusted(seats));
    const Journal& journal = trail_.state->ledger().journal();
    if (is_proved_) trail_.proved = {journal.size(), journal.root()};
    if (is_certain_) trail_.certain = trail_.state->chain();
  }

  bool step() {
    const std::vector<const Claim*> claims = next_claims();
    for (const Claim* claim : claims) {
      if (is_proof(claim->seats)) return execute(claim->block, claim->seats);
    }
    for (const Claim* claim : claims) {
      if (is_trusted(claim->seats)) return execute(claim->block, claim->seats);
    }
    const Lock* lock = latest_lock();
    if (lock == nullptr) return false;
    const auto rival =
        std::ranges::find_if(claims, [&](const Claim* claim) { return claim->block != lock->block; });
    if (trusted_ || rival == claims.end()) return execute(lock->block, {});
    trail_.dispute = fmt::format("seats {} executed another block {} than the one that is locked",
                                 (*rival)->seats, lock->block.height);
    return false;
  }

  std::vector<const Claim*> next_claims() const {
    std::vector<const Claim*> claims;
    const auto found = remains_.executed.find(trail_.state->height() + 1);
    if (found == remains_.executed.end()) return claims;
    for (const auto& [digest, claim] : found->second) {
      if (claim.block.epoch == trail_.state->chain().terms.epoch) claims.push_back(&claim);
    }
    return claims;
  }

  const Lock* latest_lock() {
    const Lock* latest = nullptr;
    for (auto [next, end] = remains_.locks.equal_range(trail_.state->height() + 1); next != end; ++next) {
      const Lock& lock = next->second;
      if ((latest == nullptr || lock.view > latest->view) &&
          is_valid(verifier_, trail_.state->chain().terms, lock))
        latest = &lock;
    }
    return latest;
  }

  std::optional<std::vector<SharedBatch>> gather(const Block& block) const {
    return trail_.state->gather(block, [&](Seat /*lane*/, const Tip& tip) {
      const auto found = remains_.batches.find(tip.digest);
      return found != remains_.batches.end() ? found->second : nullptr;
    });
  }

  bool execute(const Block& block, const std::set<Seat>& backers) {
    const auto batches = gather(block);
    if (!batches) return false;
    trail_.state->execute(block, *batches);
    for (const SealedSegment& segment : trail_.state->ledger().journal().take_sealed())
      trail_.sealed[segment.number] = segment.entries;
    note_backing(backers);
    return true;
  }

  // To stop short of what an honest seat holds would lose saved transfers, and to follow a liar would mint
  // money.
  void look_further() {
    const auto is_beyond = [&](Height height) { return !trail_.state || height > trail_.state->height(); };
    const std::string reach =
        trail_.state ? fmt::format("nothing beyond block {} can be checked", trail_.state->height())
                     : fmt::format("no {} seats have an intact checkpoint in common", cluster_.weak_quorum());
    if (const auto last = remains_.executed.rbegin();
        last != remains_.executed.rend() && is_beyond(last->first)) {
      trail_.dispute = fmt::format("{}, and seats {} claim block {}", reach,
                                   last->second.begin()->second.seats, last->first);
    } else if (const auto top = remains_.checkpoints.begin();
               top != remains_.checkpoints.end() && is_beyond(top->first.height)) {
      trail_.dispute =
          fmt::format("{}, and seats {} claim block {}", reach, seats_of(top->second), top->first.height);
    }
  }

  const Cluster& cluster_;
  const Remains& remains_;
  std::optional<Seat> trusted_;
  Verifier verifier_;
  Trail trail_;
  bool is_proved_ = true;
  bool is_certain_ = true;
};

}  // namespace

Trail follow_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted) {
  return Tracker(cluster, remains, trusted).run();
}

}  // namespace keelhold
