// A random search. Hostile doors choose what they say, and when, and every call must be answered within the
// bound of docs/internals/gateway.md. All times here are simulated.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

// How often the hostile doors of one run do each thing, in percent. Most are 0, since any one act that makes
// a gateway leave would hide the others.
struct Habits {
  explicit Habits(Random& random) {
    for (u32* share : {&flickers, &blinks, &leaves, &restarts, &lies, &passes_canaries, &passes_late, &drips})
      *share = random.percent(30) ? static_cast<u32>(random.percent(50) ? 100 : 1 + random.below(100)) : 0;
    says_not_open = random.percent(40) ? 100 : 0;
    says_busy = random.percent(30) ? static_cast<u32>(random.below(101)) : 0;
    tick = random.between(2ms, random.percent(50) ? 20ms : 2000ms);
    hold = random.between(0ms, random.percent(50) ? 250ms : 3000ms);
  }

  u32 flickers, blinks, leaves, restarts, lies, passes_canaries, passes_late, drips, says_not_open, says_busy;
  Duration tick;
  Duration hold;
};

class World {
 public:
  // A gateway that has had few answers exchanges its doors within seconds, which hides how its turns work.
  World(Seat seats, u64 seed, int earlier_payments) : service(seats), random_(seed), habits_(random_) {
    service.has_other_traffic = false;
    service.network.weather = {.shortest_delay = 1ms, .longest_delay = random_.between(1ms, 20ms)};
    service.scheduler.run_for(1500ms);
    for (int count = 0; count < earlier_payments; ++count) {
      EXPECT_TRUE(gateway_.transfer(std::vector(1, Payment{0, 1, 1}), never, [](auto /*replies*/) {}));
      service.scheduler.run_for(500ms);
    }
    EXPECT_TRUE(gateway_.transfer(std::vector(lines, Payment{0, 1, 1}), never, [](auto /*replies*/) {}));
    // Stalls spend every budget that the gateway has.
    service.is_stalled = true;
    service.scheduler.run_for(random_.percent(30) ? random_.between(0s, 40s) : 0s);
    service.is_stalled = false;
    service.scheduler.run_for(random_.between(1s, 15s));
  }

  // The doors of that many seats: either those that the gateway likes best, or any. With `beside`, the other
  // seats have a hostile door too, which the gateway may be using, beside an honest one.
  void corrupt(std::size_t count, bool beside) {
    auto seats = preferred_seats(service.cluster(), TestCluster::gateway_key(0).public_key());
    if (random_.percent(40)) {
      for (std::size_t left = seats.size(); left > 1; --left)
        std::swap(seats[left - 1], seats[random_.below(left)]);
    }
    for (const Seat seat : std::span(seats).first(count)) take(seat);
    for (const Seat seat : std::span(seats).subspan(count)) {
      if (beside) mute_.push_back(service.doors[seat]);
      if (beside || random_.percent(30)) service.start_door(seat);
    }
    service.network.tamper = [this](const FakeNode& door, const FakeNode& /*caller*/, FromDoor& message) {
      const auto is_it = [&](const auto& one) {
        return one->identity().lease.terms.key == door.lease().terms.key;
      };
      return std::ranges::none_of(mute_, is_it) || std::holds_alternative<Greeting>(message);
    };
    service.scheduler.run_for(random_.between(0ms, 200ms));
  }

  // Of a payment, a file, a look-up and a statement, made in any order within a few seconds.
  Duration longest_wait(Duration limit) {
    Duration longest{};
    int waiting = 4;
    const auto call = [&](auto make) {
      service.scheduler.after(random_.between(0s, 3s), [&, make] {
        make([&, called = service.scheduler.now()](const auto& /*reply*/) {
          longest = std::max(longest, service.scheduler.now() - called);
          --waiting;
        });
      });
    };
    for (const std::size_t size : {1, 20})
      call([=, this](auto done) {
        EXPECT_TRUE(gateway_.transfer(std::vector(size, Payment{0, 1, 1}), never, done));
      });
    call([this](auto done) { gateway_->look_up(0, 1, never, done); });
    call([this](auto done) { gateway_->statement(0, lines, never, done); });
    return service.scheduler.run_until([&] { return waiting == 0; }, limit + 3s) ? longest : limit + 3s;
  }

  FakeService service;

 private:
  static constexpr std::size_t lines = 200;

  void greet(Seat seat, DoorState state) {
    service.doors[seat]->tell_all(Greeting{service.doors[seat]->identity().lease, state});
  }

  void take(Seat seat) {
    Manners& manners = service.manners[seat];
    manners.misread = [this, &manners](ToDoor& message) {
      if (const auto* submit = std::get_if<Submit>(&message)) choose(manners, submit->request);
    };
    manners.tamper = [this, seat](FromDoor& message) { return is_replaying_ || tamper(seat, message); };
    act(seat, false);
  }

  void choose(Manners& manners, const Request& request) {
    const bool is_canary = body_of(Submit{request}) == CommandBody{.reads = {ReadBook{0}}};
    manners.refuses.reset();
    manners.withholds = manners.free_rides = false;
    manners.delay = habits_.hold;
    manners.retry_after = random_.between(0s, 2s);
    if (is_canary && random_.percent(habits_.passes_canaries)) {
      manners.delay = 0ms;
    } else if (random_.percent(habits_.says_busy)) {
      manners.refuses = random_.percent(80) ? RefusalReason::busy : RefusalReason::not_admitted;
    } else if (random_.percent(habits_.says_not_open)) {
      manners.refuses = RefusalReason::not_open;
    } else if (!random_.percent(habits_.passes_late / 10)) {
      (random_.percent(50) ? manners.withholds : manners.free_rides) = true;
    }
  }

  bool tamper(Seat seat, FromDoor& message) {
    if (std::holds_alternative<Refusal>(message))
      service.scheduler.after(0ms, [this, seat] { greet(seat, DoorState::open); });
    if (auto* answer = std::get_if<Answer>(&message); answer != nullptr && random_.percent(habits_.lies))
      falsify(*answer);
    auto* page = std::get_if<Entries>(&message);
    if (page == nullptr) return true;
    const bool drips = page->entries.size() > 1 && random_.percent(habits_.drips);
    page->entries.resize(drips ? 1 : 0);
    service.scheduler.after(habits_.hold, [this, seat, message] {
      is_replaying_ = true;
      service.doors[seat]->tell_all(message);
      is_replaying_ = false;
    });
    return false;
  }

  void act(Seat seat, bool is_closed) {
    if (is_closed) {
      greet(seat, DoorState::open);
    } else if (random_.percent(habits_.blinks)) {
      for (const DoorState state : {DoorState::joining, DoorState::open}) greet(seat, state);
    }
    const bool closes = !is_closed && random_.percent(habits_.flickers);
    if (closes) greet(seat, random_.percent(habits_.leaves) ? DoorState::leaving : DoorState::joining);
    if (habits_.tick > 200ms && random_.percent(habits_.restarts)) service.start_door(seat);
    service.scheduler.after(habits_.tick, [=, this] { act(seat, closes); });
  }

  Random random_;
  Habits habits_;
  std::vector<std::shared_ptr<FakeDoor>> mute_;
  bool is_replaying_ = false;
  Trust trust_{service.cluster()};
  TestGateway gateway_{service, trust_, 0};
};

// The bound for one request. A look-up and a statement take two in turn, but get no more time here.
// `doors` are those that may stand before the honest one, of which the first f cost no exchange.
Duration bound(std::size_t doors, std::size_t f) {
  return 3s + static_cast<int>(f + 1) * 16s + static_cast<int>(doors - f) * 1min;
}

void search(Seat seats, u64 first_seed, u64 seeds, int earlier_payments = 0) {
  const std::size_t f = (seats - 1) / 3;
  std::array<Duration, 4> longest{};
  for (u64 seed = first_seed; seed < first_seed + seeds; ++seed) {
    const std::size_t kind = seed % 4;
    const std::size_t hostile = std::array<std::size_t, 4>{f, f + 1, seats - 1U, seats - 1U}[kind];
    const bool beside = kind == 3;
    World world(seats, seed, earlier_payments);
    world.corrupt(hostile, beside);
    const Duration limit = bound(beside ? 2 * seats : hostile, f);
    const Duration wait = world.longest_wait(limit);
    EXPECT_LE(wait / 1ms, limit / 1ms) << "seed " << seed;
    longest[kind] = std::max(longest[kind], wait);
  }
  std::cout << fmt::format(
      "longest waits in ms: f seats {}, f + 1 {}, all but one {}, all doors but one {}\n", longest[0] / 1ms,
      longest[1] / 1ms, longest[2] / 1ms, longest[3] / 1ms);
}

class HostileDoorsSearch : public testing::TestWithParam<int> {};
class SoakHostileDoorsSearch : public HostileDoorsSearch {};

TEST_P(HostileDoorsSearch, EveryCallIsAnsweredWithinTheBound) {
  search(static_cast<Seat>(GetParam()), 0, 32);
}

TEST_P(HostileDoorsSearch, AlsoAtAGatewayThatHasServedForLong) {
  search(static_cast<Seat>(GetParam()), 0, 32, 8);
}

TEST_P(SoakHostileDoorsSearch, EveryCallIsAnsweredWithinTheBound) {
  search(static_cast<Seat>(GetParam()), 1000, 400);
}

TEST_P(SoakHostileDoorsSearch, AlsoAtAGatewayThatHasServedForLong) {
  search(static_cast<Seat>(GetParam()), 1000, 400, 8);
}

INSTANTIATE_TEST_SUITE_P(Seats, HostileDoorsSearch, testing::Values(4, 7, 13),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seats, SoakHostileDoorsSearch, testing::Values(4, 7, 13),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::fakes
