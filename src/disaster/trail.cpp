#include "disaster/trail.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "consensus/view_change.hpp"
#include "disaster/findings.hpp"
#include "disaster/unconfirmed.hpp"
#include "storage/log_gap.hpp"

namespace keelhold {
namespace {

using Claim = Remains::Claim;

// All copies have one manifest, so each piece may come from whichever has it intact.
Expected<Snapshot> pages_of(const std::multimap<Author, CheckpointFile>& copies) {
  const Manifest& manifest = copies.begin()->second.manifest();
  Snapshot pages;
  for (std::size_t index = 0; index < manifest.pieces.size(); ++index) {
    Expected<Snapshot> run = failure("no copy has it");
    for (auto copy = copies.begin(); !run && copy != copies.end(); ++copy) {
      run = copy->second.read_piece(index).and_then(
          [&](const Bytes& piece) { return open_piece(piece, manifest.pieces[index]); });
    }
    KEELHOLD_TRY(run);
    pages.insert(pages.end(), run->begin(), run->end());
  }
  return pages;
}

std::set<Seat> holders_since(const std::map<Seat, const Lock*>& locks, const Block& block, View view) {
  std::set<Seat> seats;
  for (const auto& [seat, lock] : locks) {
    if (lock->block == block && lock->view >= view) seats.insert(seat);
  }
  return seats;
}

class Tracker {
 public:
  Tracker(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
          const LockChoices& choices)
      : cluster_(cluster),
        remains_(remains),
        trusted_(trusted),
        choices_(choices),
        verifier_(cluster),
        unconfirmed_(cluster.remembered_calls(), choices.restated) {}

  Trail run() {
    take_checkpoint();
    while (trail_.state && !trail_.dispute && step()) {
    }
    look_further();
    find_witnesses();
    weigh_flaws();
    if (!trail_.dispute && is_complete()) hear_every_witness();
    if (doubt_ && !trail_.dispute && !is_complete() && !ends_at_doubt()) {
      trail_.dispute = fmt::format("{} (the last block that each seat executed: {}, and locked: {})", *doubt_,
                                   remains_.reach, last_locked_);
      trail_.is_dispute_about_locks = true;
    }
    if (trusted_) trail_.dispute = stale_trust_;
    return std::move(trail_);
  }

 private:
  bool is_proof(const std::set<Seat>& seats) const { return seats.size() >= cluster_.weak_quorum(); }
  bool is_trusted(const std::set<Seat>& seats) const { return trusted_ && seats.contains(*trusted_); }

  // The operators have chosen, so the rest is given up, and listed. Otherwise it is theirs to choose.
  bool ends_at_doubt() const { return doubt_ && (trusted_ || choices_.leave_out); }

  // A seat that lies here can only make a disk count for less, and cannot silence the trusted seat.
  bool was_replaced(Author author) const {
    if (trail_.state && trail_.state->chain().terms.roster[author.seat] > author.incarnation) return true;
    return std::ranges::any_of(remains_.rosters, [&](const auto& shown) {
      const bool is_heard = author.seat != trusted_ || shown.first == trusted_;
      return is_heard && shown.second[author.seat] > author.incarnation;
    });
  }

  template <class Authors>
  std::set<Seat> backers_among(const Authors& authors) const {
    std::set<Seat> seats;
    for (const Author& author : authors) {
      if (!was_replaced(author)) seats.insert(author.seat);
    }
    return seats;
  }

  std::set<Seat> backers_of(const Claim& claim) const { return backers_among(claim.authors); }

  void take_checkpoint() {
    for (const auto& [name, copies] : remains_.checkpoints) {
      const std::set<Seat> seats = backers_among(std::views::keys(copies));
      if (!is_proof(seats) && !is_trusted(seats)) continue;
      auto state = pages_of(copies).and_then(
          [&](const Snapshot& pages) { return StateMachine::restore(cluster_, pages); });
      if (!state || state->height() != name.height) continue;
      trail_.state.emplace(std::move(*state));
      return note_backing(seats);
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
      if (const auto seats = backers_of(*claim); is_trusted(seats)) return execute(claim->block, seats);
    }
    // Where seats contradict each other, one has lied, and it may have had help from an old disk.
    if (claims.size() > 1 && !trusted_) {
      trail_.dispute = fmt::format("seats {} and seats {} say that they executed different blocks {}",
                                   backers_of(*claims[0]), backers_of(*claims[1]), claims[0]->block.height);
      return false;
    }
    for (const Claim* claim : claims) {
      if (const auto seats = backers_of(*claim); is_proof(seats)) return execute(claim->block, seats);
    }
    return follow_lock(claims);
  }

  // In time an attacker has the keys of every past roster, so one seat's lock may be forged, whatever its
  // view and signatures. Unless it is the trusted seat's, it is followed only if no seat contradicts it,
  // and f + 1 seats hold it or every request in it is signed. Another seat's lock is overruled only by f + 1
  // that are no older, since an honest holder's lock may be from before the rival was decided.
  bool follow_lock(const std::vector<const Claim*>& claims) {
    const std::map<Seat, const Lock*> locks = latest_locks();
    if (locks.empty()) return false;
    const auto latest =
        std::ranges::max_element(locks, {}, [](const auto& held) { return held.second->view; });
    const Lock& chosen = *(trusted_ && locks.contains(*trusted_) ? locks.at(*trusted_) : latest->second);
    const Block& block = chosen.block;
    std::set<Seat> holders;
    std::set<Seat> rivals;
    for (const auto& [seat, lock] : locks) {
      if (lock->block == block) {
        holders.insert(seat);
        last_locked_[seat] = block.height;
      } else if (!is_proof(holders_since(locks, block, lock->view))) {
        rivals.insert(seat);
      }
    }
    for (const Claim* claim : claims) {
      if (claim->block != block) rivals.merge(backers_of(*claim));
    }
    const auto batches = gather(block);
    if (is_trusted(holders) && is_superseded(chosen, locks, claims)) return false;
    if (!is_trusted(holders) && !rivals.empty()) {
      trail_.dispute = fmt::format("seats {} hold another block {} than the one that seats {} locked", rivals,
                                   block.height, holders);
    } else if (!batches) {
      trail_.unfollowed.merge(holders);
    } else if (!is_trusted(holders) && !is_proof(holders) && !are_signed(*batches)) {
      trail_.dispute = fmt::format("block {}, which only seats {} locked, has a request that nobody signed",
                                   block.height, holders);
    } else {
      note_unheard(block.height, claims);
      if (execute(block, {})) return true;
      trail_.unfollowed.merge(holders);
    }
    return false;
  }

  // A trusted seat's lock is genuine, but not therefore decided. If another seat is honest too, it knows
  // better.
  bool is_superseded(const Lock& own, const std::map<Seat, const Lock*>& locks,
                     const std::vector<const Claim*>& claims) {
    std::set<Seat> later;
    for (const auto& [seat, lock] : locks) {
      if (lock->block != own.block && lock->view > own.view) later.insert(seat);
    }
    for (const Claim* claim : claims) {
      if (claim->block != own.block) later.merge(backers_of(*claim));
    }
    if (later.empty()) return false;
    // To trust one of these is refused at an earlier block. So the trail ends here, and the rest is listed.
    if (std::ranges::includes(outvoted_, later)) return true;
    stale_trust_ = fmt::format(
        "seat {} has only locked its block {}, and seats {} have executed another, or locked it in a later "
        "view. "
        "An honest seat's lock can be stale, so trust one of those instead, or add --ignore-seat for each "
        "that "
        "was broken into",
        *trusted_, own.block.height, later);
    return true;
  }

  void note_outvoted(const Block& block) {
    for (const auto& [seat, lock] : latest_locks()) {
      const auto reach = remains_.reach.find(seat);
      if (lock->block != block && (reach == remains_.reach.end() || reach->second < block.height))
        outvoted_.insert(seat);
    }
  }

  // If damage has taken a block's record, the next record still shows that the seat executed it.
  std::set<Seat> executors_of(const Block& block) const {
    const auto later = remains_.chains.find(extend_chain(trail_.state->chain().blocks, digest_of(block)));
    std::set<Seat> seats = later != remains_.chains.end() ? backers_among(later->second) : std::set<Seat>{};
    for (const Claim* claim : next_claims()) {
      if (claim->block == block) seats.merge(backers_of(*claim));
    }
    return seats;
  }

  // Beside the trusted seat, those in `believed` are taken to be honest.
  Unconfirmed::Evidence evidence_for(const Block& block, bool is_decided, const std::set<Seat>& believed) {
    if (is_decided && is_certain_) return {.is_decided = true};
    const auto is_believed = [&](Seat seat) { return seat == trusted_ || believed.contains(seat); };
    const std::set<Seat> executors = executors_of(block);
    is_decided = is_decided || is_proof(executors) || std::ranges::any_of(executors, is_believed);
    std::vector<View> views;
    for (const auto& [seat, lock] : latest_locks()) {
      if (lock->block != block) continue;
      if (is_believed(seat)) return {is_decided, lock->view, lock->view, true};
      views.push_back(lock->view);
    }
    if (views.empty()) return {is_decided};
    std::ranges::sort(views);
    // A genuine block can be locked again for any view, so the f lowest and the f highest are passed over.
    const bool is_genuine = views.size() >= cluster_.weak_quorum();
    const std::size_t passed = is_genuine ? cluster_.f() : 0;
    return {is_decided, views[passed], views[views.size() - 1 - passed], is_genuine};
  }

  // Then f + 1 honest seats have been heard, and one of them would have shown any rival that was decided.
  bool is_complete() const {
    const std::vector<Seat> intact = intact_logs({trail_.witnessed.begin(), trail_.witnessed.end()},
                                                 {trail_.flaws.begin(), trail_.flaws.end()});
    return intact.size() >= cluster_.quorum();
  }

  Height reach_of(Seat seat) const {
    const auto witnessed = remains_.witnessed_reach.find(seat);
    return std::max(remains_.reach.at(seat),
                    witnessed != remains_.witnessed_reach.end() ? witnessed->second : Height{});
  }

  // A seat that is past this height, and no longer has its block, cannot object to a false one.
  void note_unheard(Height height, const std::vector<const Claim*>& claims) {
    for (const Seat seat : std::views::keys(remains_.reach)) {
      const Height reach = reach_of(seat);
      const auto is_own = [&](const Claim* claim) { return backers_of(*claim).contains(seat); };
      if (reach >= height && std::ranges::none_of(claims, is_own)) trail_.unfollowed.insert(seat);
    }
  }

  bool are_signed(const std::vector<SharedBatch>& batches) const {
    const auto is_signed = [&](const Request& request) { return is_authentic(cluster_, request); };
    return std::ranges::all_of(
        batches, [&](const SharedBatch& batch) { return std::ranges::all_of(batch->requests(), is_signed); });
  }

  std::vector<const Claim*> next_claims() const {
    std::vector<const Claim*> claims;
    const auto found = remains_.executed.find(trail_.state->height() + 1);
    if (found == remains_.executed.end()) return claims;
    for (const auto& [digest, claim] : found->second) {
      if (claim.block.epoch == trail_.state->chain().terms.epoch && !backers_of(claim).empty())
        claims.push_back(&claim);
    }
    return claims;
  }

  // Of each seat, for the next height.
  std::map<Seat, const Lock*> latest_locks() {
    std::map<Seat, const Lock*> latest;
    for (auto [next, end] = remains_.locks.equal_range(trail_.state->height() + 1); next != end; ++next) {
      const auto& [lock, author, is_from_witness] = next->second;
      const Seat seat = author.seat;
      if (!was_replaced(author) && (!latest.contains(seat) || lock.view > latest[seat]->view) &&
          is_valid(verifier_, trail_.state->chain().terms, lock))
        latest[seat] = &lock;
    }
    return latest;
  }

  std::optional<std::vector<SharedBatch>> gather(const Block& block) const {
    return trail_.state->gather(block, [&](const Tip& tip) {
      const auto found = remains_.batches.find(tip.digest);
      return found != remains_.batches.end() ? found->second : nullptr;
    });
  }

  bool execute(const Block& block, const std::set<Seat>& backers) {
    const auto batches = gather(block);
    if (!batches) return false;
    if (!doubt_) {
      doubt_ = unconfirmed_.add(block, *batches, evidence_for(block, !backers.empty(), {}),
                                evidence_for(block, !backers.empty(), choices_.accepted));
    }
    if (ends_at_doubt()) return false;
    if (trusted_) note_outvoted(block);
    if (trail_.state->execute(block, *batches).needs_later_release) return false;
    for (const SealedSegment& segment : trail_.state->ledger().journal().take_sealed())
      trail_.sealed[segment.number] = {segment.number, segment.root, segment.entries, nullptr,
                                       segment.closed};
    note_backing(backers);
    return true;
  }

  // To stop short of what an honest seat holds would lose saved transfers, and to follow a liar would mint
  // money.
  void look_further() {
    std::set<Seat> ahead;
    Height furthest;
    for (const auto& [seat, height] : remains_.reach) {
      // A witness has no blocks to follow, so its word lowers the claim, and leaves nothing to choose.
      if (trail_.state && reach_of(seat) > trail_.state->height()) trail_.unfollowed.insert(seat);
      if (trail_.state && height <= trail_.state->height()) continue;
      ahead.insert(seat);
      furthest = std::max(furthest, height);
    }
    if (ahead.empty()) return;
    trail_.unfollowed.merge(std::set(ahead));
    if (trail_.dispute || ends_at_doubt()) return;
    const std::string reach =
        trail_.state ? fmt::format("nothing beyond block {} can be checked", trail_.state->height())
                     : fmt::format("no {} seats have an intact checkpoint in common", cluster_.weak_quorum());
    // Operators trust a seat that is named here, and would lose whatever it lacks.
    std::erase_if(ahead, [&](Seat seat) { return remains_.reach.at(seat) < furthest; });
    trail_.dispute = fmt::format("{}, and seats {} claim up to block {}", reach, ahead, furthest);
  }

  // Only the seated replica voted. A successor may be any distance behind, even one that an unproved block
  // seats.
  void find_witnesses() {
    if (!trail_.certain) return;
    for (const Author& author : remains_.logs) {
      if (trail_.certain->terms.roster[author.seat] == author.incarnation && !was_replaced(author) &&
          !trail_.unfollowed.contains(author.seat))
        trail_.witnesses.insert(author.seat);
    }
    for (const Seat seat : trail_.witnesses) {
      if (remains_.witnessed.contains({seat, trail_.certain->terms.roster[seat]}))
        trail_.witnessed.insert(seat);
    }
  }

  // A seat has other disks than its seated replica's, which a stop may catch half written or half wiped.
  // Their flaws hide nothing if the owner is certain to have been replaced, or if the seated replica's log
  // and witnesses show all of the seat's votes.
  bool may_hide_votes(const Remains::DiskFlaw& found) const {
    if (!trail_.certain) return true;
    const Incarnation seated = trail_.certain->terms.roster[found.flaw.seat];
    if (found.owner && *found.owner <= seated) return *found.owner == seated;
    return !trail_.witnessed.contains(found.flaw.seat);
  }

  void weigh_flaws() {
    trail_.flaws = remains_.flaws;
    for (const Remains::DiskFlaw& found : remains_.disk_flaws) trail_.flaws.erase(found.flaw);
    for (const Remains::DiskFlaw& found : remains_.disk_flaws) {
      if (may_hide_votes(found)) trail_.flaws.insert(found.flaw);
    }
  }

  // Any 2f + 1 true logs have every decided block, and the batches of every lock. So a witness that shows
  // more refutes them, or lies, even if its own seat has no log left.
  void hear_every_witness() {
    const StateMachine& state = *trail_.state;
    const auto lacks_batches = [&](const Lock& lock) {
      return lock.block.height == state.height() + 1 && is_valid(verifier_, state.chain().terms, lock) &&
             !gather(lock.block);
    };
    std::set<Seat> ahead;
    for (const auto& [seat, copy] : remains_.copies) {
      if (copy.incarnation < state.chain().terms.roster[seat]) continue;
      if (copy.decided > state.height() || std::ranges::any_of(copy.locks, lacks_batches)) ahead.insert(seat);
    }
    if (ahead.empty()) return;
    trail_.dispute = fmt::format(
        "the witnesses of seats {} show blocks after {}, which no log has, so the logs of seats {} may have "
        "been rolled back. Look for later disks. If there are none",
        ahead, state.height(), trail_.witnessed);
  }

  const Cluster& cluster_;
  const Remains& remains_;
  std::optional<Seat> trusted_;
  const LockChoices& choices_;
  Verifier verifier_;
  Trail trail_;
  bool is_proved_ = true;
  bool is_certain_ = true;
  Unconfirmed unconfirmed_;
  std::optional<std::string> doubt_;    // why the trail may hold both a payment and its replacement
  std::map<Seat, Height> last_locked_;  // among the blocks that only locks vouch for
  std::optional<std::string> stale_trust_;
  std::set<Seat> outvoted_;  // still hold a lock on a rival of a block of the trail
};

}  // namespace

Trail follow_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
                   const LockChoices& choices) {
  return Tracker(cluster, remains, trusted, choices).run();
}

}  // namespace keelhold
