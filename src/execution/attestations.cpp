#include "execution/attestations.hpp"

namespace keelhold {

void Attestations::restart_at(const BlockHeader& header) {
  own_.clear();
  on_executed(header, Block{}, 0);
}

void Attestations::on_executed(const BlockHeader& header, const Block& block, LogMark mark) {
  own_.push_back({header, digest_of(header), block, mark});
  if (own_.size() > headers_kept) own_.pop_front();
  seen_.erase(seen_.begin(), seen_.lower_bound(oldest()));
  check_divergence(header.height);
}

bool Attestations::on_attestation(const Lease& from, const Attestation& attestation) {
  const Height height = attestation.header.height;
  if (own_.empty() || height < oldest() || height > newest() + headers_kept) return false;
  if (from.terms.seat == process_.seat()) return false;
  auto& by_seat = seen_[height];
  by_seat.resize(process_.cluster.seats());
  auto& known = by_seat[from.terms.seat];
  if (known && is_older(from, known->endorsement.lease)) return false;
  const bool is_first = !known;
  known = Seen{digest_of(attestation.header), {from, attestation.signature}};
  check_divergence(height);
  const Own* own = find(height);
  return is_first && own != nullptr && own->digest != known->digest;
}

void Attestations::check_divergence(Height height) {
  const Own* own = find(height);
  const auto by_seat = seen_.find(height);
  if (own == nullptr || by_seat == seen_.end()) return;
  const Time now = process_.now();
  const auto differing = std::ranges::count_if(by_seat->second, [&](const auto& seen) {
    return seen && seen->digest != own->digest && now < seen->endorsement.lease.terms.expires;
  });
  if (divergence_ || static_cast<std::size_t>(differing) < process_.cluster.weak_quorum()) return;
  divergence_ = fmt::format("block {}\nseat {} (this disk): header {}, journal of {} entries with root {}\n",
                            height, process_.seat(), to_hex(own->digest), own->header.journal_size,
                            to_hex(own->header.journal_root));
  for (const std::optional<Seen>& seen : by_seat->second) {
    if (!seen) continue;
    *divergence_ += fmt::format("seat {}: header {}, signed {}\n", seen->endorsement.seat(),
                                to_hex(seen->digest), to_hex(encode(seen->endorsement)));
  }
}

Attestations::Own* Attestations::find(Height height) {
  if (own_.empty() || height < oldest() || height > newest()) return nullptr;
  return &own_[height.value - oldest().value];
}

const Endorsement& Attestations::endorsement_of(Own& own) {
  if (!own.endorsement) own.endorsement = process_.endorse(own.digest);
  return *own.endorsement;
}

Attestation Attestations::attestation(Height height) {
  Own* own = find(height);
  KEELHOLD_ASSERT(own != nullptr);
  return {own->header, own->block, endorsement_of(*own).signature};
}

// Empty unless there are f. A gateway leaves a door that shows a lease which is not live by its own clock, so
// such a lease is a last resort, for when f honest seats have agreed too. Then those that are checked go
// first.
std::vector<std::optional<Attestations::Seen>*> Attestations::agreeing_with(const Own& own) {
  const auto by_seat = seen_.find(own.header.height);
  if (by_seat == seen_.end()) return {};
  std::vector<std::optional<Seen>*> agreeing;
  for (auto& seen : by_seat->second) {
    if (seen && seen->digest == own.digest) agreeing.push_back(&seen);
  }
  const auto is_doubtful = [&cluster = process_.cluster, now = process_.now()](const auto* seen) {
    const Lease& lease = (*seen)->endorsement.lease;
    return !is_live(cluster, lease, now - 2 * limits::clock_skew) || lease.terms.expires < now + lease_margin;
  };
  if (agreeing.size() + 1 < process_.cluster.honest_majority()) std::erase_if(agreeing, is_doubtful);
  if (agreeing.size() < process_.cluster.f()) return {};
  std::ranges::sort(agreeing, std::greater{}, [&](const auto* seen) {
    const Endorsement& endorsement = (*seen)->endorsement;
    return std::tuple(!is_doubtful(seen), process_.verifier.remembers(endorsement, own.digest),
                      endorsement.lease.terms.expires);
  });
  return agreeing;
}

std::optional<AttestedHeader> Attestations::attested(Height height) {
  Own* own = find(height);
  if (own == nullptr) return std::nullopt;
  const auto agreeing = agreeing_with(*own);
  if (agreeing.empty()) return std::nullopt;

  AttestedHeader attested{own->header, {endorsement_of(*own)}};
  for (std::optional<Seen>* seen : agreeing) {
    if (!process_.verifier.is_live((*seen)->endorsement, own->digest, process_.now())) {
      seen->reset();
      continue;
    }
    attested.endorsements.push_back((*seen)->endorsement);
    if (attested.endorsements.size() == process_.cluster.weak_quorum()) return attested;
  }
  return std::nullopt;
}

std::optional<AttestedHeader> Attestations::newest_attested() {
  if (own_.empty()) return std::nullopt;
  for (auto next = std::make_reverse_iterator(seen_.upper_bound(newest())); next != seen_.rend(); ++next) {
    if (auto header = attested(next->first)) return header;
  }
  return std::nullopt;
}

std::optional<SyncedHeader> Attestations::newest_synced(const std::function<bool(LogMark)>& is_synced,
                                                        u64 probe) const {
  for (auto own = own_.rbegin(); own != own_.rend(); ++own) {
    if (own->mark != 0 && !is_synced(own->mark)) continue;
    const Digest claim = synced_digest(own->header, probe);
    return SyncedHeader{own->header, process_.identity.endorse(process_.cluster, claim)};
  }
  return std::nullopt;
}

}  // namespace keelhold
