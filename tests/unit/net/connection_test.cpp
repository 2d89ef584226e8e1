#include "net/connection.hpp"

#include <poll.h>

#include <deque>

#include "loop_helpers.hpp"
#include "net/handshake.hpp"
#include "net/handshaker.hpp"
#include "net/link.hpp"
#include "net/sockets.hpp"

namespace keelhold {
namespace {

constexpr FrameLimits frame_limits{.frame_bytes = 1 * mib, .send_queue_bytes = 4 * mib};

struct End {
  void attach(EventLoop& loop, Session session) {
    peer_key = session.peer_key;
    peer_hello = session.peer_hello;
    connection.emplace(
        loop, std::move(session), frame_limits,
        FrameHandlers{[this](ByteView frame) { frames.emplace_back(frame.begin(), frame.end()); },
                      [this](const Error& reason) { closed = reason; }});
  }

  Credentials credentials{fresh_key()};
  PublicKey peer_key{};
  Bytes peer_hello;
  std::optional<Connection> connection;
  std::vector<Bytes> frames;
  std::optional<Error> closed;
};

class Connections : public testing::Test {
 protected:
  void listen(std::function<void()> on_accepted = [] {}) {
    listener = Listener::open(loop, handshaker, any_loopback_port, server.credentials,
                              [this, on_accepted](Session session) {
                                server.attach(loop, std::move(session));
                                on_accepted();
                              })
                   .value();
  }

  void dial(const Address& address) {
    dialling.emplace(loop, handshaker, address, client.credentials, [this](Expected<Session> session) {
      if (session) return client.attach(loop, std::move(*session));
      client.closed = session.error();
    });
  }

  void connect() {
    listen();
    dial(listener->address());
    ASSERT_TRUE(run_until(loop, [&] { return client.connection && server.connection; }));
  }

  EventLoop loop;
  Handshaker handshaker;
  End server;
  End client;
  std::unique_ptr<Listener> listener;
  std::optional<Dial> dialling;
};

bool was_hung_up_on(const Descriptor& socket) {
  std::array<u8, 64> ignored{};
  return !receive_some(socket, ignored);
}

Descriptor connect_bare(const Address& address) {
  Descriptor socket = start_connecting(address).value();
  pollfd connected{socket.get(), POLLOUT};
  poll(&connected, 1, -1);
  return socket;
}

TEST_F(Connections, EachEndLearnsTheOthersKeyAndHello) {
  client.credentials.hello = {1, 2};
  server.credentials.hello = Bytes(Credentials::max_hello_bytes, 3);
  connect();
  EXPECT_EQ(server.peer_key, client.credentials.key.public_key());
  EXPECT_EQ(client.peer_key, server.credentials.key.public_key());
  EXPECT_EQ(server.peer_hello, client.credentials.hello);
  EXPECT_EQ(client.peer_hello, server.credentials.hello);
}

TEST_F(Connections, FramesOfEverySizeArriveWholeAndInOrder) {
  connect();
  std::vector<Bytes> sent;
  for (const std::size_t size : {0UL, 1UL, 16 * kib - 9, 16 * kib, 70 * kib, 1 * mib, 3UL, 1 * mib, 0UL}) {
    fill_random(sent.emplace_back(size));
    ASSERT_TRUE(client.connection->send(sent.back()));
  }
  ASSERT_TRUE(run_until(loop, [&] { return server.frames.size() == sent.size(); }));
  EXPECT_EQ(server.frames, sent);
}

// The kernel would keep it outside every limit, for as long as the other end reads a bit now and then.
TEST_F(Connections, MuchThatIsUnsentGoesWithTheConnection) {
  Descriptor caller;
  listen();
  dialling.emplace(loop, handshaker, listener->address(), client.credentials,
                   [&](Expected<Session> session) { caller = std::move(session.value().socket); });
  ASSERT_TRUE(run_until(loop, [&] { return caller && server.connection; }));
  limit_kernel_buffers(caller, 4 * kib);
  ASSERT_TRUE(server.connection->send(Bytes(1 * mib)));
  ASSERT_TRUE(run_until(loop, [&] { return server.connection->kernel_bytes() > 500 * kib; }));
  server.connection.reset();
  pollfd reset{caller.get(), 0};
  EXPECT_EQ(poll(&reset, 1, 10'000), 1);
}

TEST_F(Connections, WhatWasSentJustBeforeHangingUpArrives) {
  listen([&] {
    server.connection->send(Bytes{7});
    server.connection.reset();
  });
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.closed.has_value(); }));
  EXPECT_EQ(client.frames, std::vector<Bytes>{{7}});
}

TEST_F(Connections, AnOversizedFrameEndsTheConnection) {
  connect();
  client.connection->send(Bytes(frame_limits.frame_bytes + 1));
  ASSERT_TRUE(run_until(loop, [&] { return server.closed && client.closed; }));
  EXPECT_TRUE(server.frames.empty());
}

TEST_F(Connections, TheSendQueueIsBoundedAndLosesNothingThatItAccepted) {
  connect();
  server.connection->set_reading(false);
  std::size_t accepted = 0;
  const Bytes frame(256 * kib);
  ASSERT_TRUE(run_until(loop, [&] { return !client.connection->send(frame) || ++accepted > 400; }));
  EXPECT_LT(accepted, 400U);
  EXPECT_TRUE(server.frames.empty());
  server.connection->set_reading(true);
  ASSERT_TRUE(run_until(loop, [&] { return server.frames.size() == accepted; }));
  EXPECT_EQ(client.connection->buffered_bytes() + server.connection->buffered_bytes(), 0U);
}

TEST_F(Connections, WhatCameRightBehindTheProofWaitsWhileNobodyReads) {
  listener = Listener::open(loop, handshaker, any_loopback_port, server.credentials, [&](Session session) {
               append_frame(session.early_input, Bytes{7});
               server.attach(loop, std::move(session));
               server.connection->set_reading(false);
             }).value();
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.connection && server.connection; }));
  run_for(loop, 50ms);
  EXPECT_TRUE(server.frames.empty());
  server.connection->set_reading(true);
  EXPECT_TRUE(run_until(loop, [&] { return server.frames == std::vector<Bytes>{{7}}; }));
}

TEST_F(Connections, AKeyThatIsNotAcceptedGetsNoSession) {
  server.credentials.accepts = [](const PublicKey& /*key*/, ByteView /*hello*/) { return false; };
  listen();
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.closed.has_value(); }));
  EXPECT_FALSE(client.connection || server.connection);
}

TEST_F(Connections, ATurnEndsSoonIfItsFramesAreTiny) {
  std::optional<Session> accepted;
  listener = Listener::open(loop, handshaker, any_loopback_port, server.credentials, [&](Session session) {
               accepted = std::move(session);
             }).value();
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.connection && accepted; }));
  for (int count = 0; count < 10'000; ++count) client.connection->send({});
  run_for(loop, 50ms);
  std::size_t frames = 0;
  const Connection reading(loop, std::move(*accepted), {.frame_bytes = 1, .read_step_bytes = 4 * kib},
                           {[&](ByteView /*frame*/) { ++frames; }});
  ASSERT_TRUE(run_until(loop, [&] { return frames > 0; }));
  EXPECT_LE(frames, 16 * kib / sizeof(u32)) << "one record's";
  EXPECT_TRUE(run_until(loop, [&] { return frames == 10'000; }));
}

TEST_F(Connections, ALinksMessageTakesAtMostAFewTimesTheLongestFrame) {
  using Sparse = std::vector<std::optional<std::array<u8, 31>>>;
  std::optional<Link<Sparse, Sparse>> link;
  std::vector<std::size_t> sizes;
  bool is_down = false;
  listener = Listener::open(loop, handshaker, any_loopback_port, server.credentials, [&](Session session) {
               link.emplace(loop, std::move(session), frame_limits,
                            Link<Sparse, Sparse>::Handlers{
                                .on_message = [&](const Sparse& message) { sizes.push_back(message.size()); },
                                .on_down = [&](const Error& /*reason*/) { is_down = true; }});
             }).value();
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.connection.has_value(); }));
  for (const std::size_t size : {100'000, 1'000'000}) client.connection->send(encode(Sparse(size)));
  ASSERT_TRUE(run_until(loop, [&] { return is_down || sizes.size() == 2; }));
  EXPECT_EQ(sizes, std::vector<std::size_t>{100'000});
}

TEST_F(Connections, DiallingAnEmptyAddressSaysWhy) {
  dial({private_loopback_ip(), 9});
  ASSERT_TRUE(run_until(loop, [&] { return client.closed.has_value(); }));
  EXPECT_NE(client.closed->message.find("refused"), std::string::npos);
}

TEST_F(Connections, BothEndsGiveUpOnSilence) {
  listen();
  const Descriptor silent_dialler = connect_bare(listener->address());
  const Descriptor silent_listener = listen_on(any_loopback_port).value();
  dial(local_address(silent_listener));
  EXPECT_TRUE(run_until(loop, [&] { return client.closed && was_hung_up_on(silent_dialler); }));
}

TEST_F(Connections, InAWaveOfDialsFewRunAtOnceAndTheUrgentGoNext) {
  const Descriptor host = listen_on(any_loopback_port).value();
  std::deque<Dial> wave;
  std::vector<int> ended;
  for (int number = 0; number < 200; ++number) {
    wave.emplace_back(
        loop, handshaker, local_address(host), client.credentials,
        [&ended, number](const Expected<Session>&) { ended.push_back(number); },
        number == 199 ? Urgency::urgent : Urgency::usual);
  }
  // Once a later dial has been refused, the whole wave is in line.
  const Address empty = local_address(listen_on(any_loopback_port).value());
  dial(empty);
  ASSERT_TRUE(run_until(loop, [&] { return client.closed.has_value(); }));
  ASSERT_TRUE(run_until(loop, [&] {
    Address peer;
    std::ignore = accept_from(host, peer);
    return ended.size() == wave.size();
  }));
  EXPECT_LT(std::ranges::find(ended, 32), std::ranges::find(ended, 100));
  EXPECT_LT(std::ranges::find(ended, 199), std::ranges::find(ended, 32));
}

TEST_F(Connections, SilentAndBabblingStrangersKeepNobodyOut) {
  raise_open_file_limit();
  listen();
  std::vector<Descriptor> strangers;
  for (int count = 0; count < 600; ++count) strangers.push_back(connect_bare(listener->address()));
  const Descriptor babbler = connect_bare(listener->address());
  ASSERT_TRUE(send_some(babbler, bytes_of("GET / HTTP/1.1\r\n\r\n")));
  dial(listener->address());
  ASSERT_TRUE(run_until(loop, [&] { return client.connection || client.closed; }));
  EXPECT_TRUE(client.connection);
  EXPECT_TRUE(was_hung_up_on(strangers.front()));
  EXPECT_TRUE(run_until(loop, [&] { return was_hung_up_on(babbler); }));
}

// An attacker's own TLS, facing an honest Handshake.
class Impostor {
 public:
  Impostor(Side side, const SigningKey& honest_key)
      : tls_(context_, side),
        honest_(context_, side == Side::dialler ? Side::listener : Side::dialler,
                std::make_shared<const Credentials>(Credentials{.key = honest_key, .callee = Callee{}})) {
    for (int flight = 0; flight < 3; ++flight) {
      EXPECT_EQ(honest_.advance(std::exchange(tls_.output(), {})), false);
      const Bytes received = honest_.take_output();
      tls_.feed(received);
      if (!tls_.handshake().value()) continue;
      Bytes scratch;
      const ByteView plaintext = tls_.decrypt(scratch).value();
      if (!plaintext.empty()) overheard = decode<KeyProof>(plaintext.subspan(4)).value();
    }
  }

  Digest binding() { return tls_.binding(); }

  bool is_believed(const KeyProof& proof) {
    Bytes frame;
    append_frame(frame, encode(proof));
    EXPECT_TRUE(tls_.encrypt(frame));
    return honest_.advance(tls_.output()).value_or(false);
  }

  std::optional<KeyProof> overheard;

 private:
  std::shared_ptr<const TlsContext> context_ = std::make_shared<const TlsContext>();
  Tls tls_;
  Handshake honest_;
};

TEST(Handshakes, AProofCountsOnlyUnderTheKeyThatMadeIt) {
  const SigningKey own = fresh_key();
  for (const bool claims_own_key : {true, false}) {
    Impostor dialler(Side::dialler, fresh_key());
    const Signature signature = own.sign(proof_subject(Side::dialler, dialler.binding(), {}));
    const PublicKey claimed = claims_own_key ? own.public_key() : fresh_key().public_key();
    EXPECT_EQ(dialler.is_believed({claimed, signature}), claims_own_key);
  }
}

TEST(Handshakes, AManInTheMiddleCanNeitherPassOnNorReflectAProof) {
  Impostor towards_dialler(Side::listener, fresh_key());
  Impostor towards_listener(Side::dialler, fresh_key());
  ASSERT_TRUE(towards_dialler.overheard);
  EXPECT_FALSE(towards_listener.is_believed(*towards_dialler.overheard));
  EXPECT_FALSE(towards_dialler.is_believed(*towards_dialler.overheard));
}

TEST(Frames, AreTheSameHoweverTheStreamIsCut) {
  const std::vector<Bytes> frames{{1, 2, 3}, {}, Bytes(40, 9), {4}};
  Bytes stream;
  for (const Bytes& frame : frames) append_frame(stream, frame);
  for (std::size_t step = 1; step <= stream.size(); ++step) {
    FrameReader reader(40);
    std::vector<Bytes> read;
    for (std::size_t start = 0; start < stream.size(); start += step) {
      ByteView input = ByteView(stream).subspan(start, std::min(step, stream.size() - start));
      while (const auto frame = reader.next(input).value()) read.emplace_back(frame->begin(), frame->end());
    }
    EXPECT_EQ(read, frames) << step;
  }
}

TEST(Frames, LeaveAQueueInChunksOfBoundedSize) {
  FrameQueue queue;
  Bytes expected;
  constexpr std::size_t chunk = FrameQueue::chunk_bytes;
  for (const std::size_t size : {chunk - 4, 0UL, chunk - 10, 5UL, 3 * chunk + 1, 1UL}) {
    Bytes frame(size);
    fill_random(frame);
    queue.push(frame);
    append_frame(expected, frame);
  }
  EXPECT_EQ(queue.size(), expected.size());
  Bytes stream;
  while (!queue.empty()) {
    const Bytes next = queue.pop_chunk();
    EXPECT_LE(next.size(), chunk);
    stream.insert(stream.end(), next.begin(), next.end());
  }
  EXPECT_EQ(stream, expected);
}

TEST(Frames, AnAnnouncedSizeAllocatesNothing) {
  FrameReader reader(4 * mib);
  const Bytes header = encode(u32{4 * mib});
  ByteView input = header;
  EXPECT_FALSE(reader.next(input).value());
  EXPECT_LT(reader.buffered_bytes(), 64U);
}

}  // namespace
}  // namespace keelhold
