#include "sim/forger.hpp"

#include <ranges>

#include "ordering/cut.hpp"
#include "ordering/view_change.hpp"

namespace keelhold::sim {
namespace {

// The ways to stand in for a signature that the attacker cannot get.
enum Counterfeit : u8 { wrong_key, own_lease, other_process, repeated_seat, left_out, counterfeit_kinds };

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

// The newest stolen key of each seat. Sometimes only the live ones, since one ended lease may spoil a quorum.
Loot::BySeat<Identity> Forger::usable_keys(const EpochTerms& terms, bool of_any_roster) {
  const bool only_live = random_.percent(40);
  Loot::BySeat<Identity> keys;
  for (const Identity& key : loot_.keys) {
    const bool fits = of_any_roster ? key.lease.terms.role == Role::replica : terms.has_member(key.lease);
    if (fits && (!only_live || stage_.now() < key.lease.terms.expires))
      keys.insert_or_assign(key.seat(), key);
  }
  return keys;
}

std::optional<Identity> Forger::counterfeit(const Loot::OfEpoch& epoch, Seat seat, u64 kind) {
  if (kind == other_process) {
    const auto found = std::ranges::find(loot_.keys | std::views::reverse, seat, &Identity::seat);
    return found.base() == loot_.keys.begin() ? std::nullopt : std::optional(*found);
  }
  const auto member = epoch.members.find(seat);
  if (member == epoch.members.end()) return std::nullopt;
  Identity identity{loot_.keys.back().key, member->second};
  if (kind == own_lease) {
    identity.lease.terms.key = identity.key.public_key();
    identity.lease = grant_lease(stage_.cluster(), identity.key, identity.lease.terms);
  }
  return identity;
}

template <class Signed, class Sign>
std::optional<std::vector<Signed>> Forger::gather(const Loot::OfEpoch& epoch, std::size_t needed,
                                                  Loot::BySeat<Signed> overheard, const Sign& sign) {
  const bool cheats = counterfeits && random_.percent(50);
  // An attestation counts from any incarnation.
  const Loot::BySeat<Identity> keys = usable_keys(epoch.terms, needed < stage_.cluster().quorum());
  for (const auto& [seat, key] : keys) overheard.erase(seat);
  if (!cheats && keys.size() + overheard.size() < needed) return std::nullopt;

  std::vector<Signed> all;
  for (const auto& [seat, key] : keys) {
    if (all.size() < needed) all.push_back(sign(key));
  }
  const std::size_t genuine = cheats ? random_.between(1, needed - 1) : needed;
  while (all.size() < genuine && !overheard.empty())
    all.push_back(std::move(overheard.extract(random_.pick(overheard).first).mapped()));

  const u64 kind = random_.below(counterfeit_kinds);
  for (Seat seat = 0; seat < stage_.cluster().seats() && all.size() < needed && kind != left_out; ++seat) {
    if (std::ranges::any_of(all, [&](const Signed& one) { return signer_of(one) == seat; })) continue;
    if (kind == repeated_seat) {
      if (!all.empty()) all.push_back(Signed(all.front()));
    } else if (const auto identity = counterfeit(epoch, seat, kind)) {
      all.push_back(sign(*identity));
    }
  }
  if (cheats) stage_.count("counterfeit quorums");
  std::ranges::sort(all, {}, [](const Signed& one) { return signer_of(one); });
  return all;
}

std::optional<Proposal> Forger::proposal(const Identity& leader, Epoch number, View view, Height height) {
  const Cluster& cluster = stage_.cluster();
  const Loot::OfEpoch& epoch = loot_.epochs.at(number);
  const auto& overheard =
      (counterfeits && random_.percent(20) ? random_.pick(loot_.epochs).second : epoch).summaries;
  if (overheard.empty()) return std::nullopt;

  // The attacker's own summaries hide some lanes, and may list a batch that no honest replica would.
  Summary own = random_.pick(overheard).second->summary;
  own.epoch = number;
  own.time = stage_.now() + random_.one_of<Duration>({0s, 0s, 1h});
  for (Holding& lane : own.lanes) {
    if (random_.percent(20)) lane.digests.clear();
  }
  if (random_.percent(50)) {
    const SharedBatch stolen = batch(number, leader.seat(), epoch.executed[leader.seat()], {theft()});
    own.lanes[leader.seat()] = {stolen->number, {stolen->digest()}};
  }
  const auto certificate = gather(epoch, cluster.quorum(), overheard, [&](const Identity& key) {
    return std::make_shared<const SignedSummary>(SignedSummary{own, key.endorse(cluster, digest_of(own))});
  });
  if (!certificate || certificate->empty()) return std::nullopt;

  // A certificate that is too short still needs the tips and the time that it would prove.
  Summaries padded = *certificate;
  padded.resize(cluster.quorum(), padded.front());
  const auto deputy =
      static_cast<Seat>((leader.seat() + random_.between(1, cluster.seats() - 1U)) % cluster.seats());
  Block block{number,        height, agreed_time(cluster, padded),
              leader.seat(), deputy, certified_tips(cluster, padded)};
  if (counterfeits && random_.percent(20))
    block.tips = certified_tips(cluster, Summaries(padded.size(), random_.pick(padded)));
  return Proposal{view, block, *certificate, cluster.sign(leader.key, digest_of(ballot_of(view, block)))};
}

std::optional<Lock> Forger::lock(const Loot::OfEpoch& epoch, const Loot::Votes& votes) {
  const auto block = loot_.blocks.find(votes.ballot.block);
  if (block == loot_.blocks.end()) return std::nullopt;
  const Digest subject = digest_of(votes.ballot);
  auto prepares = gather(epoch, stage_.cluster().quorum(), votes.prepares,
                         [&](const Identity& key) { return key.endorse(stage_.cluster(), subject); });
  if (!prepares) return std::nullopt;
  return Lock{votes.ballot.view, block->second, std::move(*prepares)};
}

std::vector<Lock> Forger::locks(Epoch number, View view, Height decided) {
  const Loot::OfEpoch& epoch = loot_.epochs.at(number);
  const u64 false_percent = random_.one_of<u64>({0, 100, 100});
  const u64 true_percent = random_.one_of<u64>({0, 0, 50});
  const Height first = std::max(epoch.terms.start, decided - random_.one_of<u64>({0, 0, 2})) + 1;
  std::vector<Lock> locks;
  for (Height height = first; height < first + limits::pipeline_depth; ++height) {
    const auto voted = epoch.votes.find(height);
    if (voted == epoch.votes.end()) continue;
    const BlockHeader* executed = stage_.watch.header_at(height);
    // With enough keys, a lock needs no honest vote at all.
    std::vector<Loot::Votes> candidates = voted->second;
    candidates.push_back({ballot_of(view - random_.below(2), rival(number, height))});
    std::optional<Lock> chosen;
    for (const Loot::Votes& votes : candidates) {
      const bool is_true = executed == nullptr || executed->block == votes.ballot.block;
      if (votes.ballot.view > view || (is_true && chosen)) continue;
      if (!random_.percent(is_true ? true_percent : false_percent)) continue;
      if (auto made = lock(epoch, votes)) {
        chosen = std::move(made);
        if (!is_true && !counterfeits) stage_.count("valid locks on rivals of executed blocks");
      }
    }
    if (chosen) locks.push_back(std::move(*chosen));
  }
  stage_.count("locks forged", locks.size());
  return locks;
}

std::optional<NewView> Forger::new_view(Epoch number, View view, Height decided) {
  Loot::OfEpoch& epoch = loot_.epochs.at(number);
  const bool replays = counterfeits && !epoch.view_changes.empty() && random_.percent(20);
  const auto& overheard = replays ? random_.pick(epoch.view_changes).second : epoch.view_changes[view];
  auto changes = gather(epoch, stage_.cluster().quorum(), overheard, [&](const Identity& key) {
    ViewChange change{number, view, locks(number, view, decided)};
    const Endorsement endorsement = key.endorse(stage_.cluster(), digest_of(change));
    if (key.lease.terms.expires <= stage_.now()) stage_.count("view changes signed with ended keys");
    return SignedViewChange{std::move(change), endorsement};
  });
  if (!changes) return std::nullopt;
  return NewView{number, view, std::move(*changes)};
}

std::optional<AttestedHeader> Forger::attested(const Loot::SignedHeader& known) {
  const Digest subject = digest_of(known.header);
  auto endorsements =
      gather(loot_.epochs.rbegin()->second, stage_.cluster().weak_quorum(), known.endorsements,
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
  GatewayRequest request = stage_.keys.request(0, {Transfer{random_.between(2000, 8000), 0, 1, 1}});
  request.signature = stage_.cluster().sign(loot_.keys.back().key, digest_of(request.order));
  if (random_.percent(50)) request.tags.assign(stage_.cluster().seats(), random_.bytes<16>());
  return request;
}

SharedBatch Forger::batch(Epoch epoch, Seat lane, const Tip& parent, const std::vector<Request>& requests,
                          u32 withdraws) {
  const SharedBatch made = make_batch({epoch, lane, parent.number + 1, parent.digest, withdraws}, requests);
  return loot_.batches[made->digest()] = made;
}

}  // namespace keelhold::sim
