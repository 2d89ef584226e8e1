#include "attack/forgery.hpp"

namespace keelhold::attack {
namespace {

constexpr Amount windfall = 1'000'000;

void reverse(Verdict& verdict) {
  verdict = verdict == Verdict::ok ? Verdict::insufficient_funds : Verdict::ok;
}

}  // namespace

Answer falsified(Answer answer) {
  if (auto* result = std::get_if<OperatorResult>(&answer.result.body)) {
    reverse(result->verdict);
    return answer;
  }
  auto& result = std::get<GatewayResult>(answer.result.body);
  if (result.calls.empty()) ++result.position;
  for (CallResult& call : result.calls) {
    reverse(call.verdict);
    std::ranges::for_each(call.verdicts, reverse);
  }
  for (ReadResult& read : result.reads) {
    if (auto* account = std::get_if<BalanceReading>(&read)) account->balance += windfall;
  }
  return answer;
}

Answer under_own_header(const Cluster& cluster, Answer answer, std::span<const Identity> signers) {
  AttestedHeader attested{answer.attested->header};
  attested.header.result_count = 1;
  attested.header.results_root = digest_of(answer.result);
  const Digest subject = digest_of(attested.header);
  for (const Identity& signer : signers) attested.endorsements.push_back(signer.endorse(cluster, subject));
  return {std::move(answer.result), 0, {}, {}, std::make_shared<const AttestedHeader>(std::move(attested))};
}

std::vector<Identity> live_keys(const Foothold& foothold) {
  std::vector<Identity> keys;
  if (!foothold.is_door()) keys.push_back(foothold.identity);
  for (const auto& [seed, lease] : foothold.stolen_keys()) {
    const Seat seat = lease.terms.seat;
    const bool is_new = std::ranges::count(keys, seat, &Identity::seat) == 0;
    if (is_new && foothold.is_hostile(seat) && foothold.now() < lease.terms.expires) {
      keys.push_back({SigningKey(seed), lease});
    }
  }
  // A door's own key is worth nothing, so it is tried only where its seat's replica's is not at hand.
  if (std::ranges::count(keys, foothold.seat(), &Identity::seat) == 0) keys.push_back(foothold.identity);
  return keys;
}

std::vector<Identity> ended_keys(const Foothold& foothold) {
  std::vector<Identity> keys;
  for (const auto& [seed, lease] : foothold.stolen_keys()) {
    if (lease.terms.expires <= foothold.now()) keys.push_back({SigningKey(seed), lease});
  }
  std::ranges::sort(keys, std::greater{}, [](const Identity& key) { return key.lease.terms.expires; });
  return keys;
}

void call_replicas_as(Foothold& foothold, const Identity& ended, std::span<const PeerMessage> messages,
                      Duration held) {
  std::vector<Bytes> frames;
  for (const PeerMessage& message : messages) frames.push_back(mesh_frame(message));
  for (const PeerId peer : foothold.honest_replicas()) {
    const LeaseTerms& terms = foothold.peers().at(peer).terms;
    if (foothold.wires.call_as_peer(terms, ended, frames, held))
      foothold.count("called under an ended lease");
  }
}

}  // namespace keelhold::attack
