// Journals in which a ledger has carried out a stop command otherwise than its rule allows.

#include <gmock/gmock.h>

#include "audit/replay.hpp"
#include "ledger/ledger_replay.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {
namespace {

using testing::HasSubstr;

class RepeatedStops : public testing::Test {
 protected:
  // The audit's. The ledger's own replay must agree on whether there is one.
  std::string complaint(Position changed, const std::function<void(Entry&)>& change) const {
    Replay audit(test.shape().opening);
    LedgerReplay ledger(test.first_state());
    Expected<> audited;
    bool is_replayed = true;
    for (Position position = 0; position < test.journal().size(); ++position) {
      Entry entry = test.entry(position);
      if (position == changed) change(entry);
      if (audited) audited = audit.apply(encode_entry(entry)).map([](const Entry& /*entry*/) {});
      is_replayed = is_replayed && ledger.add(encode_entry(entry));
    }
    EXPECT_EQ(is_replayed, audited.has_value());
    return audited ? "none" : audited.error().message;
  }

  TestLedger test;
};

TEST_F(RepeatedStops, MustRenewTheOneInForce) {
  const Position of_member = test.stop(SuspendMember{1, 0, test.stop(SuspendMember{1, 0}).position}).position;
  const Position of_gateway = test.stop(StopGateway{2, 0, test.stop(StopGateway{2, 0}).position}).position;
  for (const Position renewal : {of_member, of_gateway}) {
    EXPECT_EQ(complaint(renewal, [](Entry& /*entry*/) {}), "none");
    EXPECT_THAT(complaint(renewal, [](Entry& entry) { entry.amount = 0; }), HasSubstr("does not renew"));
    EXPECT_THAT(complaint(renewal, [](Entry& entry) { ++entry.amount; }), HasSubstr("does not renew"));
  }
}

TEST_F(RepeatedStops, CoverExactlyTheGatewaysWithTheKey) {
  test.numbered(AdmitGateway{6, 1, TestLedger::public_key(4)});
  const Position along = test.stop(StopGateway{4, 0}).position - 1;
  const auto with = [&](const tail::Revocation& tail) {
    return complaint(along, [&](Entry& entry) { entry.tail = tail; });
  };
  EXPECT_EQ(with({6, TestLedger::public_key(4), 4}), "none");
  EXPECT_THAT(with({6, TestLedger::public_key(1), 4}), HasSubstr("another key"));
  EXPECT_THAT(with({6, TestLedger::public_key(4), 1}), HasSubstr("does not fit"));
  EXPECT_THAT(with({1, TestLedger::public_key(4), 4}), HasSubstr("spares"));
}

}  // namespace
}  // namespace keelhold::fakes
