#include "net/leased_process.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "fakes/test_cluster.hpp"
#include "loop_helpers.hpp"
#include "net/pipe_channel.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

constexpr int was_dumpable = 99;
constexpr int was_unsealed = 100;

// Plays the host agent to a child whose logic hangs for good once it is told to drain.
class LeasedProcesses : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    ASSERT_TRUE(
        store_file(temporary.path() / "genesis", encode(keys.cluster().genesis()), Readers::everyone));
    std::array<int, 2> down{};
    std::array<int, 2> up{};
    ASSERT_EQ(pipe(down.data()) + pipe(up.data()), 0);
    child = fork();
    if (child == 0) be_the_child(down[0], up[1]);
    close(down[0]);
    close(up[1]);
    channel.emplace(
        loop, Descriptor(up[0]), Descriptor(down[1]),
        [this](FromProcess message) { heard.push_back(std::move(message)); }, [](const Error& /*reason*/) {});
    ASSERT_TRUE(run_until(loop, [&] { return !heard.empty(); }));
  }

  void TearDown() override {
    if (child > 0 && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
  }

  [[noreturn]] void be_the_child(int input, int output) const {
    dup2(input, STDIN_FILENO);
    dup2(output, STDOUT_FILENO);
    closefrom(STDERR_FILENO + 1);
    std::vector<std::string> words{"child", "--genesis", temporary.path() / "genesis", "--dir",
                                   temporary.path() / "disk"};
    std::vector<char*> arguments;
    for (std::string& word : words) arguments.push_back(word.data());
    const auto process =
        LeasedProcess::start(Role::vault, static_cast<int>(arguments.size()), arguments.data());
    if (prctl(PR_GET_DUMPABLE) != 0) std::_Exit(was_dumpable);
    if (mmap(nullptr, 1, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED)
      std::_Exit(was_unsealed);
    process->run({.poll = [] { return never; },
                  .report = [] { return VaultReport{}; },
                  .on_drain =
                      [&](const Drain& /*drain*/) {
                        process->report(ReplicaReport{});
                        std::this_thread::sleep_for(1h);
                      }});
  }

  LeaseTerms terms(Duration life) {
    return {.role = Role::vault,
            .incarnation = {1},
            .key = std::get<Born>(heard.front()).key,
            .addresses = {any_loopback_port},
            .starts = loop.now(),
            .expires = loop.now() + life};
  }

  void grant(const LeaseTerms& granted, Seat warden = 0) {
    channel->send(Grant{grant_lease(keys.cluster(), keys.warden_key(warden), granted)});
  }

  int exit_status() {
    int status = 0;
    if (!run_until(loop, [&] { return waitpid(child, &status, WNOHANG) == child; })) return -1;
    child = 0;
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  TemporaryDirectory temporary;
  fakes::TestCluster keys;
  EventLoop loop;
  pid_t child = 0;
  std::optional<ChannelToProcess> channel;
  std::vector<FromProcess> heard;
};

TEST_F(LeasedProcesses, ReportUntilTheirInputClosesEvenIfTheLogicHangs) {
  grant(terms(10min));
  ASSERT_TRUE(run_until(loop, [&] { return heard.size() > 3; }));
  channel->send(Drain{1s});
  ASSERT_TRUE(run_until(loop, [&] { return std::holds_alternative<ReplicaReport>(heard.back()); }));
  channel.reset();
  EXPECT_EQ(exit_status(), 0);
}

TEST_F(LeasedProcesses, EndWithTheirLeaseEvenIfTheLogicHangs) {
  const LeaseTerms brief = terms(3s);
  grant(brief);
  channel->send(Drain{1s});
  EXPECT_EQ(exit_status(), 0);
  EXPECT_GE(loop.now(), brief.expires);
}

TEST_F(LeasedProcesses, RefuseALeaseForAnotherKey) {
  LeaseTerms other = terms(10min);
  other.key[0] ^= 1;
  grant(other);
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(LeasedProcesses, RefuseALeaseForAnotherRole) {
  LeaseTerms other = terms(10min);
  other.role = other.role == Role::replica ? Role::vault : Role::replica;
  grant(other);
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(LeasedProcesses, RefuseALeaseFromAnotherSeatsWarden) {
  grant(terms(10min), 1);
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(LeasedProcesses, RefuseALeaseThatIsTooLong) {
  grant(terms(1h));
  EXPECT_EQ(exit_status(), 1);
}

}  // namespace
}  // namespace keelhold
