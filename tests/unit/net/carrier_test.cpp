// Large frames are decoded on threads that all of a carrier's connections share (C4).

#include "net/carrier.hpp"
#include "fakes/test_cluster.hpp"

#include <atomic>

#include "loop_helpers.hpp"
#include "net/handshaker.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"
#include "protocol/links.hpp"

namespace keelhold {
namespace {

// A hostile frame keeps its decoder until the test lets go.
class Decoders : public testing::Test {
 protected:
  using BytesCarrier = Carrier<Bytes, Bytes>;
  static constexpr u8 hostile = 1;
  static constexpr u8 honest = 2;

  ~Decoders() override { is_holding = false; }

  // A new connection of that account sends one large frame.
  void send_from(u8 account) {
    const Bytes frame = encode(Bytes(100 * kib, account));
    const u64 id = ++last_id;
    bool is_attached = false;
    const auto listener =
        Listener::open(loop, handshaker, any_loopback_port, {fresh_key()}, [&](Session session) {
          append_frame(session.early_input, frame);
          carrier.attach(id, std::move(session), account);
          is_attached = true;
        }).value();
    const Dial dial(loop, handshaker, listener->address(), {fresh_key()},
                    [&](Expected<Session> session) { senders.push_back(std::move(session).value()); });
    ASSERT_TRUE(run_until(loop, [&] { return is_attached && senders.size() == id; }));
  }

  // Once that frame is heard, the carrier has done all that it was told before.
  [[nodiscard]] bool hears_an_honest_frame() {
    send_from(honest);
    return run_until(loop, [&] { return last_heard == last_id; });
  }

  std::size_t on_decoding(const Bytes& message) {
    if (message.front() == hostile) ++hostile_frames_decoded;
    while (message.front() == hostile && is_holding) std::this_thread::sleep_for(1ms);
    return 1 * mib;
  }

  std::atomic<bool> is_holding = true;
  std::atomic<int> hostile_frames_decoded = 0;
  u64 last_id = 0;
  u64 last_heard = 0;
  EventLoop loop;
  Handshaker handshaker;
  std::vector<Session> senders;
  BytesCarrier carrier{
      "test",
      loop,
      {.frames = {1 * mib, 1 * mib}, .inbox = {1 * mib, 100 * mib}, .buffered_bytes = 100 * mib},
      {[this](u64 id, const Bytes& /*message*/) { last_heard = std::max(last_heard, id); },
       [](u64 /*id*/, const Error& /*reason*/) {},
       [this](const Bytes& message) { return on_decoding(message); }}};
};

TEST_F(Decoders, OneAccountNeitherTakesThemAllNorLeavesThemItsClosedConnectionsFrames) {
  for (int count = 0; count < 20; ++count) send_from(hostile);
  ASSERT_TRUE(hears_an_honest_frame());
  for (u64 id = 1; id <= 20; ++id) carrier.close(id);
  ASSERT_TRUE(hears_an_honest_frame());
  is_holding = false;
  send_from(hostile);
  ASSERT_TRUE(run_until(loop, [&] { return last_heard == last_id; }));
  EXPECT_LE(hostile_frames_decoded, 3);
}

// A connection that has held nothing for a few sweeps, at a carrier that has room for 100 KiB.
class LongIdleConnection : public testing::Test {
 protected:
  LongIdleConnection() {
    bool is_attached = false;
    const auto listener =
        Listener::open(loop, handshaker, any_loopback_port, {fresh_key()}, [&](Session session) {
          carrier.attach(1, std::move(session));
          is_attached = true;
        }).value();
    const Dial dial(loop, handshaker, listener->address(), {fresh_key()},
                    [&](Expected<Session> session) { other_end = std::move(session).value(); });
    EXPECT_TRUE(run_until(loop, [&] { return is_attached && other_end.has_value(); }));
    run_for(loop, 600ms);
  }

  bool is_shed() const { return reason.starts_with("it held the most memory"); }

  EventLoop loop;
  Handshaker handshaker;
  std::optional<Session> other_end;
  std::string reason;
  Carrier<Bytes, Bytes> carrier{
      "test",
      loop,
      {.frames = {1 * mib, 64 * mib}, .inbox = {1 * mib, 100 * mib}, .buffered_bytes = 100 * kib},
      {[](u64 /*id*/, const Bytes& /*message*/) {},
       [this](u64 /*id*/, const Error& error) { reason = error.message; }}};
};

TEST_F(LongIdleConnection, IsShedForAFrameThatItNeverFinishes) {
  Bytes frame;
  append_frame(frame, Bytes(200 * kib));
  frame.pop_back();
  ASSERT_TRUE(other_end->tls->encrypt(frame));
  ByteView unsent = other_end->tls->output();
  EXPECT_TRUE(run_until(loop, [&] {
    unsent = unsent.subspan(send_some(other_end->socket, unsent).value_or(0));
    return is_shed();
  }));
}

TEST_F(LongIdleConnection, IsShedForWhatItNeverReads) {
  carrier.send(1, Bytes(32 * mib));
  EXPECT_TRUE(run_until(loop, [&] { return is_shed(); }));
}

// C17: whether a carrier takes it.
template <class Message>
bool is_decoded(const Message& message) {
  EventLoop loop;
  Handshaker handshaker;
  std::optional<bool> is_taken;
  Carrier<Message, Bytes> carrier("test", loop,
                                  {.frames = {limits::peer_message_bytes, 1 * mib},
                                   .inbox = {1 * mib, 100 * mib},
                                   .buffered_bytes = 100 * mib},
                                  {[&](u64 /*id*/, const Message& /*message*/) { is_taken = true; },
                                   [&](u64 /*id*/, const Error& /*reason*/) { is_taken = false; }});
  const auto listener =
      Listener::open(loop, handshaker, any_loopback_port, {fresh_key()}, [&](Session session) {
        append_frame(session.early_input, encode(message));
        carrier.attach(1, std::move(session));
      }).value();
  std::optional<Session> sender;
  const Dial dial(loop, handshaker, listener->address(), {fresh_key()},
                  [&](Expected<Session> session) { sender = std::move(session).value(); });
  EXPECT_TRUE(run_until(loop, [&] { return is_taken.has_value(); }));
  return is_taken.value_or(false);
}

TEST(DecodedSizes, OnlyAShortFrameMayGrowFortyTimes) {
  using Sparse = std::vector<std::optional<AdmittedGateway>>;
  EXPECT_TRUE(is_decoded(Sparse(gateways_per_page)));
  EXPECT_FALSE(is_decoded(Sparse(1 * mib)));
}

// Whatever a hostile writer puts into its batches, honest replicas must be able to pass them on.
TEST(DecodedSizes, TheLongestReplyOfTheDensestBatchesPasses) {
  const auto reads = [](std::size_t count) { return fakes::unsigned_request(0, count); };
  for (const std::vector<Request>& requests :
       {std::vector<Request>{reads(28'000)}, std::vector<Request>(1500, reads(0)),
        std::vector<Request>(5000, ledger_read({})), std::vector<Request>(2000, HandoverRequest{})}) {
    const SharedBatch batch = make_batch({}, requests);
    const std::size_t count = (limits::peer_message_bytes - kib) / batch->bytes();
    EXPECT_TRUE(is_decoded(Contents{.batches = std::vector(count, batch)}));
  }
}

}  // namespace
}  // namespace keelhold
