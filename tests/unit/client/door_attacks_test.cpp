// What gateways experience under each thing that colluding doors can do, while seats are rebuilt in turn. The
// colluders are the seats that gateway 0 likes best. All times here are simulated.

#include <cmath>
#include <numeric>
#include <ranges>

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

constexpr u32 gateway_count = 30;
constexpr Duration run_time = 20s;

class Fleet {
 public:
  explicit Fleet(Seat seats, Questions questions = Questions::answered_at_once)
      : service(seats, gateway_count, questions), waits_(gateway_count) {
    for (GatewayId id = 0; id < gateway_count; ++id) gateways_.emplace_back(service, trust_, id);
    service.scheduler.run_for(1500ms);
    for (GatewayId id = 0; id < gateway_count; ++id) keep_paying(id);
    service.scheduler.run_for(2s);
  }

  void corrupt(const std::function<void(Seat, Manners&)>& change, std::size_t beyond_f = 0) {
    const auto seats = preferred_seats(service.cluster(), TestCluster::gateway_key(0).public_key());
    for (const Seat seat : std::span(seats).first(service.cluster().f() + beyond_f))
      change(seat, service.manners[seat]);
  }

  void stall(Duration from, Duration duration) {
    service.scheduler.after(from, [this] { service.is_stalled = true; });
    service.scheduler.after(from + duration, [this] { service.is_stalled = false; });
  }

  struct Experience {
    Duration p99{};
    Duration worst_gateways_p99{};
    Duration longest{};
    double sends_per_request = 0;
    u64 handshakes = 0;
  };

  // Waits count from now at the earliest.
  Experience measure() {
    const Seat seats = service.cluster().seats();
    for (Seat seat = 0; seat < seats; ++seat)
      service.scheduler.after(seat * run_time / seats, [this, seat] { service.rebuild(seat); });
    since_ = service.scheduler.now();
    for (auto& waits : waits_) waits.clear();
    std::ranges::fill(service.submits, 0);
    service.connections = 0;
    service.scheduler.run_for(run_time);
    is_paying_ = false;
    EXPECT_TRUE(service.scheduler.run_until([this] { return waiting_ == 0; }, 1min));

    Experience seen{.handshakes = service.connections};
    std::vector<Duration> all;
    for (auto& waits : waits_) {
      seen.worst_gateways_p99 = std::max(seen.worst_gateways_p99, p99_of(waits));
      all.insert(all.end(), waits.begin(), waits.end());
    }
    seen.p99 = p99_of(all);
    seen.longest = all.back();
    seen.sends_per_request =
        std::accumulate(service.submits.begin(), service.submits.end(), 0.0) / all.size();
    return seen;
  }

  std::size_t open_connections() const {
    std::size_t count = 0;
    for (const TestGateway& gateway : gateways_) count += gateway.open_connections();
    return count;
  }

  std::size_t most_connections_of_one() const {
    return std::ranges::max(gateways_ | std::views::transform(&TestGateway::most_connections));
  }

  FakeService service;

 private:
  static Duration p99_of(std::vector<Duration>& waits) {
    std::ranges::sort(waits);
    return waits.at(waits.size() * 99 / 100);
  }

  // Five times a second, whatever became of earlier payments.
  void keep_paying(GatewayId id) {
    service.scheduler.after(service.scheduler.random().between(0ms, 400ms), [this, id] {
      if (!is_paying_) return;
      const Payment payment{id % 2, 2, 1};
      ++waiting_;
      EXPECT_TRUE(
          gateways_[id].transfer({&payment, 1}, never, [this, id, due = service.scheduler.now()](auto) {
            --waiting_;
            waits_[id].push_back(service.scheduler.now() - std::max(due, since_));
          }));
      keep_paying(id);
    });
  }

  Trust trust_{service.cluster()};
  std::deque<TestGateway> gateways_;
  std::vector<std::vector<Duration>> waits_;  // by gateway
  Time since_;
  u64 waiting_ = 0;
  bool is_paying_ = true;
};

// Calls `act` before the door handles a request, with whether that is a canary.
void on_request(Manners& manners, std::function<void(bool)> act) {
  manners.misread = [act = std::move(act)](ToDoor& message) {
    if (const auto* submit = std::get_if<Submit>(&message)) act(body_of(*submit).calls.empty());
  };
}

void withhold(Seat /*seat*/, Manners& manners) {
  manners.withholds = true;
}

// And claims, to anybody who asks, that its own callers wait as long.
void withhold_all_but_canaries(Seat /*seat*/, Manners& manners) {
  on_request(manners, [&manners](bool is_canary) { manners.withholds = !is_canary; });
  manners.tamper = [](FromDoor& message) {
    if (auto* standing = std::get_if<DoorStanding>(&message)) standing->wait = Duration::max();
    return true;
  };
}

struct Attack {
  const char* name;
  std::function<void(Fleet&)> begin;
  Duration worst_p99_max = 100ms;
  Duration longest_max = 500ms;
};

void PrintTo(const Attack& attack, std::ostream* out) {
  *out << attack.name;
}

Attack by_f_seats(const char* name, void (*change)(Seat, Manners&)) {
  return {name, [change](Fleet& fleet) { fleet.corrupt(change); }};
}

std::vector<Attack> attacks() {
  return {
      {"none", [](Fleet&) {}},
      by_f_seats("withhold", withhold),
      by_f_seats("withhold_all_but_canaries", withhold_all_but_canaries),
      by_f_seats("forward_nothing", [](Seat, Manners& manners) { manners.free_rides = true; }),
      by_f_seats("forward_only_canaries",
                 [](Seat, Manners& manners) {
                   on_request(manners, [&manners](bool is_canary) { manners.free_rides = !is_canary; });
                 }),
      by_f_seats("refuse", [](Seat, Manners& manners) { manners.refuses = RefusalReason::busy; }),
      by_f_seats("delay_all_but_canaries",
                 [](Seat, Manners& manners) {
                   on_request(manners,
                              [&manners](bool is_canary) { manners.delay = is_canary ? 0ms : 22ms; });
                 }),
      by_f_seats("delay_and_refuse_canaries",
                 [](Seat, Manners& manners) {
                   on_request(manners, [&manners](bool is_canary) {
                     manners.delay = is_canary ? 0ms : 22ms;
                     manners.refuses = is_canary ? std::optional(RefusalReason::busy) : std::nullopt;
                   });
                 }),
      by_f_seats("hold_and_refuse",
                 [](Seat, Manners& manners) { manners = {.delay = 14ms, .refuses = RefusalReason::busy}; }),
      {"hold_close_and_reopen",
       [](Fleet& fleet) {
         fleet.corrupt([&service = fleet.service](Seat seat, Manners& manners) {
           manners = {.delay = 14ms, .refuses = RefusalReason::not_open};
           manners.tamper = [&service, seat](FromDoor& message) {
             if (std::holds_alternative<Refusal>(message))
               service.scheduler.after(2ms,
                                       [&service, seat] { service.doors[seat]->announce(DoorState::open); });
             return true;
           };
         });
       }},
      {"creep",
       [](Fleet& fleet) {
         fleet.corrupt([&](Seat, Manners& manners) {
           on_request(manners, [&, start = fleet.service.scheduler.now()](bool) {
             manners.delay = std::chrono::duration_cast<Duration>(
                 5ms * std::pow(1.5, (fleet.service.scheduler.now() - start) / 1.0s));
           });
         });
       }},
      {"withhold_and_hang_up",
       [](Fleet& fleet) {
         fleet.corrupt([&](Seat seat, Manners& manners) {
           manners.withholds = true;
           for (Duration at = 700ms; at < run_time; at += 700ms)
             fleet.service.scheduler.after(at, [&fleet, seat] { fleet.service.start_door(seat); });
         });
       }},
      // A hostile leader spends the gateways' hedges for them.
      {"withhold_after_stalls",
       [](Fleet& fleet) {
         for (Duration at = 0s; at < 6s; at += 300ms) fleet.stall(at, 150ms);
         fleet.service.scheduler.run_for(6s);
         fleet.corrupt(withhold_all_but_canaries);
       },
       500ms},
      {"withhold_through_a_long_pause",
       [](Fleet& fleet) {
         fleet.stall(0s, 25s);
         fleet.corrupt(withhold_all_but_canaries);
         fleet.service.scheduler.run_for(25s);
       },
       500ms},
      {"withhold_in_one_seat_more", [](Fleet& fleet) { fleet.corrupt(withhold, 1); }, 1min, 1min},
      // Nobody is hostile in the rest.
      {"leader_lost_every_two_seconds",
       [](Fleet& fleet) {
         for (Duration at = 0s; at < run_time; at += 2s) fleet.stall(at, 250ms);
       },
       500ms},
      {"bursts",
       [](Fleet& fleet) {
         Random& random = fleet.service.scheduler.random();
         for (Duration at = 0s; at < run_time; at += 100ms) fleet.stall(at, random.between(0ms, 50ms));
       }},
      {"overload_for_three_seconds",
       [](Fleet& fleet) {
         fleet.service.requests_per_block = 1;
         fleet.service.block_time = 14ms;
         fleet.service.scheduler.after(3s, [&fleet] {
           fleet.service.requests_per_block = ~std::size_t{0};
           fleet.service.block_time = 4ms;
         });
       },
       3s, 3s},
  };
}

class DoorAttacks : public testing::TestWithParam<std::tuple<Attack, int, Questions>> {};

TEST_P(DoorAttacks, EveryGatewayIsAnsweredSoonAndSendsLittleMore) {
  const auto& [attack, seats, questions] = GetParam();
  Fleet fleet(static_cast<Seat>(seats), questions);
  attack.begin(fleet);
  const Fleet::Experience seen = fleet.measure();
  std::cout << fmt::format("| {} | {} | {} | {} | {} | {:.2f} | {} |\n", attack.name, seats, seen.p99 / 1ms,
                           seen.worst_gateways_p99 / 1ms, seen.longest / 1ms, seen.sends_per_request,
                           seen.handshakes);
  EXPECT_LE(seen.worst_gateways_p99, attack.worst_p99_max);
  EXPECT_LE(seen.longest, attack.longest_max);
  EXPECT_LE(seen.sends_per_request, 1.5);
}

std::string name_of_run(const testing::TestParamInfo<DoorAttacks::ParamType>& run) {
  return fmt::format("{}_{}", std::get<0>(run.param).name, std::get<1>(run.param));
}

INSTANTIATE_TEST_SUITE_P(Each, DoorAttacks,
                         testing::Combine(testing::ValuesIn(attacks()), testing::Values(4, 7, 13),
                                          testing::Values(Questions::answered_at_once)),
                         name_of_run);
INSTANTIATE_TEST_SUITE_P(WithHeldQuestions, DoorAttacks,
                         testing::Combine(testing::ValuesIn(attacks()), testing::Values(7),
                                          testing::Values(Questions::held)),
                         name_of_run);

TEST(ThirteenSeats, AGatewayKeepsFiveConnectionsAlsoThroughRebuilds) {
  Fleet fleet(13);
  EXPECT_EQ(fleet.open_connections(), 5 * gateway_count);
  EXPECT_LE(fleet.measure().handshakes, 5 * gateway_count * 11 / 10);
  fleet.service.scheduler.run_for(3s);
  EXPECT_EQ(fleet.open_connections(), 5 * gateway_count);
  EXPECT_LE(fleet.most_connections_of_one(), 6U) << "one more while it changes over";
}

TEST(ThirteenSeats, RecurringStallsCostNoDial) {
  Fleet fleet(13);
  fleet.service.connections = 0;
  for (Duration at = 0s; at < 50s; at += 2s) fleet.stall(at, 200ms);
  fleet.service.scheduler.run_for(50s);
  EXPECT_EQ(fleet.service.connections, 0U);
  EXPECT_EQ(fleet.open_connections(), 5 * gateway_count);
}

TEST(ThirteenSeats, ALongSlowdownOfEveryDoorCausesNoChurn) {
  Fleet fleet(13);
  fleet.service.connections = 0;
  for (Manners& manners : fleet.service.manners) manners.delay = 450ms;
  fleet.service.scheduler.run_for(60s);
  EXPECT_EQ(fleet.service.connections, 0U);
  EXPECT_EQ(fleet.open_connections(), 5 * gateway_count);
}

}  // namespace
}  // namespace keelhold::fakes
