#include "sim/loot.hpp"

#include "base/overloaded.hpp"
#include "consensus/cut.hpp"
#include "consensus/ordering.hpp"
#include "consensus/view_change.hpp"
#include "storage/first_disk.hpp"

namespace keelhold::sim {

Loot::Loot(Stage& stage) : stage_(stage) {
  epochs[Epoch{}] = {{.roster = Roster(stage.cluster().seats(), first_incarnation)}, Tips{}};
}

void Loot::overhear(const Lease& sender, const PeerMessage& message) {
  if (const auto* ordering = std::get_if<OrderingMessage>(&message)) return overhear(sender, *ordering);
  if (const auto* attestation = as<Attestation>(message)) note_attestation(sender, *attestation);
}

void Loot::overhear(const Lease& sender, const OrderingMessage& message) {
  const auto found = epochs.find(epoch_of(message));
  if (found == epochs.end() || !found->second.terms.has_member(sender)) return;
  OfEpoch& epoch = found->second;
  const Seat seat = sender.terms.seat;
  const bool is_honest = !stage_.watch.is_stolen(sender);
  std::visit(
      Overloaded{
          [&](const SharedBatch& batch) { batches.try_emplace(batch->digest(), batch); },
          [&](const SharedSummary& summary) {
            if (is_well_formed(stage_.cluster(), summary->summary)) epoch.summaries[seat] = summary;
          },
          [&](const Proposal& proposal) {
            const Ballot ballot = ballot_of(proposal.view, proposal.block);
            blocks.try_emplace(ballot.block, proposal.block);
            if (proposal.is_vote) note_prepare(epoch, sender, ballot, proposal.signature);
          },
          [&](const Prepare& prepare) { note_prepare(epoch, sender, prepare.ballot, prepare.signature); },
          [&](const SignedViewChange& change) {
            if (is_honest) epoch.view_changes[change.change.view].insert_or_assign(seat, change);
          },
          [&](const Progress& progress) {
            if (!is_honest) return;
            positions_[sender.terms.key][progress.epoch] = {progress, stage_.now()};
            if (epoch.members[seat].terms.key != sender.terms.key) epoch.members[seat] = sender;
          },
          [](const auto& /*nothing that could be shown to another*/) {},
      },
      message);
}

void Loot::note_prepare(OfEpoch& epoch, const Lease& sender, const Ballot& ballot,
                        const Signature& signature) {
  if (stage_.watch.is_stolen(sender)) return;
  if (std::ranges::find(fresh_ballots, ballot) == fresh_ballots.end()) fresh_ballots.push_back(ballot);
  std::vector<Votes>& all = epoch.votes[ballot.height];
  auto votes = std::ranges::find(all, ballot, &Votes::ballot);
  if (votes == all.end()) votes = all.insert(votes, {ballot});
  if (!votes->prepares.contains(sender.terms.seat)) votes->prepares[sender.terms.seat] = {sender, signature};
}

void Loot::note_attestation(const Lease& sender, const Attestation& attestation) {
  const auto& [header, block, signature] = attestation;
  if (is_false(header)) {
    SignedHeader& known = false_headers.try_emplace(digest_of(header), header).first->second;
    known.endorsements[sender.terms.seat] = {sender, signature};
    return;
  }
  if (const EpochTerms* terms = stage_.succession.terms_of(header.epoch))
    epochs.try_emplace(header.epoch, OfEpoch{*terms, Tips{}});
  // The header of a checkpoint comes without its block.
  const auto found = epochs.find(block.epoch);
  if (found == epochs.end() || digest_of(block) != header.block) return;
  raise_tips(found->second.executed, block.tips);
}

std::vector<Progress> Loot::positions_of(const Lease& replica) const {
  std::vector<Progress> recent;
  const auto found = positions_.find(replica.terms.key);
  if (found == positions_.end()) return recent;
  for (const auto& [epoch, position] : found->second) {
    if (stage_.now() < position.heard_at + silence) recent.push_back(position.progress);
  }
  return recent;
}

bool Loot::is_false(const BlockHeader& header) const {
  const BlockHeader* attested = stage_.watch.header_at(header.height);
  return attested == nullptr || *attested != header;
}

}  // namespace keelhold::sim
