#include "door/result_collector.hpp"

#include <bitset>

#include "consensus/context.hpp"

namespace keelhold {
namespace {

// How far one replica may be ahead of the f others that must agree with it. Beyond that its oldest claims are
// dropped, and the rest of the replicas must answer for those blocks.
constexpr std::size_t claims_per_replica = 1024;
constexpr std::size_t bytes_per_replica = 16 * mib;
constexpr std::size_t settled_ranges_kept = 2 * claims_per_replica;

using Seats = std::bitset<limits::seats>;

std::size_t bytes_of(const BlockResults& claim) {
  return claim.range.results.size() + std::span(claim.range.border).size_bytes() +
         std::span(claim.header.roster).size_bytes();
}

// Results are left out, since the header commits to them.
bool claim_the_same(const BlockResults& one, const BlockResults& other) {
  return one.header == other.header && one.range.count == other.range.count &&
         one.range.epoch == other.range.epoch && one.range.last_batch == other.range.last_batch;
}

// Nothing unless the results are in the header.
std::optional<std::vector<Answer>> prove(const ResultRange& range,
                                         const std::shared_ptr<const AttestedHeader>& attested) {
  if (range.count > range.results.size() / sizeof(Digest)) return std::nullopt;
  std::vector<Answer> answers(range.count);
  std::vector<Digest> leaves;
  leaves.reserve(range.count + 2);
  // Any gateway can cause a result that is all declined reads, of two bytes each. The codec's own bound is too
  // low for that, and honest replicas would be taken for liars.
  const std::size_t densest = range.results.size() / 2 * sizeof(ReadResult);
  codec::Reader reader(range.results, std::max(codec::Reader(range.results).memory_left(), densest));
  for (Answer& answer : answers) {
    const ByteView start = reader.rest();
    if (!reader.read(answer.result)) return std::nullopt;
    leaves.push_back(digest_of_encoding(Result::domain, start.first(start.size() - reader.rest().size())));
  }
  const BlockHeader& header = attested->header;
  const auto tree = MerkleRange::rebuild(std::move(leaves), range.first, header.result_count, range.border);
  if (!tree || tree->root() != header.results_root) return std::nullopt;
  for (u32 index = range.first; Answer & answer : answers) {
    answer.index = index;
    answer.path = tree->path(index++);
    answer.attested = attested;
  }
  return answers;
}

}  // namespace

ResultCollector::Key ResultCollector::key_of(const BlockResults& message) {
  return {message.header.height, message.range.count > 0 ? std::optional(message.range.first) : std::nullopt};
}

void ResultCollector::forget(Replica& replica, std::map<Key, BlockResults>::iterator claim) {
  replica.bytes -= bytes_of(claim->second);
  replica.claims.erase(claim);
}

std::optional<ResultCollector::Agreed> ResultCollector::on_results(PeerId from, const Lease& lease,
                                                                   BlockResults message, Time now) {
  const Key key = key_of(message);
  if (is_settled(key, now)) return std::nullopt;
  const auto [known, is_new] = replicas_.try_emplace(from);
  Replica& sender = known->second;
  if (is_new) sender.lease = lease;
  if (sender.has_lied) return std::nullopt;
  while (sender.claims.size() >= claims_per_replica || sender.bytes >= bytes_per_replica)
    forget(sender, sender.claims.begin());
  const auto [stored, is_first] = sender.claims.try_emplace(key, std::move(message));
  const BlockResults& claim = stored->second;
  if (is_first) sender.bytes += bytes_of(claim);

  const std::vector<Replica*> agreeing = replicas_agreeing_with(claim, now);
  Agreed agreed{attest(key, agreeing, now), {}, claim.range.epoch, claim.range.last_batch};
  if (!agreed.attested) return std::nullopt;
  for (Replica* replica : agreeing) {
    if (claim.range.count == 0 || !agreed.answers.empty()) break;
    auto answers = prove(replica->claims.at(key).range, agreed.attested);
    if (answers) agreed.answers = std::move(*answers);
    replica->has_lied = replica->has_lied || !answers;
  }
  settle(key, agreed.attested);
  return agreed;
}

bool ResultCollector::is_settled(const Key& key, Time now) const {
  if (key.second) {
    return settled_.contains(key) || (settled_.size() == settled_ranges_kept && key < *settled_.begin());
  }
  if (!newest_ || key.first != newest_->header.height) return newest_ && key.first < newest_->header.height;
  // While no block is made, the last header must stay attested under whatever leases are live. A signer that
  // has gone may have been ended by a replacement of its warden that callers know of, and this door does not.
  return std::ranges::none_of(newest_->endorsements, [&](const Endorsement& endorsement) {
    const auto is_signer = [&](const auto& linked) {
      return linked.second.lease.terms.key == endorsement.lease.terms.key;
    };
    return is_doubtful(endorsement.lease, now) || verifier_.is_superseded(endorsement.lease) ||
           std::ranges::none_of(replicas_, is_signer);
  });
}

// It may not be live by a gateway's clock, and a gateway leaves a door that shows it such a lease.
bool ResultCollector::is_doubtful(const Lease& lease, Time now) const {
  return !is_live(verifier_.cluster(), lease, now - 2 * limits::clock_skew) ||
         lease.terms.expires < now + lease_margin;
}

std::vector<ResultCollector::Replica*> ResultCollector::replicas_agreeing_with(const BlockResults& claim,
                                                                               Time now) {
  std::vector<Replica*> agreeing;
  const Key key = key_of(claim);
  for (auto& [peer, replica] : replicas_) {
    if (replica.has_lied || verifier_.has_ended(replica.lease, now)) continue;
    const auto found = replica.claims.find(key);
    if (found != replica.claims.end() && claim_the_same(found->second, claim)) agreeing.push_back(&replica);
  }
  return agreeing;
}

// A faulty warden can sign doubtful leases to get this door blamed. So those are a last resort, for when 2f +
// 1 seats agree, and f + 1 honest ones have had their chance.
std::shared_ptr<const AttestedHeader> ResultCollector::attest(const Key& key, std::vector<Replica*> agreeing,
                                                              Time now) {
  const Cluster& cluster = verifier_.cluster();
  const auto seats = [&] {
    Seats found;
    for (const Replica* replica : agreeing) found.set(replica->lease.terms.seat);
    return found.count();
  };
  if (seats() < cluster.quorum())
    std::erase_if(agreeing, [&](const Replica* replica) { return is_doubtful(replica->lease, now); });
  if (seats() < cluster.weak_quorum()) return nullptr;
  std::ranges::sort(agreeing, std::greater{}, [&](const Replica* replica) {
    const LeaseTerms& terms = replica->lease.terms;
    return std::tuple(!is_doubtful(replica->lease, now), terms.expires, terms.seat, terms.key);
  });

  AttestedHeader attested{agreeing.front()->claims.at(key).header};
  const Digest digest = digest_of(attested.header);
  Seats signers;
  for (Replica* replica : agreeing) {
    const Lease& lease = replica->lease;
    if (signers[lease.terms.seat] || !is_live(cluster, lease, now)) continue;
    Endorsement endorsement{lease, replica->claims.at(key).signature};
    if (!verifier_.is_genuine(endorsement, digest)) {
      // Without it, a doubtful lease may no longer be the last resort.
      replica->has_lied = true;
      std::erase_if(agreeing, [](const Replica* one) { return one->has_lied; });
      return attest(key, std::move(agreeing), now);
    }
    signers.set(lease.terms.seat);
    attested.endorsements.push_back(std::move(endorsement));
    if (signers.count() == cluster.weak_quorum())
      return std::make_shared<const AttestedHeader>(std::move(attested));
  }
  return nullptr;
}

void ResultCollector::settle(const Key& key, std::shared_ptr<const AttestedHeader> attested) {
  if (!newest_ || newest_->header.height <= key.first) newest_ = std::move(attested);
  // The claims of a header on its own are kept, to stand in for a signer whose lease ends.
  if (!key.second) return;
  settled_.insert(key);
  if (settled_.size() > settled_ranges_kept) settled_.erase(settled_.begin());
  for (auto& [peer, replica] : replicas_) {
    if (const auto claim = replica.claims.find(key); claim != replica.claims.end()) forget(replica, claim);
  }
}

}  // namespace keelhold
