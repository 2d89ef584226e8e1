// What others make a door hold must not cost an honest caller its connection (C15), nor fill the machine's
// memory for TCP (C16).

#include <fstream>
#include <list>
#include <map>
#include <sstream>

#include "fakes/test_cluster.hpp"
#include "loop_helpers.hpp"
#include "net/door_server.hpp"
#include "net/frames.hpp"
#include "net/handshaker.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"

namespace keelhold {
namespace {

class Shedding : public testing::Test, public CallerLogic {
 protected:
  void SetUp() override {
    door = DoorServer::open(loop, {private_loopback_ip(), 0}, fresh_key(), {.threads = 1}).value();
    door->start(*this, [this](const PublicKey& key) { return members[key]; });
  }

  void on_caller_up(CallerId caller, const PublicKey& key) override { keys[caller] = key; }
  void on_caller_down(CallerId caller) override { keys.erase(caller); }
  void on_caller_message(CallerId /*caller*/, ToDoor /*message*/) override { ++messages; }

  std::vector<Session> call(std::size_t count, std::optional<u32> member, std::size_t per_key = 1) {
    std::vector<Session> sessions;
    std::list<Dial> dials;
    const std::size_t before = keys.size();
    while (dials.size() < count) {
      const SigningKey key = fresh_key();
      members[key.public_key()] = member;
      for (std::size_t made_with_key = 0; made_with_key < per_key; ++made_with_key) {
        dials.emplace_back(loop, handshaker, door->address(), Credentials{key},
                           [&](Expected<Session> made) { sessions.push_back(std::move(made).value()); });
      }
    }
    EXPECT_TRUE(run_until(loop, [&] { return sessions.size() == count && keys.size() == before + count; }));
    return sessions;
  }

  static void send(const Session& session, ByteView bytes) {
    ASSERT_TRUE(session.tls->encrypt(bytes));
    std::ignore = send_some(session.socket, std::exchange(session.tls->output(), {}));
  }

  // Each of the others holds half as much as the gateway, whose large request is still on its way.
  bool is_request_heard_beside(std::size_t count, std::optional<u32> member) {
    const std::vector<Session> gateway = call(1, 0);
    const std::vector<Session> others = call(count, member);
    Bytes request;
    append_frame(request, encode(ToDoor{Submit{fakes::unsigned_request(1024)}}));
    send(gateway[0], ByteView(request).first(48 * kib));
    for (const Session& other : others) send(other, ByteView(request).first(32 * kib));
    EXPECT_TRUE(run_until(loop, [&] { return keys.size() * 32 * kib <= budget; }));
    send(gateway[0], ByteView(request).subspan(48 * kib));
    EXPECT_TRUE(run_until(loop, [&] { return messages > 0 || !keys.contains(1); }));
    return messages > 0;
  }

  // The door reads none of them, as when they are over their quota.
  void send_unread(const std::vector<Session>& sessions) {
    for (const auto& [caller, key] : keys) door->rest(caller, loop.now() + 1h);
    run_for(loop, 100ms);
    Bytes probes;
    while (probes.size() < 200 * kib) append_frame(probes, encode(ToDoor{Probe{}}));
    for (const Session& session : sessions) send(session, probes);
  }

  std::size_t unread_bytes() const {
    const std::string own =
        fmt::format("{:08X}:{:04X}", __builtin_bswap32(door->address().ip.v4()), door->address().port);
    std::ifstream table("/proc/self/net/tcp");
    std::size_t total = 0;
    for (std::string line, number, local, remote, state, queues; std::getline(table, line);) {
      std::istringstream(line) >> number >> local >> remote >> state >> queues;
      if (local == own) total += std::stoul(queues.substr(queues.find(':') + 1), nullptr, 16);
    }
    return total;
  }

  static constexpr std::size_t budget = 32 * mib;

  LogicLoop loop{"test"};
  Handshaker handshaker;
  std::unique_ptr<DoorServer> door;
  std::map<PublicKey, std::optional<u32>> members;
  std::map<CallerId, PublicKey> keys;
  std::size_t messages = 0;
};

TEST_F(Shedding, ControlAFewStrangersCostNobodyAConnection) {
  EXPECT_TRUE(is_request_heard_beside(100, std::nullopt));
  EXPECT_EQ(keys.size(), 101U);
}

TEST_F(Shedding, TakesStrangersThatAreEachLighterThanAGatewayBeforeIt) {
  EXPECT_TRUE(is_request_heard_beside(1100, std::nullopt));
}

TEST_F(Shedding, TakesAHeavierMembersConnectionsBeforeAnothers) {
  EXPECT_TRUE(is_request_heard_beside(1100, 1));
}

TEST_F(Shedding, CountsWhatTheKernelHoldsForStrangers) {
  const std::vector<Session> strangers = call(600, std::nullopt);
  send_unread(strangers);
  EXPECT_TRUE(run_until(loop, [&] { return unread_bytes() <= budget; })) << unread_bytes() / mib << " MiB";
  EXPECT_GT(keys.size(), 50U);
}

TEST_F(Shedding, CountsWhatTheKernelHoldsForAllButAKeysNewestConnection) {
  constexpr std::size_t stolen_keys = 75;
  const std::vector<Session> thief = call(8 * stolen_keys, 1, 8);
  std::map<PublicKey, CallerId> newest;
  for (const auto& [caller, key] : keys) newest[key] = caller;
  send_unread(thief);
  EXPECT_TRUE(run_until(loop, [&] { return unread_bytes() <= budget + stolen_keys * 256 * kib; }))
      << unread_bytes() / mib << " MiB";
  for (const auto& [key, caller] : newest) EXPECT_TRUE(keys.contains(caller));
}

TEST_F(Shedding, ControlAMemberThatIsHeldBackKeepsItsConnections) {
  const std::vector<Session> gateways = call(600, 1);
  send_unread(gateways);
  run_for(loop, 600ms);
  EXPECT_EQ(keys.size(), 600U);
}

}  // namespace
}  // namespace keelhold
