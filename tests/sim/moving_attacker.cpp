#include "sim/moving_attacker.hpp"

#include "client/core/trust.hpp"
#include "storage/fork_notice.hpp"
#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 percent_of_seeds = 10;
constexpr Duration step_gap = 50ms;
constexpr u64 seed_salt = 0x6d6f76696e67;

}  // namespace

void draw_moving_attacker(u64 seed, Plan& plan) {
  Random random(seed ^ seed_salt);
  if (!random.percent(percent_of_seeds)) return;
  if (plan.shape.thresholds().spares() == 0) plan.shape.seats = random.percent(92) ? 4 : 7;
  const u64 f = plan.shape.thresholds().f();
  plan.break_ins = f + (random.percent(85) ? random.between(1, f) : f + 1);
  plan.faulty_gateways = 1;
  ++plan.shape.opening.gateways;
  // While a blockade stops all rebuilds, the window grows as fast as time passes. It still ends for a seat
  // whose disk was replaced more than the slack and the skew after the break-in, so the period must be
  // longer.
  plan.wardens.period = random.one_of<Duration>({24s, 28s});
  plan.wardens.kill_first = false;
  plan.shape.max_lease = Schedule(plan.wardens, plan.shape.seats).lease();
  plan.request_gap = random.one_of<Duration>({400ms, 1500ms, 1500ms});
  plan.burst = 1;
  // The attacker ends the storm soon after its last break-in.
  plan.storm = plan.wardens.period + 2 * plan.shape.max_lease * static_cast<int>((plan.break_ins - 1) / f);
  // The attacker uses up the f faulty seats, and most of what it prepares would not survive a storm.
  plan.fault_gap = random.one_of<Duration>({3s, 20s, 1h, 1h});
  std::erase_if(plan.faults,
                [](Fault fault) { return fault == Fault::spoil_disk || fault >= Fault::attack; });
  if (plan.faults.empty()) plan.faults = {Fault::force_handover};
  plan.has_segment_faults = false;
}

MovingAttacker::MovingAttacker(World& world)
    : world_(world), stage_(world.stage), random_(stage_.random()), attacker_(world), window_watch_(world) {
  if (world.plan.break_ins == 0) return;
  conspiracy_.emplace(world);
  first_target_ = random_.pick(world.seats)->seat();
  uses_gateway_ = random_.percent(30);
  stage_.on_send = [this, before = stage_.on_send](const FakeNode& from, const PeerMessage& message) {
    if (before) before(from, message);
    if (conspiracy_) overhear(from, message);
  };
  stage_.network.lets_through = [this, before = stage_.network.lets_through](
                                    const FakeNode& from, const FakeNode& to, const PeerMessage& message) {
    return (!before || before(from, to, message)) && lets_through(from, to, message);
  };
  step();
}

void MovingAttacker::withdraw() {
  if (!conspiracy_) return;
  blockades_.clear();
  traps_.clear();
  holds_.clear();
  attacker_.withdraw();
  conspiracy_.reset();
  // Only now, since a wrong answer that came of it would be the better report.
  if (const auto seat = window_watch_.whole_too_soon())
    stage_.fail(
        "the window of vulnerability of seat {} ended before the leases that the attacker had spoiled",
        *seat);
  // The run ends once every seat has been rebuilt, which need not take a whole period.
  for (const auto& seat : world_.seats) {
    if (seat->warden() != nullptr)
      seat->warden_runtime()->post(0us, [warden = seat->warden()] { warden->rebuild_now(); });
  }
}

void MovingAttacker::step() {
  if (!conspiracy_) return;
  stage_.scheduler.after(random_.between(step_gap / 2, 2 * step_gap), [this] { step(); });
  if (stage_.watch.newest() == nullptr) return;
  const Time now = stage_.now();
  std::erase_if(blockades_, [&](const RaisedBlockade& one) { return one.until <= now; });
  std::erase_if(holds_, [&](const Hold& hold) {
    return hold.impostor->lease().terms.expires + limits::clock_skew <= now;
  });
  window_watch_.check();
  if (break_ins_ < world_.plan.break_ins) try_to_move();

  for (const Hold& hold : holds_) hold.impostor->step(hold.audience);
  Loot& loot = conspiracy_->loot;
  loot.fresh_ballots.clear();
  show_false_header();
  const auto& members = loot.epochs.rbegin()->second.members;
  if (uses_gateway_ && !members.empty() && random_.percent(15))
    conspiracy_->gateway.submit(random_.pick(members).second, conspiracy_->gateway.request(members));
}

void MovingAttacker::try_to_move() {
  const auto seats = static_cast<Seat>(world_.seats.size());
  // Quorums list their signers by seat, so there may be something to gain from being the lowest.
  const auto next = static_cast<Seat>(random_.percent(60) ? 0 : random_.below(seats));
  const Seat first = break_ins_ == 0 ? first_target_ : next;
  for (Seat offset = 0; offset < (break_ins_ == 0 ? 1 : seats); ++offset) {
    const auto seat = static_cast<Seat>((first + offset) % seats);
    if (is_worth_taking(seat) && attacker_.take(seat, random_.percent(85))) return on_break_in(seat);
  }
}

bool MovingAttacker::is_worth_taking(Seat seat) const {
  const SeatMachines& machines = *world_.seats[seat];
  if (!machines.is_voting() || world_.is_faulty(seat)) return false;
  const Lease& lease = machines.incumbent()->process()->lease();
  const auto is_of_seat = [&](const Identity& key) { return key.seat() == seat; };
  if (is_laggard(lease) || std::ranges::any_of(conspiracy_->loot.keys, is_of_seat)) return false;
  if (break_ins_ >= stage_.cluster().f()) return lease.terms.expires > stage_.now() + 5s;
  // The window runs from the break-in, so it is tightest just after a seat's turn.
  const Schedule schedule(machines.settings(), stage_.cluster().seats());
  const Duration period = world_.plan.wardens.period;
  const Time granted = lease.terms.starts;
  return stage_.scheduler.elapsed() > period ||
         (schedule.replica_turn_after(granted) > stage_.now() + period - 4s && granted + 4s > stage_.now());
}

void MovingAttacker::on_break_in(Seat seat) {
  const SeatMachines::Room room = *world_.seats[seat]->incumbent();
  const Identity& identity = room.process()->identity();
  Loot& loot = conspiracy_->loot;
  for (const SeatMachines::Room& other : world_.seats[seat]->rooms()) {
    if (other.host->role() == Role::vault && other.disk().spoiled && other.process() != nullptr)
      loot.keys.push_back(other.process()->identity());
  }
  loot.keys.push_back(identity);
  window_watch_.on_break_in(seat);
  if (!conspiracy_->false_state)
    conspiracy_->false_state = invent_state(stage_, conspiracy_->forger, room.disk().files);

  const bool has_moved = ++break_ins_ > stage_.cluster().f();
  const bool is_last = break_ins_ == world_.plan.break_ins;
  if (has_moved) stage_.count("break-ins at the end of a window");
  if (has_moved && !blockades_.empty()) stage_.count("break-ins behind a blockade");
  const Time a_while = stage_.now() + random_.between(4s, 12s);
  if (is_last) world_.storm_ends = a_while;
  for (RaisedBlockade& raised : blockades_) {
    if (!has_moved || !std::exchange(raised.awaits_move, false)) continue;
    if (is_last || random_.percent(50)) raised.until = a_while;
    if (random_.percent(70)) raised.blockade->let_laggards_vote();
  }

  // It has more to gain from acting once it has more than f keys, and before that from lying low.
  const u64 bold = has_moved ? 90 : 30;
  const Impostor::Abilities abilities{.counterfeits = random_.percent(20),
                                      .changes_views = random_.percent(bold),
                                      .proposes = random_.percent(90),
                                      .votes = random_.percent(bold),
                                      .claims = random_.percent(40),
                                      .forks_its_lane = random_.percent(25)};
  stage_.note(
      "its impostor counterfeits: {}, changes views: {}, proposes: {}, votes: {}, claims: {}, forks its "
      "lane: {}",
      abilities.counterfeits, abilities.changes_views, abilities.proposes, abilities.votes, abilities.claims,
      abilities.forks_its_lane);
  holds_.push_back({std::make_unique<Impostor>(stage_, *conspiracy_, identity, room.host->site(), abilities),
                    draw_audience()});

  const auto any_moment = [&] {
    if (random_.percent(55)) return Moment::handover_submitted;
    return random_.one_of({Moment::any_time, Moment::view_changes, Moment::successor_starts,
                           Moment::successor_starts, Moment::handover_executed});
  };
  const bool forges_disk = random_.percent(25);
  if (forges_disk) {
    lay({seat, random_.percent(50) ? Moment::successor_starts : any_moment(),
         [this, seat, key = identity.lease.terms.key](Epoch /*epoch*/) {
           stage_.scheduler.after(0us, [=, this] { forge_disk_and_crash(seat, key); });
         }});
    // A replica is resumed on its disk only if its handover is held up.
    if (random_.percent(80)) plan_blockade(seat, Moment::disk_forged, false);
  }
  if (random_.percent(forges_disk ? 20 : 90)) plan_blockade(seat, any_moment(), random_.percent(90));
  if (random_.percent(20)) plan_blockade(seat, any_moment(), false);
}

Impostor::Audience MovingAttacker::draw_audience() {
  if (random_.percent(80)) return [this](const Lease& lease) { return is_laggard(lease); };
  return [seats = random_.next() | random_.next()](const Lease& lease) {
    return ((seats >> lease.terms.seat) & 1) != 0;
  };
}

void MovingAttacker::plan_blockade(Seat seat, Moment moment, bool lasts_until_move) {
  // A siege asserts that answers keep coming, which nobody promises under a hostile network.
  if (world_.plan.is_siege) return;
  lay({seat, moment, [this, lasts_until_move](Epoch epoch) {
         std::set<Seat> held;
         for (const Hold& hold : holds_) held.insert(hold.impostor->lease().terms.seat);
         // If the next move has not come within a lease, the blockade is what keeps it from coming.
         const Duration length = lasts_until_move ? world_.plan.shape.max_lease : random_.between(1s, 5s);
         blockades_.push_back(
             {std::make_unique<Blockade>(world_, epoch, held), stage_.now() + length, lasts_until_move});
       }});
}

void MovingAttacker::forge_disk_and_crash(Seat seat, const PublicKey& key) {
  if (!conspiracy_ || !conspiracy_->false_state) return;
  for (const SeatMachines::Room& room : world_.seats[seat]->rooms()) {
    if (room.process() == nullptr || room.process()->lease().terms.key != key) continue;
    stage_.note("the attacker forges the disk of {}, and crashes", name_of(room.process()->lease()));
    room.host->crash(room.bay, "it crashed");
    room.disk().forged = true;
    const auto recent =
        random_.percent(50) ? invent_state(stage_, conspiracy_->forger, room.disk().files) : std::nullopt;
    forge_disk(stage_, conspiracy_->forger, recent.value_or(*conspiracy_->false_state), room.disk().files);
    if (random_.percent(10)) room.disk().files.put(fork_notice_name, {});
    spring(seat, Moment::disk_forged, stage_.watch.newest()->epoch);
  }
}

// A header is all that an answer or a receipt rests on, so whoever believes a false one can be told anything.
// The attacker shows it to a gateway whose clock is as far behind as is allowed.
void MovingAttacker::show_false_header() {
  Loot& loot = conspiracy_->loot;
  std::erase_if(loot.false_headers, [&](const auto& entry) { return !loot.is_false(entry.second.header); });
  if (loot.false_headers.empty() || loot.keys.empty()) return;
  // It can sign any header again with its own keys, so those that others have signed matter most.
  const auto is_anothers = [&](const auto& entry) {
    return std::ranges::find(loot.keys, entry.second.lease, &Identity::lease) == loot.keys.end();
  };
  std::vector<const Loot::SignedHeader*> candidates{&random_.pick(loot.false_headers).second};
  for (const auto& [digest, known] : loot.false_headers) {
    if (std::ranges::any_of(known.endorsements, is_anothers)) candidates.push_back(&known);
  }
  const Counterfeit flaw = random_.percent(10) ? draw_counterfeit(random_) : Counterfeit::none;
  const auto forged = conspiracy_->forger.attested(*random_.pick(candidates), flaw);
  if (!forged) return;
  stage_.count("false headers shown to a gateway");
  if (Trust(stage_.cluster()).verify(*forged, stage_.now() - limits::clock_skew) != nullptr)
    stage_.fail("a gateway believes a false header at height {}", forged->header.height);
}

void MovingAttacker::lay(Trap trap) {
  if (trap.moment != Moment::any_time) return traps_.push_back(std::move(trap));
  const Duration longest = std::min<Duration>(world_.plan.wardens.period, world_.storm_ends - stage_.now());
  stage_.scheduler.after(random_.between(0s, std::max<Duration>(longest, 0s)),
                         [this, spring = std::move(trap.spring)] {
                           if (conspiracy_) spring(stage_.watch.newest()->epoch);
                         });
}

void MovingAttacker::spring(Seat seat, Moment moment, Epoch epoch) {
  std::erase_if(traps_, [&](const Trap& trap) {
    if (trap.moment != moment || (trap.seat != seat && moment != Moment::view_changes)) return false;
    trap.spring(epoch);
    return true;
  });
}

// It is called before the message leaves, so a blockade that it sets off may stop that very message.
void MovingAttacker::overhear(const FakeNode& from, const PeerMessage& message) {
  Loot& loot = conspiracy_->loot;
  loot.overhear(from.lease(), message);
  if (traps_.empty()) return;
  const Seat seat = from.lease().terms.seat;
  if (is<FetchManifest>(message)) {
    spring(seat, Moment::successor_starts, stage_.watch.newest()->epoch);
  } else if (const auto* change = as<SignedViewChange>(message)) {
    spring(seat, Moment::view_changes, change->change.epoch);
  } else if (const auto* batch = as<SharedBatch>(message)) {
    for (const Request& request : (*batch)->requests()) {
      if (const auto* handover = std::get_if<HandoverRequest>(&request))
        spring(handover->order.seat, Moment::handover_submitted, (*batch)->epoch);
    }
  } else if (const auto* attestation = as<Attestation>(message)) {
    const auto closed = loot.epochs.find(attestation->block.epoch);
    if (closed == loot.epochs.end() || loot.is_false(attestation->header)) return;
    if (attestation->block.height != attestation->header.height) return;
    for (Seat other = 0; other < world_.seats.size(); ++other) {
      if (attestation->header.roster[other] != closed->second.terms.roster[other])
        spring(other, Moment::handover_executed, closed->first);
    }
  }
}

bool MovingAttacker::lets_through(const FakeNode& from, const FakeNode& to,
                                  const PeerMessage& message) const {
  for (const Hold& hold : holds_) {
    if (hold.impostor->is(from) || hold.impostor->is(to)) return true;
  }
  const auto silences = [&](const Hold& hold) { return hold.impostor->speaks_for(from.lease(), message); };
  return std::ranges::none_of(holds_, silences) &&
         std::ranges::all_of(blockades_, [&](const RaisedBlockade& raised) {
           return raised.blockade->lets_through(from.lease(), to.lease(), message);
         });
}

bool MovingAttacker::is_laggard(const Lease& lease) const {
  return std::ranges::any_of(
      blockades_, [&](const RaisedBlockade& raised) { return raised.blockade->is_laggard(lease); });
}

}  // namespace keelhold::sim
