// A replica's disk is compared with the attested journal before anything on it is destroyed. The simulator
// lets no run fork, so these give a disk the mark that the lost side of a fork would have.

#include "disaster/salvage.hpp"
#include "fakes/known_bug.hpp"
#include "scenario/stores.hpp"
#include "storage/fork_notice.hpp"
#include "storage/mark_file.hpp"
#include "warden/state.hpp"

namespace keelhold::sim {
namespace {

class JournalMarks : public StoreScenario {
 protected:
  // It comes back when its entries are left only in the stores, to a warden that remembers no header.
  SeatMachines::Room lose_host_for_long(bool has_other_journal) {
    begin(calm_plan({.opening = opening, .segment_bits = 4}));
    EXPECT_TRUE(settles());
    stage().run_for(1s);
    const SeatMachines::Room room = machines(2).incumbent().value();
    room.host->keep_down(true);
    DiskMark mark = read_mark(room.disk().files).value().value();
    EXPECT_EQ(mark.size, report(1).journal_size);
    mark.root[0] ^= has_other_journal ? 1 : 0;
    EXPECT_TRUE(write_mark(room.disk().files, mark));
    room.disk().forged = has_other_journal;
    member().pay(std::vector(400, Payment{.debit = 0, .credit = 1, .amount = 1}));
    stage().run_for(15s);
    EXPECT_GT(report(1).archive.safe_below, 20U);
    restart({2});
    room.host->keep_down(false);
    room.host->boot();
    EXPECT_TRUE(eventually([&] { return room.disk().files.names().empty(); }, 10s));
    stage().run_for(1s);
    return room;
  }
};

TEST_F(JournalMarks, ADiskThatTheJournalContinuesIsWiped) {
  EXPECT_FALSE(lose_host_for_long(false).host->aside());
  EXPECT_FALSE(has_alarm(2, "fork_detected"));
}

TEST_F(JournalMarks, AnyOtherIsSetAsideThoughItNeverRunsAgain) {
  EXPECT_TRUE(lose_host_for_long(true).host->aside());
  EXPECT_TRUE(has_alarm(2, "fork_detected"));
}

// Otherwise a fork that undid only the later entries would pass for a continuation.
TEST_F(JournalMarks, AMarkCoversAllThatItsReplicaHasExecuted) {
  begin(calm_plan({.opening = opening}));
  ASSERT_TRUE(settles());
  const SeatMachines::Room room = machines(2).incumbent().value();
  for (int payment = 0; payment < 2; ++payment) {
    const u64 before = report(2).journal_size;
    member().pay(std::vector{Payment{.debit = 0, .credit = 1, .amount = 1}});
    ASSERT_TRUE(eventually([&] { return report(2).journal_size > before; }));
    stage().run_for(10ms);
  }
  const u64 executed = report(2).journal_size;
  room.host->keep_down(true);
  const DiskMark mark = read_mark(room.disk().files).value().value();
  room.host->keep_down(false);
  room.host->boot();
  const KnownBug known("W460");
  EXPECT_EQ(mark.size, executed);
}

// Nor can any mark of executed blocks do: the disk's lock may be the only record of a confirmed transfer.
TEST_F(JournalMarks, AMarkCoversAConfirmedTransferThatItsReplicaHasOnlyLocked) {
  begin(calm_plan({.opening = opening}));
  ASSERT_TRUE(settles());
  const SeatMachines::Room room = machines(2).incumbent().value();
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to == 2 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  const u64 before = report(0).journal_size;
  member().pay(std::vector{Payment{.debit = 0, .credit = 1, .amount = 1}});
  ASSERT_TRUE(eventually([&] { return report(0).journal_size > before; }));
  stage().run_for(200ms);
  room.host->keep_down(true);
  const DiskMark mark = read_mark(room.disk().files).value().value();
  const auto salvaged =
      salvage(stage().cluster(), {{{2, &room.disk().files}}, stage().keys.gateway_keys(), 2},
              [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  ASSERT_TRUE(salvaged) << salvaged.error().message;
  ASSERT_EQ(salvaged->descent.found_root(), stage().watch.header_at(report(0).executed)->journal_root);
  heal();
  room.host->keep_down(false);
  room.host->boot();
  const KnownBug known("W460");
  EXPECT_GT(mark.size, before);
}

// Its state, and its agents' records of that, are from when the bay had an earlier disk.
TEST_F(JournalMarks, AWardenWithAnOldStateResumesTheLaterReplicaInABayThatItKnows) {
  begin();
  ASSERT_TRUE(settles());
  SeatMachines& seat = machines(1);
  const Bytes old_state = *seat.warden_disk().peek("state");
  const Host* first_host = seat.incumbent().value().host;
  do {
    const Incarnation before = seated(1);
    rebuild(1);
    ASSERT_TRUE(eventually([&] { return seated(1) > before && seat.is_voting(); }));
    stage().run_for(3s);
  } while (seat.incumbent().value().host != first_host);
  ASSERT_TRUE(settles());
  for (const Seat one : {1, 3}) machines(one).cut_power();
  for (const auto& host : seat.hosts()) host->lose_record();
  seat.warden_disk().put("state", old_state);
  seat.boot();
  EXPECT_TRUE(settles()) << "the cluster needs this seat's votes";
}

}  // namespace
}  // namespace keelhold::sim
