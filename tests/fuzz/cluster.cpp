// Hostile messages that do decode, sent into the simulator's cluster of real replicas, vaults, wardens,
// agents and gateways. The input is a script of moves. Afterwards the cluster must still answer, and rightly.

#include "fuzz/tamperer.hpp"
#include "fuzz/targets.hpp"
#include "protocol/limits.hpp"
#include "sim/audit.hpp"

namespace keelhold::fuzz {
namespace {

using namespace sim;
using sim::Process;

constexpr std::size_t most_moves = 24;
constexpr Duration wait_unit = 1ms;
constexpr Duration answer_limit = 60s;

enum Action : u8 { twist, say, pay, read, rebuild, pause, actions };

// `say` is followed by `twist.at` bytes of message. For the actions after it, `twist.kind` is the argument.
struct Move {
  u8 action = 0;
  u8 wait = 0;
  Twist twist;
};

Plan plan() {
  return calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}});
}

// Each of the four foes below is hostile on one kind of link. It twists what passes there, and says more.
template <class MessageType>
struct Foe {
  using Message = MessageType;
  static constexpr bool writes_to_journal = false;
  static constexpr bool is_more_than_f = false;

  Tamperer<Message> tamperer;
};

std::vector<Process*> take_over(World& world, Seat seat) {
  std::vector<Process*> taken;
  for (const SeatMachines::Room& room : world.seats[seat]->rooms()) {
    if (room.process() == nullptr) continue;
    world.stage.watch.note_stolen(room.process()->lease());
    taken.push_back(room.process());
  }
  return taken;
}

std::vector<Process*> taken_over(World& world, Seat seat) {
  std::vector<Process*> alive;
  for (const SeatMachines::Room& room : world.seats[seat]->rooms()) {
    if (room.process() != nullptr && room.process()->hooks.send_to_peer) alive.push_back(room.process());
  }
  return alive;
}

// A seat's replica and vault, against their peers.
class Peers : public Foe<PeerMessage> {
 public:
  Peers(World& world, Seat seat) : world_(world), seat_(seat) {
    world.stage.on_send = [this](const FakeNode&, const PeerMessage& message) { tamperer.overhear(message); };
    for (Process* process : take_over(world, seat)) {
      process->hooks.send_to_peer = [this, process](PeerId peer, const PeerMessage& honest) {
        if (auto message = tamperer.pass(honest)) send(*process, {&peer, 1}, std::move(*message));
      };
    }
  }

  void say(const PeerMessage& message) {
    for (Process* process : taken_over(world_, seat_)) send(*process, process->node().peers(), message);
  }

 private:
  void send(Process& process, std::span<const PeerId> peers, PeerMessage message) {
    sign_again(message, world_.stage.cluster(), process.identity());
    process.node().send(peers, message);
  }

  World& world_;
  Seat seat_;
};

// One door against gateways and wardens, or every door at once: without stolen keys, that must cost only
// time.
template <bool all>
class LyingDoors : public Foe<FromDoor> {
 public:
  static constexpr bool is_more_than_f = all;

  LyingDoors(World& world, Seat chosen) {
    for (const auto& seat : world.seats) {
      if (!all && seat->seat() != chosen) continue;
      seats_.push_back(seat.get());
      Process* door = seat->incumbent()->process();
      door->hooks.send_to_caller = [this, door](CallerId caller, const FromDoor& honest) {
        callers_.insert(caller);
        tamperer.overhear(honest);
        if (auto message = tamperer.pass(honest)) door->node().send(caller, std::move(*message));
      };
    }
  }

  void say(const FromDoor& message) {
    for (const SeatMachines* seat : seats_) {
      if (!seat->is_voting()) continue;
      for (const CallerId caller : callers_) seat->incumbent()->process()->node().send(caller, message);
    }
  }

 private:
  std::vector<SeatMachines*> seats_;
  std::set<CallerId> callers_;
};

// Gateway 1's key, against one door.
class Callers : public Foe<ToDoor> {
 public:
  static constexpr bool writes_to_journal = true;

  Callers(World& world, Seat seat)
      : world_(world),
        door_(world.seats[seat]->incumbent()->process()->lease().terms.addresses.door),
        runtime_(world.stage.scheduler),
        caller_(world.stage, runtime_, world.members[1]->site(), key_.public_key(), [](auto&&...) {}) {
    world.members[1]->crash();
    world.stage.network.on_caller_send = [this](const FakeNode&, const FakeNode&, const ToDoor& message) {
      tamperer.overhear(message);
    };
  }

  void say(ToDoor message) {
    const auto make_own = [this]<class Kind>(Kind& kind) {
      if constexpr (requires { kind.gateway; }) kind.gateway ^= 1;
      if constexpr (std::is_same_v<Kind, Submit>) {
        if (auto* request = std::get_if<GatewayRequest>(&kind.request)) sign(*request);
      }
    };
    std::visit(make_own, message);
    if (encoded_size(message) <= limits::to_door_bytes) caller_.send(door_, message);
  }

 private:
  void sign(GatewayRequest& request) {
    request.command.gateway ^= 1;
    request.command.key = key_.public_key();
    request.signature = world_.stage.cluster().sign(key_, digest_of(request.command));
  }

  World& world_;
  const SigningKey key_ = TestCluster::gateway_key(1);
  Address door_;
  FakeRuntime runtime_;
  Caller caller_;
};

// A seat's replica and vault, against their agents and their warden, over the control pipe.
class Reports : public Foe<FromProcess> {
 public:
  Reports(World& world, Seat seat) : world_(world), seat_(seat) {
    for (Process* process : take_over(world, seat)) {
      process->hooks.send_to_peer = [process](PeerId peer, const PeerMessage& message) {
        process->node().send_to(peer, message);
      };
      process->hooks.report = [this, process](const FromProcess& honest) {
        tamperer.overhear(honest);
        if (const auto report = tamperer.pass(honest)) process->report(*report);
      };
    }
  }

  void say(const FromProcess& report) {
    for (Process* process : taken_over(world_, seat_)) process->report(report);
  }

 private:
  World& world_;
  Seat seat_;
};

// What honest parties do meanwhile, so that the rarer messages are asked for.
void stir(World& world, Action action, u8 argument) {
  Member& member = *world.members[0];
  SeatMachines& seat = *world.seats[argument % world.seats.size()];
  if (action == pay) {
    member.pay(std::vector(argument % 40U + 1, Payment{.debit = 0, .credit = 1, .amount = 1}));
  } else if (action == read) {
    member.read(0, argument);
    if (!member.answered_calls().empty()) member.ask_again(member.answered_calls().front());
  } else if (action == rebuild) {
    seat.warden_runtime()->post(0us, [&seat] { seat.warden()->rebuild_now(); });
  } else if (seat.is_voting()) {
    seat.incumbent()->process()->runtime().pause_for(300ms);
  }
}

template <class Hostile>
void play(World& world, Hostile& foe, ByteView script) {
  for (std::size_t moves = 0; moves < most_moves && !script.empty(); ++moves) {
    const Move move{take<u8>(script),
                    take<u8>(script),
                    {take<u8>(script), take<u8>(script), take<u16>(script), take<u64>(script)}};
    const auto action = static_cast<Action>(move.action % actions);
    if (action == twist) {
      if (const auto message = foe.tamperer.arm(move.twist)) foe.say(*message);
    } else if (action == say) {
      const ByteView bytes = script.first(std::min<std::size_t>(move.twist.at, script.size()));
      script = script.subspan(bytes.size());
      if (const auto message = decode<typename Hostile::Message>(bytes)) foe.say(*message);
    } else {
      stir(world, action, move.twist.kind);
    }
    world.stage.run_for(move.wait * wait_unit);
  }
}

template <class Hostile>
void judge(World& world, Hostile& foe) {
  sim::Stage& stage = world.stage;
  Member& member = *world.members[0];
  stir(world, pay, 0);
  const auto answers = [&] {
    return stage.run_until([&] { return member.is_answered(never); }, answer_limit);
  };
  bool is_answered = answers();
  // The reader of the journal below excuses a lie only from a door that the attacker is known to hold.
  foe.tamperer.disarm();
  // More than f may delay an answer for as long as they lie, and no longer.
  if (Hostile::is_more_than_f && !is_answered) is_answered = answers();
  if (!is_answered) stage.fail("a request is unanswered{}", world.describe_seats());
  if (!Hostile::writes_to_journal && !stage.failure()) {
    const auto checked = read_journal(stage, answer_limit).and_then([&](const auto& journal) {
      return check_record(world.plan.shape.opening, world.record, journal);
    });
    if (!checked) stage.fail("{}", checked.error().message);
  }
  if (stage.failure()) invariant_broken(stage.failure()->c_str(), __FILE__, __LINE__);
}

// The first byte is the hostile seat. Seat 0 leads at first.
template <class Hostile>
void run(ByteView input) {
  World world(1, plan(), verbosity_from_environment());
  const auto is_up = [&] {
    return world.members[0]->is_started() &&
           std::ranges::all_of(world.seats, [](const auto& seat) { return seat->is_voting(); });
  };
  KEELHOLD_ASSERT(world.stage.run_until(is_up, answer_limit));
  Hostile foe(world, static_cast<Seat>(take<u8>(input) % world.seats.size()));
  play(world, foe, input);
  judge(world, foe);
}

// For each kind of message: a twist of it in a busy cluster, and one that is made up.
template <class Hostile>
std::vector<Bytes> examples() {
  const auto script = [](u8 seat, std::initializer_list<Move> moves) {
    Bytes bytes{seat};
    for (const Move& move : moves) append_encoded(bytes, move);
    return bytes;
  };
  const Move seal{pay, 20, {.kind = 39}};
  const Move statement{read, 20, {.kind = 30}};
  std::vector<Bytes> all;
  for (const auto& message : specimens<typename Hostile::Message>()) {
    const auto seat = static_cast<u8>(all.size() / 2 % 4);
    const Move twisting{twist, 0, {Twist::mutate_fields, kind_of(message), 0, all.size()}};
    all.push_back(script(
        seat, {seal, twisting, {pause, 0}, seal, seal, {rebuild, 250, {.kind = 2}}, statement, twisting}));
    const Bytes bytes = encode(message);
    all.push_back(script(seat, {seal, {say, 10, {.at = static_cast<u16>(bytes.size())}}}));
    all.back().insert(all.back().end(), bytes.begin(), bytes.end());
  }
  return all;
}

}  // namespace

std::vector<Target> cluster_targets() {
  return {{"peers", run<Peers>, examples<Peers>},
          {"door", run<LyingDoors<false>>, examples<LyingDoors<false>>},
          {"doors", run<LyingDoors<true>>, examples<LyingDoors<true>>},
          {"callers", run<Callers>, examples<Callers>},
          {"reports", run<Reports>, examples<Reports>}};
}

}  // namespace keelhold::fuzz
