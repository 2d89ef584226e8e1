#include "replica/shell/witness_dialler.hpp"

#include "fakes/test_cluster.hpp"
#include "os/logic_loop.hpp"
#include "unit/net/loop_helpers.hpp"

namespace keelhold {
namespace {

// The listener answers to the witness's name with that key, and says yes to every piece.
bool is_believed(const SigningKey& key) {
  using Line = Link<StorePiece, FromWitness>;
  const PublicKey named = fakes::test_key("a host").public_key();
  LogicLoop loop("replica", 1);
  Handshaker handshaker;
  std::vector<std::unique_ptr<Line>> lines;
  const auto accept = [&](Session session) {
    const auto answer = [&lines, index = lines.size()](const StorePiece& piece) {
      lines[index]->send(PieceStored{piece.serial});
    };
    lines.push_back(std::make_unique<Line>(loop, std::move(session), FrameLimits{mib, mib},
                                           Line::Handlers{.on_message = answer}));
    lines.back()->send(ShownCopy{});
  };
  const auto listener =
      Listener::open(loop, handshaker, any_loopback_port, {.key = key, .callee = WitnessWith{named}}, accept)
          .value();

  const Identity own = fakes::TestCluster().identity(0);
  WitnessDialler dialler(loop, own.key);
  Witnesses witnesses(loop, dialler);
  dialler.start(witnesses);
  witnesses.start({own.lease}, {{1, listener->address(), named}, {2, listener->address(), named}}, {}, true);
  EXPECT_TRUE(run_until(loop, [&] {
    witnesses.poll(0);
    return witnesses.is_ready() || lines.size() >= 6;
  }));
  return witnesses.is_ready();
}

TEST(WitnessDiallers, BelieveOnlyTheKeyThatTheWardenNames) {
  EXPECT_TRUE(is_believed(fakes::test_key("a host")));
  EXPECT_FALSE(is_believed(fakes::test_key("an impostor")));
}

}  // namespace
}  // namespace keelhold
