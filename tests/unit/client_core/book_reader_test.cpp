#include "client/core/book_reader.hpp"

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(BookReaders, ReadBackAgainAfterAFileThatOvertookThemIsDropped) {
  PayerWorld world(0);
  world.fill(100);
  PayerProcess link(world, nullptr);
  KeyCache cache(link.runtime, 0, world.last_id(), world.scheduler.now());
  BookReader reader(link.runtime, link, cache, test_book);
  MemoryFiles files;
  const KeyFile::Shared file = KeyFile::write(files, "keys", {.span = {.last = world.last_id()}}, {}).value();

  reader.read_back(0);
  cache.prepend(file);
  ASSERT_EQ(cache.begin(), 0U);
  link.run_for(1s);
  cache.drop(file);
  ASSERT_EQ(cache.begin(), world.last_id());

  for (int round = 0; round < 10 && cache.begin() > 0; ++round) {
    reader.read_back(0);
    link.run_for(1s);
  }
  EXPECT_EQ(cache.begin(), 0U);
}

}  // namespace
}  // namespace keelhold::fakes
