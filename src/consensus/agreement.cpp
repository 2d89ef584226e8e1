#include "consensus/agreement.hpp"

#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Below: a new view may need this replica's vote on a block that it has already executed.
// Above: votes may arrive while execution here waits for a batch.
constexpr u64 window_below = 2 * limits::pipeline_depth;
constexpr u64 window_above = 4 * limits::pipeline_depth;

}  // namespace

Agreement::Agreement(const Context& context, Height executed)
    : context_(context),
      carried_to_(context.terms.start),
      accepted_(context.terms.start),
      decided_(executed),
      executed_(executed) {}

void Agreement::restore(const Reservation& reservation) {
  before_restart_ = reservation_ = std::max(reservation_, reservation);
}

void Agreement::restore(const Lock& lock) {
  keep_lock(lock);
}

void Agreement::append_records(std::vector<OrderingRecord>& records) const {
  if (reservation_ != Reservation{}) records.emplace_back(reservation_);
  for (const auto& [height, lock] : locks_) records.emplace_back(lock);
}

bool Agreement::in_window(Height height) const {
  return height > context_.terms.start && height > executed_ - window_below &&
         height <= executed_ + window_above;
}

Agreement::Slot& Agreement::slot_at(Height height) {
  Slot& slot = slots_[height];
  slot.prepares.resize(context_.cluster.seats());
  slot.commits.resize(context_.cluster.seats());
  return slot;
}

void Agreement::leave_for(View view) {
  KEELHOLD_ASSERT(view >= view_);
  view_ = view;
  in_view_ = false;
  carried_to_ = accepted_ = context_.terms.start;
  for (auto& [height, slot] : slots_) slot.round.reset();
}

void Agreement::start_view(const std::vector<Block>& carried_over) {
  in_view_ = true;
  for (const Block& block : carried_over) {
    // Kept even above the window: nobody will send it again, and this replica may be needed once it is there.
    // One that has been adopted stays, since it may have been prepared.
    if (block.height > executed_ - window_below && !slot_at(block.height).round) accept(block, std::nullopt);
    carried_to_ = block.height;
    accepted_ = std::max(accepted_, block.height);
  }
}

std::optional<Height> Agreement::next_height() const {
  const Height next = std::max(accepted_, decided_) + 1;
  if (!in_view_ || next > executed_ + limits::pipeline_depth) return std::nullopt;
  return next;
}

void Agreement::propose(const Block& block, Summaries certificate) {
  accept(block, std::move(certificate));
}

bool Agreement::awaits(const Proposal& proposal) const {
  const Height height = proposal.block.height;
  if (!in_view_ || proposal.view != view_ || height <= carried_to_ || !in_window(height)) return false;
  const auto found = slots_.find(height);
  return found == slots_.end() || !found->second.round;
}

void Agreement::on_proposal(const Lease& from, const Proposal& proposal) {
  KEELHOLD_ASSERT(awaits(proposal));
  accept(proposal.block, std::nullopt);
  slots_.at(proposal.block.height).round->proposer = Endorsement{from, proposal.signature};
}

void Agreement::accept(const Block& block, std::optional<Summaries> certificate) {
  std::optional<Round>& round = slot_at(block.height).round;
  KEELHOLD_ASSERT(!round);
  round = Round{block, ballot_of(view_, block), std::move(certificate)};
  accepted_ = std::max(accepted_, block.height);
}

void Agreement::on_prepare(const Lease& from, const Prepare& prepare) {
  record_prepare({prepare.ballot, {from, prepare.signature}});
  if (prepare.block) adopt(prepare.ballot, *prepare.block);
}

// One of f + 1 members is honest, and has seen that the block is justified in this view. Without this, a
// leader could keep its proposals or its new view from f honest replicas, and every block would then wait for
// the faulty seats' votes.
void Agreement::adopt(const Ballot& ballot, const Block& block) {
  const auto found = slots_.find(ballot.height);
  if (found == slots_.end() || found->second.round || !in_window(ballot.height)) return;
  const Time now = context_.now();
  const auto prepared = std::ranges::count_if(found->second.prepares, [&](const auto& vote) {
    return vote && vote->ballot == ballot && !context_.verifier.has_ended(vote->endorsement.lease, now);
  });
  if (static_cast<std::size_t>(prepared) < context_.cluster.weak_quorum()) return;
  if (ballot == ballot_of(view_, block)) accept(block, std::nullopt);
}

void Agreement::record_prepare(const SignedBallot& vote) {
  if (!in_window(vote.ballot.height)) return;
  auto& known = slot_at(vote.ballot.height).prepares[vote.endorsement.seat()];
  if (known && known->ballot.view > vote.ballot.view) return;
  if (known && known->ballot.view == vote.ballot.view) {
    if (known->ballot != vote.ballot) return context_.effects.accuse({*known, vote});
    if (known->endorsement.lease == vote.endorsement.lease) return;
  }
  known = vote;
}

void Agreement::on_commit(const Lease& from, const Commit& commit) {
  if (!in_window(commit.ballot.height)) return;
  auto& known = slot_at(commit.ballot.height).commits[from.terms.seat];
  if (!known || known->ballot.view <= commit.ballot.view)
    known = CommitVote{commit.ballot, from.terms.expires};
}

// This rests on nothing that the leader can overwrite or crowd out: not on its votes as they are recorded,
// which are unchecked, nor on the evidence that is kept for its warden.
void Agreement::on_shown_vote(const SignedBallot& vote) {
  const auto found = slots_.find(vote.ballot.height);
  if (found == slots_.end() || !found->second.round || has_leader_equivocated()) return;
  const Round& round = *found->second.round;
  const Endorsement& signer = vote.endorsement;
  if (!context_.terms.has_member(signer.lease) || signer.seat() != context_.terms.leader_of(view_)) return;
  if (vote.ballot.view != view_ || vote.ballot == round.ballot) return;
  if (!context_.verifier.is_genuine(signer, digest_of(vote.ballot))) return;
  equivocated_in_ = view_;
  if (round.proposer) context_.effects.accuse({{round.ballot, *round.proposer}, vote});
}

// A leader that equivocates shows each replica one block only. The proof appears when two compare notes. A
// seat is shown this one once it has prepared the other, since until then it has nothing to compare.
void Agreement::show_leader_if_contradicted(Slot& slot) const {
  Round& round = *slot.round;
  if (!round.proposer) return;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const auto& vote = slot.prepares[seat];
    if (round.shown_to[seat] || !vote || vote->ballot.view != view_ || vote->ballot == round.ballot) continue;
    round.shown_to.set(seat);
    context_.send(seat, SignedBallot{round.ballot, *round.proposer});
  }
}

void Agreement::poll() {
  if (context_.effects.is_saved(reservation_logged_)) {
    saved_reservation_ = reservation_;
    reservation_logged_ = 0;
  }
  // Usually it is renewed along with a lock, which costs no sync of its own.
  if (reservation_.view != view_ || reservation_.through <= std::max(accepted_, executed_) + 1) reserve();
  for (auto& [height, slot] : slots_) {
    if (!slot.round) continue;
    Round& round = *slot.round;
    if (!round.commit_sent) {
      try_prepare(slot, round);
      try_lock(slot, round);
      show_leader_if_contradicted(slot);
    }
    if (!slot.decided && height > decided_) try_decide(slot, round);
  }
  advance_decided();
}

// It follows the record of the last executed block in the log, so once it is synced, that block is too.
void Agreement::reserve() {
  const Reservation wanted{context_.terms.epoch, view_, executed_ + limits::pipeline_depth};
  if (wanted <= reservation_ || (reservation_logged_ != 0 && reservation_.view == view_)) return;
  reservation_ = wanted;
  reservation_logged_ = context_.effects.persist(reservation_);
}

void Agreement::try_prepare(Slot& slot, Round& round) {
  if (round.prepare_sent || !saved_reservation_.covers(round.ballot) || before_restart_.covers(round.ballot))
    return;
  round.prepare_sent = true;
  slot.prepares[context_.seat()] = SignedBallot{round.ballot, context_.endorse(digest_of(round.ballot))};
  if (round.certificate) {
    context_.broadcast(own_proposal(slot));
  } else {
    context_.broadcast(own_prepare(slot));
  }
}

Prepare Agreement::own_prepare(const Slot& slot) const {
  return {slot.round->ballot, slot.prepares[context_.seat()]->endorsement.signature, slot.round->block};
}

Proposal Agreement::own_proposal(const Slot& slot) const {
  const Round& round = *slot.round;
  return {view_, round.block, *round.certificate, slot.prepares[context_.seat()]->endorsement.signature};
}

// A lock must convince others, so its signatures are checked: the own vote is free, then as few as will do.
std::optional<Lock> Agreement::make_lock(Slot& slot, Round& round) {
  if (round.check && !context_.effects.is_checked(*round.check)) return std::nullopt;
  const Time now = context_.now();
  std::vector<std::optional<SignedBallot>*> votes;
  for (auto& vote : slot.prepares) {
    if (vote && vote->ballot == round.ballot && now < vote->endorsement.lease.terms.expires)
      votes.push_back(&vote);
  }
  const std::size_t quorum = context_.cluster.quorum();
  if (votes.size() < quorum) return std::nullopt;

  const Digest subject = digest_of(round.ballot);
  std::ranges::partition(
      votes, [&](const auto* vote) { return context_.verifier.remembers((*vote)->endorsement, subject); });
  if (!round.check) {
    std::vector<SignedClaim> claims;
    for (const auto* vote : std::span(votes).first(quorum)) claims.push_back({(*vote)->endorsement, subject});
    round.check = context_.check_ahead(std::move(claims));
    if (!context_.effects.is_checked(*round.check)) return std::nullopt;
  }

  Lock lock{view_, round.block};
  for (auto* vote : votes) {
    if (!context_.verifier.is_genuine((*vote)->endorsement, subject)) {
      vote->reset();
      continue;
    }
    lock.prepares.push_back((*vote)->endorsement);
    if (lock.prepares.size() < quorum) continue;
    std::ranges::sort(lock.prepares, {}, &Endorsement::seat);
    return lock;
  }
  return std::nullopt;
}

void Agreement::try_lock(Slot& slot, Round& round) {
  if (round.lock_logged == 0) {
    auto lock = make_lock(slot, round);
    if (!lock) return;
    keep_lock(*lock);
    round.lock_logged = context_.effects.persist(std::move(*lock));
    reserve();
  }
  if (!round.prepare_sent || !context_.effects.is_saved(round.lock_logged)) return;
  round.commit_sent = true;
  on_commit(context_.identity.lease, Commit{round.ballot});
  context_.broadcast(Commit{round.ballot});
}

void Agreement::keep_lock(const Lock& lock) {
  locks_.insert_or_assign(lock.block.height, lock);
  locks_.erase(locks_.begin(), locks_.upper_bound(locks_.rbegin()->first - limits::pipeline_depth));
}

void Agreement::try_decide(Slot& slot, const Round& round) {
  const Time now = context_.now();
  const auto commits = std::ranges::count_if(slot.commits, [&](const auto& vote) {
    return vote && vote->ballot == round.ballot && now < vote->expires;
  });
  if (static_cast<std::size_t>(commits) < context_.cluster.quorum()) return;
  slot.decided = round.block;
  context_.effects.decide(round.block);
}

void Agreement::advance_decided() {
  for (auto next = slots_.find(decided_ + 1); next != slots_.end() && next->first == decided_ + 1; ++next) {
    if (!next->second.decided) break;
    raise_tips(decided_tips_, next->second.decided->tips);
    ++decided_;
  }
}

void Agreement::on_executed(Height height, const Tips& tips) {
  executed_ = height;
  decided_ = std::max(decided_, height);
  raise_tips(decided_tips_, tips);
  slots_.erase(slots_.begin(), slots_.upper_bound(executed_ - window_below));
  advance_decided();
}

void Agreement::resend_above(Height height) const {
  for (auto next = slots_.upper_bound(height); next != slots_.end(); ++next) {
    const auto& round = next->second.round;
    if (round && round->prepare_sent) context_.broadcast(own_prepare(next->second));
    if (round && round->commit_sent) context_.broadcast(Commit{round->ballot});
  }
}

void Agreement::resend_proposals(Seat to, Height above) const {
  for (auto next = slots_.upper_bound(above); next != slots_.end(); ++next) {
    const auto& round = next->second.round;
    if (round && round->prepare_sent && round->certificate) context_.send(to, own_proposal(next->second));
  }
}

// A locked block may have been executed by too few replicas to be attested. They no longer list its batches,
// so no certificate calls for it: only those who locked it know that it is still owed.
Height Agreement::accepted() const {
  Height highest = accepted_;
  for (const auto& [height, lock] : locks_) {
    if (lock.view == view_) highest = std::max(highest, height);
  }
  return highest;
}

Height Agreement::proposed_through() const {
  Height through = decided_;
  for (auto next = slots_.upper_bound(decided_); next != slots_.end() && next->second.round; ++next) {
    if (next->first != through + 1 || through == decided_ + limits::pipeline_depth) break;
    ++through;
  }
  return through;
}

Tips Agreement::proposed_tips() const {
  Tips tips = decided_tips_;
  for (Height height = proposed_through(); height > decided_; height = height - 1)
    raise_tips(tips, slots_.at(height).round->block.tips);
  return tips;
}

std::vector<Lock> Agreement::locks() const {
  std::vector<Lock> locks;
  locks.reserve(locks_.size());
  for (const auto& [height, lock] : locks_) locks.push_back(lock);
  return locks;
}

}  // namespace keelhold
