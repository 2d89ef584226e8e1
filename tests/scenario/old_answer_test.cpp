// Doors show operators, auditors and wardens what honest replicas once signed, in place of what is true now.

#include "scenario/scenario.hpp"
#include "sim/audit.hpp"
#include "sim/operators.hpp"

namespace keelhold::sim {
namespace {

using namespace order_outcome;

class OldAnswers : public Scenario {
 protected:
  void SetUp() override {
    begin();
    operators.emplace(world());
  }

  // Whatever else a test expects, all that was reported must agree with the journal.
  void TearDown() override {
    const auto checked = read_journal(stage(), 60s).and_then([&](const std::vector<Entry>& journal) {
      return check_operator_record(operators->record(), journal);
    });
    EXPECT_TRUE(checked) << checked.error().message;
    operators.reset();
    Scenario::TearDown();
  }

  template <class Kind>
  std::optional<Kind> outcome_of(const NumberedMotion& order) {
    operators->submit(operators->sign(order), 30s);
    return outcome<Kind>();
  }

  // Whichever door the tool chooses answers with the result of an earlier execution. Then all turn honest.
  std::optional<Executed> outcome_after_a_replay(const NumberedMotion& order,
                                                 std::optional<HostileDoors>& doors) {
    operators->submit(operators->sign(order), 30s);
    EXPECT_TRUE(eventually([&] { return stage().counts().contains("old answers replayed"); }));
    doors.reset();
    return outcome<Executed>();
  }

  Expected<OperatorResult> suspend(Tool& tool) {
    return OperatorDesk(stage().cluster(), tool, TestCluster::operator_key(0), 60s)
        .stop(stage().keys.request(stop_command(SuspendMember{1, 0})));
  }

  std::optional<HostileDoors> replaying_doors() {
    return std::make_optional<HostileDoors>(stage(), std::set<Seat>{0, 1, 2, 3},
                                            HostileDoors::Tactics{.old_answer = 100});
  }

  template <class Kind>
  std::optional<Kind> outcome() {
    if (!eventually([&] { return operators->are_idle(); })) return std::nullopt;
    const auto* told = std::get_if<Kind>(&operators->record().orders.back().outcome);
    return told != nullptr ? std::optional(*told) : std::nullopt;
  }

  std::size_t entries_audited() {
    const std::size_t before = operators->record().audits.size();
    operators->audit(30s);
    EXPECT_TRUE(eventually([&] { return operators->are_idle(); }));
    return operators->record().audits.at(before).entries.size();
  }

  static NumberedMotion funding(u64 serial) {
    return {serial, FundAccount{0, 250, {static_cast<u8>(serial)}}};
  }
  static NumberedMotion admission(u64 serial, u64 key) {
    return {serial, AdmitGateway{1, 1, test_key("new", key).public_key()}};
  }
  static NumberedMotion revocation(u64 serial) { return {serial, RevokeGateway{1}}; }

  std::optional<Operators> operators;
};

TEST_F(OldAnswers, AStopOrderIsReportedAsDoneThoughItsCopyIsAnsweredFirst) {
  // Whichever door has the first copy's answer holds it back, until the next copy's has arrived.
  std::optional<Answer> held;
  bool is_overtaken = false;
  for (Seat seat = 0; seat < 4; ++seat) {
    ASSERT_TRUE(eventually([&] { return machines(seat).is_voting(); }));
    replica(seat).hooks.send_to_caller = [&, seat](CallerId caller, const FromDoor& message) {
      const auto* answer = std::get_if<Answer>(&message);
      const bool is_first = answer != nullptr && is_done(answer->result);
      if (is_first) held = *answer;
      is_overtaken = is_overtaken || (!is_first && held && answer != nullptr &&
                                      answer->result.request == held->result.request);
      stage().scheduler.after(is_first ? 1500ms : 0ms,
                              [this, seat, caller, message] { replica(seat).node().send(caller, message); });
    };
  }
  Expected<OperatorResult> told = failure("not yet");
  const Tool clerk(stage(), 0s, [&](Tool& tool) { told = suspend(tool); });
  EXPECT_TRUE(eventually([&] { return clerk.has_ended(); }));
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).hooks.send_to_caller = nullptr;
  EXPECT_TRUE(is_overtaken);
  EXPECT_EQ(told.value().disposition, Disposition::executed);
}

TEST_F(OldAnswers, AStopOrderThatIsUsedUpIsNotReportedAsInForce) {
  auto doors = replaying_doors();
  Expected<OperatorResult> told = failure("not yet");
  const auto submit_stop = [&](Tool& tool) { told = suspend(tool); };
  const Tool first(stage(), 0s, submit_stop);
  ASSERT_TRUE(eventually([&] { return first.has_ended(); }));
  const Position position = told.value().position;
  doors->execute(operators->sign({1, ResumeMember{1, position}}));
  ASSERT_TRUE(eventually([&] { return stage().journal_size() == position + 2; }));
  const Tool second(stage(), 0s, submit_stop);
  EXPECT_TRUE(eventually([&] { return stage().counts().contains("old answers replayed"); }));
  stage().run_for(1s);
  doors.reset();
  ASSERT_TRUE(eventually([&] { return second.has_ended(); }));
  EXPECT_EQ(told.value().disposition, Disposition::undone);
}

TEST_F(OldAnswers, AClosingThatCameTooEarlyCannotBeKeptForLater) {
  HostileDoors doors(stage(), {0, 1, 2, 3}, {});
  for (const WindowNumber window : {2, 1}) {
    operators->close_window(window, 30s);
    ASSERT_TRUE(eventually([&] { return operators->are_idle(); }));
  }
  const u64 size = stage().journal_size();
  EXPECT_GT(size, 0U);
  doors.execute_kept_closings();
  stage().run_for(5s);
  EXPECT_TRUE(stage().counts().contains("orders sent in by doors"));
  EXPECT_EQ(stage().journal_size(), size);
}

TEST_F(OldAnswers, AFundingThatADoorHadExecutedTooEarlyIsStillReportedAsDone) {
  auto doors = replaying_doors();
  doors->execute(operators->sign(funding(2)));
  stage().run_for(1s);
  ASSERT_TRUE(outcome_of<Executed>(funding(1)));
  const auto second = outcome_after_a_replay(funding(2), doors);
  ASSERT_TRUE(second);
  EXPECT_EQ(second->result.verdict, Verdict::ok);
}

TEST_F(OldAnswers, ARevocationIsReportedAsInForceOnlyWhileItIs) {
  ASSERT_TRUE(outcome_of<Executed>(revocation(1)));
  const Executed again = outcome_of<Executed>(revocation(1)).value();
  EXPECT_TRUE(again.earlier);
  EXPECT_FALSE(again.undone_by);

  ASSERT_TRUE(outcome_of<Executed>(admission(2, 1)));
  EXPECT_EQ(outcome_of<Executed>(revocation(1)).value().undone_by.value().first.id, 2U);
  ASSERT_TRUE(outcome_of<Executed>(revocation(3)));
  EXPECT_FALSE(outcome_of<Executed>(revocation(1)).value().undone_by);
}

TEST_F(OldAnswers, AnAdmissionIsUndoneByAnotherKeyButNotByAnInvalidOrder) {
  ASSERT_TRUE(outcome_of<Executed>(admission(1, 1)));
  const NumberedMotion for_another_institution{2, AdmitGateway{1, 0, test_key("new", 2).public_key()}};
  ASSERT_EQ(outcome_of<Executed>(for_another_institution).value().result.verdict, Verdict::invalid);
  EXPECT_FALSE(outcome_of<Executed>(admission(1, 1)).value().undone_by);
  ASSERT_TRUE(outcome_of<Executed>(admission(3, 2)));
  EXPECT_TRUE(outcome_of<Executed>(admission(1, 1)).value().undone_by);
}

TEST_F(OldAnswers, ADoorCannotPassOffTheFirstVerdictOfARevocationThatWasUndone) {
  auto doors = replaying_doors();
  ASSERT_TRUE(outcome_of<Executed>(revocation(1)));
  ASSERT_TRUE(outcome_of<Executed>(admission(2, 1)));
  EXPECT_TRUE(outcome_after_a_replay(revocation(1), doors).value().undone_by);
}

TEST_F(OldAnswers, OfTwoMotionsWithOneSerialOnlyOneIsReportedAsDone) {
  ASSERT_TRUE(outcome_of<Executed>({1, OpenAccounts{1, 3, {1}}}));
  EXPECT_TRUE(outcome_of<SerialTaken>({1, OpenAccounts{1, 3, {2}}}));
  EXPECT_EQ(outcome_of<Executed>({1, OpenAccounts{1, 3, {1}}}).value().result.first_account, 4U);
  EXPECT_EQ(outcome_of<NotDue>(funding(3)).value().next_serial, 2U);
}

// The tool chooses its own door, so each seat takes a turn at being the hostile one.
TEST_F(OldAnswers, AnAuditCoversEveryTransferThatWasSavedBeforeItBegan) {
  for (Seat seat = 0; seat < 4; ++seat) {
    const HostileDoors doors(stage(), {seat}, {.old_read = 100, .old_header = 100});
    for (int round = 0; round < 3; ++round) {
      stage().run_for(1s);
      pay();
      ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
      EXPECT_EQ(entries_audited(), member().operations());
    }
  }
  EXPECT_TRUE(stage().counts().contains("old answers replayed"));
}

class BorrowedAnswers : public Scenario {};

// An attestation is sent before its block is on disk. If a warden took it for a word on the disk, it would
// wipe the only honest copy of a handover, and one power cut would then stop the cluster for good.
TEST_F(BorrowedAnswers, NoDiskIsWipedBeforeItsHandoverIsOnOthers) {
  constexpr Seat slow = 0, laggard = 1, rebuilt = 2, faulty = 3;
  begin();
  const SeatMachines::Room old = machines(rebuilt).incumbent().value();

  // The faulty door uses only what it is sent: every other probe gets seat 0's ordinary attestation.
  Process& thief = take_over(faulty);
  const Lease slow_lease = replica(slow).lease();
  std::optional<SyncedHeader> overheard;
  std::map<CallerId, int> probes;
  thief.hooks.from_peer = [&](PeerId /*peer*/, PeerMessage& message) {
    const auto* said = as<Attestation>(message);
    if (said && stage().cluster().verify(slow_lease.terms.key, digest_of(said->header), said->signature))
      overheard = SyncedHeader{said->header, {slow_lease, said->signature}};
    return true;
  };
  thief.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    auto* standing = std::get_if<DoorStanding>(&message);
    if (standing && ++probes[caller] % 2 == 0) standing->synced = overheard;
    thief.node().send(caller, std::move(message));
  };

  // The network keeps the handover's block from seat 1, and one sync of seat 0 takes half a second.
  rebuild(rebuilt);
  ASSERT_TRUE(eventually([&] { return machines(rebuilt).warden()->status().rebuild_step == "draining"; }));
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
    return to == laggard && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  bool stalled = false;
  Process& slow_process = replica(slow);
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    const auto* said = as<Attestation>(message);
    if (said && from.lease() == slow_lease && said->header.epoch == Epoch{1} && !std::exchange(stalled, true))
      slow_process.runtime().stall_log(500ms);
  };
  ASSERT_TRUE(eventually([&] { return stalled; }));
  stage().on_send = nullptr;
  stage().run_for(450ms);
  ASSERT_EQ(overheard.value().header.epoch, Epoch{1});
  EXPECT_FALSE(old.disk().files.names().empty()) << "the predecessor's disk was wiped";

  // Seat 0 loses power for 100 ms. The attacker empties its own disk and leaves. No fault follows.
  const SeatMachines::Room stolen = machines(faulty).incumbent().value();
  stolen.disk().spoiled = true;
  stolen.host->crash(stolen.bay, "the attacker left");
  stolen.disk().files.wipe();
  restart({slow});
  heal();
  EXPECT_TRUE(settles());
}

TEST_F(BorrowedAnswers, OneDoorCannotHideAReplacedWardenFromWhoeverProposesTheNext) {
  begin();
  // Or doors would show seat 1's signature whenever its lease happens to be the longest.
  drop([](Seat from, Seat, const PeerMessage& message) { return from == 1 && is<Attestation>(message); });
  pay();
  std::optional<DoorStanding> old;
  std::optional<Seat> hostile;  // the first to be asked
  stage().network.tamper = [&](const FakeNode& door, const FakeNode& caller, FromDoor& message) {
    auto* standing = std::get_if<DoorStanding>(&message);
    if (standing == nullptr) return true;
    const auto is_replaced = [](const Endorsement& one) { return one.seat() == 1; };
    if (!old && standing->attested && std::ranges::none_of(standing->attested->endorsements, is_replaced))
      old = *standing;
    if (caller.site() == tool_site && !hostile) hostile = door.lease().terms.seat;
    if (caller.site() == tool_site && hostile == door.lease().terms.seat) {
      old->query = standing->query;
      *standing = *old;
    }
    return true;
  };
  ASSERT_TRUE(eventually([&] { return old.has_value(); }));
  heal();
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1; }));
  stage().run_for(3s);

  Expected<Roster> roster = failure("it has not ended");
  const Tool tool(stage(), 0s, [&](Tool& shell) {
    roster = OperatorDesk(stage().cluster(), shell, test_key("stranger"), 30s).roster();
  });
  ASSERT_TRUE(eventually([&] { return tool.has_ended(); }));
  stage().network.tamper = nullptr;
  EXPECT_EQ(term_of(roster.value().at(1)), 1U);
}

// A new warden's machine has no key that a replica with doors would let in.
TEST_F(BorrowedAnswers, OneHonestDoorTellsAToolWithNoKeyOfAReplacedWarden) {
  begin_with_doors();
  drop([](Seat from, Seat, const PeerMessage& message) { return from == 1 && is<Attestation>(message); });
  pay();
  const Seat honest = 1;  // its replica and its door are the new warden's
  std::optional<DoorStanding> old;
  Time honest_from = never;
  stage().network.tamper = [&](const FakeNode& door, const FakeNode& caller, FromDoor& message) {
    auto* standing = std::get_if<DoorStanding>(&message);
    const auto is_replaced = [](const Endorsement& one) { return one.seat() == 1; };
    if (!old && standing != nullptr && standing->attested &&
        std::ranges::none_of(standing->attested->endorsements, is_replaced))
      old = *standing;
    if (caller.site() != tool_site) return true;
    if (door.lease().terms.role == Role::replica) return false;
    // The hostile doors are the quickest.
    if (door.lease().terms.seat == honest) return stage().scheduler.now() > honest_from;
    if (auto* greeting = std::get_if<Greeting>(&message)) *greeting = {greeting->lease, greeting->state};
    if (standing != nullptr) {
      old->query = standing->query;
      *standing = *old;
      honest_from = std::min(honest_from, stage().scheduler.now());
    }
    return true;
  };
  ASSERT_TRUE(eventually([&] { return old.has_value(); }));
  heal();
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1; }));
  stage().run_for(5s);

  Expected<Roster> roster = failure("it has not ended");
  WardenList wardens;
  const Tool tool(stage(), 0s, [&](Tool& shell) {
    OperatorDesk desk(stage().cluster(), shell, test_key("stranger"), 30s);
    roster = desk.roster();
    wardens = desk.wardens();
  });
  ASSERT_TRUE(eventually([&] { return tool.has_ended(); }));
  stage().network.tamper = nullptr;
  EXPECT_EQ(term_of(roster.value().at(1)), 1U);
  EXPECT_EQ(warden_of(stage().cluster(), wardens, 1).term, 1U);
}

// Two replacements were signed at once. The operators' directory has one list, and the leases the other.
TEST_F(BorrowedAnswers, ReplacingAThirdSeatsWardenMergesTwoListsThatDiffer) {
  begin();
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1; }));
  stage().run_for(3s);

  const SignedWardenList rival = stage().keys.replace_warden(2);
  const Cluster directory = Cluster::from(stage().cluster().genesis(), rival).value();
  WardenList present;
  const Tool tool(stage(), 0s, [&](Tool& shell) {
    OperatorDesk desk(directory, shell, test_key("stranger"), 30s);
    if (desk.roster()) present = desk.wardens();
  });
  ASSERT_TRUE(eventually([&] { return tool.has_ended(); }));
  const WardenList merged = present.with_next(3, TestCluster::later_warden_key(3, 1).public_key());
  ASSERT_EQ(merged.appointments.size(), 3U);
  for (const Seat seat : {Seat{1}, Seat{2}, Seat{3}})
    EXPECT_TRUE(merged.covers(stage().keys.replace_warden(seat).list)) << "seat " << seat;
}

}  // namespace
}  // namespace keelhold::sim
