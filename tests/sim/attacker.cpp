#include "sim/attacker.hpp"

#include "protocol/limits.hpp"
#include "sim/mutation.hpp"
#include "sim/payments.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration longest_delay = 1s;

bool has_bit(u64 bits, std::size_t index) {
  return ((bits >> (index % 64)) & 1) != 0;
}

}  // namespace

bool Attacker::take(Seat seat, bool lies_low) {
  SeatMachines& machines = *world_.seats[seat];
  if (!machines.is_voting()) return false;
  const SeatMachines::Room incumbent = *machines.incumbent();
  if (!world_.admit_break_in(incumbent.process()->lease())) return false;

  Tactics tactics = lies_low ? Tactics{} : draw_tactics();
  const bool twinned = !lies_low && stage_.random().percent(35);
  if (twinned) tactics.shunned_seats = stage_.random().next();
  stage_.note("the attacker takes {}{}", name_of(incumbent.process()->lease()),
              twinned ? ", and twins it" : "");
  stage_.count("replicas taken over");
  if (!stolen_.empty() && !stolen_.contains(seat)) stage_.count("moves to another seat");
  if (const auto last = stolen_.find(seat);
      last != stolen_.end() && last->second.lease != incumbent.process()->lease()) {
    retired_.push_back(last->second);
    stage_.count("holds renewed");
  }
  stolen_.insert_or_assign(seat, incumbent.process()->identity());
  incumbent.disk().spoiled = true;
  seize(*incumbent.process(), tactics);
  if (twinned) start_twin(incumbent, tactics);
  // A siege promises service, which needs all but f seats' doors.
  if (world_.plan.is_siege) give_up_doors(seat);
  if (!lies_low && !machines.doors().empty() && stage_.random().percent(70)) take_doors(seat);

  for (const SeatMachines::Room& room : machines.rooms()) {
    if (room.host->role() != Role::vault || room.process() == nullptr || stage_.random().percent(50))
      continue;
    room.disk().spoiled = true;
    seize(*room.process(), lies_low ? Tactics{} : draw_tactics());
  }
  return true;
}

void Attacker::take_doors(Seat seat) {
  for (const SeatMachines::Room& room : world_.seats[seat]->doors()) {
    Process* door = room.process();
    if (door == nullptr) continue;
    stage_.note("the attacker takes {}", name_of(door->lease()));
    stage_.count("doors taken over");
    door_keys_.insert_or_assign(seat, door->identity());
    Tactics tactics = draw_tactics();
    tactics.forge_batches = stage_.random().one_of<u64>({0, 0, 10, 100});
    seize(*door, tactics);
  }
}

void Attacker::give_up_doors(std::optional<Seat> except) {
  for (const auto& seat : world_.seats) {
    for (const SeatMachines::Room& room : seat->doors()) {
      const bool is_held = room.process() != nullptr && stage_.watch.is_stolen(room.process()->lease());
      if (is_held && seat->seat() != except) room.host->crash(room.bay, "the attacker has left it");
    }
  }
}

// Under the honest batch's number, with its first payment raised. Each replica gets one or the other.
void Attacker::forge_batch(Process& door, PeerId peer, const Batch& honest) {
  std::vector<Request> requests = honest.requests();
  auto* request = std::get_if<GatewayRequest>(&requests.front());
  if (request == nullptr || !raise_payment(*request, 1)) return;
  door.node().send_to(peer, make_batch(honest, requests));
  stage_.count("batches forged by doors");
}

void Attacker::withdraw() {
  twins_.clear();
}

Attacker::Tactics Attacker::draw_tactics() {
  Random& random = stage_.random();
  if (random.percent(15)) return {.shunned_seats = ~u64{0}, .ignore_callers = random.one_of<u64>({0, 100})};
  const auto sometimes = [&] { return random.percent(35) ? random.one_of<u64>({3, 20, 100}) : 0; };
  return {.shunned_seats = random.percent(30) ? random.next() : 0,
          .muted_kinds = random.percent(30) ? random.next() & random.next() : 0,
          .mutate = sometimes() + sometimes(),
          .delay = sometimes(),
          .replay = sometimes() / 4,
          .lie = sometimes(),
          .ignore_callers = sometimes(),
          .holds_handovers = random.percent(50)};
}

void Attacker::seize(Process& process, const Tactics& tactics) {
  stage_.watch.note_stolen(process.lease());
  process.hooks = {
      .send_to_peer = [=, this, &process](
                          PeerId peer, const PeerMessage& message) { send(process, tactics, peer, message); },
      .send_to_caller = [=, this, &process](
                            CallerId caller,
                            FromDoor message) { answer(process, tactics, caller, std::move(message)); },
      .from_peer = [this](PeerId /*peer*/, PeerMessage& message) { return overhear(message); },
      .from_caller = [=, this](const ToDoor& message) { return overhear(tactics, message); }};
}

// Twins (Bano et al., 2021): two honest copies with one key, each heard by other seats, equivocate in ways
// that make sense. The twin is the attacker's own, so no warden can kill it.
void Attacker::start_twin(const SeatMachines::Room& room, Tactics tactics) {
  const auto twin = twins_.emplace_back(std::make_shared<Twin>());
  const Process& original = *room.process();
  twin->disk.copy_from(room.disk().files);
  Grant grant = original.grant();
  grant.first_start = false;
  twin->process = std::make_unique<Process>(stage_, original.identity().key, grant, twin->disk,
                                            Process::Setting{room.host->site(), room.host->skew()});
  tactics.shunned_seats = ~tactics.shunned_seats;
  if (stage_.random().percent(50)) tactics.shunned_seats &= stage_.random().next();
  seize(*twin->process, tactics);
  stage_.count("twins");
  stage_.scheduler.at(grant.lease.terms.expires + limits::clock_skew,
                      [this, ended = std::weak_ptr(twin)] { std::erase(twins_, ended.lock()); });
}

void Attacker::send(Process& process, const Tactics& tactics, PeerId peer, PeerMessage message) {
  Random& random = stage_.random();
  const FakeNode* receiver = process.node().peer(peer);
  if (receiver == nullptr) return;
  if (has_bit(tactics.shunned_seats, receiver->lease().terms.seat) ||
      has_bit(tactics.muted_kinds, kind_of(message))) {
    return stage_.count("messages withheld");
  }
  if (random.percent(tactics.replay) && !messages_.items.empty()) {
    PeerMessage old = random.pick(messages_.items);
    if (random.percent(50)) sign_again(old, stage_.cluster(), process.identity());
    process.node().send_to(peer, old);
    stage_.count("messages replayed");
  }
  if (const auto* batch = as<SharedBatch>(message);
      batch != nullptr && tactics.forge_batches > 0 && random.percent(tactics.forge_batches)) {
    forge_batch(process, peer, **batch);
  }
  if (process.caller_logic() != nullptr &&
      random.per_mille(tactics.replay + (tactics.holds_handovers ? 3 : 0))) {
    process.runtime().post(0us, [this, &process] { resubmit(process); });
  }
  if (random.percent(tactics.mutate)) {
    if (random.percent(30)) process.node().send_to(peer, message);
    mutate(message, random);
    if (random.percent(90)) sign_again(message, stage_.cluster(), process.identity());
    stage_.count("messages mutated");
  }
  if (!random.percent(tactics.delay)) return process.node().send_to(peer, message);
  process.runtime().post(random.between(0us, longest_delay),
                         [&process, peer, message] { process.node().send_to(peer, message); });
}

void Attacker::answer(Process& process, const Tactics& tactics, CallerId caller, FromDoor message) {
  Random& random = stage_.random();
  if (random.percent(tactics.ignore_callers)) return;
  answers_.add(message);
  if (random.percent(tactics.lie)) {
    stage_.count("lies to callers");
    if (auto* honest = std::get_if<Answer>(&message); honest != nullptr && random.percent(50)) {
      falsify(*honest);
    } else if (auto* found = std::get_if<Entries>(&message);
               found != nullptr && !found->entries.empty() && random.percent(50)) {
      found->entries.erase(found->entries.begin());
    } else if (random.percent(30)) {
      message = random.pick(answers_.items);
    } else {
      mutate(message, random);
    }
  }
  process.node().send(caller, std::move(message));
}

// Endorsed with each seat's newest stolen key, a door's if need be. If those are too few: with older ones, or
// keys of a former age.
void Attacker::falsify(Answer& answer) {
  Random& random = stage_.random();
  sim::falsify(answer.result);
  std::vector<Identity> keys;
  for (const auto& [seat, identity] : stolen_) keys.push_back(identity);
  for (const auto& [seat, identity] : door_keys_) {
    if (!stolen_.contains(seat)) keys.push_back(identity);
  }
  for (Seat seat = 0; keys.size() < stage_.cluster().weak_quorum() && random.percent(70); ++seat) {
    const Time long_ago = start_of_time - 2 * stage_.cluster().genesis().max_lease;
    const Identity& again = retired_.empty() ? keys.front() : random.pick(retired_);
    keys.push_back(random.percent(30) ? again : stage_.keys.identity(seat, Role::replica, {1}, long_ago));
  }
  forge(answer, stage_.cluster(), keys);
}

bool Attacker::overhear(PeerMessage& message) {
  messages_.add(message);
  if (const auto* batch = as<SharedBatch>(message)) {
    for (const Request& request : (*batch)->requests()) {
      (std::holds_alternative<HandoverRequest>(request) ? handovers_ : requests_).add(request);
    }
  }
  return true;
}

bool Attacker::overhear(const Tactics& tactics, const ToDoor& message) {
  const auto* submit = std::get_if<Submit>(&message);
  if (submit == nullptr) return true;
  const bool is_handover = std::holds_alternative<HandoverRequest>(submit->request);
  (is_handover ? handovers_ : requests_).add(submit->request);
  if (is_handover && tactics.holds_handovers) {
    stage_.count("handovers held back");
    return false;
  }
  return !stage_.random().percent(tactics.ignore_callers);
}

// Puts an old request, or a handover that its warden may have given up on, into the attacker's own lane.
void Attacker::resubmit(Process& process) {
  auto& memory = stage_.random().percent(50) ? handovers_ : requests_;
  if (memory.items.empty()) return;
  const Request request = stage_.random().pick(memory.items);
  const auto* handover = std::get_if<HandoverRequest>(&request);
  // Another captured replica may have mutated it. Forgeries go in too, unless there is no warden to pose as.
  if (handover != nullptr && handover->order.seat >= stage_.cluster().seats()) return;
  const Genesis& genesis = stage_.cluster().genesis();
  const auto* from_gateway = std::get_if<GatewayRequest>(&request);
  const PublicKey key = handover != nullptr       ? genesis.seats[handover->order.seat].warden
                        : from_gateway != nullptr ? from_gateway->command.key
                                                  : genesis.operators.front();
  const CallerId caller = ++last_caller_;
  process.caller_logic()->on_caller_up(caller, key);
  process.caller_logic()->on_caller_message(caller, Submit{request});
  process.runtime().post(longest_delay,
                         [&process, caller] { process.caller_logic()->on_caller_down(caller); });
  stage_.count("requests resubmitted");
}

}  // namespace keelhold::sim
