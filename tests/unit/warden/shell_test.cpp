// Whom a warden speaks with, over real sockets.

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <ctime>

#include "unit/net/loop_helpers.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/shell/console.hpp"
#include "warden/shell/network.hpp"
#include "warden/state.hpp"

namespace {
std::atomic<time_t> seconds_skipped = 0;
}  // namespace

// Stands in for the C library's, so that a test can move the wall clock forwards and need not wait.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
  if (clock == CLOCK_REALTIME) time->tv_sec += seconds_skipped;
  return 0;
}

namespace keelhold {
namespace {

using fakes::test_key;

struct WardenShells : testing::Test {
  static constexpr FrameLimits frame_limits{1 * mib, 1 * mib};

  void TearDown() override { seconds_skipped = 0; }

  SeatRig rig{[](WardenSettings& settings) { settings.hosts[0].key = test_key("agent").public_key(); }};
  const SigningKey warden_key = fakes::TestCluster::warden_key(0);
  EventLoop loop;
  Handshaker handshaker;
};

// Whoever answers at an agent's address could otherwise have a key of its own leased.
TEST_F(WardenShells, OrdersGoOnlyToTheAgentsOwnKey) {
  const auto gets_orders = [&](const SigningKey& key) {
    using AgentEnd = Link<ToAgent, AgentReport>;
    bool is_ordered = false;
    std::vector<std::unique_ptr<AgentEnd>> calls;
    const Credentials as_agent{.key = key, .callee = HolderOf{test_key("agent").public_key()}};
    const auto listener = Listener::open(loop, handshaker, any_loopback_port, as_agent, [&](Session session) {
      calls.push_back(std::make_unique<AgentEnd>(
          loop, std::move(session), frame_limits,
          AgentEnd::Handlers{.on_message = [&](const ToAgent& /*order*/) { is_ordered = true; },
                             .on_down = [](const Error& /*reason*/) {}}));
    });
    WardenNetwork network(
        loop, handshaker, warden_key,
        {.agents = {{.address = (*listener)->address(), .key = test_key("agent").public_key()}}});
    network.deliver_to(*rig.warden);
    EXPECT_TRUE(run_until(loop, [&] {
      network.poll();
      network.send_to_agent(0, BayOrder{});
      return is_ordered || calls.size() >= 3;
    }));
    return is_ordered;
  };
  EXPECT_FALSE(gets_orders(test_key("impostor")));
  EXPECT_TRUE(gets_orders(test_key("agent")));
}

// A hostile warden can name ever new hosts, and each connection takes a file.
TEST_F(WardenShells, HangUpOnADoorThatIsAskedNothingHoweverMuchItTalks) {
  using DoorEnd = Link<ToDoor, FromDoor>;
  std::vector<std::unique_ptr<DoorEnd>> calls;
  std::optional<std::size_t> asked;
  std::set<std::size_t> closed;
  const SigningKey door_key = test_key("door");
  const auto listener = Listener::open(loop, handshaker, any_loopback_port, {door_key}, [&](Session session) {
    const std::size_t call = calls.size();
    calls.push_back(std::make_unique<DoorEnd>(
        loop, std::move(session), frame_limits,
        DoorEnd::Handlers{.on_message = [&, call](const ToDoor& /*probe*/) { asked = call; },
                          .on_down = [&, call](const Error& /*reason*/) { closed.insert(call); }}));
  });
  WardenNetwork network(loop, handshaker, warden_key, {});
  network.deliver_to(*rig.warden);
  ASSERT_TRUE(run_until(loop, [&] {
    network.send_to_door((*listener)->address(), Probe{});
    return asked.has_value();
  }));
  while (seconds_skipped < 13) {
    ++seconds_skipped;
    calls[*asked]->send(Entries{});
    run_for(loop, 20ms);
    network.poll();
  }
  // The network is not polled again, so the silence from here on closes nothing.
  EXPECT_TRUE(run_until(loop, [&] { return closed.contains(*asked); }));
}

TEST_F(WardenShells, OnlyTheConsolesKeyOrdersARebuildAndAStrangerLearnsNothing) {
  ConsoleServer server(loop, *rig.warden, test_key("console").public_key(), test_key("watcher").public_key());
  Logger logger(LogSource{});
  AlarmLog alarm_log(*rig.warden, logger);
  const auto listener = Listener::open(loop, handshaker, any_loopback_port, {warden_key},
                                       [&](Session session) { server.accept(std::move(session)); });
  // It asks for a rebuild and then for the status, so an answer comes after both have been heard.
  const auto is_answered = [&](const SigningKey& key) {
    std::optional<bool> answered;
    std::optional<Link<WardenStatus, ToWarden>> link;
    link.emplace(loop, handshaker, (*listener)->address(), Credentials{key}, frame_limits,
                 Link<WardenStatus, ToWarden>::Handlers{
                     .on_up =
                         [&](const PublicKey& /*key*/) {
                           EXPECT_TRUE(link->send(AskRebuild{}) && link->send(AskStatus{}));
                         },
                     .on_message = [&](const WardenStatus& /*status*/) { answered = true; },
                     .on_down = [&](const Error& /*reason*/) { answered = false; }});
    EXPECT_TRUE(run_until(loop, [&] {
      server.answer(alarm_log);
      return answered.has_value();
    }));
    return answered == true;
  };
  const auto is_rebuilding = [&] {
    rig.run_for(200ms);
    return load_state(rig.settings, rig.files).value().rebuild.has_value();
  };
  EXPECT_FALSE(is_answered(test_key("stranger")));
  EXPECT_TRUE(is_answered(test_key("watcher")));
  EXPECT_FALSE(is_rebuilding());
  EXPECT_TRUE(is_answered(test_key("console")));
  EXPECT_TRUE(is_rebuilding());
}

}  // namespace
}  // namespace keelhold
