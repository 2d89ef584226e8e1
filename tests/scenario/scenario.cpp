#include "scenario/scenario.hpp"

#include "scenario/prompt_word.hpp"
#include "sim/audit.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 seed = 1;
constexpr Site outsider_site = 3 * first_outside_site;

}  // namespace

Scenario::Scenario() = default;
Scenario::~Scenario() = default;

void Scenario::begin(Seat seats, Duration period, GatewayId gateways) {
  const Opening opening{.accounts = 4, .gateways = gateways, .institutions = 2, .balance = 1000};
  begin(calm_plan({.seats = seats, .opening = opening}, period));
}

void Scenario::begin(const Plan& plan) {
  prepare(plan);
  const Time end = stage().now() + 1s;
  give_the_word_at_once(world());
  stage().run_for(end - stage().now());
  KEELHOLD_ASSERT(member().is_started() && world().leader() == 0);
}

void Scenario::begin_with_doors(Duration period, GatewayId gateways, u64 ring) {
  const Opening opening{.accounts = 4, .gateways = gateways, .institutions = 2, .balance = 1000};
  Plan plan = calm_plan({.opening = opening, .door_hosts = 2}, period);
  plan.wardens.doors = 1;
  plan.shape.remembered_calls = ring;
  prepare(plan);
  give_the_word_at_once(world());
  const bool has_started = eventually([&] {
    return std::ranges::all_of(world().members, [](const auto& one) { return one->is_started(); });
  });
  KEELHOLD_ASSERT(has_started);
  stage().run_for(5s);
}

void Scenario::prepare(const Plan& plan) {
  callers_.clear();
  results_.clear();
  outsider_.reset();
  world_ = std::make_unique<World>(seed, plan, verbosity_from_environment());
  outsider_ = std::make_unique<FakeRuntime>(stage().scheduler);
  stage().network.lets_through = [this](const FakeNode& from, const FakeNode& to,
                                        const PeerMessage& message) {
    const Seat sender = from.lease().terms.seat;
    return !silenced_.contains(sender) && std::ranges::none_of(rules_, [&](const Rule& rule) {
      return rule(sender, to.lease().terms.seat, message);
    });
  };
}

void Scenario::TearDown() {
  EXPECT_EQ(stage().failure(), std::nullopt);
}

Process& Scenario::replica(Seat seat) {
  const auto room = machines(seat).incumbent();
  if (!room || room->process() == nullptr) throw std::runtime_error("no replica runs in that seat");
  return *room->process();
}

Process& Scenario::door_of(Seat seat) {
  const std::vector<SeatMachines::Room> doors = machines(seat).doors();
  return doors.empty() ? replica(seat) : *doors.front().process();
}

Process& Scenario::take_over_door(Seat seat) {
  stage().watch.note_stolen(door_of(seat).lease());
  return door_of(seat);
}

Process& Scenario::take_over(Seat seat) {
  stage().watch.note_stolen(replica(seat).lease());
  return replica(seat);
}

void Scenario::rebuild(Seat seat) {
  machines(seat).warden()->rebuild_now();
}

void Scenario::restart(std::initializer_list<Seat> seats, Duration down_for) {
  for (const Seat seat : seats) machines(seat).cut_power();
  stage().run_for(down_for);
  for (const Seat seat : seats) machines(seat).boot();
}

testing::AssertionResult Scenario::waits_for_the_word(const std::vector<Seat>& seats) {
  const auto asks = [&](Seat seat) { return machines(seat).awaits_seats(); };
  const auto votes = [&](Seat seat) { return machines(seat).is_voting(); };
  for (const Time deadline = stage().now() + 60s; !std::ranges::all_of(seats, asks);) {
    if (eventually([&] { return std::ranges::any_of(seats, votes); }, 100ms))
      return testing::AssertionFailure() << "a seat votes without the word" << world().describe_seats();
    if (stage().failure() || stage().now() > deadline)
      return testing::AssertionFailure() << "an alarm is missing" << world().describe_seats();
  }
  for (const Seat seat : seats) machines(seat).warden()->confirm_disks();
  return testing::AssertionSuccess();
}

void Scenario::pay() {
  member().pay(std::array{Payment{.debit = 0, .credit = 1, .amount = 1}});
}

void Scenario::order_blocks_through(Height height) {
  constexpr GatewayId gateway = 1;
  while (report(1).executed < height) {
    const Height before = report(1).executed;
    submit(1, TestCluster::gateway_key(gateway), stage().keys.read_request(gateway, {ReadBalance{1}}));
    ASSERT_TRUE(eventually([&] { return report(1).executed > before; }));
    stage().run_for(30ms);
  }
}

void Scenario::submit(Seat door, const SigningKey& key, const Request& request) {
  auto& caller = callers_[key.public_key()];
  const auto on_message = [this](const Address& /*door*/, const FromDoor& message) {
    if (const auto* answer = std::get_if<Answer>(&message)) results_[answer->result.request] = answer->result;
  };
  if (!caller)
    caller = std::make_unique<Caller>(stage(), *outsider_, outsider_site, key.public_key(), on_message);
  caller->send(door_of(door).lease().terms.addresses.door, Submit{request});
}

std::optional<Result> Scenario::result_of(const Request& request) const {
  const auto found = results_.find(request_digest(request));
  return found == results_.end() ? std::nullopt : std::optional(found->second);
}

void Scenario::inject(Process& process, const PublicKey& sender, const Request& request) {
  process.caller_logic()->on_caller_up(++last_injector_, sender);
  process.caller_logic()->on_caller_message(last_injector_, Submit{request});
  process.runtime().wake();
}

bool Scenario::eventually(const std::function<bool()>& holds, Duration limit) {
  return stage().run_until(holds, limit);
}

bool Scenario::was_executed(const Block& block) {
  const BlockHeader* header = stage().watch.header_at(block.height);
  return header != nullptr && header->block == digest_of(block);
}

testing::AssertionResult Scenario::settles() {
  pay();
  member().read(0, 1000);
  if (!eventually([&] { return member().is_answered(never); })) {
    return testing::AssertionFailure() << "a request is unanswered" << world().describe_seats();
  }
  const auto checked = read_journal(stage(), 60s).and_then([&](const std::vector<Entry>& journal) {
    return check_record(world().plan.shape.opening, world().record, journal);
  });
  return checked ? testing::AssertionSuccess() : testing::AssertionFailure() << checked.error().message;
}

}  // namespace keelhold::sim
