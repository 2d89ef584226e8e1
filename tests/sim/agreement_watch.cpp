#include "sim/agreement_watch.hpp"

#include "protocol/limits.hpp"
#include "recovery/first_disk.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

void AgreementWatch::on_send(const Lease& sender, const PeerMessage& message) {
  if (stolen_.contains(sender.terms.key)) return;
  if (stage_.now() > sender.terms.expires + limits::clock_skew) {
    stage_.fail("{} outlived its lease", name_of(sender));
  }
  if (const auto* attestation = as<Attestation>(message)) {
    on_attestation(sender, attestation->header);
  } else if (const auto* prepare = as<Prepare>(message)) {
    on_prepare(sender, prepare->ballot);
  } else if (const auto* proposal = as<Proposal>(message)) {
    const Block& block = proposal->block;
    const Ballot ballot{block.epoch, proposal->view, block.height, digest_of(block)};
    // One that is only passed on is not the sender's vote.
    if (stage_.cluster().verify(sender.terms.key, digest_of(ballot), proposal->signature)) {
      on_prepare(sender, ballot);
    }
  } else if (const auto* change = as<SignedViewChange>(message)) {
    if (change->endorsement.lease == sender) on_view_change(sender, change->change);
  } else if (const auto* new_view = as<NewView>(message)) {
    if (views_.insert({new_view->epoch, new_view->view}).second) stage_.count("view changes");
  } else if (is<Piece>(message)) {
    stage_.count("pieces of state served");
  } else if (is<Contents>(message)) {
    stage_.count("old blocks served");
  } else if (is<Slice>(message)) {
    stage_.count("slices of history served");
  }
}

void AgreementWatch::note_stolen(const Lease& lease) {
  stolen_.insert(lease.terms.key);
  if (lease.terms.role == Role::replica) note_spoiled(lease.terms.seat, lease.terms.incarnation);
}

void AgreementWatch::note_wiped(Seat seat, Incarnation incarnation) {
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

void AgreementWatch::on_attestation(const Lease& sender, const BlockHeader& header) {
  const auto [found, is_new] = headers_.try_emplace(header.height, header);
  if (!is_new) {
    if (found->second == header) return;
    return stage_.fail("{} attests another header at height {}", name_of(sender), header.height);
  }
  stage_.count("blocks");
  if (found != headers_.begin()) check_link(std::prev(found)->second, header);
  if (std::next(found) != headers_.end()) check_link(header, std::next(found)->second);
  check_roster();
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
}

void AgreementWatch::on_view_change(const Lease& sender, const ViewChange& change) {
  auto& moved_to = moved_to_[{sender.terms.seat, sender.terms.incarnation}];
  moved_to = std::max(moved_to, {change.epoch, change.view});
}

void AgreementWatch::check_link(const BlockHeader& earlier, const BlockHeader& later) {
  const bool grows = earlier.time <= later.time && earlier.journal_size <= later.journal_size &&
                     earlier.epoch <= later.epoch;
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
