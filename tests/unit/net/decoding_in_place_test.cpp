// A carrier without a thread decodes only so much on the logic's.

#include <atomic>

#include "loop_helpers.hpp"
#include "net/carrier.hpp"
#include "net/handshaker.hpp"

namespace keelhold {
namespace {

TEST(DecodingInPlace, AFloodOfBatchesIsDecodedElsewhereAndKeepsItsOrder) {
  constexpr std::size_t frames = 200;
  constexpr std::size_t frame_bytes = 60'000;
  EventLoop loop;
  Handshaker handshaker;
  std::atomic<std::size_t> decoded_here = 0;
  Bytes heard;
  const auto on_decoding = [&, logic = std::this_thread::get_id()](const Bytes& /*message*/) {
    if (std::this_thread::get_id() == logic) ++decoded_here;
    return 1 * mib;
  };
  Carrier<Bytes, Bytes> carrier(
      "test", loop,
      {.frames = {.frame_bytes = 1 * mib, .send_queue_bytes = 1 * mib},
       .inbox = {.source_cost = 1 * mib, .total_cost = 100 * mib},
       .buffered_bytes = 100 * mib,
       .pace = pace_of_history,
       .has_own_thread = false},
      {.on_message = [&](u64 /*id*/, const Bytes& message) { heard.push_back(message.front()); },
       .on_closed = [](u64 /*id*/, const Error& reason) { ADD_FAILURE() << reason.message; },
       .most_bytes = on_decoding});
  Time began;
  const auto listener =
      Listener::open(loop, handshaker, any_loopback_port, {.key = fresh_key()}, [&](Session session) {
        for (std::size_t index = 0; index < frames; ++index)
          append_frame(session.early_input, encode(Bytes(frame_bytes, static_cast<u8>(index))));
        began = loop.now();
        carrier.attach(1, std::move(session));
      }).value();
  std::optional<Session> sender;
  const Dial dial(loop, handshaker, listener->address(), {.key = fresh_key()},
                  [&](Expected<Session> session) { sender = std::move(session).value(); });
  ASSERT_TRUE(run_until(loop, [&] { return heard.size() == frames; }));

  EXPECT_TRUE(std::ranges::is_sorted(heard));
  EXPECT_GE(decoded_here, 1U);
  // Ten bytes a microsecond, after a burst of four frames.
  EXPECT_LE(decoded_here, static_cast<std::size_t>(5 + (loop.now() - began) / Duration(frame_bytes / 10)));
}

}  // namespace
}  // namespace keelhold
