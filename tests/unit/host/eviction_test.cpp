// A real agent, in a process of its own, with a replica that runs an attacker's code.

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "fakes/test_cluster.hpp"
#include "host/config.hpp"
#include "host/disks.hpp"
#include "host/images.hpp"
#include "host/run.hpp"
#include "host/watchdog.hpp"
#include "net/link.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/seal.hpp"
#include "unit/host/built_images.hpp"
#include "unit/net/loop_helpers.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using fakes::TestCluster;

class Eviction : public testing::Test {
 protected:
  using AgentLink = Link<AgentReport, ToAgent>;

  void SetUp() override {
    write_images(home / "built", "intruder", load_file(INTRUDER_OBJECT, 64 * mib).value());
    Approval approval{file_images(keys.cluster(), home / "built", config.images).value()};
    for (const u16 index : {0, 1}) {
      approval.signatures.push_back(
          {index, keys.cluster().sign(TestCluster::operator_key(index), digest_of(approval.list))});
    }
    ASSERT_TRUE(install_approval(keys.cluster(), approval, config.images));
    ASSERT_TRUE(store_file(config.genesis, encode(keys.cluster().genesis()), Readers::everyone));
    ASSERT_TRUE(store_key_seeds(home / "key", std::vector<KeySeed>(1)));
    Bytes greeting;
    append_frame(greeting, encode(FromProcess{Born{}}));
    ASSERT_TRUE(store_file(disk / "greeting", greeting, Readers::everyone));
  }

  void TearDown() override {
    // First, since an agent that waits for a pipe's lock cannot be killed.
    if (replica) replica->signal(SIGKILL);
    if (!agent) return;
    agent->signal(SIGKILL);
    agent->wait(patience);
    agent->reap();
  }

  void start_agent(bool can_run_bubblewrap = true) {
    ASSERT_TRUE(store_file(home / "agent.toml", bytes_of(to_toml(config)), Readers::everyone));
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      std::signal(SIGPIPE, SIG_IGN);
      if (!can_run_bubblewrap && !seal_code()) std::_Exit(2);
      const Expected<> ran = run_agent(home / "agent.toml", "/bin/false");
      std::_Exit(ran.error().message.find("no sandbox") != std::string::npos ? refused_for_no_sandbox : 1);
    }
    agent = ProcessHandle::open(child).value();
    handshaker.emplace();
  }

  // Plays the warden until the agent has sent a report that satisfies the condition.
  bool hears(const std::function<bool()>& condition) {
    const AgentLink::Handlers handlers{.on_up = [](const PublicKey& /*key*/) {},
                                       .on_message = [this](const AgentReport& heard) { report = heard; },
                                       .on_down = [this](const Error& /*reason*/) { link.reset(); }};
    report.reset();
    return run_until(loop, [&] {
      if (!link) {
        const Credentials warden{.key = keys.warden_key(config.seat),
                                 .hello = encode(WardenHello{keys.cluster().id()}),
                                 .callee = HolderOf{SigningKey(KeySeed{}).public_key()}};
        link.emplace(loop, *handshaker, config.listen, warden, FrameLimits{mib, mib}, handlers);
      }
      return report && condition();
    });
  }

  const ProcessReport* process() const {
    return !report->bays.empty() && report->bays[0].process ? &*report->bays[0].process : nullptr;
  }

  // Returns once the intruder has its lease, and is attacking the agent.
  void start_intruder(Duration life) {
    start_agent();
    ASSERT_TRUE(hears([] { return true; }));
    link->send(BayOrder{0, 1, Start{"intruder0-a"}});
    ASSERT_TRUE(hears([&] { return process() != nullptr && process()->key; }));
    replica = ProcessHandle::open(static_cast<pid_t>(process()->pid)).value();
    lease_end = loop.now() + life;
    link->send(Relay{0, 1, Grant{{.terms = {.starts = loop.now(), .expires = lease_end}}}});
    ASSERT_TRUE(run_until(loop, [&] { return fs::exists(disk / "attacking"); }));
  }

  static constexpr int refused_for_no_sandbox = 3;

  TemporaryDirectory directory;
  const fs::path home = directory.path();
  const fs::path disk = HostDisks(home).path(0);
  TestCluster keys;
  AgentConfig config{.name = "host",
                     .listen = {private_loopback_ip(), 7100},
                     .genesis = home / "genesis",
                     .images = home / "images",
                     .allow_no_sandbox = true,
                     .network = {.restricted = false}};  // the intruder connects to itself
  EventLoop loop;
  std::optional<Handshaker> handshaker;  // has threads, so it is made after the fork
  std::optional<AgentLink> link;
  std::optional<AgentReport> report;
  std::optional<ProcessHandle> agent;
  std::optional<ProcessHandle> replica;
  Time lease_end;
};

TEST_F(Eviction, AReplicaCannotBlockItsAgent) {
  ASSERT_NO_FATAL_FAILURE(start_intruder(10min));
  // Long enough for the agent to come back to the log, whose allowance is refilled every second.
  const Time later = loop.now() + 1500ms;
  ASSERT_TRUE(hears([&] { return report->host.clock > later; }));
  EXPECT_FALSE(replica->wait(0s));
  link->send(BayOrder{0, 2, Kill{}});
  EXPECT_TRUE(hears([&] { return replica->wait(0s); }));
}

TEST_F(Eviction, AReplicaDiesWithItsLeaseWhileItsAgentIsStopped) {
  ASSERT_NO_FATAL_FAILURE(start_intruder(3s));
  agent->signal(SIGSTOP);
  ASSERT_TRUE(replica->wait(20s));
  EXPECT_GE(loop.now(), lease_end);
  EXPECT_LT(loop.now(), lease_end + 2s);
  EXPECT_FALSE(agent->wait(0s));
}

// Killing the init ends the sandbox only once the init gets a processor, and the replica can keep those busy.
TEST_F(Eviction, AReplicaDiesWithItsLeaseWhileItsInitCannotRun) {
  ASSERT_NO_FATAL_FAILURE(start_intruder(3s));
  if (!report->sandboxed) GTEST_SKIP() << "THIS SYSTEM OFFERS NO SANDBOX";
  // Of the agent's children, only bubblewrap has one of its own.
  pid_t init = 0;
  for (const pid_t child : children_of(agent->pid())) {
    for (const pid_t grandchild : children_of(child)) init = grandchild;
  }
  ASSERT_EQ(children_of(init), std::vector{replica->pid()});
  if (ptrace(PTRACE_SEIZE, init, nullptr, PTRACE_O_TRACEEXIT) != 0) GTEST_SKIP() << "cannot hold the init";
  agent->signal(SIGSTOP);
  EXPECT_TRUE(replica->wait(20s));
  waitpid(init, nullptr, __WALL);
  ptrace(PTRACE_DETACH, init, nullptr, nullptr);
}

TEST_F(Eviction, AnAgentAndItsReplicaEndWithTheWatchdog) {
  ASSERT_NO_FATAL_FAILURE(start_intruder(10min));
  ASSERT_EQ(kill(children_of(agent->pid()).at(0), SIGKILL), 0);
  EXPECT_TRUE(agent->wait(20s));
  EXPECT_TRUE(replica->wait(20s));
}

TEST_F(Eviction, AReplicaHasTheLimitsThatItsAgentWasGiven) {
  config.limits.file_size = 12345;
  ASSERT_NO_FATAL_FAILURE(start_intruder(10min));
  rlimit limit{};
  ASSERT_EQ(prlimit(replica->pid(), RLIMIT_FSIZE, nullptr, &limit), 0);
  EXPECT_EQ(limit.rlim_max, config.limits.file_size);
  ASSERT_EQ(prlimit(replica->pid(), RLIMIT_RTPRIO, nullptr, &limit), 0);
  EXPECT_EQ(limit.rlim_max, 0U);
}

TEST_F(Eviction, AnAgentWithoutASandboxDoesNotStart) {
  config.allow_no_sandbox = AgentConfig{}.allow_no_sandbox;
  start_agent(false);
  ASSERT_TRUE(agent->wait(20s));
  EXPECT_EQ(agent->reap(), refused_for_no_sandbox);
}

TEST_F(Eviction, AnAgentThatIsAllowedToHaveNoSandboxTellsItsWarden) {
  start_agent(false);
  ASSERT_TRUE(hears([] { return true; }));
  EXPECT_FALSE(report->sandboxed);
}

// A test must not set the machine's clock, so the deadline is moved instead.
TEST(Watchdogs, KillOnTimeWhicheverWayTheWallClockIsStepped) {
  const Watchdog watchdog = Watchdog::start().value();
  const auto watched = [&](Duration by_wall_clock, Duration left) {
    ProcessHandle process = spawn({"/bin/sleep", {"sleep", "120"}}).value();
    EXPECT_TRUE(watchdog.watch(process, Clock().now() + by_wall_clock, left));
    return process;
  };
  const ProcessHandle spared = watched(1h, 2s);
  EXPECT_TRUE(watchdog.watch(spared, Clock().now() + 1h, 1h));
  const ProcessHandle stepped_back = watched(1h, 100ms);
  const ProcessHandle stepped_forwards = watched(100ms, 1h);
  EXPECT_TRUE(stepped_back.wait(20s));
  EXPECT_TRUE(stepped_forwards.wait(20s));
  EXPECT_FALSE(spared.wait(2s));
}

}  // namespace
}  // namespace keelhold
