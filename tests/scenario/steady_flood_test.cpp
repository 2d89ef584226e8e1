// A faulty replica that asks for the same things without end.

#include "scenario/attacks.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold::sim {
namespace {

class SteadyFloods : public Attacks {
 protected:
  static constexpr Seat victim = 1;
  static constexpr Seat flooder = 3;

  void SetUp() override {
    drop([this](Seat from, Seat to, const PeerMessage& message) {
      return hides_height && from == flooder && to == victim &&
             (is<Standing>(message) || is<Attestation>(message));
    });
    begin(4);
  }

  // Sends the request every `gap` for a second, and counts the victim's messages of that kind.
  template <class Reply>
  std::size_t replies_in_a_second(const PeerMessage& request, Duration gap) {
    std::size_t replies = 0;
    const auto is_victim = [](const FakeNode& node) {
      return node.lease().terms.seat == victim && node.lease().terms.role == Role::replica;
    };
    stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
      replies += is_victim(from) && is<Reply>(message) ? 1 : 0;
    };
    FakeNode& node = replica(flooder).node();
    for (Duration passed{}; passed < 1s; passed += gap) {
      for (const PeerId peer : node.peers()) {
        if (is_victim(*node.peer(peer))) node.send_to(peer, request);
      }
      stage().run_for(gap);
    }
    stage().on_send = nullptr;
    return replies;
  }

  bool hides_height = true;
};

// A successor whose host has stalled also repeats itself. If its replies came slower, it would give each up
// and ask again, for ever.
TEST_F(SteadyFloods, GetRepeatsAtARateThatStaysTheSame) {
  const FetchPiece fetch{next_from<Standing>(victim).value().checkpoints.at(0), 0};
  replies_in_a_second<Piece>(fetch, 1ms);
  for (int second = 0; second < 4; ++second) {
    const std::size_t bytes = replies_in_a_second<Piece>(fetch, 1ms) * piece_bytes;
    EXPECT_GT(bytes, 5 * mib);
    EXPECT_LT(bytes, 12 * mib);
  }
}

// The honest seats' own heartbeats are among them.
TEST_F(SteadyFloods, HaveFewOfTheirHeartbeatsAnswered) {
  hides_height = false;
  const std::size_t echoes = replies_in_a_second<Echo>(Standing{stage().now()}, 125us);
  EXPECT_GT(echoes, 300U);
  EXPECT_LT(echoes, 700U);
}

}  // namespace
}  // namespace keelhold::sim
