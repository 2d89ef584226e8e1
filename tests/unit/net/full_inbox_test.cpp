// Strangers fill a door's inbox while its logic is busy. That must lose no gateway's request (C8).

#include <list>

#include "loop_helpers.hpp"
#include "net/door_server.hpp"
#include "net/frames.hpp"
#include "net/handshaker.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"

namespace keelhold {
namespace {

// A door leaves the body as bytes, so those are what weighs in its inbox. The strangers of a test must send
// more than the 16 MiB that it holds.
Submit request_of(std::size_t operations) {
  return {GatewayRequest{{.operations = static_cast<u16>(operations), .body = Bytes(64 * operations)}}};
}

class FullInboxes : public testing::Test, public CallerLogic {
 protected:
  void on_caller_up(CallerId /*caller*/, const PublicKey& /*key*/) override { ++callers; }
  void on_caller_down(CallerId /*caller*/) override { --callers; }
  void on_caller_message(CallerId /*caller*/, ToDoor message) override {
    has_request = has_request || (std::holds_alternative<Submit>(message) &&
                                  operation_count(std::get<Submit>(message).request) == transfers);
    has_marker = has_marker || std::holds_alternative<FindVerdict>(message);
  }

  static void send(const Session& session, const ToDoor& message, std::size_t times = 1) {
    Bytes stream;
    while (times-- > 0) append_frame(stream, encode(message));
    ASSERT_TRUE(session.tls->encrypt(stream));
    const Bytes output = std::exchange(session.tls->output(), {});
    ASSERT_EQ(send_some(session.socket, output).value(), output.size());
  }

  // Each stranger sends its message that many times while the logic is busy, and then the gateway its
  // request.
  bool is_request_heard_after(std::size_t times, const ToDoor& message = Probe{}) {
    const auto door = DoorServer::open(loop, any_loopback_port, fresh_key(), {.threads = 1}).value();
    const SigningKey gateway_key = fresh_key();
    door->start(*this, [&](const PublicKey& key) {
      return is_known && key == gateway_key.public_key() ? std::optional(0U) : std::nullopt;
    });
    std::vector<Session> sessions;
    std::list<Dial> dials;
    while (dials.size() <= strangers) {
      dials.emplace_back(loop, handshaker, door->address(),
                         Credentials{dials.empty() ? gateway_key : fresh_key()},
                         [&](Expected<Session> made) { sessions.push_back(std::move(made).value()); });
      EXPECT_TRUE(
          run_until(loop, [&] { return sessions.size() == dials.size() && callers == dials.size(); }));
    }
    if (opens_late) {
      is_known = true;
      for (CallerId caller = 1; caller <= callers; ++caller) door->send(caller, Greeting{});
      run_for(loop, 100ms);
    }
    const auto early = std::span(sessions).subspan(1, strangers - late_strangers);
    for (const Session& stranger : early) send(stranger, message, times);
    std::this_thread::sleep_for(1s);
    send(sessions[0], request_of(transfers));
    for (const Session& stranger : std::span(sessions).last(late_strangers)) send(stranger, message, times);
    std::this_thread::sleep_for(1s);
    run_for(loop, 3s);
    send(sessions[0], FindVerdict{});
    EXPECT_TRUE(run_until(loop, [&] { return has_marker; })) << "its connection is still read";
    return has_request;
  }

  LogicLoop loop{"test"};
  Handshaker handshaker;
  std::size_t strangers = 40;
  std::size_t late_strangers = 0;  // those of them that send after the gateway
  std::size_t transfers = 40;
  bool is_known = false;
  bool opens_late = false;  // the door learns of the gateway once all have connected
  std::size_t callers = 0;
  bool has_request = false;
  bool has_marker = false;
};

TEST_F(FullInboxes, ControlAFewProbesLoseNoRequest) {
  EXPECT_TRUE(is_request_heard_after(10));
}

TEST_F(FullInboxes, LoseNoRequestOfACallerThatHasNothingWaiting) {
  EXPECT_TRUE(is_request_heard_after(3000));
}

// A door reads no more probes from a caller than it may have waiting, but one message can be far larger than
// that.
TEST_F(FullInboxes, ShedTheHeaviestCallersInstead) {
  strangers = 288;
  EXPECT_TRUE(is_request_heard_after(1, request_of(1000)));
  EXPECT_GT(callers, 1U) << "the strangers' messages are well formed";
}

TEST_F(FullInboxes, ShedStrangersThatAreEachLighterThanAGatewayBeforeIt) {
  strangers = 400;
  late_strangers = 200;
  transfers = 1000;
  is_known = true;
  EXPECT_TRUE(is_request_heard_after(1, request_of(950)));
}

TEST_F(FullInboxes, ShedStrangersBeforeAGatewayThatCalledWhileTheDoorWasJoining) {
  strangers = 400;
  late_strangers = 200;
  transfers = 1000;
  opens_late = true;
  EXPECT_TRUE(is_request_heard_after(1, request_of(950)));
}

}  // namespace
}  // namespace keelhold
