#include "recovery/checkpoint_file.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

// A replica that took a damaged index for its checkpoint's would vouch for a checkpoint that never was.
TEST(CheckpointFiles, NoFlippedBitChangesTheNameOrThePages) {
  fakes::MemoryFiles files;
  const Snapshot pages{std::make_shared<const Bytes>(20, 7)};
  const CheckpointName name = CheckpointFile::write(files, Height{3}, pages).value().name();
  const std::string file_name = files.names().front();
  for (u64 bit = 0; bit < 8 * files.peek(file_name)->size(); ++bit) {
    files.flip_bit(file_name, bit);
    if (const auto file = CheckpointFile::open(files, Height{3})) {
      EXPECT_EQ(file->name(), name) << bit;
      const auto read = file->read_pages();
      EXPECT_TRUE(!read && !is_unreadable(read)) << bit;
    }
    files.flip_bit(file_name, bit);
  }
}

}  // namespace
}  // namespace keelhold
