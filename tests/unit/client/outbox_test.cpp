#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "client/local_gateways.hpp"
#include "client/sqlite_outbox.hpp"
#include "os/cluster_files.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class WithDirectory : public OneGateway {
 protected:
  WithDirectory() {
    std::string name = testing::TempDir() + "keelhold-client-XXXXXX";
    directory = ::mkdtemp(name.data());
  }
  ~WithDirectory() override { std::filesystem::remove_all(directory); }

  auto open(Runtime& runtime, GatewayId id = 0) {
    return SqliteOutbox::open(runtime, directory / "outbox", service.cluster(), id, 1,
                              [this] { return running_time; });
  }
  void restart_on_disk() {
    restart([this](Runtime& runtime) { return std::move(open(runtime).value()); });
  }

  std::filesystem::path directory;
  Duration running_time{};
};

TEST_F(WithDirectory, AGatewayThatCrashesAtAnyMomentNeitherReusesNorLosesAnId) {
  service.has_other_traffic = false;
  std::map<TransferId, Amount> given_out;
  std::map<TransferId, TransferReply> told;
  Amount amount = 0;
  for (Duration lifetime{}; lifetime < 6ms; lifetime += 150us) {
    restart_on_disk();
    for (const TransferReply& reply : gateway().late) told[reply.transfer.id] = reply;
    for (int calls = 0; calls < 3; ++calls) {
      const Payment payment{0, 1, ++amount};
      ASSERT_TRUE(gateway()->transfer(
          {&payment, 1}, never, [&](auto replies) { told[replies[0].transfer.id] = replies[0]; },
          [&, amount](TransferId id) { EXPECT_TRUE(given_out.emplace(id, amount).second); }));
    }
    run_for(lifetime);
  }
  restart_on_disk();
  for (const TransferReply& reply : gateway().late) told[reply.transfer.id] = reply;

  EXPECT_LT(given_out.size(), amount) << "some crashes came before the save";
  for (const auto& [id, given_amount] : given_out) EXPECT_EQ(told[id].transfer.amount, given_amount);
  for (const auto& [id, reply] : told) EXPECT_EQ(reply.outcome, Outcome::ok);
  EXPECT_EQ(service.count_entries(EntryKind::transfer), told.size());
  EXPECT_EQ(service.count_entries(EntryKind::void_ids), 0U);
}

TEST_F(WithDirectory, WhatWasSavedSurvivesAKill) {
  const std::vector<Transfer> transfers{{7, 0, 1, 5}, {8, 2, 3, 6}};
  const auto save_and_die = [&] {
    FakeRuntime runtime(service.scheduler);
    const auto outbox = std::move(open(runtime).value());
    outbox->save(transfers, [] { std::raise(SIGKILL); });
    run_for(1s);
  };
  EXPECT_EXIT(save_and_die(), testing::KilledBySignal(SIGKILL), "");

  FakeRuntime runtime(service.scheduler);
  {
    const auto outbox = std::move(open(runtime).value());
    EXPECT_EQ(outbox->recover().transfers, transfers);
    EXPECT_FALSE(open(runtime)) << "it is in use";
    outbox->forget(8);
  }
  EXPECT_FALSE(open(runtime, 1)) << "it is another gateway's";
  const OutboxContents contents = open(runtime).value()->recover();
  EXPECT_EQ(contents.transfers, std::vector{transfers[0]});
  EXPECT_EQ(contents.next_id, 9U);
}

TEST_F(WithDirectory, AFailedCommitSaysWhetherAPaymentIsInDoubt) {
  for (const bool pays : {false, true}) {
    FakeRuntime runtime(service.scheduler);
    const auto outbox = std::move(open(runtime).value());
    rlimit usual{};
    ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
    const rlimit full{0, usual.rlim_max};
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &full);
    pays ? outbox->save(std::vector<Transfer>{{1, 0, 1, 7}}, [] {})
         : outbox->save_state({.admissions = 1}, [] {});
    run_for(1s);
    setrlimit(RLIMIT_FSIZE, &usual);
    std::signal(SIGXFSZ, handler);
    ASSERT_TRUE(runtime.halted());
    EXPECT_EQ(runtime.halted()->message.find("outbox list --gateway 0") != std::string::npos, pays)
        << runtime.halted()->message;
  }
}

TEST_F(WithDirectory, AKeyOutlivesItsTransfersAndARestartButNotItsLifetime) {
  FakeRuntime runtime(service.scheduler);
  FakeRuntime nearly(service.scheduler, {.skew = SqliteOutbox::key_lifetime - 1min});
  FakeRuntime later(service.scheduler, {.skew = SqliteOutbox::key_lifetime + 1min});
  auto outbox = std::move(open(runtime).value());
  const auto reopen = [&](Runtime& next) {
    outbox.reset();
    outbox = std::move(open(next).value());
  };
  Time ledger_time = runtime.now();
  const auto save = [&](const std::string& key, const std::vector<Transfer>& transfers) {
    EXPECT_TRUE(outbox->save_under(key, ledger_time, [&] {
      outbox->save(transfers, [] {});
      return Expected<>();
    }));
    run_for(1s);
  };
  const auto find = [&](const std::string& key) {
    std::optional<std::vector<Transfer>> found;
    outbox->find(key, [&](auto transfers) { found = transfers.value(); });
    return await({}, found);
  };
  const std::vector<Transfer> rent{{1, 0, 1, 5}, {2, 2, 3, 6}};
  save("rent", rent);
  outbox->forget(1);
  outbox->forget(2);
  EXPECT_FALSE(outbox->save_under("refused", ledger_time, [] { return failure("too many"); }));
  outbox->save(std::vector<Transfer>{{3, 0, 1, 7}}, [] {});
  run_for(1s);
  reopen(runtime);
  EXPECT_EQ(find("rent"), rent);
  EXPECT_TRUE(find("refused").empty());

  reopen(later);
  save("only this machine's clock has leapt", {{14, 0, 1, 8}});
  EXPECT_EQ(find("rent"), rent);

  ledger_time = later.now();
  running_time += SqliteOutbox::key_lifetime - 1min;
  save("every clock has leapt", {{15, 0, 1, 8}});
  EXPECT_EQ(find("rent"), rent);

  running_time += 2min;
  ledger_time = runtime.now();
  save("it has run long enough, but the ledger's date is early", {{16, 0, 1, 8}});
  EXPECT_EQ(find("rent"), rent);

  ledger_time = nearly.now();
  reopen(nearly);
  save("water", {{4, 0, 1, 8}});
  EXPECT_EQ(find("rent"), rent);
  ledger_time = later.now();
  reopen(later);
  save("power", {{5, 0, 1, 9}});
  EXPECT_TRUE(find("rent").empty());
  EXPECT_EQ(find("water").size(), 1U);
}

TEST_F(WithDirectory, WhereverAPowerCutEndsTheLogAKeyAndItsIdsAreBothThereOrNeither) {
  namespace fs = std::filesystem;
  FakeRuntime runtime(service.scheduler);
  const auto outbox = std::move(open(runtime).value());
  EXPECT_TRUE(outbox->save_under("rent", runtime.now(), [&] {
    outbox->save(std::vector<Transfer>{{1, 0, 1, 5}, {2, 2, 3, 6}}, [] {});
    return Expected<>();
  }));
  run_for(1s);

  std::set<std::size_t> outcomes;
  for (auto left = static_cast<long>(fs::file_size(directory / "outbox-wal")); left >= 0; left -= 2000) {
    fs::copy_file(directory / "outbox", directory / "cut", fs::copy_options::overwrite_existing);
    fs::copy_file(directory / "outbox-wal", directory / "cut-wal", fs::copy_options::overwrite_existing);
    fs::resize_file(directory / "cut-wal", left);
    const auto survivor =
        std::move(SqliteOutbox::open(runtime, directory / "cut", service.cluster(), 0).value());
    const OutboxContents contents = survivor->recover();
    std::optional<std::vector<Transfer>> keyed;
    survivor->find("rent", [&](auto transfers) { keyed = transfers.value(); });
    EXPECT_EQ(await({}, keyed), contents.transfers) << left << " bytes of the log were left";
    EXPECT_EQ(contents.next_id, 1 + contents.transfers.size());
    outcomes.insert(contents.transfers.size());
  }
  EXPECT_EQ(outcomes, (std::set<std::size_t>{0, 2}));
}

TEST_F(WithDirectory, RunsOfBenchAndTransfersNeverShareIdsOrAGateway) {
  ASSERT_TRUE(store_file(directory / "genesis", encode(service.cluster().genesis()), Readers::owner));
  ASSERT_TRUE(store_key_seeds(directory / "keys" / "gateways", std::vector<KeySeed>(2)));
  const auto local = [&] { return LocalGateways::open(directory).value(); };
  for (int runs = 0; runs < 2; ++runs) {
    const TransferId for_transfer = local().lowest_free_id().value();
    const TransferId for_bench = local().reserve_block().value();
    EXPECT_GE(for_bench, for_transfer + LocalGateways::ids_per_block);
    EXPECT_GE(local().lowest_free_id().value(), for_bench + LocalGateways::ids_per_block);
  }
  const auto held = local().claim(0, 1, 0s);
  EXPECT_TRUE(held);
  EXPECT_FALSE(local().claim(0, 2, 0s));
  EXPECT_TRUE(local().claim(1, 1, 0s));
}

TEST_F(WithDirectory, OnlyAMembersFirstGatewayToAskServesRequestsThatNameNone) {
  const TestCluster keys({.opening = {.accounts = 8, .gateways = 4, .institutions = 2}});
  ASSERT_TRUE(store_file(directory / "genesis", encode(keys.cluster().genesis()), Readers::owner));
  ASSERT_TRUE(store_key_seeds(directory / "keys" / "gateways", std::vector<KeySeed>(5)));
  const auto serves = [&](GatewayId id) {
    return LocalGateways::open(directory)->claim_unnamed_requests(id).value();
  };
  EXPECT_FALSE(
      LocalGateways::open(directory, 0, TestCluster::gateway_key(0))->claim_unnamed_requests(0).value());
  EXPECT_FALSE(serves(4)) << "it was admitted later, for any member";
  EXPECT_TRUE(serves(2));
  EXPECT_TRUE(serves(1));
  std::filesystem::remove_all(directory / "gateways");
  EXPECT_FALSE(serves(0));
  EXPECT_TRUE(serves(2));
}

TEST_F(WithDirectory, ADamagedLowestFreeIdIsNotBelieved) {
  ASSERT_TRUE(store_file(directory / "genesis", encode(service.cluster().genesis()), Readers::owner));
  const auto local = LocalGateways::open(directory, 0, TestCluster::gateway_key(0)).value();
  ASSERT_TRUE(local.reserve_block());
  const auto path = local.state_directory() / "lowest-free-id";
  const Bytes intact = load_file(path, kib).value();
  for (std::size_t index = 0; index < intact.size(); ++index) {
    Bytes damaged = intact;
    damaged[index] ^= 0x80;
    ASSERT_TRUE(store_file(path, damaged, Readers::owner));
    EXPECT_FALSE(local.lowest_free_id()) << index;
  }
}

}  // namespace
}  // namespace keelhold::fakes
