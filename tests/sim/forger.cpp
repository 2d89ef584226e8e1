#include "sim/forger.hpp"

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

Seat signer_of(const Endorsement& endorsement) {
  return endorsement.seat();
}

Seat signer_of(const SignedViewChange& change) {
  return change.endorsement.seat();
}

Seat signer_of(const SharedSummary& summary) {
  return summary->endorsement.seat();
}

}  // namespace

Counterfeit draw_counterfeit(Random& random) {
  using enum Counterfeit;
  return random.one_of({wrong_key, own_lease, other_process, repeated_seat, left_out});
}

// The newest of each seat.
Loot::BySeat<Identity> Forger::usable_keys(const Signers& signers) const {
  Loot::BySeat<Identity> keys;
  for (const Identity& key : loot_.keys) {
    if (signers.only_live && key.lease.terms.expires <= stage_.now()) continue;
    if (signers.of_any_roster ? key.lease.terms.role == Role::replica
                              : signers.epoch.terms.has_member(key.lease))
      keys.insert_or_assign(key.seat(), key);
  }
  return keys;
}

std::optional<Identity> Forger::stand_in(const Signers& signers, Seat seat) const {
  if (signers.flaw == Counterfeit::other_process) {
    const auto found = std::ranges::find(loot_.keys, seat, &Identity::seat);
    return found == loot_.keys.end() ? std::nullopt : std::optional(*found);
  }
  const auto member = signers.epoch.members.find(seat);
  if (member == signers.epoch.members.end()) return std::nullopt;
  Identity identity{loot_.keys.back().key, member->second};
  if (signers.flaw == Counterfeit::own_lease) {
    identity.lease.terms.key = identity.key.public_key();
    identity.lease = grant_lease(stage_.cluster(), identity.key, identity.lease.terms);
  }
  return identity;
}

template <class Signed, class Sign>
std::optional<std::vector<Signed>> Forger::gather(const Signers& signers, Loot::BySeat<Signed> overheard,
                                                  const Sign& sign) {
  const std::size_t needed = signers.needed;
  const bool cheats = signers.flaw != Counterfeit::none;
  const Loot::BySeat<Identity> keys = usable_keys(signers);
  for (const auto& [seat, key] : keys) overheard.erase(seat);
  if (!cheats && keys.size() + overheard.size() < needed) return std::nullopt;

  // Often just one short, as a mistake in the size of a quorum would allow.
  const std::size_t genuine = !cheats               ? needed
                              : random_.percent(50) ? needed - 1
                                                    : random_.between(1, needed - 1);
  std::vector<Signed> all;
  for (const auto& [seat, key] : keys) {
    if (all.size() < genuine) all.push_back(sign(key));
  }
  while (all.size() < genuine && !overheard.empty())
    all.push_back(std::move(overheard.extract(random_.pick(overheard).first).mapped()));
  if (all.empty()) return std::nullopt;

  for (Seat seat = 0; seat < stage_.cluster().seats() && all.size() < needed; ++seat) {
    const auto is_of_seat = [&](const Signed& one) { return signer_of(one) == seat; };
    if (signers.flaw == Counterfeit::left_out || std::ranges::any_of(all, is_of_seat)) continue;
    if (signers.flaw == Counterfeit::repeated_seat) {
      all.push_back(Signed(all.front()));
    } else if (const auto identity = stand_in(signers, seat)) {
      all.push_back(sign(*identity));
    }
  }
  if (cheats) stage_.count("counterfeit quorums");
  std::ranges::sort(all, {}, [](const Signed& one) { return signer_of(one); });
  return all;
}

LaneAck& ack_in(Summary& summary, LaneId lane) {
  const auto found = std::ranges::lower_bound(summary.lanes, lane, {}, &LaneAck::lane);
  return found != summary.lanes.end() && found->lane == lane ? *found : *summary.lanes.insert(found, {lane});
}

std::optional<Proposal> Forger::proposal(const Identity& leader, Epoch number, View view, Height height,
                                         Counterfeit flaw) {
  const Cluster& cluster = stage_.cluster();
  const Loot::OfEpoch& epoch = loot_.epochs.at(number);
  // Instead of in its signatures, the flaw may be that they are of another epoch, or prove other tips.
  const bool replays = flaw != Counterfeit::none && random_.percent(15);
  const bool overstates = flaw != Counterfeit::none && !replays && random_.percent(15);
  if (replays || overstates) flaw = Counterfeit::none;
  auto overheard = (replays ? random_.pick(loot_.epochs).second : epoch).summaries;
  if (overheard.empty()) return std::nullopt;

  // The attacker's own summaries hide some lanes, and may list a batch that no honest replica would.
  Summary own = random_.pick(overheard).second->summary;
  own.epoch = number;
  own.time = stage_.now() + random_.one_of<Duration>({0s, 0s, 1h});
  for (LaneAck& lane : own.lanes) {
    if (random_.percent(20)) lane.digests.clear();
  }
  if (random_.percent(flaw != Counterfeit::none || overstates ? 90 : 30)) {
    const Tip end = continuation(leader, tip_in(epoch.executed, {leader.seat()}));
    const SharedBatch stolen = batch(number, end, {theft()});
    ack_in(own, stolen->lane) = {stolen->lane, stolen->run, stolen->number, {stolen->digest()}};
  }
  // That batch is certified only if no summary is an honest one.
  if (flaw != Counterfeit::none && random_.percent(70)) overheard.clear();
  const auto certificate =
      gather({epoch, cluster.quorum(), flaw, random_.percent(50)}, overheard, [&](const Identity& key) {
        return std::make_shared<const SignedSummary>(
            SignedSummary{own, key.endorse(cluster, digest_of(own))});
      });
  if (!certificate) return std::nullopt;

  // A certificate that is too short still needs the tips and the time that it would prove.
  Summaries padded = *certificate;
  padded.resize(cluster.quorum(), padded.front());
  const auto deputy =
      static_cast<Seat>((leader.seat() + random_.between(1, cluster.seats() - 1U)) % cluster.seats());
  Block block{number,        height, agreed_time(cluster, padded),
              leader.seat(), deputy, certified_tips(cluster, padded)};
  if (overstates) block.tips = certified_tips(cluster, Summaries(padded.size(), random_.pick(padded)));
  return Proposal{view, block, *certificate, cluster.sign(leader.key, digest_of(ballot_of(view, block)))};
}

std::optional<Lock> Forger::lock(const Loot::OfEpoch& epoch, const Loot::Votes& votes, Counterfeit flaw) {
  const auto block = loot_.blocks.find(votes.ballot.block);
  if (block == loot_.blocks.end()) return std::nullopt;
  const Digest subject = digest_of(votes.ballot);
  auto prepares = gather({epoch, stage_.cluster().quorum(), flaw}, votes.prepares,
                         [&](const Identity& key) { return key.endorse(stage_.cluster(), subject); });
  if (!prepares) return std::nullopt;
  return Lock{votes.ballot.view, block->second, std::move(*prepares)};
}

std::vector<Lock> Forger::locks(Epoch number, View view, Height decided, Counterfeit flaw) {
  const Loot::OfEpoch& epoch = loot_.epochs.at(number);
  const bool shows_rivals = flaw != Counterfeit::none || random_.percent(85);
  // A true lock above a height without one makes an empty block the rival.
  const u64 true_percent = random_.one_of<u64>({0, 0, 50});
  const Height first = std::max(epoch.terms.start, decided - random_.one_of<u64>({0, 0, 2})) + 1;
  std::vector<Lock> locks;
  for (Height height = first; height < first + limits::pipeline_depth; ++height) {
    const auto voted = epoch.votes.find(height);
    if (voted == epoch.votes.end()) continue;
    const BlockHeader* executed = stage_.watch.header_at(height);
    // With enough keys, a lock needs no honest vote at all.
    std::vector<Loot::Votes> candidates{{ballot_of(view - random_.below(2), rival(number, height))}};
    candidates.insert(random_.percent(50) ? candidates.begin() : candidates.end(), voted->second.begin(),
                      voted->second.end());
    std::optional<Lock> chosen;
    for (const Loot::Votes& votes : candidates) {
      const bool is_rival = executed != nullptr && executed->block != votes.ballot.block;
      if (votes.ballot.view > view || (is_rival ? !shows_rivals : chosen || !random_.percent(true_percent)))
        continue;
      if (auto made = lock(epoch, votes, is_rival ? flaw : Counterfeit::none)) {
        chosen = std::move(made);
        if (is_rival && flaw == Counterfeit::none) stage_.count("valid locks on rivals of executed blocks");
      }
    }
    if (chosen) locks.push_back(std::move(*chosen));
  }
  stage_.count("locks forged", locks.size());
  return locks;
}

std::optional<NewView> Forger::new_view(Epoch number, View view, Height decided, Counterfeit flaw) {
  Loot::OfEpoch& epoch = loot_.epochs.at(number);
  // Instead of in its signatures, the flaw may be that they are for another view, or lie in its locks.
  const bool replays = flaw != Counterfeit::none && !epoch.view_changes.empty() && random_.percent(10);
  const Counterfeit in_locks = !replays && random_.percent(45) ? flaw : Counterfeit::none;
  if (replays || in_locks != Counterfeit::none) flaw = Counterfeit::none;
  const auto& overheard = replays ? random_.pick(epoch.view_changes).second : epoch.view_changes[view];
  bool has_locks = false;
  auto changes = gather({epoch, stage_.cluster().quorum(), flaw, random_.percent(50)}, overheard,
                        [&](const Identity& key) {
                          ViewChange change{number, view, locks(number, view, decided, in_locks)};
                          has_locks = has_locks || !change.locks.empty();
                          const Endorsement endorsement = key.endorse(stage_.cluster(), digest_of(change));
                          if (key.lease.terms.expires <= stage_.now())
                            stage_.count("view changes signed with ended keys");
                          return SignedViewChange{std::move(change), endorsement};
                        });
  if (!changes || (in_locks != Counterfeit::none && !has_locks)) return std::nullopt;
  return NewView{number, view, std::move(*changes)};
}

std::optional<AttestedHeader> Forger::attested(const Loot::SignedHeader& known, Counterfeit flaw) {
  const Digest subject = digest_of(known.header);
  const Signers signers{loot_.epochs.rbegin()->second, stage_.cluster().weak_quorum(), flaw,
                        random_.percent(50), true};
  auto endorsements = gather(signers, known.endorsements,
                             [&](const Identity& key) { return key.endorse(stage_.cluster(), subject); });
  if (!endorsements) return std::nullopt;
  return AttestedHeader{known.header, std::move(*endorsements)};
}

const Block& Forger::rival(Epoch epoch, Height height) {
  const auto [found, is_new] = rivals_.try_emplace({epoch, height}, Block{epoch, height, stage_.now()});
  if (is_new) loot_.blocks[digest_of(found->second)] = found->second;
  return found->second;
}

GatewayRequest Forger::theft() {
  GatewayRequest request = stage_.keys.request(0, {MakeTransfer{0, 1, 1}});
  request.signature = stage_.cluster().sign(loot_.keys.back().key, digest_of(request.command));
  if (random_.percent(50)) request.tags.assign(stage_.cluster().seats(), random_.bytes<16>());
  return request;
}

Tip Forger::continuation(const Identity& writer, const Tip& end) {
  const u64 lease = writer.lease.terms.number;
  return end.run.lease == lease ? end : Tip{end.lane, {lease, 1}};
}

SharedBatch Forger::batch(Epoch epoch, const Tip& parent, const std::vector<Request>& requests) {
  const SharedBatch made = make_batch(header_after(epoch, parent), requests);
  return loot_.batches[made->digest()] = made;
}

}  // namespace keelhold::sim
