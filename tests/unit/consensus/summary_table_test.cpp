// When a lease that is about to end is passed on.

#include "consensus/summary_table.hpp"

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

// The leases of f seats are ending, so the last seat decides whether they are needed.
struct EndingLeases : testing::Test, Voter {
  EndingLeases() {
    for (const Seat seat : {0, 2}) hear(with_lease_of(1s, seat));
    hear(with_lease_of(1min));
  }

  Identity with_lease_of(Duration left, Seat seat = last) {
    return keys.identity(seat, Role::replica, incarnation,
                         runtime.now() + left - keys.cluster().genesis().max_lease);
  }

  void hear(const Identity& author) { table().on_summary(author.lease, sign(author, summary())); }
  SummaryTable& table() { return ordering->summaries(); }
  bool are_used() { return table().lasting(table().all(), lease_margin).size() == table().all().size(); }
};

TEST_F(EndingLeases, AreUsedOnceAnotherSeatHasSignedBadlyWhateverItSendsNext) {
  const Identity forger = with_lease_of(2min);
  table().on_summary(forger.lease, std::make_shared<const SignedSummary>(
                                       summary(), forger.endorse(keys.cluster(), Digest{})));
  EXPECT_FALSE(are_used());
  table().presentable(table().all());
  hear(with_lease_of(3min));
  EXPECT_TRUE(are_used());
}

TEST_F(EndingLeases, AreUsedWhileAnotherSeatsLeaseHasEndedAndNoLonger) {
  EXPECT_FALSE(are_used());
  const Identity ended = with_lease_of(0s);
  hear(ended);
  EXPECT_TRUE(are_used());
  table().presentable({sign(ended, summary())});
  EXPECT_TRUE(are_used());
  hear(with_lease_of(2min));
  EXPECT_FALSE(are_used());
}

}  // namespace
}  // namespace keelhold
