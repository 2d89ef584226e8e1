// The real witness process, over TLS.

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "fakes/test_cluster.hpp"
#include "net/link.hpp"
#include "os/cluster_files.hpp"
#include "os/spawn.hpp"
#include "protocol/witness_messages.hpp"
#include "unit/net/loop_helpers.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

struct RealWitness : testing::Test {
  using Call = Link<FromWitness, StorePiece>;

  void SetUp() override {
    ASSERT_TRUE(store_file(config.genesis, encode(keys.cluster().genesis()), Readers::everyone));
    ASSERT_TRUE(store_key_seeds(config.home / "key", std::vector{host_key.seed()}));
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(input.read.get(), STDIN_FILENO);
      dup2(output.write.get(), STDOUT_FILENO);
      input.write = {};
      std::_Exit(run_witness(config) ? 0 : 1);
    }
    process = ProcessHandle::open(child).value();
    char first = 0;
    output.write = {};
    ASSERT_EQ(read(output.read.get(), &first, 1), 1) << "it reports once it listens";
    handshaker = std::make_unique<Handshaker>();
  }

  void TearDown() override {
    if (!process) return;
    input.write = {};
    EXPECT_TRUE(process->wait(patience)) << "it ends with its agent";
    EXPECT_EQ(process->reap(), 0);
  }

  Identity replica(Seat seat = 0, u64 incarnation = 2) {
    return keys.identity(seat, Role::replica, {incarnation}, loop.now());
  }

  // True once it is shown a copy, and false if it is turned away.
  bool calls(const SigningKey& key, Bytes hello) {
    heard.clear();
    is_down = false;
    const Credentials credentials{
        .key = key, .hello = std::move(hello), .callee = WitnessWith{host_key.public_key()}};
    call = std::make_unique<Call>(
        loop, *handshaker, config.listen, credentials, FrameLimits{2 * mib, 64 * mib},
        Call::Handlers{.on_message = [this](FromWitness message) { heard.push_back(std::move(message)); },
                       .on_down = [this](const Error& /*reason*/) { is_down = true; }});
    return run_until(loop, [&] { return is_down || !heard.empty(); }) && !is_down;
  }
  bool calls(const Identity& caller) { return calls(caller.key, encode(WitnessHello{caller.lease})); }

  bool stores(const StorePiece& message) {
    heard.clear();
    call->send(message);
    return run_until(loop, [&] { return is_down || !heard.empty(); }) && !is_down;
  }

  TemporaryDirectory directory;
  fakes::TestCluster keys;
  SigningKey host_key = fakes::test_key("a host");
  WitnessConfig config{.host = "host",
                       .listen = {private_loopback_ip(), 7099},
                       .genesis = directory.path() / "genesis",
                       .home = directory.path()};
  Pipe input = Pipe::open().value();
  Pipe output = Pipe::open().value();
  std::optional<ProcessHandle> process;
  EventLoop loop;
  std::unique_ptr<Handshaker> handshaker;  // has threads, so it is made after the fork
  std::unique_ptr<Call> call;
  std::vector<FromWitness> heard;
  bool is_down = false;
};

TEST_F(RealWitness, TurnsAwayAllButItsSeatsReplicas) {
  const SigningKey stranger = fakes::test_key("a stranger");
  EXPECT_FALSE(calls(stranger, {}));
  EXPECT_FALSE(calls(stranger, Bytes(Credentials::max_hello_bytes, 0xff)));
  EXPECT_FALSE(calls(stranger, encode(WitnessHello{replica().lease})));
  EXPECT_FALSE(calls(replica(1)));
  EXPECT_FALSE(calls(keys.identity(0, Role::door, {1}, loop.now())));
  EXPECT_FALSE(calls(keys.identity(0, Role::replica, {2}, loop.now() - 1h)));
  EXPECT_TRUE(calls(replica()));
}

TEST_F(RealWitness, HasAnIdleReplicaWriteAgainWhatIsRemoved) {
  ASSERT_TRUE(calls(replica()) && stores({1, {}, {7}}));
  const std::filesystem::path file = witness_directory(config.home) / "copy-0b";
  ASSERT_TRUE(std::filesystem::remove(file));
  ASSERT_TRUE(run_until(loop, [&] { return is_down; }));
  ASSERT_TRUE(calls(replica()) && stores({1, {}, {7}}));
  EXPECT_TRUE(std::filesystem::exists(file));
}

TEST_F(RealWitness, ConfirmsNothingIntoADirectoryThatWasMovedAway) {
  ASSERT_TRUE(calls(replica()) && stores({1, {}, {7}}));
  std::filesystem::rename(witness_directory(config.home), config.home / "aside");
  std::filesystem::create_directory(witness_directory(config.home));
  EXPECT_FALSE(stores({2, 1, {8}}));
  ASSERT_TRUE(process->wait(patience)) << "it ends, so that its agent starts another";
  EXPECT_NE(std::exchange(process, std::nullopt)->reap(), 0);
}

TEST_F(RealWitness, AHostileReplicaTakesBoundedRoomAndHarmsNoOtherCopy) {
  ASSERT_TRUE(calls(replica(0, 3)) && stores({1, {}, {7}}));
  for (int turn = 0; turn < 20; ++turn) {
    ASSERT_TRUE(calls(replica()));
    ASSERT_TRUE(stores({1, {}, Bytes(WitnessLimits::copy_bytes, 1)}));
    // Too long, or many at once.
    if (turn % 2 == 0) call->send({2, {}, Bytes(8 * mib)});
    for (u64 serial = 2; serial < 1000; ++serial) call->send({serial, serial - 1, Bytes(1000)});
    ASSERT_TRUE(run_until(loop, [&] { return is_down; }));
  }
  u64 bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(witness_directory(config.home)))
    bytes += file.file_size();
  EXPECT_LT(bytes, 3 * mib);
  ASSERT_TRUE(calls(replica(0, 3)));
  EXPECT_EQ(std::get<ShownCopy>(heard.at(0)).pieces, std::vector<Bytes>{{7}});
}

}  // namespace
}  // namespace keelhold
