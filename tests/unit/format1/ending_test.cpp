// The frozen reader finds where each saved cluster ended, and refuses disks that leave it in doubt.

#include <gmock/gmock.h>

#include <fstream>

#include "os/cluster_files.hpp"
#include "unit/format1/fixture.hpp"

namespace keelhold::format1 {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class SavedCluster : public testing::TestWithParam<const char*> {};

TEST_P(SavedCluster, EndsWhereTheReleaseSaidItDid) {
  Fixture fixture(GetParam());
  const auto before = fixture.contents();
  const auto ending = fixture.ending();
  ASSERT_TRUE(ending) << ending.error().message;
  const BlockHeader& header = ending->state.header();
  EXPECT_EQ(header.journal_size, fixture.answers["examine"]["entries"]);
  EXPECT_EQ(to_hex(header.journal_root), fixture.answers["examine"].value("journal_root", ""));
  EXPECT_EQ(ending->intact.size(), fixture.cluster.seats());
  EXPECT_EQ(tree_of(fixture.journal(ending->state.ledger().journal)).root(), header.journal_root);
  EXPECT_EQ(fixture.contents(), before);
  if (fixture.answers["audit"]["entries"] != header.journal_size) return;
  for (const auto& [account, said] : fixture.answers["balances"].items())
    EXPECT_EQ(std::to_string(ending->state.ledger().accounts.at(std::stoul(account)).balance),
              said.value("balance", ""));
}

TEST_P(SavedCluster, HasWardensAndAgentsFilesThatDecode) {
  Fixture fixture(GetParam());
  std::size_t states = 0;
  for (const fs::path& path : fs::recursive_directory_iterator(fixture.home)) {
    if (path.filename() == "state")
      states += read_warden_state(fixture.open(path.parent_path())).value() ? 1 : 0;
    if (path.filename() == "warden-record") {
      EXPECT_TRUE(read_witnessed_wardens(fixture.open(path.parent_path())).value()) << path;
    }
  }
  EXPECT_EQ(states >= fixture.cluster.seats(), !std::string_view(GetParam()).ends_with("never-started"));
}

INSTANTIATE_TEST_SUITE_P(Fixtures, SavedCluster, every_fixture);

std::vector<LogRecord> records_on(Files& disk, u64 number) {
  std::vector<LogRecord> records;
  EXPECT_TRUE(read_log(disk, number, [&](LogRecord&& record, std::size_t /*bytes*/) {
    records.push_back(std::move(record));
    return true;
  }));
  return records;
}

Bytes log_file_of(const std::vector<LogRecord>& records) {
  Bytes body;
  for (const LogRecord& record : records) append_encoded(body, encode_for(record, 1));
  Bytes frame = encode(u64{1});
  append_encoded(frame, u64{0});
  append_encoded(frame, static_cast<u32>(body.size()));
  append_encoded(frame, sha256({frame, body}));
  frame.insert(frame.end(), body.begin(), body.end());
  return frame;
}

// A header covers its parent and every result, so this shows that each block was executed as the release did.
TEST(Replay, GivesTheHeaderOfALaterCheckpoint) {
  Fixture fixture("many-machines");
  const Bytes later = [&] {
    Files& disk = *fixture.disks().back().files;
    return CheckpointFile::open(disk, {list_disk(disk)->checkpoints.back()})->read_piece(0).value();
  }();
  const BlockHeader wanted = State::read(fixture.cluster, later)->header();
  ASSERT_GT(wanted.height, Height{100});
  Files& disk = *fixture.disks().back().files;
  State state = State::read(fixture.cluster, CheckpointFile::open(disk, {})->read_piece(0).value()).value();
  Batches batches;
  const DiskListing listing = list_disk(disk).value();
  for (const u64 number : listing.logs) {
    for (const LogRecord& record : records_on(disk, number)) {
      const auto* vote = std::get_if<OrderingRecord>(&record);
      const auto* batch = vote != nullptr ? std::get_if<Batch>(vote) : std::get_if<Batch>(&record);
      if (batch != nullptr) batches[digest_in(1, *batch)] = *batch;
      const auto* logged = std::get_if<LoggedBlock>(&record);
      if (logged != nullptr && logged->block.height <= wanted.height)
        state.execute(logged->block, state.gather(logged->block, batches).value());
    }
  }
  EXPECT_TRUE(state.header() == wanted);
}

// Changes the disks of the cluster that was killed under load.
class Disks : public testing::Test {
 protected:
  const ReplicaDisk& disk_of(Seat seat) { return *std::ranges::find(disks, seat, &ReplicaDisk::seat); }
  u64 newest_log(Seat seat) { return list_disk(*disk_of(seat).files)->logs.back(); }
  fs::path log_of(Seat seat) {
    return fixture.folder_of(disk_of(seat)) / fmt::format("log-{:020}", newest_log(seat));
  }

  // Writes the seat's newest log again, as an intruder can.
  void rewrite(Seat seat, const std::function<void(std::vector<LogRecord>&)>& change) {
    std::vector<LogRecord> records = records_on(*disk_of(seat).files, newest_log(seat));
    change(records);
    ASSERT_TRUE(store_file(log_of(seat), log_file_of(records), Readers::owner));
  }

  // Drops the records from the first that is about this block.
  void cut_before(Seat seat, Height height) {
    rewrite(seat, [&](std::vector<LogRecord>& records) {
      const auto is_later = [&](const LogRecord& record) {
        const Lock* lock = lock_in(record);
        const auto* logged = std::get_if<LoggedBlock>(&record);
        return (lock != nullptr && lock->block.height >= height) ||
               (logged != nullptr && logged->block.height >= height);
      };
      records.erase(std::ranges::find_if(records, is_later), records.end());
    });
  }

  void forget_executing(Seat seat, Height from) {
    rewrite(seat, [&](std::vector<LogRecord>& records) {
      std::erase_if(records, [&](const LogRecord& record) {
        const auto* logged = std::get_if<LoggedBlock>(&record);
        return logged != nullptr && logged->block.height >= from;
      });
    });
  }

  static const Lock* lock_in(const LogRecord& record) {
    return std::get_if<Lock>(std::get_if<OrderingRecord>(&record));
  }

  void leave_out(Seat seat) {
    std::erase_if(disks, [&](const ReplicaDisk& disk) { return disk.seat == seat; });
  }

  Expected<Ending> ending() { return find_ending(fixture.cluster, disks, marks); }

  std::string refusal() {
    const auto found = ending();
    return found ? "it went on" : found.error().message;
  }

  void expect_the_same_end(std::size_t intact) {
    const auto found = ending();
    ASSERT_TRUE(found) << found.error().message;
    EXPECT_TRUE(found->state.header() == last);
    EXPECT_EQ(found->intact.size(), intact);
  }

  Fixture fixture{"killed"};
  std::vector<ReplicaDisk> disks = fixture.disks();
  std::multimap<Seat, BayMark> marks;
  const BlockHeader last = ending().value().state.header();
};

TEST_F(Disks, AnyThreeSeatsHaveEveryTransferThatWasConfirmed) {
  // The columns are those of `bench --record`.
  Position highest = 0;
  std::ifstream record(fixture.home / "load-3.record");
  for (std::string row; std::getline(record, row);) {
    if (row.find(",transfer,") == std::string::npos || row.ends_with(",,")) continue;
    row.pop_back();
    highest = std::max<Position>(highest, std::stoull(row.substr(row.rfind(',') + 1)));
  }
  ASSERT_GT(highest, 0U);
  const std::vector<ReplicaDisk> all = disks;
  for (Seat seat = 0; seat < 4; ++seat) {
    disks = all;
    leave_out(seat);
    EXPECT_GT(ending().value().state.header().journal_size, highest);
  }
}

TEST_F(Disks, TwoSeatsAreTooFew) {
  leave_out(0);
  leave_out(1);
  EXPECT_THAT(refusal(), HasSubstr("it takes 3 seats' intact logs, and there are 2"));
}

TEST_F(Disks, ATornOrDamagedLogIsNotIntact) {
  const auto flip = [&](Seat seat, bool at_end) {
    Bytes bytes = load_file(log_of(seat), 64 * mib).value();
    bytes[at_end ? bytes.size() - 1 : bytes.size() / 4] ^= 1;
    ASSERT_TRUE(store_file(log_of(seat), bytes, Readers::owner));
  };
  flip(0, true);
  expect_the_same_end(3);
  flip(1, false);
  EXPECT_THAT(refusal(), HasSubstr("torn or damaged"));
}

TEST_F(Disks, ALogThatLostVotesIsNotIntact) {
  rewrite(0, [](std::vector<LogRecord>& records) { std::get<LogStart>(records.front()).unfit = true; });
  expect_the_same_end(3);
}

TEST_F(Disks, OneDiskDoesNotSpeakForTwoSeats) {
  leave_out(0);
  leave_out(1);
  disks.push_back({1, disk_of(2).files});
  EXPECT_THAT(refusal(), HasSubstr("another seat's"));
}

TEST_F(Disks, ADiskWithoutItsLeaseIsNobodysWord) {
  fs::remove(fixture.folder_of(disk_of(0)) / "lease");
  rewrite(0, [&](std::vector<LogRecord>& records) {
    records.emplace_back(LoggedBlock{{.epoch = last.epoch, .height = last.height - 1}});
  });
  expect_the_same_end(3);
}

TEST_F(Disks, ABlockThatWasOnlyLockedIsKept) {
  for (Seat seat = 0; seat < 4; ++seat) forget_executing(seat, last.height - 2);
  expect_the_same_end(4);
}

// It may have been decided by this seat, one that is left out, and one that is rolled back.
TEST_F(Disks, OneSeatsLockIsEnough) {
  const Height height = last.height - 5;
  leave_out(3);
  cut_before(1, height);
  cut_before(2, height);
  forget_executing(0, height);
  EXPECT_GE(ending().value().state.header().height, height);
}

TEST_F(Disks, ALockWithoutItsSignaturesIsNotFollowed) {
  rewrite(0, [&](std::vector<LogRecord>& records) {
    Lock forged = *lock_in(*std::find_if(records.rbegin(), records.rend(), lock_in));
    forged.block = {.epoch = last.epoch, .height = last.height + 1};
    records.emplace_back(OrderingRecord(forged));
  });
  expect_the_same_end(4);
}

// The marks lag by a second or two, which here is over 100 blocks.
TEST_F(Disks, ARolledBackSeatLosesNothingAndItsWardenShowsIt) {
  cut_before(2, last.height - 300);
  expect_the_same_end(4);
  marks = fixture.marks();
  expect_the_same_end(3);
}

TEST_F(Disks, DisksThatAreAllRolledBackAreRefused) {
  for (Seat seat = 0; seat < 4; ++seat) cut_before(seat, last.height - 300);
  marks = fixture.marks();
  EXPECT_THAT(refusal(), HasSubstr("rolled back"));
}

TEST_F(Disks, ASeatThatClaimsAFurtherBlockMustBeLeftOut) {
  rewrite(1, [&](std::vector<LogRecord>& records) {
    const Batch funding{.number = 1, .requests = {OperatorRequest{{1, FundAccount{0, 1'000'000}}}}};
    records.emplace_back(funding);
    records.emplace_back(LoggedBlock{{.epoch = last.epoch,
                                      .height = last.height + 1,
                                      .tips = {{{1, 30}, {~u64{0}}, 1, digest_of(funding)}}}});
  });
  EXPECT_THAT(refusal(), HasSubstr("seat 1 claims up to block"));
  leave_out(1);
  EXPECT_LE(ending().value().state.header().height, last.height);
}

TEST_F(Disks, ASeatThatClaimsAnotherBlockMustBeLeftOut) {
  rewrite(1, [&](std::vector<LogRecord>& records) {
    for (LogRecord& record : records) {
      auto* logged = std::get_if<LoggedBlock>(&record);
      if (logged != nullptr && logged->block.height == last.height - 9) logged->block.tips.clear();
    }
  });
  EXPECT_THAT(refusal(), HasSubstr("executed different blocks"));
}

// Its height is that of the honest seats' last block, so that nothing else gives it away.
TEST_F(Disks, OneSeatsCheckpointIsNotBelieved) {
  const ReplicaDisk& disk = disk_of(1);
  Bytes pages =
      CheckpointFile::open(*disk.files, {list_disk(*disk.files)->checkpoints.back()})->read_piece(0).value();
  BlockHeader forged = last;
  forged.journal_root = {};
  std::ranges::copy(encode(forged), pages.begin());
  Bytes file = encode(std::vector{pages});
  Bytes index = encode(Manifest{last.height, {sha256({file})}});
  append_encoded(index, std::vector<u64>{file.size()});
  file.insert(file.end(), index.begin(), index.end());
  append_encoded(file, sha256({index}));
  append_encoded(file, static_cast<u32>(index.size()));
  ASSERT_TRUE(store_file(fixture.folder_of(disk) / fmt::format("checkpoint-{:020}", last.height.value), file,
                         Readers::owner));
  ASSERT_TRUE(CheckpointFile::open(*disk.files, last.height));
  const auto found = ending();
  EXPECT_TRUE(!found || found->state.header() == last);
}

TEST(FirstDisks, DoNotPassForThoseOfAClusterThatServed) {
  Fixture fixture("recovered");
  std::vector<ReplicaDisk> disks = fixture.disks();
  for (const ReplicaDisk& disk : disks) {
    if (disk.seat == 0) continue;
    const DiskListing listing = list_disk(*disk.files).value();
    for (const u64 number : listing.logs) {
      if (number > 1) {
        ASSERT_TRUE(disk.files->remove(fmt::format("log-{:020}", number)));
      }
    }
    const Bytes frame = log_file_of({LogStart{fixture.cluster.id(), disk.seat, first_incarnation}});
    ASSERT_TRUE(write_atomically(*disk.files, fmt::format("log-{:020}", 1), frame));
  }
  const auto ending = find_ending(fixture.cluster, disks, {});
  ASSERT_FALSE(ending);
  EXPECT_THAT(ending.error().message, HasSubstr("has no block"));
}

}  // namespace
}  // namespace keelhold::format1
