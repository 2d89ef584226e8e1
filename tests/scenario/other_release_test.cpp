// Replicas' files that have good checksums and do not decode.

#include <gmock/gmock.h>

#include "base/mirrored_file.hpp"
#include "disaster/salvage.hpp"
#include "scenario/scenario.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

std::string newest(const MemoryFiles& disk, std::string_view prefix) {
  std::vector<std::string> names = disk.names();
  std::erase_if(names, [&](const std::string& name) { return !number_in(name, prefix); });
  return names.back();
}

void lengthen_lease(MemoryFiles& disk) {
  Bytes contents = read_mirrored(disk, "lease", mib).value().contents;
  contents.push_back(0);
  ASSERT_TRUE(write_mirrored(disk, "lease", contents));
}

// The file's only frame then holds a record of a kind that this release does not have.
void add_record_kind(MemoryFiles& disk) {
  const Bytes records = encode(Bytes{std::variant_size_v<LogRecord>});
  Bytes frame = encode(FrameHeader{.salt = 1, .length = static_cast<u32>(records.size())});
  frame.resize(frame.size() - sizeof(Digest));
  append_encoded(frame, sha256({frame, records}));
  frame.insert(frame.end(), records.begin(), records.end());
  disk.put(newest(disk, log_prefix), frame);
}

void lengthen_first_page(MemoryFiles& disk) {
  const Height height{number_in(newest(disk, checkpoint_prefix), checkpoint_prefix).value_or(0)};
  Snapshot pages = CheckpointFile::open(disk, height).value().read_pages().value();
  Bytes page = *pages.front();
  page.push_back(0);
  pages.front() = std::make_shared<const Bytes>(page);
  ASSERT_TRUE(CheckpointFile::write(disk, height, pages));
}

void replace_index(MemoryFiles& disk) {
  Bytes file{1, 2, 3};
  append_encoded(file, sha256({file}));
  append_encoded(file, u32{3});
  disk.put(newest(disk, checkpoint_prefix), file);
}

// Leaves out unfinished files, which any start removes.
std::map<std::string, Digest> contents_of(const MemoryFiles& disk) {
  std::map<std::string, Digest> contents;
  for (const std::string& name : disk.names()) {
    if (!name.ends_with(partial_suffix)) contents[name] = sha256({*disk.peek(name)});
  }
  return contents;
}

struct Change {
  const char* name;
  void (*apply)(MemoryFiles& disk);
};

class OtherReleases : public Scenario, public testing::WithParamInterface<Change> {
 protected:
  static constexpr std::array<Seat, 4> all_seats{0, 1, 2, 3};

  void SetUp() override {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(100ms);
    for (const Seat seat : all_seats) machines(seat).cut_power();
  }

  BayDisk& disk(Seat seat) { return machines(seat).incumbent().value().disk(); }

  void boot() {
    for (const Seat seat : all_seats) machines(seat).boot();
  }
};

TEST_P(OtherReleases, EveryReplicaStopsAndTheRightReleaseFindsItsDiskAsItWas) {
  std::array<MemoryFiles, all_seats.size()> originals;
  std::vector<std::map<std::string, Digest>> changed;
  for (const Seat seat : all_seats) {
    originals.at(seat).copy_from(disk(seat).files);
    GetParam().apply(disk(seat).files);
    disk(seat).failing = true;
    changed.push_back(contents_of(disk(seat).files));
  }
  boot();
  stage().run_for(20s);
  for (const Seat seat : all_seats) {
    EXPECT_THAT(
        machines(seat).warden()->status().alarms,
        testing::Contains(testing::Field(&Alarm::detail, testing::HasSubstr("is from another release"))));
    EXPECT_EQ(contents_of(disk(seat).files), changed[seat]);
    machines(seat).cut_power();
    disk(seat).files.copy_from(originals.at(seat));
  }
  boot();
  EXPECT_TRUE(settles());
}

TEST_P(OtherReleases, AnIntruderWhoLeavesSuchAFileIsRebuiltAllTheSame) {
  BayDisk& held = disk(1);
  GetParam().apply(held.files);
  held.spoiled = true;
  boot();
  ASSERT_TRUE(waits_for_the_word({0, 2, 3}));
  EXPECT_TRUE(eventually([&] { return seated(1) > first_incarnation && machines(1).is_voting(); }));
  EXPECT_TRUE(eventually([&] { return !held.spoiled; })) << "the disk is never wiped";
  EXPECT_TRUE(settles());
}

// Even when it is told to go on past damage, and to trust the seat.
TEST_P(OtherReleases, ARecoveryGivesNoSuchFileUp) {
  GetParam().apply(disk(0).files);
  const SalvageOrders orders{{{0, &disk(0).files}}, stage().keys.gateway_keys(), Seat{0}};
  const auto salvaged =
      salvage(stage().cluster(), orders, [](const auto& /*segment*/) { return Expected<>{}; });
  ASSERT_FALSE(salvaged);
  EXPECT_THAT(salvaged.error().message, testing::ContainsRegex("another release|no intact checkpoint"));
}

INSTANTIATE_TEST_SUITE_P(Files, OtherReleases,
                         testing::Values(Change{"Lease", lengthen_lease}, Change{"Log", add_record_kind},
                                         Change{"Page", lengthen_first_page}, Change{"Index", replace_index}),
                         [](const auto& change) { return change.param.name; });

}  // namespace
}  // namespace keelhold::sim
