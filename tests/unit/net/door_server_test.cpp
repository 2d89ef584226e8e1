#include "net/door_server.hpp"

#include <map>
#include <mutex>
#include <set>

#include "loop_helpers.hpp"
#include "net/door_connection.hpp"
#include "net/fair_inbox.hpp"

namespace keelhold {
namespace {

struct Caller {
  std::optional<DoorConnection> connection;
  std::vector<u64> echoes;
  CallerId id = 0;
  bool down = false;
};

// A door whose logic echoes each probe's number.
class DoorServers : public testing::Test, public CallerLogic {
 protected:
  void on_caller_up(CallerId caller, const PublicKey& key) override {
    keys[caller] = key;
    newest = caller;
  }
  void on_caller_down(CallerId caller) override { EXPECT_EQ(keys.erase(caller), 1U); }
  void on_caller_message(CallerId caller, ToDoor message) override {
    EXPECT_TRUE(keys.contains(caller));
    if (std::holds_alternative<Submit>(message)) return void(++requests);
    door->send(caller, DoorStanding{.query = std::get<Probe>(message).query});
  }

  void open(DoorLimits limits = {}) {
    door = DoorServer::open(loop, any_loopback_port, door_key, limits).value();
    door->start(*this, [this](const PublicKey& key) {
      return key == known_key.public_key() ? std::optional(0U) : std::nullopt;
    });
  }

  Caller& dial(const SigningKey& key) {
    Caller& caller = callers.emplace_back();
    caller.connection.emplace(
        loop, handshaker, door->address(), key,
        DoorConnection::Handlers{
            [this](const PublicKey& proved) { EXPECT_EQ(proved, door_key.public_key()); },
            [&caller](FromDoor message) {
              if (auto* echo = std::get_if<DoorStanding>(&message)) caller.echoes.push_back(echo->query);
            },
            [&caller](const Error& /*reason*/) { caller.down = true; }});
    return caller;
  }

  Caller& connect(const SigningKey& key = fresh_key()) {
    const CallerId before = newest;
    Caller& caller = dial(key);
    EXPECT_TRUE(run_until(loop, [&] { return caller.connection->is_up() && newest != before; }));
    caller.id = newest;
    EXPECT_EQ(keys[caller.id], key.public_key());
    return caller;
  }

  Session connect_bare() {
    std::optional<Session> session;
    const Dial bare(loop, handshaker, door->address(), {fresh_key()},
                    [&](Expected<Session> made) { session = std::move(made).value(); });
    EXPECT_TRUE(run_until(loop, [&] { return session && !keys.empty(); }));
    return std::move(session).value();
  }

  LogicLoop loop{"test"};
  Handshaker handshaker;
  SigningKey door_key = fresh_key();
  SigningKey known_key = fresh_key();
  std::unique_ptr<DoorServer> door;
  std::map<CallerId, PublicKey> keys;
  CallerId newest = 0;
  int requests = 0;
  std::list<Caller> callers;
};

TEST_F(DoorServers, EachOfManyCallersGetsItsOwnReplies) {
  open();
  for (int count = 0; count < 300; ++count) dial(fresh_key());
  ASSERT_TRUE(run_until(loop, [&] {
    return std::ranges::all_of(callers, [](Caller& one) { return one.connection->is_up(); });
  }));
  u64 query = 0;
  for (Caller& caller : callers) caller.connection->send(Probe{++query});
  ASSERT_TRUE(run_until(
      loop, [&] { return std::ranges::none_of(callers, [](Caller& one) { return one.echoes.empty(); }); }));
  query = 0;
  for (const Caller& caller : callers) EXPECT_EQ(caller.echoes, std::vector<u64>{++query});
  callers.clear();
  EXPECT_TRUE(run_until(loop, [&] { return keys.empty(); }));
}

TEST_F(DoorServers, AnswersWhoseLeasesTravelOnceArriveWhole) {
  open();
  std::vector<Bytes> received;
  const DoorConnection connection(loop, handshaker, door->address(), known_key,
                                  {.on_message = [&](const FromDoor& one) { received.push_back(encode(one)); }});
  ASSERT_TRUE(run_until(loop, [&] { return !keys.empty(); }));
  std::vector<Bytes> sent;
  for (const u64 lease : {1, 1, 2, 2}) {
    const AttestedHeader attested{.endorsements = {{.lease = {{.number = lease}}}}};
    const FromDoor answer = Answer{.attested = std::make_shared<const AttestedHeader>(attested)};
    sent.push_back(encode(answer));
    door->send(newest, answer);
  }
  ASSERT_TRUE(run_until(loop, [&] { return received.size() == sent.size(); }));
  EXPECT_EQ(received, sent);
}

TEST_F(DoorServers, CallersThatKeepComingBackAreServedByAnotherThread) {
  const auto mutex = std::make_shared<std::mutex>();
  const auto threads = std::make_shared<std::set<std::thread::id>>();
  open({.threads = 1, .accepts = [=](const PublicKey& /*key*/, ByteView /*hello*/) {
          const std::lock_guard lock(*mutex);
          threads->insert(std::this_thread::get_id());
          return true;
        }});
  for (int round = 0; round < 6; ++round) {
    callers.clear();
    ASSERT_TRUE(run_until(loop, [&] { return keys.empty(); }));
    for (int count = 0; count < 100; ++count) dial(fresh_key());
    ASSERT_TRUE(run_until(loop, [&] { return keys.size() == 100; }));
    EXPECT_TRUE(round > 0 || threads->size() == 1);
  }
  EXPECT_EQ(threads->size(), 2U);
}

// S1620
TEST_F(DoorServers, AWholeWindowOfTheLargestRequestsArrives) {
  open();
  Caller& caller = connect(known_key);
  GatewayRequest request;
  request.command.body.resize(limits::to_door_bytes - kib);
  for (int count = 0; count < 256; ++count) ASSERT_TRUE(caller.connection->send(Submit{request})) << count;
  EXPECT_TRUE(run_until(loop, [&] { return requests == 256; }));
}

TEST_F(DoorServers, ABurstIsHeldBackAndNotLost) {
  open();
  Caller& caller = connect();
  std::vector<u64> sent;
  for (u64 query = 0; query < 30'000; ++query) {
    ASSERT_TRUE(caller.connection->send(Probe{query}));
    sent.push_back(query);
  }
  ASSERT_TRUE(run_until(loop, [&] { return caller.echoes.size() == sent.size() || caller.down; }));
  EXPECT_EQ(caller.echoes, sent);
}

TEST_F(DoorServers, ACallerThatRestsIsReadAfterwardsAndOthersMeanwhile) {
  open({.threads = 1});
  Caller& resting = connect();
  Caller& other = connect();
  const Time until = loop.now() + 1s;
  door->rest(resting.id, until);
  other.connection->send(Probe{1});
  ASSERT_TRUE(run_until(loop, [&] { return !other.echoes.empty(); }));
  resting.connection->send(Probe{2});
  ASSERT_TRUE(run_until(loop, [&] { return !resting.echoes.empty(); }));
  EXPECT_GE(loop.now(), until);
}

TEST_F(DoorServers, AKeysOldestConnectionMakesRoomForItsNewest) {
  open({.connections_per_key = 2});
  const SigningKey key = fresh_key();
  const Caller& bystander = connect();
  const Caller& oldest = connect(key);
  connect(key);
  connect(key);
  ASSERT_TRUE(run_until(loop, [&] { return oldest.down; }));
  EXPECT_EQ(keys.size(), 3U);
  EXPECT_TRUE(keys.contains(bystander.id));
}

TEST_F(DoorServers, ManyGatewaysOfAMemberShareOneKey) {
  open();
  for (int count = 0; count < 150; ++count) connect(known_key);
  EXPECT_EQ(keys.size(), 150U);
}

TEST_F(DoorServers, OneKeyTakesNoMoreThanItsMembersShare) {
  open({.connections_per_key = 2, .connections_per_member = 5});
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 10; ++count) connect(known_key);
    EXPECT_EQ(keys.size(), 5U);
    callers.clear();
    ASSERT_TRUE(run_until(loop, [&] { return keys.empty(); }));
  }
}

TEST_F(DoorServers, ARevokedKeysConnectionsCostItsMemberNothing) {
  open({.connections = 10, .connections_per_key = 2, .connections_per_member = 5});
  const Answer answer{.attested = std::make_shared<const AttestedHeader>()};
  for (int count = 0; count < 10; ++count) door->send(connect(count < 5 ? known_key : fresh_key()).id, answer);
  known_key = fresh_key();
  run_for(loop, 600ms);
  const Caller& first = connect(known_key);
  for (int count = 0; count < 4 && !HasFailure(); ++count) connect(known_key);
  EXPECT_TRUE(keys.contains(first.id));
}

TEST_F(DoorServers, SharedKeysLeaveHalfTheRoom) {
  open({.connections = 10, .connections_per_key = 2});
  for (int count = 0; count < 10; ++count) connect(known_key);
  EXPECT_EQ(keys.size(), 5U);
}

TEST_F(DoorServers, StrangersTakeNoRoomFromASharedKey) {
  open({.connections = 10, .connections_per_key = 2});
  for (int count = 0; count < 10; ++count) connect();
  const Caller& first = connect(known_key);
  for (int count = 0; count < 4; ++count) connect(known_key);
  EXPECT_TRUE(keys.contains(first.id));
}

TEST_F(DoorServers, StrangersCannotPushOutACallerThatWasAnswered) {
  open({.connections = 3});
  const Caller& customer = connect();
  door->send(customer.id, Answer{.attested = std::make_shared<const AttestedHeader>()});
  for (int count = 0; count < 10; ++count) connect();
  EXPECT_EQ(keys.size(), 3U);
  EXPECT_TRUE(keys.contains(customer.id));
}

TEST_F(DoorServers, StrangersCannotPushOutAGatewaysIdleConnection) {
  open({.connections = 3});
  const Caller& idle = connect(known_key);
  for (int count = 0; count < 10; ++count) connect();
  EXPECT_EQ(keys.size(), 3U);
  EXPECT_TRUE(keys.contains(idle.id));
}

TEST_F(DoorServers, CloseSendsWhatCameBeforeAndTellsTheLogicLater) {
  open();
  const Caller& caller = connect();
  door->send(caller.id, DoorStanding{.query = 5});
  door->close(caller.id);
  EXPECT_TRUE(keys.contains(caller.id));
  ASSERT_TRUE(run_until(loop, [&] { return caller.down && keys.empty(); }));
  EXPECT_EQ(caller.echoes, std::vector<u64>{5});
}

TEST_F(DoorServers, ACallerThatDoesNotReadIsClosed) {
  open();
  const Session deaf = connect_bare();
  const DoorStanding large{.replicas = std::vector<Lease>(1000)};
  std::size_t sent = 0;
  EXPECT_TRUE(run_until(loop, [&] {
    door->send(newest, large);
    sent += encoded_size(large);
    return keys.empty();
  }));
  EXPECT_LT(sent, 100 * mib);
}

TEST_F(DoorServers, AMalformedMessageEndsTheConnection) {
  open();
  Connection connection(loop, connect_bare(), DoorConnection::frame_limits, {[](ByteView /*frame*/) {}});
  connection.send(Bytes{200});
  EXPECT_TRUE(run_until(loop, [&] { return keys.empty(); }));
}

TEST(FairInboxes, AFloodDelaysAnotherSourceByOneItem) {
  FairInbox<int> inbox({.source_cost = 1000, .total_cost = 1000});
  for (int item = 0; item < 100; ++item) inbox.push(1, item, 1);
  inbox.push(2, -1, 1);
  EXPECT_EQ(inbox.take_round(64).items, (std::vector<std::pair<u64, int>>{{1, 0}, {2, -1}}));
}

TEST(FairInboxes, ASourceIsHeldAtItsLimitAndReleasedOnceAtHalf) {
  FairInbox<int> inbox({.source_cost = 4, .total_cost = 1000});
  for (int item = 1; item <= 4; ++item) EXPECT_EQ(inbox.push(1, item, 1), item < 4);
  EXPECT_TRUE(inbox.take_round(1).released.empty());
  EXPECT_EQ(inbox.take_round(1).released, std::vector<u64>{1});
  EXPECT_TRUE(inbox.take_round(1).released.empty());
}

TEST(FairInboxes, WhenFullItShedsTheHeaviestSourceAndNoOther) {
  FairInbox<int> inbox({.source_cost = 1 * mib, .total_cost = 1 * mib});
  inbox.push(1, 10, 400 * kib);
  inbox.push(2, 20, 312 * kib);
  EXPECT_FALSE(inbox.is_full());
  inbox.push(2, 21, 312 * kib);
  EXPECT_TRUE(inbox.is_full());
  EXPECT_EQ(inbox.shed_heaviest(-1), 2U);
  EXPECT_FALSE(inbox.is_full());
  EXPECT_EQ(inbox.take_round(64).items, (std::vector<std::pair<u64, int>>{{1, 10}, {2, -1}}));
  EXPECT_TRUE(inbox.empty());
}

}  // namespace
}  // namespace keelhold
