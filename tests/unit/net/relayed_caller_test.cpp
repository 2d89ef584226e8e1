// A hostile door passes a caller's handshakes on to an honest door, which keeps few connections for one key
// (C2).

#include <sys/socket.h>

#include <list>

#include "loop_helpers.hpp"
#include "net/door_connection.hpp"
#include "net/door_server.hpp"
#include "net/sockets.hpp"

namespace keelhold {
namespace {

// Has no key. It copies bytes between whoever calls it and `target`, and keeps its connections there open.
class Relay {
 public:
  Relay(EventLoop& loop, Address target) : loop_(loop), target_(target) {}

  Address address() const { return local_address(listener_); }

 private:
  struct Pair {
    std::array<Descriptor, 2> ends;
    std::array<std::optional<Watch>, 2> watches;
  };

  void accept() {
    Address caller;
    auto socket = accept_from(listener_, caller).value();
    if (!socket) return;
    Pair& pair = pairs_.emplace_back();
    pair.ends = {std::move(*socket), start_connecting(target_).value()};
    for (const std::size_t from : {0, 1}) {
      pair.watches[from].emplace(loop_, pair.ends[from].get(), [&pair, from] {
        std::array<u8, 4 * kib> bytes{};
        const auto size = receive_some(pair.ends[from], bytes);
        if (!size && from == 1) shutdown(pair.ends[0].get(), SHUT_RDWR);
        if (!size) return pair.watches[from].reset();
        std::ignore = send_some(pair.ends[1 - from], {bytes.data(), *size});
      });
    }
  }

  EventLoop& loop_;
  Address target_;
  Descriptor listener_ = listen_on(any_loopback_port).value();
  Watch watch_{loop_, listener_.get(), [this] { accept(); }};
  std::list<Pair> pairs_;
};

class RelayedCallers : public testing::Test, public CallerLogic {
 protected:
  void on_caller_up(CallerId /*caller*/, const PublicKey& /*key*/) override {}
  void on_caller_down(CallerId /*caller*/) override {}
  void on_caller_message(CallerId caller, ToDoor /*message*/) override { door->send(caller, DoorStanding{}); }

  // The caller is connected to the honest door, and then dials the hostile one that many times.
  bool keeps_its_connection_after(std::size_t dials) {
    door = DoorServer::open(loop, any_loopback_port, fresh_key()).value();
    door->start(*this);
    const SigningKey key = fresh_key();
    bool is_down = false;
    bool is_answered = false;
    DoorConnection own(
        loop, handshaker, door->address(), key,
        {[](const PublicKey& /*key*/) {}, [&](const FromDoor& /*reply*/) { is_answered = true; },
         [&](const Error& /*reason*/) { is_down = true; }});
    EXPECT_TRUE(run_until(loop, [&] { return own.is_up(); }));
    Relay hostile(loop, door->address());
    while (dials-- > 0) {
      bool has_ended = false;
      const DoorConnection dial(loop, handshaker, hostile.address(), key,
                                {[&](const PublicKey& /*key*/) { has_ended = true; },
                                 {},
                                 [&](const Error& /*reason*/) { has_ended = true; }});
      EXPECT_TRUE(run_until(loop, [&] { return has_ended; }));
    }
    run_for(loop, 500ms);
    own.send(Probe{});
    EXPECT_TRUE(run_until(loop, [&] { return is_answered || is_down; }));
    return !is_down;
  }

  LogicLoop loop{"test"};
  Handshaker handshaker;
  std::unique_ptr<DoorServer> door;
};

TEST_F(RelayedCallers, ControlKeepTheirConnectionBelowTheLimitForOneKey) {
  EXPECT_TRUE(keeps_its_connection_after(DoorLimits{}.connections_per_key - 1));
}

TEST_F(RelayedCallers, KeepTheirConnectionHoweverOftenTheyDialAHostileDoor) {
  EXPECT_TRUE(keeps_its_connection_after(DoorLimits{}.connections_per_key));
}

}  // namespace
}  // namespace keelhold
