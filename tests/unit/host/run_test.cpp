#include "host/run.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "fakes/test_cluster.hpp"
#include "host/config.hpp"
#include "net/link.hpp"
#include "os/cluster_files.hpp"
#include "protocol/agent_messages.hpp"
#include "unit/net/loop_helpers.hpp"

namespace keelhold {
namespace {

// Seat 1's agent, in a process of its own.
struct RunningAgents : testing::Test {
  void SetUp() override {
    const std::filesystem::path& home = directory.path();
    const AgentConfig config{.name = "host",
                             .seat = 1,
                             .listen = address,
                             .genesis = home / "genesis",
                             .images = home,
                             .allow_no_sandbox = true};
    ASSERT_TRUE(store_file(config.genesis, encode(keys.cluster().genesis()), Readers::everyone));
    ASSERT_TRUE(store_file(home / "agent.toml", bytes_of(to_toml(config)), Readers::everyone));
    ASSERT_TRUE(store_key_seeds(home / "key", std::vector<KeySeed>(1)));
    child = fork();
    if (child != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::_Exit(run_agent(home / "agent.toml", "/bin/false") ? 0 : 1);
  }

  void TearDown() override {
    if (child > 0 && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
  }

  // The agent reports to whomever it obeys, and hangs up on anybody else.
  bool obeys(const SigningKey& key, const Cluster& cluster) const {
    using AgentLink = Link<AgentReport, ToAgent>;
    EventLoop loop;
    Handshaker handshaker;
    std::optional<AgentLink> link;
    bool was_up = false;
    std::optional<bool> reports;
    const AgentLink::Handlers handlers{.on_up = [&](const PublicKey& /*key*/) { was_up = true; },
                                       .on_message = [&](const AgentReport& /*report*/) { reports = true; },
                                       .on_down =
                                           [&](const Error& /*reason*/) {
                                             if (was_up) reports = false;
                                             link.reset();
                                           }};
    const Credentials caller{.key = key,
                             .hello = encode(WardenHello{cluster.id()}),
                             .callee = HolderOf{SigningKey(KeySeed{}).public_key()}};
    EXPECT_TRUE(run_until(loop, [&] {
      if (!link) link.emplace(loop, handshaker, address, caller, FrameLimits{mib, mib}, handlers);
      return reports.has_value();
    }));
    return reports == true;
  }

  const Address address{private_loopback_ip(), 7100};
  TemporaryDirectory directory;
  fakes::TestCluster keys;
  pid_t child = 0;
};

TEST_F(RunningAgents, ObeyTheirOwnSeatsWardenAndNobodyElse) {
  EXPECT_FALSE(obeys(keys.warden_key(2), keys.cluster()));
  EXPECT_TRUE(obeys(keys.warden_key(1), keys.cluster()));
}

// A host that joined the wrong cluster would run what other operators approve.
TEST_F(RunningAgents, ObeyNoWardenThatHasAnotherGenesisFile) {
  Genesis other = keys.cluster().genesis();
  other.operators[0] = fakes::test_key("another operator").public_key();
  EXPECT_FALSE(obeys(keys.warden_key(1), Cluster::from(other).value()));
}

}  // namespace
}  // namespace keelhold
