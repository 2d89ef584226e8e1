#include "vault/shell/directory_store.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using Status = WriteResult::Status;

struct DirectoryStore : testing::Test {
  Scratch scratch;
  fs::path root = scratch.path / "stores" / "seat0";
  std::unique_ptr<StoreReader> reader = directory_reader(root);
  std::unique_ptr<StoreWriter> writer = directory_writer(root);
  ObjectId id{ObjectKind::segment, {0, 45'776'367}, Digest{9}};
};

TEST_F(DirectoryStore, NeverReplacesAnObject) {
  const Bytes first(2 * mib + 1, 1);
  EXPECT_EQ(writer->create({id}, first).status, Status::done);
  EXPECT_EQ(writer->create({id}, Bytes(5, 2)).status, Status::exists);
  EXPECT_EQ(reader->read({{id}}, 0, first.size()), first);
  EXPECT_EQ(writer->sync({id}).status, Status::done);
  EXPECT_EQ(writer->sync({id, 1}).status, Status::failed);
}

TEST_F(DirectoryStore, ListsCopiesInOrderAndPassesOverOtherFiles) {
  EXPECT_TRUE(reader->copies(id).value().empty());
  for (const u32 copy : {10, 0, 2}) ASSERT_TRUE(writer->create({id, copy}, Bytes(1)).is_stored());
  ASSERT_TRUE(writer->create({{id.kind, id.node, Digest{8}}}, Bytes(1)).is_stored());
  std::ofstream(root / (key_prefix(id) + "1.bak")) << "x";
  EXPECT_EQ(reader->copies(id).value(), (std::vector<StoredCopy>{{{id, 0}}, {{id, 2}}, {{id, 10}}}));
  int listed = 0;
  ASSERT_TRUE(reader->list(ObjectKind::segment, 0, [&](const ObjectId& /*id*/) { return ++listed > 0; }));
  EXPECT_EQ(listed, 4);
}

TEST_F(DirectoryStore, AbsentAndShortObjectsAreNotUnreadable) {
  const auto absent = reader->read({{id}}, 0, 1);
  EXPECT_TRUE(!absent && !is_unreadable(absent));
  ASSERT_TRUE(writer->create({id}, Bytes(10)).is_stored());
  const auto beyond = reader->read({{id}}, 5, 6);
  EXPECT_TRUE(!beyond && !is_unreadable(beyond));
}

TEST_F(DirectoryStore, AWriteThatFailsLeavesNothing) {
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{mib, before.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &small);
  const WriteResult result = writer->create({id}, Bytes(2 * mib));
  ::setrlimit(RLIMIT_FSIZE, &before);
  std::signal(SIGXFSZ, handler);
  EXPECT_EQ(result.status, Status::failed);
  EXPECT_TRUE(fs::is_empty((root / key_of({id})).parent_path()));
}

}  // namespace
}  // namespace keelhold
