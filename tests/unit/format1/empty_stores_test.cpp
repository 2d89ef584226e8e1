#include "upgrade/empty_stores.hpp"

#include <gmock/gmock.h>

#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

struct EmptyStores : testing::Test {
  EmptyStores() {
    for (const fs::path& store : stores) fs::create_directories(store);
  }

  std::string refusal(bool has_sealed_segment, const std::vector<fs::path>& named) const {
    const auto checked = check_are_no_mount_points(stores, has_sealed_segment, named);
    return checked ? "" : checked.error().message;
  }

  Scratch scratch;
  std::vector<fs::path> stores{scratch.path / "seat0", scratch.path / "seat1"};
};

TEST_F(EmptyStores, OfAYoungLedgerAreRefusedUntilEachIsNamed) {
  EXPECT_THAT(refusal(false, {}),
              HasSubstr(fmt::format("add --vault {} --vault {}", stores[0].string(), stores[1].string())));
  EXPECT_THAT(refusal(false, {stores[0]}), HasSubstr("add --vault " + stores[1].string()));
  EXPECT_EQ(refusal(false, {stores[1] / ".", stores[0]}), "");
}

TEST_F(EmptyStores, OfAnOlderLedgerAreAllListedBeforeAnyIsFilledAnew) {
  for (const fs::path& store : stores)
    EXPECT_THAT(refusal(true, {}), HasSubstr(store.string() + " is empty"));
  EXPECT_EQ(refusal(true, {scratch.path}), "");
  for (const fs::path& store : stores) fs::create_directory(store / "segment");
  EXPECT_EQ(refusal(true, {}), "");
}

}  // namespace
}  // namespace keelhold
