// A logic that is short of time still hears all that honest seats have sent in each turn, but not all of a
// flood.

#include <thread>

#include "loop_helpers.hpp"
#include "net/carrier.hpp"
#include "net/handshaker.hpp"

namespace keelhold {
namespace {

class VotesFirst : public testing::Test {
 protected:
  using BytesCarrier = Carrier<Bytes, Bytes>;
  static constexpr std::size_t faulty_accounts = 2;
  static constexpr std::size_t frames = 10;

  // Each connection brings its frames at once. Returns how many were heard in the first turn.
  std::size_t heard_in_one_turn(const std::vector<BytesCarrier::Account>& accounts) {
    std::vector<Session> accepted;
    const auto listener =
        Listener::open(loop, handshaker, any_loopback_port, {.key = fresh_key()}, [&](Session session) {
          accepted.push_back(std::move(session));
        }).value();
    for (std::size_t count = 1; count <= accounts.size(); ++count) {
      const Dial dial(loop, handshaker, listener->address(), {.key = fresh_key()},
                      [&](Expected<Session> session) { senders.push_back(std::move(session).value()); });
      EXPECT_TRUE(run_until(loop, [&] { return accepted.size() == count && senders.size() == count; }));
    }
    for (std::size_t id = 0; id < accounts.size(); ++id) {
      for (std::size_t frame = 0; frame < frames; ++frame)
        append_frame(accepted[id].early_input, encode(Bytes(1)));
      carrier.attach(id, std::move(accepted[id]), accounts[id]);
    }
    EXPECT_TRUE(run_until(loop, [&] { return heard > 0; }));
    return heard;
  }

  // Each message takes longer than a slice.
  void on_message() {
    ++heard;
    std::this_thread::sleep_for(1ms);
  }

  EventLoop loop;
  Handshaker handshaker;
  std::vector<Session> senders;
  std::size_t heard = 0;
  BytesCarrier carrier{
      "test",
      loop,
      {.frames = {.frame_bytes = kib, .send_queue_bytes = kib},
       .inbox = {.source_cost = mib, .total_cost = 100 * mib},
       .buffered_bytes = 100 * mib,
       .pace = pace_of_history,
       .has_own_thread = false,
       .faulty_accounts = faulty_accounts},
      {.on_message = [this](u64 /*id*/, const Bytes& /*message*/) { on_message(); },
       .on_closed = [](u64 /*id*/, const Error& reason) { ADD_FAILURE() << reason.message; }}};
};

TEST_F(VotesFirst, MessagesOfMoreAccountsThanCanBeFaultyWaitForNoTurn) {
  EXPECT_EQ(heard_in_one_turn({0, 1, 2}), 3 * frames);
}

TEST_F(VotesFirst, FaultyAccountsGetOneSliceHoweverManyConnectionsTheyHave) {
  EXPECT_EQ(heard_in_one_turn({0, 0, 1, 1}), 4U);
}

}  // namespace
}  // namespace keelhold
