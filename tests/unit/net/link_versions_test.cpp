#include <gmock/gmock.h>

#include "net/handshake.hpp"
#include "os/random.hpp"

namespace keelhold {
namespace {

// What the dialler and the listener each make of a handshake: the link's version, or why there is none.
std::array<std::string, 2> greet(VersionRange of_dialler, VersionRange of_listener) {
  const auto context = std::make_shared<const TlsContext>();
  const auto speaking = [](VersionRange versions) {
    return std::make_shared<const Credentials>(
        Credentials{.key = fresh_key(), .callee = ListenerAt{}, .versions = versions});
  };
  std::array ends{Handshake(context, Side::dialler, speaking(of_dialler)),
                  Handshake(context, Side::listener, speaking(of_listener))};
  std::array<std::string, 2> outcomes;
  Bytes on_the_way;
  for (std::size_t turn = 0; turn < 8; ++turn) {
    Handshake& end = ends.at(turn % 2);
    std::string& outcome = outcomes.at(turn % 2);
    if (!outcome.empty()) break;
    const Expected<bool> proved = end.advance(on_the_way);
    on_the_way = end.take_output();
    if (!proved) outcome = proved.error().message;
    if (proved.value_or(false)) outcome = std::to_string(end.take_session().version);
  }
  return outcomes;
}

TEST(LinkVersions, AreTheNewestThatBothGreetingsName) {
  EXPECT_THAT(greet({2, 2}, {2, 3}), testing::Each("2"));
  EXPECT_THAT(greet({2, 5}, {3, 4}), testing::Each("4"));
}

TEST(LinkVersions, ThatDoNotMeetAreNamedAtBothEnds) {
  EXPECT_THAT(greet({2, 2}, {3, 4}),
              testing::ElementsAre(testing::HasSubstr("speaks versions 3 to 4, and this one 2 to 2"),
                                   testing::HasSubstr("speaks versions 2 to 2, and this one 3 to 4")));
}

}  // namespace
}  // namespace keelhold
