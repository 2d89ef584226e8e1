// Officers are dismissed, and the cluster is then lost.

#include "cluster/plain_words.hpp"
#include "consensus/cut.hpp"
#include "disaster/trail.hpp"
#include "fakes/delegations.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

using fakes::delegation;
using fakes::officer_key;
using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

class Dismissals : public Salvages {
 protected:
  Request appointment(u64 number) { return fakes::request_for(stage().cluster(), delegation(number)); }
  Request suspension_under(u64 number) {
    return fakes::request_under(stage().keys, delegation(number), stop_command(SuspendMember{1}));
  }

  void begin_under_first_delegation() {
    begin();
    ASSERT_EQ(settle_at_seat_0(appointment(1), TestCluster::operator_key(0)), "ok");
    stage().run_for(50ms);
  }

  void stop_ordering() {
    drop([](Seat, Seat, const PeerMessage& message) { return !is<SharedBatch>(message); });
  }

  void lose_cluster() {
    stage().run_for(50ms);
    cut_all_power();
  }

  Expected<Salvaged> restate(const Delegation& latest, std::initializer_list<Seat> seats = {0, 1, 2, 3},
                             const LockChoices& locks = {}) {
    return salvage(stage().cluster(),
                   {.disks = disks_of(seats),
                    .opening_keys = stage().keys.gateway_keys(),
                    .locks = locks,
                    .restated = latest},
                   [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  }

  static bool is_suspended(const Salvaged& salvaged) {
    return salvaged.ledger.state().find_member(1)->is_suspended();
  }
};

TEST_F(Dismissals, HoldAlthoughAnOfficerWhoStaysCarriesTheOrder) {
  begin_under_first_delegation();
  ASSERT_EQ(settle_at_seat_0(appointment(2), test_key("stranger")), "ok");
  EXPECT_EQ(settle_at_seat_0(suspension_under(1), officer_key(2)), "not_admitted");
  EXPECT_EQ(settle_at_seat_0(suspension_under(2), officer_key(2)), "ok");
}

TEST_F(Dismissals, ThatNoDiskShowsAreRestatedBeforeAnyStraggler) {
  begin_under_first_delegation();
  stop_ordering();
  submit(0, officer_key(1), suspension_under(1));
  submit(1, officer_key(1),
         fakes::request_under(stage().keys, delegation(1), numbered_command(1, RevokeGateway{1})));
  lose_cluster();
  EXPECT_TRUE(is_suspended(restate(delegation(1)).value()));
  const Salvaged salvaged = restate(delegation(2)).value();
  EXPECT_EQ(salvaged.ledger.state().delegation(), delegation(2));
  EXPECT_FALSE(is_suspended(salvaged));
  EXPECT_TRUE(salvaged.ledger.gateway(1));
  EXPECT_THAT(salvaged.left_out.stops, SizeIs(1));
  EXPECT_THAT(salvaged.left_out.orders, SizeIs(1));
  EXPECT_THAT(restate(delegation(1, officer_key(9))).error().message, HasSubstr("higher number"));
}

TEST_F(Dismissals, ThatNoDiskShowsProveTheDisksOld) {
  begin_under_first_delegation();
  lose_cluster();
  const auto findings_with = [&](const Delegation& latest) {
    const SalvageOrders orders{.disks = disks_and_witnesses_of({0, 1, 2, 3}),
                               .opening_keys = stage().keys.gateway_keys(),
                               .restated = latest};
    const auto discard = [](const SealedSegment& /*segment*/) { return Expected<>{}; };
    return salvage(stage().cluster(), orders, discard).value().descent;
  };
  const Descent current = findings_with(delegation(1));
  EXPECT_THAT(describe(current, stage().cluster()), Contains(HasSubstr("Complete")));
  EXPECT_FALSE(current.renumbering.is_empty()) << "old disks can pass for Complete";
  const Descent old = findings_with(delegation(2));
  EXPECT_THAT(describe(old, stage().cluster()), Not(Contains(HasSubstr("every saved transfer"))));
  EXPECT_THAT(describe(old, stage().cluster()), Contains(HasSubstr("delegation that the disks lacked")));
  EXPECT_FALSE(old.renumbering.is_empty());
}

TEST_F(Dismissals, ThatAreInNoBlockYetAreExecutedAndMadeUpOrdersAreNotListed) {
  begin_under_first_delegation();
  stop_ordering();
  submit(0, officer_key(2), appointment(2));
  submit(1, officer_key(1), suspension_under(7));
  lose_cluster();
  const Salvaged salvaged = salvage_from(disks_of({0, 1, 2, 3})).value();
  EXPECT_EQ(salvaged.ledger.state().delegation(), delegation(2));
  EXPECT_THAT(salvaged.left_out.stops, IsEmpty());
}

TEST_F(Dismissals, KeepAForgedLockWithAStopOrderOut) {
  begin_under_first_delegation();
  lose_cluster();
  const Chain chain =
      follow_trail(stage().cluster(), read_remains(stage().cluster(), disks_of({0, 1, 2, 3})).value(), {})
          .state->chain();
  const SharedBatch batch =
      make_batch(header_after(chain.terms.epoch, tip_in(chain.tips, {3})), {suspension_under(1)});
  Block block{.epoch = chain.terms.epoch, .height = chain.header.height + 1, .tips = chain.tips};
  raise_tips(block.tips, {batch->tip()});
  forge_log(3, {OrderingRecord{batch}, forged_lock(block, View{9}, chain.terms.roster)});
  EXPECT_TRUE(is_suspended(restate(delegation(1), {2, 3}).value()));
  EXPECT_THAT(restate(delegation(2), {2, 3}).error().message, HasSubstr("operators' order"));
  EXPECT_FALSE(is_suspended(restate(delegation(2), {2, 3}, {.leave_out = true}).value()));
}

class DismissalsAtVersion2 : public Dismissals {
 protected:
  void SetUp() override {
    begin(calm_plan(
        {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}, .opening_version = 2},
        16min));
    ASSERT_EQ(settle_at_seat_0(order(1, 1)), "ok");
  }
};

TEST_F(DismissalsAtVersion2, AreRestatedAlthoughTheRaiseIsLostToo) {
  lose_cluster();
  const Salvaged salvaged = restate(delegation(1)).value();
  EXPECT_EQ(salvaged.ledger.state().counters().version, 3);
  EXPECT_EQ(salvaged.ledger.state().delegation(), delegation(1));
}

// A replica of the release before could decode neither that batch nor a log that holds it.
TEST_F(DismissalsAtVersion2, InAFaultySeatsBatchReachNoLog) {
  const auto is_logged = [&](u64 attempt, const Request& request) {
    Process& faulty = take_over(3);
    const SharedBatch batch =
        make_batch({{}, {3}, {faulty.lease().terms.number, static_cast<u32>(attempt)}, 1}, {request});
    for (const PeerId peer : faulty.node().peers()) faulty.node().send_to(peer, batch);
    stage().run_for(200ms);
    return read_remains(stage().cluster(), disks_of({0, 1, 2})).value().batches.contains(batch->digest());
  };
  EXPECT_FALSE(is_logged(100, appointment(1)));
  EXPECT_TRUE(is_logged(101, order(2, 1)));
}

}  // namespace
}  // namespace keelhold::sim
