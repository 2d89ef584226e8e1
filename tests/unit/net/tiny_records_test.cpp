// Strangers' tiny TLS records, which no quota sees, must not hold a door's threads (C7).

#include <ctime>
#include <list>
#include <map>

#include "fakes/test_cluster.hpp"
#include "loop_helpers.hpp"
#include "net/door_connection.hpp"
#include "net/door_server.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"

namespace keelhold {
namespace {

// A door with one thread for its connections, whose logic echoes each probe's number.
class TinyRecords : public testing::Test, public CallerLogic {
 protected:
  void SetUp() override {
    door = DoorServer::open(loop, any_loopback_port, fresh_key(), {.threads = 1}).value();
    door->start(*this);
    honest.emplace(loop, handshaker, door->address(), honest_key,
                   DoorConnection::Handlers{[](const PublicKey& /*key*/) {},
                                            [this](const FromDoor& /*message*/) { ++echoes; },
                                            [](const Error& reason) { ADD_FAILURE() << reason.message; }});
    ASSERT_TRUE(run_until(loop, [&] { return honest->is_up() && keys.size() == 1; }));
  }

  void on_caller_up(CallerId caller, const PublicKey& key) override { keys[caller] = key; }
  void on_caller_down(CallerId caller) override { keys.erase(caller); }
  void on_caller_message(CallerId caller, ToDoor message) override {
    if (keys.at(caller) != honest_key.public_key()) return void(++strangers_messages);
    if (std::holds_alternative<Probe>(message)) door->send(caller, DoorStanding{});
  }

  std::vector<Session> strangers(std::size_t count) {
    std::vector<Session> sessions;
    std::list<Dial> dials;
    while (dials.size() < count) {
      dials.emplace_back(loop, handshaker, door->address(), Credentials{fresh_key()},
                         [&](Expected<Session> made) { sessions.push_back(std::move(made).value()); });
    }
    EXPECT_TRUE(run_until(loop, [&] { return sessions.size() == count && keys.size() == count + 1; }));
    return sessions;
  }

  // Each of 400 strangers sends 60 KiB of a frame that it never finishes, in records of that many bytes.
  // Returns the processor time that passes until the honest caller's probe is answered.
  Duration wait_beside_records_of(std::size_t record_bytes) {
    const std::vector<Session> sessions = strangers(400);
    Bytes stream;
    append_frame(stream, Bytes(limits::to_door_bytes));
    for (const Session& session : sessions) {
      session.tls->output().reserve(80 * kib);
      for (ByteView rest = stream; session.tls->output().size() < 60 * kib; rest = rest.subspan(record_bytes))
        EXPECT_TRUE(session.tls->encrypt(rest.first(record_bytes)));
    }
    for (const Session& session : sessions) std::ignore = send_some(session.socket, session.tls->output());
    const std::clock_t began = std::clock();
    honest->send(Probe{});
    EXPECT_TRUE(run_until(loop, [&] { return echoes > 0; }));
    const Duration wait = Duration(1s) * (std::clock() - began) / CLOCKS_PER_SEC;
    EXPECT_EQ(strangers_messages, 0U) << "so the logic, which keeps the quotas, has heard nothing";
    return wait;
  }

  LogicLoop loop{"test"};
  Handshaker handshaker;
  SigningKey honest_key = fresh_key();
  std::unique_ptr<DoorServer> door;
  std::optional<DoorConnection> honest;
  std::map<CallerId, PublicKey> keys;
  std::size_t echoes = 0;
  std::size_t strangers_messages = 0;
};

TEST_F(TinyRecords, ControlLargeRecordsDelayNobody) {
  EXPECT_LT(wait_beside_records_of(15 * kib) / 1ms, 250);
}

TEST_F(TinyRecords, OfStrangersDelayNobody) {
  EXPECT_LT(wait_beside_records_of(1) / 1ms, 250);
}

TEST_F(TinyRecords, EndTheConnectionOnlyBeyondWhatTheProtocolAllows) {
  const std::vector<Session> sessions = strangers(2);
  Bytes stream;
  append_frame(stream, encode(ToDoor{Submit{fakes::unsigned_request(600)}}));
  const auto send_in_records = [&](const Session& session, std::size_t tiny) {
    for (ByteView rest = stream; !rest.empty();) {
      const ByteView record =
          rest.first(std::min(rest.size(), stream.size() - rest.size() < tiny ? 1UL : 512UL));
      EXPECT_TRUE(session.tls->encrypt(record));
      rest = rest.subspan(record.size());
    }
    ByteView unsent = session.tls->output();
    EXPECT_TRUE(run_until(loop, [&] {
      unsent = unsent.subspan(send_some(session.socket, unsent).value_or(unsent.size()));
      return unsent.empty();
    }));
  };
  send_in_records(sessions[0], 15);
  ASSERT_TRUE(run_until(loop, [&] { return strangers_messages == 1 || keys.size() < 3; }));
  ASSERT_EQ(strangers_messages, 1U);
  send_in_records(sessions[1], 17);
  ASSERT_TRUE(run_until(loop, [&] { return strangers_messages == 2 || keys.size() == 2; }));
  EXPECT_EQ(strangers_messages, 1U);
}

}  // namespace
}  // namespace keelhold
