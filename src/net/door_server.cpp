#include "net/door_server.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "net/carrier.hpp"
#include "net/handshaker.hpp"
#include "net/repeat_callers.hpp"
#include "net/sockets.hpp"
#include "protocol/brief_answers.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u32 strangers_account = ~u32{0};

// For each thread.
constexpr CarrierRules caller_rules{
    .frames = {.frame_bytes = limits::to_door_bytes,
               .send_queue_bytes = 2 * limits::from_door_bytes,
               .read_step_bytes = 4 * kib},
    .when_send_queue_is_full = WhenFull::close,
    .inbox = {.source_cost = 64 * kib, .total_cost = 16 * mib},
    .buffered_bytes = 32 * mib,
    .open_account = strangers_account,
    .least_turn = 400us,
    // A request meets these threads twice, and those that vote some twenty times.
    .priority = Priority::lowered};
constexpr std::size_t kernel_buffer_bytes = 128 * kib;

// For files, peers, and handshakes under way.
constexpr std::size_t reserved_descriptors = 3500;

// A caller that leaves sooner than this has wasted its handshake.
constexpr Duration short_stay = 10s;

// A full door looks each key up again within 10 s.
constexpr Duration review_beat = 250ms;
constexpr std::size_t callers_per_review = 1000;

}  // namespace

struct DoorServer::State {
  using CallerCarrier = Carrier<ToDoor, FromDoor>;

  struct Caller {
    PublicKey key{};
    IpAddress ip;
    Time came;
    codec::Version version = codec::first_version;
    std::optional<u32> member;
    bool answered = false;
    AnswerShortener::Shown leases_shown{};
  };

  Time next_complaint;

  State(LogicLoop& logic_loop, DoorLimits door_limits)
      : loop(logic_loop), limits(door_limits), handshaker(limits.handshake_threads) {
    const std::size_t descriptors = raise_open_file_limit();
    limits.connections =
        std::min(limits.connections, descriptors - std::min(reserved_descriptors, descriptors / 2));
    const CallerCarrier::Handlers handlers{
        [this](CallerId caller, ToDoor message) {
          if (callers.contains(caller)) logic->on_caller_message(caller, std::move(message));
        },
        [this](CallerId caller, const Error& reason) {
          if (const Time now = loop.now(); now >= next_complaint) {
            next_complaint = now + 1min;
            loop.info("a caller's connection ended, and others may in the next minute: {}", reason.message);
          }
          drop(caller);
        }};
    CarrierRules rules = caller_rules;
    rules.slot = limits.slot;
    rules.slot_lead = limits.slot / 4;  // to wake, read a slot's requests, and have the logic admit them
    do {
      carriers.push_back(std::make_unique<CallerCarrier>("door", loop, rules, handlers));
    } while (carriers.size() < limits.threads);
  }

  CallerCarrier& carrier_of(CallerId caller) { return *carriers[caller % carriers.size()]; }

  void admit(Session session) {
    const PublicKey key = session.peer_key;
    if (logic == nullptr) return;
    const std::optional<u32> member = member_of(key);
    if (!make_room_for(key, member)) return;
    if (member) listener->reserve_room_for(session.peer_address.ip);
    const CallerId caller = next_caller++;
    callers[caller] = {key, session.peer_address.ip, loop.now(), session.version};
    set_member(callers[caller], member);
    // A gateway that is held back keeps its connection, whatever the kernel holds for it. But it needs only
    // one.
    if (const auto own = by_key.emplace(key, caller).first; own != by_key.begin()) {
      const auto& [its_key, earlier] = *std::prev(own);
      if (its_key == key) carrier_of(earlier).count_kernel_bytes(earlier);
    }
    unanswered.insert(caller);
    limit_kernel_buffers(session.socket, kernel_buffer_bytes);
    carrier_of(caller).attach(caller, std::move(session), member.value_or(strangers_account));
    logic->on_caller_up(caller, key);
  }

  // A door that is joining knows no gateway, and a key may be revoked while its connections are idle.
  void look_up_again(CallerId id, Caller& caller) {
    const std::optional<u32> member = member_of(caller.key);
    if (member == caller.member) return;
    set_member(caller, member);
    carrier_of(id).move_to(id, member.value_or(strangers_account));
    if (member) return;
    caller.answered = false;
    unanswered_but_known.erase(id);
    unanswered.insert(id);
  }

  void review_some_callers() {
    auto next = by_key.upper_bound(last_reviewed);
    for (std::size_t left = callers_per_review; left > 0 && next != by_key.end(); --left, ++next)
      look_up_again(next->second, callers.at(next->second));
    last_reviewed = next == by_key.end() ? decltype(last_reviewed)() : *std::prev(next);
    review_timer.set(loop.now() + review_beat);
  }

  void set_member(Caller& caller, std::optional<u32> member) {
    if (const std::optional<u32> former = std::exchange(caller.member, member)) {
      --held_by[*former];
      --held_by_members;
    }
    if (!member) return;
    ++held_by[*member];
    ++held_by_members;
  }

  bool has_spare_room(u32 member) {
    return held_by[member] < limits.connections_per_member && held_by_members < limits.connections / 2;
  }

  // A key's newest connections win, since its oldest may be dead without this end knowing.
  bool make_room_for(const PublicKey& key, std::optional<u32> member) {
    const auto oldest = by_key.lower_bound({key, 0});
    const auto count = std::distance(oldest, by_key.lower_bound({key, next_caller}));
    if (static_cast<std::size_t>(count) >= limits.connections_per_key && !(member && has_spare_room(*member)))
      drop(oldest->second);
    if (callers.size() >= limits.connections) drop_least_useful();
    return callers.size() < limits.connections;
  }

  // A key is looked up this late because a replica that has just started knows none.
  void drop_least_useful() {
    while (!unanswered.empty() && member_of(callers.at(*unanswered.begin()).key)) {
      unanswered_but_known.insert(unanswered.extract(unanswered.begin()));
    }
    const auto& candidates = unanswered.empty() ? unanswered_but_known : unanswered;
    if (!candidates.empty()) drop(*candidates.begin());
  }

  bool forget(CallerId caller) {
    const auto gone = callers.find(caller);
    if (gone == callers.end()) return false;
    if (const Time now = loop.now(); now < gone->second.came + short_stay) repeats->on_left(gone->second.ip, now);
    by_key.erase({gone->second.key, caller});
    set_member(gone->second, std::nullopt);
    callers.erase(gone);
    unanswered.erase(caller);
    unanswered_but_known.erase(caller);
    carrier_of(caller).close(caller);
    return true;
  }

  void drop(CallerId caller) {
    if (forget(caller)) logic->on_caller_down(caller);
  }

  LogicLoop& loop;
  DoorLimits limits;
  CallerLogic* logic = nullptr;
  MemberOf member_of;

  AnswerShortener shortener;
  CallerId next_caller = 1;
  boost::unordered_flat_map<CallerId, Caller> callers;
  std::set<std::pair<PublicKey, CallerId>> by_key;
  boost::unordered_flat_map<u32, std::size_t> held_by;  // connections, by member
  std::size_t held_by_members = 0;
  std::set<CallerId> unanswered;
  std::set<CallerId> unanswered_but_known;
  std::pair<PublicKey, CallerId> last_reviewed;
  Timer review_timer{loop, [this] { review_some_callers(); }};

  std::vector<std::unique_ptr<CallerCarrier>> carriers;
  std::shared_ptr<RepeatCallers> repeats = std::make_shared<RepeatCallers>();
  Handshaker handshaker;
  std::unique_ptr<Listener> listener;

  // The logic hears of a caller that it closed in a later turn, not inside its own call.
  std::vector<CallerId> closed;
  Timer closed_timer{loop, [this] {
                       for (const CallerId caller : std::exchange(closed, {})) logic->on_caller_down(caller);
                     }};
};

Expected<std::unique_ptr<DoorServer>> DoorServer::open(LogicLoop& loop, const Address& address,
                                                       const SigningKey& key, DoorLimits limits) {
  auto state = std::make_unique<State>(loop, limits);
  auto listener = Listener::open(loop, state->handshaker, address, Credentials{key, {}, limits.accepts},
                                 [door = state.get()](Session session) { door->admit(std::move(session)); }, state->repeats);
  KEELHOLD_TRY(listener);
  state->listener = std::move(*listener);
  state->listener->log_failures_to(loop);
  return std::unique_ptr<DoorServer>(new DoorServer(std::move(state)));
}

DoorServer::DoorServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

DoorServer::~DoorServer() = default;

void DoorServer::start(CallerLogic& logic, MemberOf member_of) {
  state_->member_of = std::move(member_of);
  state_->logic = &logic;
  state_->review_some_callers();
}

const Address& DoorServer::address() const {
  return state_->listener->address();
}

void DoorServer::send(CallerId caller, FromDoor message) {
  const auto found = state_->callers.find(caller);
  if (found == state_->callers.end()) return;
  if (std::holds_alternative<Greeting>(message)) state_->look_up_again(caller, found->second);
  if (std::holds_alternative<Answer>(message) && !std::exchange(found->second.answered, true)) {
    state_->unanswered.erase(caller);
    state_->unanswered_but_known.erase(caller);
  }
  auto* answer = std::get_if<Answer>(&message);
  if (answer != nullptr && found->second.version >= BriefAnswer::since_version)
    message = state_->shortener.shorten(std::move(*answer), found->second.leases_shown);
  state_->carrier_of(caller).send(caller, std::move(message));
}

void DoorServer::rest(CallerId caller, Time until) {
  state_->carrier_of(caller).rest(caller, until);
}

void DoorServer::close(CallerId caller) {
  if (!state_->forget(caller)) return;
  state_->closed.push_back(caller);
  state_->closed_timer.set(state_->loop.now());
}

}  // namespace keelhold
