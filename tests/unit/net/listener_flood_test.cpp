// An honest caller's handshake takes a round trip. Here that lasts until more hostile connections have
// arrived than a listener has room for.

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "loop_helpers.hpp"
#include "net/floods.hpp"
#include "net/handshake.hpp"
#include "net/handshake_thread.hpp"
#include "net/handshaker.hpp"
#include "net/sockets.hpp"
#include "os/clock.hpp"

namespace keelhold {
namespace {

constexpr u32 honest_ip = 0x7f410001;
constexpr u32 hostile_ip = 0x7f420001;
constexpr u32 hostile_connections = 1200;

Descriptor connect_from(u32 ip, const Address& to) {
  Descriptor made(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(ip)}};
  const sockaddr_in target{
      .sin_family = AF_INET, .sin_port = htons(to.port), .sin_addr = {htonl(to.ip.v4())}};
  EXPECT_EQ(bind(made.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source), 0);
  EXPECT_EQ(connect(made.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target), 0);
  return made;
}

enum class Flood : u8 { silent, stalling };

class FloodedListeners : public testing::TestWithParam<Flood> {
 protected:
  Handshake new_dialler() {
    return {context, Side::dialler,
            std::make_shared<const Credentials>(
                Credentials{.key = fresh_key(), .callee = ListenerAt{listener->address()}})};
  }

  // Sends the dialler's next flight, and waits for the listener's.
  static Expected<bool> exchange(Handshake& dialler, const Descriptor& socket) {
    KEELHOLD_TRY(send_some(socket, dialler.take_output()));
    std::array<u8, 4 * kib> input{};
    const auto size = receive_some(socket, input);
    KEELHOLD_TRY(size);
    return dialler.advance({input.data(), *size});
  }

  // Returns once the listener has had to drop some of them.
  void flood(const std::function<u32(u32 number)>& source) {
    Handshake dialler = new_dialler();
    ASSERT_EQ(dialler.advance({}), false);
    const Bytes hello = dialler.take_output();
    std::vector<pollfd> hang_ups;
    for (u32 number = 0; number < hostile_connections; ++number) {
      const Descriptor& socket = hostile.emplace_back(connect_from(source(number), listener->address()));
      if (GetParam() == Flood::stalling) std::ignore = send_some(socket, hello);
      hang_ups.push_back({socket.get(), POLLRDHUP});
    }
    ASSERT_TRUE(run_until(loop, [&] { return poll(hang_ups.data(), hang_ups.size(), 0) > 600; }));
  }

  // The flood comes while the honest caller is at the stage that the flood fills.
  void expect_to_get_through(const std::function<u32(u32 number)>& source) {
    const Descriptor socket = connect_from(honest_ip, listener->address());
    Handshake dialler = new_dialler();
    ASSERT_EQ(dialler.advance({}), false);
    if (GetParam() == Flood::silent) flood(source);
    ASSERT_EQ(exchange(dialler, socket), false);
    if (GetParam() == Flood::stalling) flood(source);
    EXPECT_EQ(exchange(dialler, socket), true);
  }

  EventLoop loop;
  // No connection runs out of time, however slow the machine, so whichever is dropped was displaced.
  Handshaker handshaker{1, Priority::normal, 1h};
  std::shared_ptr<const TlsContext> context = std::make_shared<const TlsContext>();
  std::unique_ptr<Listener> listener =
      Listener::open(loop, handshaker, any_loopback_port, {fresh_key()}, [](Session /*session*/) {}).value();
  std::vector<Descriptor> hostile;
};

TEST_P(FloodedListeners, DropOnlyTheFloodersConnectionsAndNameIt) {
  const u64 before = displaced_connections().total;
  expect_to_get_through([](u32 /*number*/) { return hostile_ip; });
  EXPECT_GT(displaced_connections().total, before + 600);
  EXPECT_EQ(displaced_connections().main_source, hostile_ip);
}

// Whether those make a flood depends on their rate, so here the time is made up.
TEST(Floods, AreNamedFromTwoHundredDisplacedConnectionsInASecond) {
  static Time now = Clock().now();
  now += 1h;
  for (int count = 1; count < 200; ++count) note_displaced_connection(hostile_ip, now += 4ms);
  EXPECT_EQ(flood_source(now), std::nullopt);
  note_displaced_connection(honest_ip, now);
  EXPECT_EQ(flood_source(now), std::nullopt);
  note_displaced_connection(hostile_ip, now);
  note_displaced_connection(honest_ip, now);
  EXPECT_EQ(flood_source(now), hostile_ip);
  EXPECT_EQ(flood_source(now + 10s), std::nullopt);
}

TEST(Floods, AreNotSeenByAClockThatIsSetBackTo1970) {
  EXPECT_EQ(flood_source(Time{} + 1s), std::nullopt);
}

TEST(Floods, AreNeitherKeptNorMadeUpByAClockThatIsSetBack) {
  Time now = Clock().now() + 1000h;
  for (int count = 0; count < 200; ++count) note_displaced_connection(hostile_ip, now);
  ASSERT_EQ(flood_source(now), hostile_ip);
  now -= 24h;
  EXPECT_EQ(flood_source(now), std::nullopt);
  for (int count = 0; count < 200; ++count) note_displaced_connection(honest_ip, now += 1min);
  EXPECT_EQ(flood_source(now), std::nullopt);
}

TEST_P(FloodedListeners, AreNotFooledByANewAddressForEachConnection) {
  expect_to_get_through([](u32 number) { return hostile_ip + number; });
}

// Among strangers the honest caller would be the oldest of equals, and so the first to go.
TEST_P(FloodedListeners, KeepRoomForAKnownSourceAmongStrangersOfItsOwnNetwork) {
  listener->reserve_room_for(honest_ip);
  expect_to_get_through([](u32 number) { return honest_ip + 1 + number; });
}

// The kernel accepts connections for a process that is paused. Honest callers give up, and call again.
TEST(Floods, AreNotWhatCallersGaveUpWhileTheListenerWasPaused) {
  raise_open_file_limit();
  const auto context = std::make_shared<const TlsContext>();
  const auto socket = std::make_shared<const Descriptor>(listen_on(any_loopback_port).value());
  const Address address = local_address(*socket);
  const auto credentials =
      std::make_shared<const Credentials>(Credentials{.key = fresh_key(), .callee = ListenerAt{address}});
  Handshake dialler(context, Side::dialler, credentials);
  ASSERT_EQ(dialler.advance({}), false);
  const Bytes hello = dialler.take_output();
  for (int count = 0; count < 1200; ++count) {
    const Descriptor given_up = connect_from(honest_ip, address);
    ASSERT_EQ(send_some(given_up, hello), hello.size());
  }
  const Descriptor waiting = connect_from(honest_ip, address);
  ASSERT_EQ(send_some(waiting, hello), hello.size());

  const u64 before = displaced_connections().total;
  std::atomic<int> handshakes_ended = 0;
  HandshakeThread thread(context, Priority::normal, 1h);
  thread.listen(0, {socket, credentials, std::make_shared<KnownSources>(), 512},
                [&](Expected<Session> /*result*/) { ++handshakes_ended; });
  std::array<u8, 4 * kib> answer{};
  ASSERT_GT(receive_some(waiting, answer).value_or(0), 0U);
  EXPECT_EQ(displaced_connections().total, before);
  EXPECT_EQ(handshakes_ended, 0) << "it spent a handshake on a caller that had gone";
}

INSTANTIATE_TEST_SUITE_P(Kinds, FloodedListeners, testing::Values(Flood::silent, Flood::stalling));

}  // namespace
}  // namespace keelhold
