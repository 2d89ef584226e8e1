#include "replica/probe_server.hpp"

namespace keelhold {
namespace {

constexpr Duration door_standing_lasts = 2ms;
// Ten times the rate at which an honest warden probes.
constexpr Duration signature_gap = 5ms;
constexpr int signature_burst = 16;

}  // namespace

ProbeServer::ProbeServer(const Parts& parts)
    : process_(parts.process),
      peers_(parts.peers),
      log_(parts.log),
      attestations_(parts.attestations),
      evidence_(parts.evidence),
      ingress_(parts.ingress),
      callers_(parts.callers) {}

void ProbeServer::on_probe(CallerId caller, const Probe& probe, bool follows_blocks) {
  if (!ingress_.clients().may_answer_probe(caller)) return;
  const Time now = process_.now();
  if (!door_standing_ || door_standing_->first + door_standing_lasts <= now) {
    DoorStanding standing{
        .attested = follows_blocks ? attestations_.newest_attested() : std::nullopt,
        .evidence = evidence_.all(),
    };
    for (const auto& [id, peer] : peers_.all()) standing.replicas.push_back(peer.lease);
    door_standing_.emplace(now, std::move(standing));
  }
  DoorStanding reply = door_standing_->second;
  reply.query = probe.query;
  if (may_sign_for(caller))
    reply.synced =
        attestations_.newest_synced([this](LogMark mark) { return log_.is_synced(mark); }, probe.query);
  reply.state = ingress_.clients().state_for(caller);
  reply.wait = ingress_.wait(caller);
  callers_.send(caller, std::move(reply));
}

// Whether a reply to this caller's probe is worth a signature: it is a warden, and within its rate limit.
bool ProbeServer::may_sign_for(CallerId caller) {
  const auto seat = ingress_.clients().seat_of_warden(caller);
  if (!seat) return false;
  Allowance& quota = probe_signatures_.try_emplace(*seat, signature_burst * signature_gap).first->second;
  if (!quota.allows(process_.now())) return false;
  quota.spend(process_.now(), signature_gap);
  return true;
}

}  // namespace keelhold
