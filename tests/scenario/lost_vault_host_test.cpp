// A lost vault host must not hold up its shard's next rebuild. The first two tests are controls.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration period = 60s;
constexpr u64 segments = 50;

class LostVaultHosts : public Scenario {
 protected:
  void begin_with_vault_hosts(u16 hosts) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    Plan plan = calm_plan({.vault_hosts = hosts, .opening = opening}, period);
    // As by default, a shard fills in half of the slack.
    plan.wardens.copy_bytes_per_second = segments * 16 * JournalEntry::encoded_bytes / 7;
    begin(plan);
    member().pay(std::vector(segments * 16, Payment{.debit = 0, .credit = 1, .amount = 1}));
    ASSERT_TRUE(eventually([&] { return status().shard_rebuilds == 1 && status().shards.size() == 1; }));
  }

  WardenStatus status() { return machines(0).warden()->status(); }

  SeatMachines::Room vault() {
    for (const auto& room : machines(0).rooms())
      if (room.process() != nullptr && room.process()->vault() != nullptr) return room;
    throw std::runtime_error("no vault");
  }

  // No process may run on a disk that is older than a lease: that is the 20 minutes.
  void expect_rebuilds_on_time() {
    Duration oldest{};
    for (Duration passed{}; passed < 4 * period; passed += 1s) {
      stage().run_for(1s);
      for (const DiskStatus& copy : status().shards)
        if (copy.vault) oldest = std::max(oldest, stage().now() - copy.created);
    }
    EXPECT_LE(in_seconds(oldest), in_seconds(lease()));
    EXPECT_TRUE(status().history_complete);
    EXPECT_TRUE(settles());
  }
};

TEST_F(LostVaultHosts, NoneIsLost) {
  begin_with_vault_hosts(4);
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, OneOfTwoOnlyLosesItsFiles) {
  begin_with_vault_hosts(2);
  const auto room = vault();
  room.host->crash(room.bay, "it crashed");
  room.disk().files.wipe();
  room.disk().spoiled = true;
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, OneOfFourDies) {
  begin_with_vault_hosts(4);
  vault().host->cut_power();
  expect_rebuilds_on_time();
}

// The second copy's host is away for a moment, so a third is begun. Then every host has one.
TEST_F(LostVaultHosts, TheLastOfThreeDiesWithTheThirdCopy) {
  begin_with_vault_hosts(3);
  const auto host_of_copy = [&](std::size_t number) -> Host& {
    if (!eventually([&] { return status().shards.size() == number; }, 2 * period))
      throw std::runtime_error("no such copy");
    return *machines(0).hosts()[status().shards.back().place.host];
  };
  Host& second = host_of_copy(2);
  second.cut_power();
  host_of_copy(3).cut_power();
  second.boot();
  expect_rebuilds_on_time();
}

// The other host has seven empty bays.
TEST_F(LostVaultHosts, OneOfTwoDies) {
  begin_with_vault_hosts(2);
  vault().host->cut_power();
  expect_rebuilds_on_time();
}

}  // namespace
}  // namespace keelhold::sim
