#include "door/unclaimed_answers.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// No time passes and no block follows, so only their size can make them go.
TEST(UnclaimedAnswers, TakeNoMoreThan64MegabytesAndTheOldestGoFirst) {
  constexpr std::size_t file_bytes = limits::operations_per_request * sizeof(OperationResult);
  constexpr u64 files = 100 * mib / file_bytes;
  const auto request = [](u64 file) { return sha256({encode(file)}); };
  UnclaimedAnswers unclaimed;
  for (u64 file = 0; file < files; ++file) {
    Result result{request(file)};
    result.operations.resize(limits::operations_per_request);
    unclaimed.keep({Height{1}, {std::move(result)}}, fakes::start_of_time);
    unclaimed.trim(Height{1}, fakes::start_of_time);
  }
  u64 kept = 0;
  while (kept < files && unclaimed.claim(request(files - 1 - kept))) ++kept;
  EXPECT_GT(kept * file_bytes, 60 * mib);
  EXPECT_LE(kept * file_bytes, 64 * mib);
  for (u64 file = 0; file < files - kept; ++file) ASSERT_FALSE(unclaimed.claim(request(file)));
}

}  // namespace
}  // namespace keelhold
