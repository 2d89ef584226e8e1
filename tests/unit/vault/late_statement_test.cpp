// Queries about a journal that has since grown past the end of its tree's open pages.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

using LateStatements = HistoryWorld;

TEST_F(LateStatements, AreAnsweredWhilePagesCloseAndAreDropped) {
  start_vaults();
  const u64 page_entries = shape.fan_out() * segment_entries;
  const u64 first = shape.fan_out() * page_entries + 5;
  while (entries.size() < 8 * first) {
    grow_to(entries.size() + page_entries);
    scheduler.run_for(2s);
    for (u64 size = first; size < std::min<u64>(entries.size(), 2 * first); size += 3 * segment_entries) {
      expect_statement(0, 1, size);
      ASSERT_FALSE(HasFailure()) << "at size " << size << " of " << entries.size();
    }
  }
}

}  // namespace
}  // namespace keelhold::history_test
