#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "unit/history/mixed_journal.hpp"
#include "unit/host/scratch.hpp"
#include "vault/shell/directory_store.hpp"
#include "vault/shell/writer_service.hpp"

namespace keelhold {
namespace {

// Returns the calling end, and leaves the other in `served`.
std::vector<Descriptor> one_lane(Descriptor& served) {
  int ends[2];
  KEELHOLD_ASSERT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0);
  served = Descriptor(ends[0]);
  std::vector<Descriptor> lanes;
  lanes.emplace_back(ends[1]);
  return lanes;
}

struct Channels : testing::Test {
  CallLanes lane_to(WriterService& service, WriteRights rights) {
    Descriptor served;
    std::vector<Descriptor> calling = one_lane(served);
    service.serve(std::move(served), rights);
    return {std::move(calling), [this](const Error& /*reason*/) { ++breaks; }};
  }

  Scratch scratch;
  std::unique_ptr<StoreReader> reader = directory_reader(scratch.path);
  ObjectName name{{ObjectKind::segment, {0, 1}, Digest{1}}};
  int breaks = 0;
};

TEST_F(Channels, AnOfferReachesTheDirectoryThroughTheChecker) {
  history_test::MixedJournal journal(12);
  journal.grow_to(9000);
  WriterService service(directory_writer(scratch.path), 0);
  CallLanes from_checker = lane_to(service, WriteRights::create_and_sync);
  CallLanes from_vault = lane_to(service, WriteRights::sync);
  RemoteWriter writer(from_checker);
  Checker checker(journal.test.cluster(), *reader, writer);
  Descriptor served;
  std::optional<CallLanes> offers(std::in_place, one_lane(served), [](const Error& /*reason*/) {});
  std::thread thread([&] {
    serve_offers(served, journal.shape, [&](const AnyOffer& offer) {
      return checker.admit(std::get<Offer>(offer), fakes::start_of_time);
    });
  });
  RemoteIntake intake(*offers, from_vault);
  const ObjectId id = object_with_rows(journal.node({0, 1}));
  EXPECT_FALSE(intake.sync({id}).is_stored());
  EXPECT_EQ(intake.offer(journal.offer(ObjectKind::segment, {0, 1})).status, OfferResult::Status::stored);
  EXPECT_TRUE(intake.sync({id}).is_stored());
  EXPECT_TRUE(StoredHistory(journal.shape, *reader).check(id));
  offers.reset();
  thread.join();
  EXPECT_EQ(breaks, 0);
}

TEST_F(Channels, AVaultsOwnLaneCreatesNothing) {
  WriterService service(directory_writer(scratch.path), 0);
  CallLanes lanes = lane_to(service, WriteRights::sync);
  EXPECT_FALSE(RemoteWriter(lanes).create(name, Bytes(100)).is_stored());
  EXPECT_EQ(breaks, 1);
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path));
}

TEST_F(Channels, TheWriterKeepsToItsRateAndEndsWithItsVault) {
  std::optional<WriterService> service(std::in_place, directory_writer(scratch.path), 10 * mib);
  CallLanes lanes = lane_to(*service, WriteRights::create_and_sync);
  const auto start = std::chrono::steady_clock::now();
  for (; name.copy < 5; ++name.copy) EXPECT_TRUE(RemoteWriter(lanes).create(name, Bytes(mib)).is_stored());
  EXPECT_GE(std::chrono::steady_clock::now() - start, 290ms);
  service.reset();
  EXPECT_FALSE(RemoteWriter(lanes).create(name, Bytes(1)).is_stored());
}

}  // namespace
}  // namespace keelhold
