// A block that is intact at only one seat must not stop the cluster.

#include "scenario/scenario.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

class LoneRecords : public Scenario {
 protected:
  static constexpr std::array<Seat, 4> all_seats{0, 1, 2, 3};

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }

  void cut_power() {
    stage().run_for(100ms);
    for (const Seat seat : all_seats) machines(seat).cut_power();
  }

  void boot() {
    for (const Seat seat : all_seats) machines(seat).boot();
  }

  // Seats 0, 1 and 3 have blocks that seat 2 has missed, in a log file that is not their newest.
  void begin_with_a_laggard() {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    drop([](Seat from, Seat to, const PeerMessage&) { return from == 2 || to == 2; });
    order_blocks_through(Height{30});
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
    }
    boot();
    stage().run_for(3s);
    cut_power();
    stage().remove_cuts();
    heal();
    disk(3).wipe();
    machines(3).incumbent()->disk().spoiled = true;
  }

  void flip_block(Seat seat, Height height) {
    FakeRuntime runtime(stage().scheduler);
    Log log(runtime, disk(seat));
    ASSERT_TRUE(log.read());
    const std::string name = numbered_name(log_prefix, log.find(height)->handle->number);
    const Bytes& file = *disk(seat).peek(name);
    const Bytes record = encode(static_cast<const LoggedBlock&>(*log.find(height)));
    disk(seat).flip_bit(name, 8 * static_cast<u64>(std::ranges::search(file, record).begin() - file.begin()));
  }
};

TEST_F(LoneRecords, AReplicaRegainsItsOwnBlockFromOneOtherSeat) {
  begin_with_a_laggard();
  flip_block(1, Height{10});
  boot();
  EXPECT_TRUE(settles());
}

// That sector has the file's salt, without which no frame is believed. The next file says where the gap ends.
TEST_F(LoneRecords, AReplicaRegainsAFileWithABadFirstSectorFromOneOtherSeat) {
  begin_with_a_laggard();
  const std::string name = numbered_name(log_prefix, list_numbered(disk(1), log_prefix).value().rbegin()[1]);
  Bytes bytes = *disk(1).peek(name);
  std::fill_n(bytes.begin(), 512, 0);
  disk(1).put(name, bytes);
  boot();
  EXPECT_TRUE(settles());
}

// Damage to the last frame of an older file looks like a torn write, so the file seems to hold no block.
TEST_F(LoneRecords, AFileWhoseLastFrameIsDamagedIsKeptUntilItCanBeRepaired) {
  begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                   .checkpoint_blocks = 4096,
                   .checkpoint_operations = 300'000}));
  const auto run_again = [&] {
    boot();
    stage().run_for(2s);
    cut_power();
  };
  cut_power();
  boot();
  stage().run_for(2s);
  const Height last = report(1).executed + 1;
  order_blocks_through(last);
  cut_power();

  // The power failed before the empty frame that follows the block's.
  std::map<Seat, std::string> names;
  std::map<Seat, u64> last_bits;
  for (const Seat seat : all_seats) {
    names[seat] = numbered_name(log_prefix, list_numbered(disk(seat), log_prefix).value().back());
    GoodFrame frame;
    read_frames(*disk(seat).open(names[seat]).value(), [](ByteView) { return true; }, &frame);
    ASSERT_TRUE(frame.records.empty());
    Bytes bytes = *disk(seat).peek(names[seat]);
    bytes.resize(frame.offset);
    disk(seat).put(names[seat], bytes);
    last_bits[seat] = 8 * frame.offset - 1;
  }
  run_again();

  for (const Seat seat : all_seats) disk(seat).flip_bit(names[seat], last_bits[seat]);
  // Counted while it runs, since a power cut may bring back a file that it has removed.
  std::array<std::size_t, 2> files{};
  for (std::size_t& count : files) {
    boot();
    stage().run_for(2s);
    ASSERT_LT(report(1).executed, last);
    EXPECT_EQ(report(1).disk.bad_files, 1U);
    count = list_numbered(disk(1), log_prefix).value().size();
    cut_power();
  }
  EXPECT_EQ(files[1], files[0]) << "each start must not cost a file";

  for (const Seat seat : all_seats) {
    ASSERT_NE(disk(seat).peek(names[seat]), nullptr) << "seat " << seat << " has removed the block's file";
    disk(seat).flip_bit(names[seat], last_bits[seat]);
  }
  boot();
  EXPECT_TRUE(settles());
}

TEST_F(LoneRecords, ControlWithoutTheFlippedBit) {
  begin_with_a_laggard();
  boot();
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
