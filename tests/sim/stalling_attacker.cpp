#include "sim/stalling_attacker.hpp"

#include "consensus/view_change.hpp"
#include "sim/recovery_drills.hpp"
#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 seed_salt = 0x7374616c6c;
constexpr Duration step_gap = 20ms;
constexpr Duration quick_step_gap = 500us;
// Longer than a leader may stall.
constexpr Duration bait_lasts = 400ms;
constexpr GatewayId stranger = 99;

}  // namespace

void draw_stalling_attacker(u64 seed, Plan& plan) {
  Random random(seed ^ seed_salt);
  if (!plan.is_siege || plan.break_ins > 0 || !random.percent(60)) return;
  // A recovery drill would copy all that a flood leaves on the disks, many times over.
  plan.stalling = {.has_wardens = random.percent(50),
                   .floods = !has_recovery_drills(seed) && random.percent(30),
                   .hides_proofs = random.percent(25)};
  // So that SiegeWatch checks all that it can.
  plan.job_times.slow_jobs_per_mille = 0;
  plan.has_operators = false;
  plan.faults = {Fault::force_handover};
  plan.fault_gap = random.one_of<Duration>({1500ms, 1h, 1h});
  plan.request_gap = random.one_of<Duration>({150ms, 400ms});
  plan.burst = random.one_of<u64>({1, 2});
  plan.storm = random.between(6s, 14s);
  // Without a checkpoint, every laggard and successor must fetch the blocks themselves.
  if (plan.stalling->floods && random.percent(70)) {
    plan.shape.checkpoint_blocks = 4096;
    plan.shape.checkpoint_operations = random.one_of<u64>({300'000, 1'000'000});
  }
}

StallingAttacker::StallingAttacker(World& world) : world_(world), stage_(world.stage) {
  if (!world.plan.stalling) return;
  held_.emplace(world);
  stage_.note("the attacker holds seats {:#x}{}", held_->seats.to_ulong(),
              world.plan.stalling->has_wardens ? ", and their wardens" : "");
  if (world.plan.stalling->hides_proofs) {
    stage_.network.lets_through = [before = stage_.network.lets_through](
                                      const FakeNode& from, const FakeNode& to, const PeerMessage& message) {
      return !is<SignedBallot>(message) && !is<Equivocation>(message) &&
             (!before || before(from, to, message));
    };
  }
  if (world.plan.stalling->floods) {
    stage_.scheduler.after(held_->random.between(1s, world.plan.storm - 5s), [this] {
      flood_.emplace(*held_);
      flood();
    });
  }
  change_tactics();
  step();
}

void StallingAttacker::calm() {
  storming_ = false;
  tactics_.baits = false;
  short_lived_.clear();
  give_up_door();
}

void StallingAttacker::step() {
  if (!storming_) return;
  stage_.scheduler.after(step_gap, [this] { step(); });
  for (const auto& seat : world_.seats) {
    if (!held_->seats[seat->seat()]) continue;
    for (const SeatMachines::Room& room : seat->rooms()) {
      Process* process = room.process();
      if (process != nullptr && process->replica() != nullptr && !stage_.watch.is_stolen(process->lease()))
        take(room);
    }
  }
  use_wardens();
  tend_bait();
}

void StallingAttacker::change_tactics() {
  if (!storming_) return;
  Random& random = held_->random;
  stage_.scheduler.after(random.between(1s, 5s), [this] { change_tactics(); });
  const auto some_seats = [&] {
    return random.percent(70) ? SeatBits{}
                              : held_->draw(held_->honest, random.between(1, world_.seats.size()));
  };
  tactics_ = {.leads = random.percent(80),
              .complains = random.percent(70),
              .feigns = random.percent(30),
              .lanes_listed = random.one_of<u64>({0, 50, 100}),
              .clock_ahead = random.one_of<Duration>({0s, 0s, -1min, 1min}),
              .denied_votes = some_seats(),
              .denied_new_views = some_seats(),
              .denied_fetches = some_seats(),
              .baits = random.percent(60),
              .baits_leader_only = random.percent(50),
              .baits_through_door = world_.plan.wardens.doors > 0 && random.percent(25),
              .baits_fewer = random.percent(40),
              .baits_with_rivals = random.percent(40),
              .leaves_gap = random.percent(60)};
  if (random.percent(75)) tactics_.withdraws_after = random.between(0us, 2ms);
  tactics_.hands_over = world_.plan.stalling->has_wardens && random.percent(30);
  tactics_.has_ending_leases = world_.plan.stalling->has_wardens && tactics_.baits && random.percent(40);
  short_lived_.clear();
  if (!tactics_.baits || !tactics_.baits_through_door) give_up_door();
  stage_.note("the attacker's tactics: complains {}, feigns {}, lists {}%, denies votes to {:#x}, baits {}",
              tactics_.complains, tactics_.feigns, tactics_.lanes_listed, tactics_.denied_votes.to_ulong(),
              tactics_.baits);
}

void StallingAttacker::take(const SeatMachines::Room& room) {
  Process& process = *room.process();
  KEELHOLD_ASSERT(world_.admit_break_in(process.lease()));
  stage_.note("the attacker takes {}", name_of(process.lease()));
  stage_.watch.note_stolen(process.lease());
  room.disk().spoiled = true;
  process.hooks.send_to_peer = [this, &process](PeerId peer, const PeerMessage& message) {
    send(process, peer, message);
  };
  process.hooks.from_peer = [this, &process](PeerId peer, PeerMessage& message) {
    if (const FakeNode* from = process.node().peer(peer)) held_->overhear(from->lease().terms.seat, message);
    if (is<Proposal>(message)) show_bait();
    if (is<Reminder>(message) && leader_) leader_->on_reminder();
    // The captured replica would report itself to its warden.
    return !is<SignedBallot>(message) && !is<Equivocation>(message);
  };
  if (world_.plan.stalling->has_wardens && held_->random.percent(70))
    process.runtime().post(100ms, [this, &process] { accuse_a_later_incarnation(process); });
}

// A replica keeps one proof for each seat.
void StallingAttacker::accuse_a_later_incarnation(Process& process) {
  const Identity& own = process.identity();
  const Identity decoy =
      stage_.keys.identity(own.seat(), Role::replica, own.incarnation() + 1000, stage_.now());
  const auto vote = [&](u8 block) {
    const Ballot ballot{.block = {block}};
    return SignedBallot{ballot, decoy.endorse(stage_.cluster(), digest_of(ballot))};
  };
  tell(process.node(), held_->honest, Equivocation{vote(1), vote(2)});
}

void StallingAttacker::send(Process& process, PeerId peer, const PeerMessage& message) {
  FakeNode& node = process.node();
  if (node.peer(peer) == nullptr || keeps_back(node.peer(peer)->lease().terms.seat, message)) return;
  if (const auto* batch = as<SharedBatch>(message)) {
    if (bait_ && bait_->writer == process.lease().terms.key &&
        (*batch)->lane == LaneId{process.identity().seat()})
      return;
  } else if (const auto* summary = as<SharedSummary>(message)) {
    if (!flood_ && short_lived_.contains(process.identity().seat())) return;
    std::vector<LaneAck> lanes = (*summary)->summary.lanes;
    const u64 listed = !flood_ ? tactics_.lanes_listed : flood_->withholds_summaries() ? 0 : 100;
    std::erase_if(lanes, [&](const LaneAck& /*ack*/) { return !held_->random.percent(listed); });
    return node.send_to(peer,
                        OrderingMessage(held_->sign_summary(process.identity(), (*summary)->summary.epoch,
                                                            std::move(lanes), tactics_.clock_ahead)));
  } else if (const auto* honest = as<Progress>(message)) {
    Progress progress = *honest;
    progress.wish = tactics_.complains ? progress.view + 1000 : progress.view;
    if (tactics_.feigns) progress.decided = {};
    return node.send_to(peer, OrderingMessage(progress));
  } else if (const auto* echo = as<Echo>(message); echo != nullptr && tactics_.feigns) {
    return node.send_to(peer, RecoveryMessage(Echo{echo->sent, 10s}));
  }
  node.send_to(peer, message);
}

bool StallingAttacker::keeps_back(Seat to, const PeerMessage& message) {
  if (const auto* proposal = as<Proposal>(message)) {
    const Ballot ballot = ballot_of(proposal->view, proposal->block);
    const auto place = [](const Ballot& one) { return std::tuple(one.epoch, one.view, one.height); };
    if (place(ballot) > place(last_proposed_)) {
      last_proposed_ = ballot;
      if (!leader_ && tactics_.leads && !flood_) {
        leader_.emplace(*held_, *proposal);
        stage_.scheduler.after(0us, [this] { lead(); });
      }
    }
    return leader_ && leader_->decides(ballot);
  }
  const Ballot* vote = is<Prepare>(message)  ? &as<Prepare>(message)->ballot
                       : is<Commit>(message) ? &as<Commit>(message)->ballot
                                             : nullptr;
  if (vote != nullptr) return tactics_.denied_votes[to] || (leader_ && leader_->decides(*vote));
  if (is<NewView>(message)) return tactics_.denied_new_views[to];
  if (is<Contents>(message) || is<Piece>(message) || is<Blocks>(message)) return tactics_.denied_fetches[to];
  return is<SignedBallot>(message) || is<Equivocation>(message) ||
         (is<Reminder>(message) && (flood_ || bait_));
}

void StallingAttacker::use_wardens() {
  if (!tactics_.hands_over && !tactics_.has_ending_leases) return;
  for (const Process* replica : held_->replicas()) {
    LeaseTerms terms = replica->lease().terms;
    SeatMachines& seat = *world_.seats[terms.seat];
    if (tactics_.hands_over && held_->random.percent(20))
      seat.warden_runtime()->post(0us, [&seat] { seat.warden()->rebuild_now(); });
    if (!tactics_.has_ending_leases) continue;
    std::unique_ptr<ForgedProcess>& forged = short_lived_[terms.seat];
    if (forged && forged->identity.incarnation() == terms.incarnation &&
        stage_.now() < forged->identity.lease.terms.expires)
      continue;
    terms.expires = stage_.now() + held_->random.between(100ms, 2 * lease_margin + 2s);
    forged = std::make_unique<ForgedProcess>(stage_, terms);
    stage_.count("ending leases signed by stolen wardens");
  }
}

void StallingAttacker::lead() {
  if (!leader_->step()) return leader_.reset();
  stage_.scheduler.after(quick_step_gap, [this] { lead(); });
}

void StallingAttacker::flood() {
  if (!flood_->step()) return flood_.reset();
  stage_.scheduler.after(4 * quick_step_gap, [this] { flood(); });
}

Process* StallingAttacker::bait_writer() {
  if (!tactics_.baits_through_door) {
    const std::vector<Process*> replicas = held_->replicas();
    return replicas.empty() ? nullptr : replicas.front();
  }
  while (!door_seat_ || !held_->honest[*door_seat_]) door_seat_ = held_->random.pick(world_.seats)->seat();
  for (const SeatMachines::Room& room : world_.seats[*door_seat_]->doors()) {
    Process* door = room.process();
    if (door == nullptr) continue;
    if (!stage_.watch.is_stolen(door->lease())) mute_door(stage_, *door);
    return door;
  }
  return nullptr;
}

void StallingAttacker::give_up_door() {
  if (!door_seat_) return;
  for (const SeatMachines::Room& room : world_.seats[*std::exchange(door_seat_, std::nullopt)]->doors()) {
    if (room.process() != nullptr && stage_.watch.is_stolen(room.process()->lease()))
      room.host->crash(room.bay, "the attacker has left it");
  }
}

// As many honest seats get the batch as make a quorum, or a proof, with the held ones.
void StallingAttacker::tend_bait() {
  Process* writer = tactics_.baits && !flood_ ? bait_writer() : nullptr;
  if (writer == nullptr) return;
  if (!bait_ || bait_->writer != writer->lease().terms.key)
    bait_ = Bait{LaneForger(writer->lease()), writer->lease().terms.key};
  Bait& bait = *bait_;
  if (stage_.now() < bait.laid_at + bait_lasts) return;
  if (bait.batch)
    return tell(writer->node(), ~SeatBits{}, OrderingMessage(std::exchange(bait.batch, nullptr)));
  if (!held_->leader || bait.lane.unexecuted(*held_) >= limits::lane_batches) return;

  const Cluster& cluster = stage_.cluster();
  const SeatBits leader = SeatBits().set(*held_->leader);
  const std::size_t more = tactics_.baits_fewer ? 0 : cluster.f();
  const SeatBits holders = tactics_.baits_leader_only ? leader | held_->draw(held_->honest & ~leader, more)
                                                      : held_->draw(held_->honest, more + 1);
  bait.shown_to = tactics_.baits_leader_only
                      ? leader
                      : held_->draw(held_->honest, held_->random.between(1, cluster.quorum()));
  bait.laid_at = stage_.now();
  const std::vector<Request> requests{stage_.keys.read_request(stranger, {ReadMember{}})};
  bait.batch = bait.lane.append(held_->epoch, requests);
  tell(writer->node(), holders, OrderingMessage(bait.batch));
  if (tactics_.baits_with_rivals) {
    tell(writer->node(), ~holders, OrderingMessage(make_batch(*bait.batch, {requests[0], requests[0]})));
    stage_.count("rival batches as bait");
  }
  if (!tactics_.leaves_gap) return;
  BatchHeader beyond = *bait.batch;
  beyond.number += limits::lane_batches + 8;
  tell(writer->node(), leader, OrderingMessage(make_batch(beyond, requests)));
}

// Just after a proposal, when the leader waits a moment before its next.
void StallingAttacker::show_bait() {
  if (!tactics_.baits || !bait_ || !bait_->batch || stage_.now() < bait_->shown_at + 100ms) return;
  bait_->shown_at = stage_.now();
  const Batch& batch = *bait_->batch;
  for (Process* author : held_->replicas()) {
    const auto show = [this, author, epoch = batch.epoch, to = bait_->shown_to](std::vector<LaneAck> lanes) {
      const auto forged = short_lived_.find(author->identity().seat());
      const bool is_forged = forged != short_lived_.end();
      const Identity& signer = is_forged ? forged->second->identity : author->identity();
      tell(is_forged ? forged->second->node : author->node(), to,
           OrderingMessage(held_->sign_summary(signer, epoch, std::move(lanes))));
    };
    show({{batch.lane, batch.run, batch.number, {batch.digest()}}});
    if (!tactics_.withdraws_after) continue;
    author->runtime().post(*tactics_.withdraws_after, [show] { show({}); });
    stage_.count("summaries withdrawn");
  }
}

}  // namespace keelhold::sim
