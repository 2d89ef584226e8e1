#include "storage/checkpoint_file.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/ledger.hpp"
#include "protocol/limits.hpp"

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

// Otherwise orders that the ledger accepts would stop every replica at its next checkpoint.
TEST(CheckpointFiles, HaveRoomForTheLargestLedger) {
  constexpr u64 scale = 5000;
  const fakes::TestCluster keys(
      {.opening = {
           .accounts = limits::accounts / scale, .gateways = limits::gateways / scale, .institutions = 1}});
  const Snapshot pages = Ledger::open(keys.cluster(), keys.gateway_keys()).snapshot();
  // Every piece but the last has at least piece_bytes. The rest is left for the roots of segments.
  EXPECT_LT(encoded_size(pages) * scale, most_pieces * piece_bytes * 3 / 4);
  EXPECT_LT(encoded_size(Manifest{{}, std::vector<Digest>(most_pieces)}), limits::peer_message_bytes - kib);
}

}  // namespace
}  // namespace keelhold
