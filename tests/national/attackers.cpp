#include "national/attackers.hpp"

#include "consensus/view_change.hpp"

namespace keelhold::sim::national {
namespace {

constexpr Duration echo_delay = 400ms;
constexpr Duration summary_delay = 60ms;
constexpr Duration withdrawn_after = 2ms;

std::optional<Seat> seat_behind(Process& process, PeerId peer) {
  const FakeNode* other = process.node().peer(peer);
  return other != nullptr ? std::optional(other->lease().terms.seat) : std::nullopt;
}

void send_later(Process& process, Duration delay, PeerId peer, const PeerMessage& message) {
  process.runtime().post(delay, [&process, peer, message] { process.node().send_to(peer, message); });
}

}  // namespace

Attackers::Attackers(World& world, const Setting& setting, const Geography& geography, const Seat& leader)
    : world_(world), stage_(world.stage), setting_(setting), geography_(geography), leader_(leader) {
  for (const u32 seat : setting.hostile) seats_.set(seat);
}

void Attackers::take_over_new_processes(Time timed_from) {
  timed_from_ = timed_from;
  for (const u32 seat : setting_.hostile) {
    for (const SeatMachines::Room& room : world_.seats[seat]->doors()) {
      Process* door = room.process();
      if (door == nullptr || door->hooks.send_to_peer) continue;
      door->hooks.send_to_peer = [this, door](PeerId peer, const PeerMessage& message) {
        send_as_door(*door, peer, message);
      };
    }
    const auto room = world_.seats[seat]->incumbent();
    Process* process = room ? room->process() : nullptr;
    if (process == nullptr || process->hooks.send_to_peer) continue;
    stage_.watch.note_stolen(process->lease());
    process->hooks.send_to_peer = [this, process](PeerId peer, const PeerMessage& message) {
      send_as_replica(*process, peer, message);
    };
    process->hooks.from_peer = [this, process](PeerId peer, const PeerMessage& message) {
      return lets_in(*process, peer, message);
    };
  }
}

std::vector<Seat> Attackers::followers() const {
  std::vector<Seat> followers;
  for (Seat seat = 0; seat < setting_.seats; ++seat) {
    if (!seats_[seat] && seat != leader_) followers.push_back(seat);
  }
  std::ranges::sort(followers, std::greater{},
                    [&](Seat seat) { return std::pair(geography_.between(leader_, seat), seat); });
  return followers;
}

// To be withdrawn, a batch must be certified only with the hostile seats' summaries.
bool Attackers::gets_hidden_batches(Seat seat) const {
  if (seats_[seat] || setting_.attack != Attack::withdraw) return seat != leader_;
  const std::vector<Seat> all = followers();
  const auto rank = static_cast<std::size_t>(std::ranges::find(all, seat) - all.begin());
  return seat != leader_ && rank + seats_.count() < stage_.cluster().quorum();
}

void Attackers::send_as_door(Process& door, PeerId peer, const PeerMessage& message) const {
  const bool hides = is<SharedBatch>(message) && stage_.now() >= timed_from_ && !is_lurking();
  const std::optional<Seat> to = seat_behind(door, peer);
  if (!hides || (to && gets_hidden_batches(*to))) door.node().send_to(peer, message);
}

void Attackers::send_as_replica(Process& process, PeerId peer, const PeerMessage& message) const {
  if (is_lurking()) return process.node().send_to(peer, message);
  if (is<Prepare>(message) || is<Commit>(message) || is<SignedViewChange>(message) ||
      is<BlockResults>(message) || is<Attestation>(message))
    return;
  if (setting_.attack == Attack::silent &&
      (std::holds_alternative<OrderingMessage>(message) || is<Echo>(message)))
    return;
  if (const auto* proposal = as<Proposal>(message)) return send_proposal(process, peer, *proposal);
  if (const auto* summary = as<SharedSummary>(message)) return send_summary(process, peer, *summary);
  if (const auto* honest = as<Progress>(message); honest != nullptr && !seats_[leader_]) {
    Progress complaint = *honest;
    complaint.wish = std::max(complaint.wish, complaint.view + 1);
    return process.node().send_to(peer, OrderingMessage(complaint));
  }
  if (setting_.attack == Attack::slow && is<Echo>(message))
    return send_later(process, echo_delay, peer, message);
  process.node().send_to(peer, message);
}

void Attackers::send_summary(Process& process, PeerId peer, const SharedSummary& summary) const {
  const OrderingMessage honest = summary;
  const std::optional<Seat> to = seat_behind(process, peer);
  if (setting_.attack == Attack::slow) return send_later(process, summary_delay, peer, honest);
  if (setting_.attack == Attack::hide && to == leader_) return;
  if (setting_.attack != Attack::withdraw) return process.node().send_to(peer, honest);

  const auto signed_anew = [&](bool lists) {
    Summary one = summary->summary;
    one.serial = 2 * one.serial + (lists ? 0 : 1);
    if (!lists) one.lanes.clear();
    const Endorsement endorsement = process.identity().endorse(stage_.cluster(), digest_of(one));
    return OrderingMessage(std::make_shared<const SignedSummary>(SignedSummary{one, endorsement}));
  };
  if (to == followers().front()) process.node().send_to(peer, signed_anew(true));
  send_later(process, withdrawn_after + setting_.hold, peer, signed_anew(false));
}

// The puppet learns from attestations what was decided in place of its own block.
void Attackers::send_proposal(Process& process, PeerId peer, Proposal proposal) const {
  if (setting_.attack != Attack::slow) return;
  const auto accomplice =
      std::ranges::find_if(setting_.hostile, [&](u32 seat) { return seat != proposal.block.leader; });
  if (setting_.names_accomplice && accomplice != setting_.hostile.end()) {
    proposal.block.deputy = static_cast<Seat>(*accomplice);
    const SignedBallot ballot{ballot_of(proposal.view, proposal.block), {}, proposal.is_vote};
    proposal.signature = process.identity().endorse(stage_.cluster(), ballot.subject()).signature;
  }
  process.node().send_to(peer, OrderingMessage(proposal));
}

// A slow leader sees batches and summaries late, so that its pipeline does not fill.
bool Attackers::lets_in(Process& process, PeerId peer, const PeerMessage& message) const {
  const Time now = stage_.now();
  if (setting_.attack != Attack::slow || leader_ != process.lease().terms.seat || now < timed_from_)
    return true;
  if (!is<SharedBatch>(message) && !is<SharedSummary>(message)) return !is<Reminder>(message);
  // Each burst comes at the end of its gap.
  const Duration until_gap_ends = setting_.burst_gap - (now - timed_from_) % setting_.burst_gap;
  process.runtime().post(setting_.hold + (until_gap_ends <= setting_.burst ? until_gap_ends : 0us),
                         [&process, peer, message] { process.replica()->on_peer_message(peer, message); });
  return false;
}

}  // namespace keelhold::sim::national
