// A bad sector in an older log file must not hide the intact blocks behind it.

#include "scenario/scenario.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

class BadSectors : public Scenario {
 protected:
  static constexpr std::array<Seat, 4> all_seats{0, 1, 2, 3};

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }

  void cut_power() {
    stage().run_for(100ms);
    for (const Seat seat : all_seats) machines(seat).cut_power();
  }

  // Leaves blocks 1 to 20 in a log file that is not the newest, and the power off.
  void begin_with_an_older_log() {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    order_blocks_through(Height{20});
    cut_power();
    for (const Seat seat : all_seats) {
      for (const auto& host : machines(seat).hosts()) {
        if (host->role() != Role::replica || host.get() == machines(seat).incumbent()->host) continue;
        // It stays a witness.
        stage().add_cut(
            [site = host->site(), own = machines(seat).incumbent()->host->site()](Site from, Site to) {
              return (from == site || to == site) && from != own && to != own;
            });
      }
      machines(seat).boot();
    }
    ASSERT_TRUE(settles());
    cut_power();
    stage().remove_cuts();
  }

  // The file that has the record of that block, and where in it.
  std::pair<std::string, std::size_t> place_of(Seat seat, Height height) {
    FakeRuntime runtime(stage().scheduler);
    Log log(runtime, disk(seat));
    EXPECT_TRUE(log.read());
    const std::string name = numbered_name(log_prefix, log.find(height)->handle->number);
    const Bytes& file = *disk(seat).peek(name);
    const Bytes record = encode(static_cast<const LoggedBlock&>(*log.find(height)));
    return {name, std::ranges::search(file, record).begin() - file.begin()};
  }

  void flip_bit(Seat seat, Height height) {
    const auto [name, offset] = place_of(seat, height);
    disk(seat).flip_bit(name, 8 * offset);
  }

  // Every read that covers the first byte of that record fails, for good.
  void spoil_sector(Seat seat, Height height) {
    machines(seat).incumbent()->disk().failing = true;
    disk(seat).fail_reads([&files = disk(seat), place = place_of(seat, height)](ByteView wanted) {
      const Bytes* file = files.peek(place.first);
      if (file == nullptr) return false;
      const u8* bad = file->data() + place.second;
      return std::less_equal{}(wanted.data(), bad) && std::less{}(bad, wanted.data() + wanted.size());
    });
  }

  testing::AssertionResult settles_with(std::initializer_list<Seat> seats) {
    for (const Seat seat : seats) machines(seat).boot();
    return settles();
  }
};

// No seat is down or has lost a vote, and every block's record is intact at three seats.
TEST_F(BadSectors, AtDifferentPlacesInThreeSeatsHeal) {
  begin_with_an_older_log();
  for (const Seat seat : {0, 1, 2}) spoil_sector(seat, Height{4U + 5U * seat});
  EXPECT_TRUE(settles_with({0, 1, 2, 3}));
}

// No seat has a whole log, so each must read past its own bad sector.
TEST_F(BadSectors, AtDifferentPlacesInEverySeatHeal) {
  begin_with_an_older_log();
  for (const Seat seat : all_seats) spoil_sector(seat, Height{3U + 4U * seat});
  EXPECT_TRUE(settles_with({0, 1, 2, 3}));
}

TEST_F(BadSectors, InTwoSeatsHealWhileAnotherIsDown) {
  begin_with_an_older_log();
  for (const Seat seat : {0, 1}) spoil_sector(seat, Height{4U + 5U * seat});
  for (const Seat seat : {0, 1, 2}) machines(seat).boot();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(settles());
}

TEST_F(BadSectors, ControlFlippedBitsAtTheSamePlacesInThreeSeatsHeal) {
  begin_with_an_older_log();
  for (const Seat seat : {0, 1, 2}) flip_bit(seat, Height{4U + 5U * seat});
  EXPECT_TRUE(settles_with({0, 1, 2, 3}));
}

TEST_F(BadSectors, ControlFlippedBitsInTwoSeatsHealWhileAnotherIsDown) {
  begin_with_an_older_log();
  for (const Seat seat : {0, 1}) flip_bit(seat, Height{4U + 5U * seat});
  for (const Seat seat : {0, 1, 2}) machines(seat).boot();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
