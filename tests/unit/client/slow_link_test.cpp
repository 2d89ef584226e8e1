// A gateway at a branch, where all that the doors send shares one slow link.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class SlowLink : public OneGateway {
 protected:
  void route_through_the_link() {
    for (Seat seat = 0; seat < 4; ++seat) {
      service.manners[seat].misread = [this](ToDoor& message) {
        const auto* part = std::get_if<WalkAccount>(&message);
        const PublicKey key = TestCluster::gateway_key(0).public_key();
        EXPECT_TRUE(part == nullptr || is_signed_by(service.cluster(), key, *part));
      };
      service.manners[seat].tamper = [this, seat](FromDoor& message) {
        if (is_delivering_) return true;
        const auto bytes = static_cast<Duration::rep>(encoded_size(message));
        carried_bytes += bytes;
        free_at_ = std::max(free_at_, in(0s)) + bytes * time_per_byte;
        service.scheduler.after(free_at_ - in(0s), [this, seat, message] {
          is_delivering_ = true;
          service.doors[seat]->tell_all(message);
          is_delivering_ = false;
        });
        return false;
      };
    }
  }

  Duration time_per_byte{};
  Duration::rep carried_bytes = 0;

 private:
  Time free_at_;
  bool is_delivering_ = false;
};

TEST_F(SlowLink, AStatementArrivesInTwiceTheTimeThatItsBytesNeed) {
  constexpr std::size_t lines = 1000;
  pay_all(std::vector(lines, Payment{0, 1, 1}));
  run_for(20s);
  route_through_the_link();
  ASSERT_TRUE(read(0, lines));
  time_per_byte = 8us;  // 1 Mbit/s
  const bool has_arrived = read(0, lines, 2 * carried_bytes * time_per_byte).has_value();
  EXPECT_TRUE(has_arrived);
}

}  // namespace
}  // namespace keelhold::fakes
