// Reminders are checked on the leader's thread that votes, and a faulty seat can send any number.

#include "scenario/scenario.hpp"
#include "sim/cheap_signature.hpp"

namespace keelhold::sim {
namespace {

class UselessReminders : public Scenario {
 protected:
  static constexpr u64 reminders = 1000;

  // Each has three summaries that the leader has never seen, which list this of the sender's lane.
  u64 checks_for_reminders_of(const std::vector<LaneAck>& lanes, bool is_well_signed) {
    begin();
    FakeNode& node = take_over(3).node();
    const u64 before = signatures_checked();
    for (u64 serial = 0; serial < reminders; ++serial) {
      const Summary summary{Epoch{}, serial, stage().now(), lanes};
      Reminder reminder;
      for (const Seat seat : {1, 2, 3}) {
        Endorsement endorsement = replica(seat).identity().endorse(stage().cluster(), digest_of(summary));
        if (!is_well_signed) endorsement.signature = {};
        reminder.summaries.push_back(std::make_shared<const SignedSummary>(summary, endorsement));
      }
      node.send(node.peers(), OrderingMessage(reminder));
      stage().run_for(500us);
    }
    return signatures_checked() - before;
  }
};

// Genuine old summaries would do as well, and a faulty seat has thousands.
TEST_F(UselessReminders, ThoseThatCertifyNothingNewAreNotChecked) {
  EXPECT_LT(checks_for_reminders_of({}, true), reminders / 10);
  EXPECT_TRUE(settles());
}

TEST_F(UselessReminders, FewForgedOnesAreChecked) {
  EXPECT_LT(checks_for_reminders_of({{{3}, {1000, 1}, 1, {Digest{1}}}}, false), reminders / 10);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
