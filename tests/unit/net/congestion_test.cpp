#include "net/congestion.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

namespace keelhold {
namespace {

using Kind = CongestionChooser::Kind;

TEST(Congestion, ACleanPathNeverGetsBbrHoweverFullItIs) {
  CongestionChooser chooser;
  EXPECT_EQ(chooser.choose({.segments_sent = 20}), Kind::loss_based);
  EXPECT_EQ(chooser.choose({.segments_sent = 5000, .bytes_unsent = 1'000'000}), std::nullopt);
}

TEST(Congestion, BbrIsUsedFromWhenLossHoldsUpDataUntilTheLossIsLongOver) {
  CongestionChooser chooser;
  EXPECT_EQ(chooser.choose({100, 1, 0}), Kind::loss_based);
  EXPECT_EQ(chooser.choose({200, 1, 3000}), Kind::bbr);
  EXPECT_EQ(chooser.choose({90'000, 2, 0}), std::nullopt);
  EXPECT_EQ(chooser.choose({189'999, 2, 0}), std::nullopt);
  EXPECT_EQ(chooser.choose({190'000, 1, 3000}), Kind::loss_based);
}

TEST(Congestion, TheKernelTakesTheChoice) {
  const Descriptor tcp(socket(AF_INET, SOCK_STREAM, 0));
  CongestionChooser().on_sent(tcp, 1 * mib);
  std::array<char, 16> name{};
  socklen_t size = name.size();
  ASSERT_EQ(getsockopt(tcp.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  EXPECT_THAT(std::string(name.data()), testing::AnyOf("cubic", "reno"));
}

}  // namespace
}  // namespace keelhold
