#include "history/number_set.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fakes/random.hpp"

namespace keelhold {
namespace {

TEST(NumberSet, AgreesWithAPlainSet) {
  fakes::Random random(1);
  NumberSet runs;
  std::set<SegmentNumber> plain;
  for (int round = 0; round < 20'000; ++round) {
    const SegmentNumber number = random.below(24);
    if (random.percent(3)) {
      for (const SegmentRange& range : runs.take_below(number)) {
        for (SegmentNumber each = range.first; each < range.end; ++each) ASSERT_EQ(plain.erase(each), 1U);
      }
      ASSERT_TRUE(plain.empty() || *plain.begin() >= number);
    } else if (random.percent(70)) {
      runs.insert(number);
      plain.insert(number);
    } else {
      runs.erase(number);
      plain.erase(number);
    }
    const SegmentNumber from = random.below(25);
    SegmentNumber absent = from;
    while (plain.contains(absent)) ++absent;
    const auto present = plain.lower_bound(from);
    ASSERT_EQ(runs.next_absent(from), absent);
    ASSERT_EQ(runs.next_present(from), present == plain.end() ? std::nullopt : std::optional(*present));
    ASSERT_EQ(runs.size(), plain.size());
    ASSERT_EQ(runs.bounds(),
              (plain.empty() ? SegmentRange{} : SegmentRange{*plain.begin(), *plain.rbegin() + 1}));
  }
}

}  // namespace
}  // namespace keelhold
