#include "sim/agreement_watch.hpp"

#include "sim/stage.hpp"
#include "storage/first_disk.hpp"

namespace keelhold::sim {
namespace {

std::optional<Ballot> ballot_prepared_in(const PeerMessage& message) {
  if (const auto* prepare = as<Prepare>(message)) return prepare->ballot;
  const auto* proposal = as<Proposal>(message);
  if (proposal == nullptr || !proposal->is_vote) return {};
  return Ballot{proposal->block.epoch, proposal->view, proposal->block.height, digest_of(proposal->block)};
}

}  // namespace

void AgreementWatch::on_send(const Lease& sender, const PeerMessage& message, Duration host_lag) {
  tally(sender, message);
  note_contents(sender, message);
  if (stolen_.contains(sender.terms.key)) return;
  if (stage_.now() > sender.terms.expires + limits::clock_skew + host_lag) {
    stage_.fail("{} outlived its lease", name_of(sender));
  }
  if (const auto* attestation = as<Attestation>(message)) {
    on_attestation(sender, attestation->header);
  } else if (const auto* results = as<BlockResults>(message)) {
    on_attestation(sender, results->header);
  } else if (const auto prepared = ballot_prepared_in(message)) {
    on_prepare(sender, *prepared);
    check_tips(sender, *prepared);
  } else if (const auto* commit = as<Commit>(message)) {
    on_commit(sender, commit->ballot);
  } else if (const auto* change = as<SignedViewChange>(message)) {
    if (change->endorsement.lease == sender) on_view_change(sender, change->change);
  } else if (const auto* new_view = as<NewView>(message)) {
    if (views_.insert({new_view->epoch, new_view->view}).second) stage_.count("view changes");
  } else if (is<Piece>(message)) {
    stage_.count("pieces of state served");
  } else if (is<Contents>(message)) {
    stage_.count("old blocks served");
  } else if (is<Chunks>(message)) {
    stage_.count("slices of history served");
  }
}

void AgreementWatch::note_stolen(const Lease& lease) {
  stolen_.insert(lease.terms.key);
  if (lease.terms.role == Role::replica) note_spoiled(lease.terms.seat, lease.terms.incarnation);
}

void AgreementWatch::note_restored(Seat seat, Incarnation incarnation) {
  const Voter voter{seat, incarnation};
  std::erase_if(committed_, [&](const auto& one) { return one.first.first == voter; });
  restored_.insert(voter);
  for (const Voter& one : wiped_) {
    if (one.first == seat && one.second > seated(seat)) forgotten_.insert(one);
  }
}

void AgreementWatch::note_made(Seat seat, Incarnation incarnation) {
  if (forgotten_.erase({seat, incarnation}) > 0) wiped_.erase({seat, incarnation});
}

void AgreementWatch::note_wiped(Seat seat, Incarnation incarnation) {
  if (restored_.contains({seat, incarnation})) return;
  if (on_wiped) on_wiped(seat, incarnation);
  wiped_.insert({seat, incarnation});
  check_roster();
}

const BlockHeader* AgreementWatch::header_at(Height height) const {
  const auto found = headers_.find(height);
  return found == headers_.end() ? nullptr : &found->second;
}

Incarnation AgreementWatch::seated(Seat seat) const {
  return newest() != nullptr ? newest()->roster[seat] : first_incarnation;
}

void AgreementWatch::tally(const Lease& sender, const PeerMessage& message) {
  if (const auto ballot = ballot_prepared_in(message)) {
    count_vote(sender, *ballot, &Tally::prepares);
  } else if (const auto* commit = as<Commit>(message)) {
    count_vote(sender, commit->ballot, &Tally::commits);
  }
}

void AgreementWatch::note_intercepted(const Lease& sender, const PeerMessage& message) {
  if (const auto* commit = as<Commit>(message)) {
    count_vote(sender, commit->ballot, &Tally::intercepted_commits);
  }
}

void AgreementWatch::count_vote(const Lease& sender, const Ballot& ballot, Seats Tally::*kind) {
  const auto roster = rosters_.find(ballot.epoch);
  if (roster != rosters_.end() && roster->second[sender.terms.seat] != sender.terms.incarnation) return;
  Tally& votes = tallies_[ballot.block][ballot.view];
  // A faulty replica may name the wrong epoch or height for a block.
  if (!is_stolen(sender)) votes.ballot = ballot;
  (votes.*kind).set(sender.terms.seat);
}

bool AgreementWatch::is_quorum(Seats seats) const {
  return 2 * seats.count() > stage_.cluster().seats() + stage_.cluster().f();
}

void AgreementWatch::on_attestation(const Lease& sender, const BlockHeader& header) {
  const auto [found, is_new] = headers_.try_emplace(header.height, header);
  if (!is_new) {
    if (found->second == header) return;
    return stage_.fail("{} attests another header at height {}", name_of(sender), header.height);
  }
  stage_.count("blocks");
  rosters_.try_emplace(header.epoch, header.roster);
  if (header.height > Height{}) check_decided(sender, header);
  if (found != headers_.begin()) check_link(std::prev(found)->second, header);
  if (std::next(found) != headers_.end()) check_link(header, std::next(found)->second);
  check_roster();
}

void AgreementWatch::check_decided(const Lease& sender, const BlockHeader& header) {
  // An honest process may have resumed on a disk that an attacker held.
  const Seats own = Seats().set(sender.terms.seat);
  const auto was_committed = [&](const auto& view) {
    return is_quorum(view.second.commits | (view.second.intercepted_commits & own));
  };
  const std::map<View, Tally>& views = tallies_[header.block];
  const auto first = std::ranges::find_if(views, was_committed);
  if (first == views.end())
    return stage_.fail("{} executed block {} without a quorum of commits", name_of(sender), header.height);
  // on_commit() has missed it if the vote that completed the quorum was a faulty replica's.
  const Ballot& ballot = first->second.ballot;
  decided_.try_emplace({ballot.epoch, ballot.height}, ballot);
}

void AgreementWatch::on_commit(const Lease& sender, const Ballot& ballot) {
  const Tally& votes = tallies_[ballot.block][ballot.view];
  if (!is_quorum(votes.prepares)) {
    stage_.fail("{} commits block {} without a quorum of prepares", name_of(sender), ballot.height);
  }
  if (is_quorum(votes.commits)) decided_.try_emplace({ballot.epoch, ballot.height}, ballot);
  restored_.erase({sender.terms.seat, sender.terms.incarnation});
  View& latest = committed_[{{sender.terms.seat, sender.terms.incarnation}, ballot.epoch}][ballot.height];
  latest = std::max(latest, ballot.view);
}

void AgreementWatch::on_prepare(const Lease& sender, const Ballot& ballot) {
  const Voter voter{sender.terms.seat, sender.terms.incarnation};
  if (forgetful_.contains(voter)) return;
  const auto [found, is_new] =
      prepared_.try_emplace({voter, ballot.epoch, ballot.view, ballot.height}, ballot.block);
  const auto [epoch, view] = moved_to_[voter];
  if (found->second != ballot.block) {
    stage_.fail("{} prepares two blocks in epoch {}, view {}, height {}", name_of(sender), ballot.epoch,
                ballot.view, ballot.height);
  } else if (is_new && ballot.epoch == epoch && ballot.view < view) {
    stage_.fail("{} prepares in view {} of epoch {} after it left for view {}", name_of(sender), ballot.view,
                epoch, view);
  }
  const auto decided = decided_.find({ballot.epoch, ballot.height});
  if (decided != decided_.end() && decided->second.view < ballot.view &&
      decided->second.block != ballot.block) {
    stage_.fail("{} prepares a rival of the decided block {}", name_of(sender), ballot.height);
  }
}

void AgreementWatch::note_contents(const Lease& sender, const PeerMessage& message) {
  if (const auto* proposal = as<Proposal>(message)) proposed_.try_emplace(digest_of(proposal->block), proposal->block);
  if (is_stolen(sender)) {
    if (const auto* proposal = as<Proposal>(message))
      proposed_by_faulty_.try_emplace(digest_of(proposal->block), proposal->block.tips);
  } else if (const auto* summary = as<SharedSummary>(message)) {
    for (const LaneAck& lane : (*summary)->summary.lanes)
      listed_.insert(lane.digests.begin(), lane.digests.end());
  }
}

// An earlier block of the epoch has been executed, and took the lane that far. So the tip orders no batch.
bool AgreementWatch::is_passed(const Tip& tip, const Ballot& ballot) const {
  const auto passes = [&](const Tip& other) { return other.lane == tip.lane && tip.id() <= other.id(); };
  return std::any_of(headers_.begin(), headers_.lower_bound(ballot.height), [&](const auto& executed) {
    const auto block = proposed_.find(executed.second.block);
    return block != proposed_.end() && block->second.epoch == ballot.epoch &&
           std::ranges::any_of(block->second.tips, passes);
  });
}

// A batch that is decided is executed unchecked, so an honest replica must have vouched for it.
void AgreementWatch::check_tips(const Lease& sender, const Ballot& ballot) {
  const auto tips = proposed_by_faulty_.find(ballot.block);
  if (tips == proposed_by_faulty_.end()) return;
  const auto is_unlisted = [&](const Tip& tip) {
    return tip.number > 0 && !listed_.contains(tip.digest) && !is_passed(tip, ballot);
  };
  if (std::ranges::any_of(tips->second, is_unlisted))
    stage_.fail("{} prepares block {} with a batch that no honest replica has listed", name_of(sender),
                ballot.height);
}

void AgreementWatch::on_view_change(const Lease& sender, const ViewChange& change) {
  const Voter voter{sender.terms.seat, sender.terms.incarnation};
  if (forgetful_.contains(voter)) return;
  moved_to_[voter] = std::max(moved_to_[voter], {change.epoch, change.view});
  const Height top = change.locks.empty() ? Height{} : change.locks.back().block.height;
  for (const auto& committed : committed_[{voter, change.epoch}]) {
    const auto covers = [&](const Lock& lock) {
      return lock.block.height == committed.first && lock.view >= committed.second;
    };
    if (committed.first + limits::pipeline_depth <= top || std::ranges::any_of(change.locks, covers))
      continue;
    stage_.fail("{} has forgotten its lock on block {}", name_of(sender), committed.first);
  }
}

void AgreementWatch::check_link(const BlockHeader& earlier, const BlockHeader& later) {
  const bool grows = std::pair(earlier.era, earlier.time) <= std::pair(later.era, later.time) &&
                     earlier.journal_size <= later.journal_size && earlier.epoch <= later.epoch;
  if (!grows || (earlier.height + 1 == later.height && later.parent != digest_of(earlier))) {
    stage_.fail("the header at height {} does not follow from that at {}", later.height, earlier.height);
  }
}

void AgreementWatch::check_roster() {
  for (Seat seat = 0; seat < stage_.cluster().seats(); ++seat) {
    if (wiped_.contains({seat, seated(seat)})) {
      stage_.fail("incarnation {} fills seat {}, and its disk was wiped", seated(seat), seat);
    }
  }
}

}  // namespace keelhold::sim
