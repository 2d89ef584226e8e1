// A warden is replaced. Throughout, the simulator fails any incarnation that votes twice, and any seated one
// whose disk was wiped.

#include "client/core/trust.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class NewWardens : public Scenario {
 protected:
  void replace(Seat seat) {
    wardens = stage().keys.replace_warden(seat, wardens.list);
    const Term term = warden_of(stage().cluster(), wardens.list, seat).term;
    machines(seat).replace_warden(TestCluster::later_warden_key(seat, term), wardens);
  }

  std::size_t disks_before(Seat seat, Term term, Role role) {
    return std::ranges::count_if(machines(seat).rooms(), [&](const SeatMachines::Room& room) {
      const LeaseTerms& terms = room.disk().last_lease->terms;
      return terms.role == role && term_of(terms.incarnation) < term;
    });
  }

  bool takes_over(Seat seat, Term term = 1) {
    return eventually([&] {
      return term_of(seated(seat)) == term && machines(seat).is_voting() &&
             disks_before(seat, term, Role::replica) == 0 &&
             machines(seat).warden()->status().history_complete;
    });
  }

  void seal_segments() {
    member().pay(std::vector(40, Payment{.debit = 0, .credit = 1, .amount = 1}));
    stage().run_for(2s);
  }

  SignedWardenList wardens;
};

class NewWardensMidRebuild : public NewWardens, public testing::WithParamInterface<int> {};

// The drain takes 3 s, so these fall on every step: start, fetch, drain, handover, kill and wipe.
INSTANTIATE_TEST_SUITE_P(AfterMilliseconds, NewWardensMidRebuild,
                         testing::Values(5, 60, 200, 1500, 3050, 3100, 3150, 3200, 3250, 3300, 3400, 3600));

TEST_P(NewWardensMidRebuild, TakeTheLeadersSeatOverAndItCountsAgain) {
  begin();
  seal_segments();
  rebuild(0);
  stage().run_for(std::chrono::milliseconds(GetParam()));
  pay();
  replace(0);
  ASSERT_TRUE(takes_over(0));
  silence(3);
  EXPECT_TRUE(settles());
}

class NewWardensWithFullPools : public NewWardens {
 protected:
  void replace_in_full_pool() {
    begin();
    seal_segments();
    machines(1).stop_warden();
    for (const auto& host : machines(1).hosts()) {
      host->stop();
      if (host->role() == Role::replica)
        KEELHOLD_ASSERT(write_atomically(host->disk(0).files, "junk", Bytes{1}).has_value());
      host->boot();
    }
    replace(1);
  }

  std::size_t disks_kept() {
    return std::ranges::count_if(
        machines(1).hosts(), [](const auto& host) { return host->disk(0).files.peek("junk") != nullptr; });
  }
};

TEST_F(NewWardensWithFullPools, WipeOneDiskToMakeRoomAndTheRestOnceTheSeatIsWhole) {
  replace_in_full_pool();
  ASSERT_TRUE(eventually([&] { return disks_kept() < 3; }));
  EXPECT_EQ(disks_kept(), 2);
  ASSERT_TRUE(takes_over(1));
  EXPECT_TRUE(eventually([&] { return disks_kept() == 0; }));
  silence(3);
  EXPECT_TRUE(settles());
}

TEST_F(NewWardensWithFullPools, KeepEveryDiskUntilAQuorumSaysThatItHasTheHandover) {
  replace_in_full_pool();
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1; }));
  const u64 cut =
      stage().add_cut([](Site from, Site to) { return seat_of(from) == 3 && to == warden_site(1); });
  stage().run_for(20s);
  EXPECT_EQ(disks_kept(), 3);
  stage().remove_cut(cut);
  EXPECT_TRUE(takes_over(1));
}

TEST_F(NewWardensWithFullPools, KeepEveryDiskUntilTheVaultHasTheJournal) {
  replace_in_full_pool();
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to == 1 && std::holds_alternative<HistoryMessage>(message);
  });
  seal_segments();
  stage().run_for(30s);
  ASSERT_EQ(term_of(seated(1)), 1);
  EXPECT_EQ(disks_kept(), 3);
  heal();
  EXPECT_TRUE(takes_over(1));
}

// The thief has left junk in every bay that a vault could run in.
class NewWardensWithFullVaults : public NewWardens {
 protected:
  void replace_after_filling_bays() {
    machines(1).stop_warden();
    for (const auto& host : machines(1).hosts()) {
      if (host->role() != Role::vault) continue;
      host->stop();
      for (Bay bay = 0; bay < host->bays(); ++bay) host->disk(bay).files.put("junk", Bytes{1});
      host->boot();
    }
    replace(1);
  }
};

TEST_F(NewWardensWithFullVaults, ClearTheBaysAndHaveTheStoreFilled) {
  begin();
  seal_segments();
  machines(1).store().wipe();
  replace_after_filling_bays();
  EXPECT_TRUE(takes_over(1));
}

TEST_F(NewWardensWithFullVaults, AreNotHeldUpByASegmentThatWasNeverSealed) {
  begin();
  seal_segments();
  machines(1).store().wipe();
  machines(1).store().put(file_name_of({{ObjectKind::segment, {0, 1'000'000}, Digest{1}}}), Bytes{1});
  replace_after_filling_bays();
  EXPECT_TRUE(takes_over(1));
}

TEST_F(NewWardensWithFullVaults, KeepAStoreThatTheyCannotRead) {
  begin();
  seal_segments();
  MemoryFiles& store = machines(1).store();
  const std::vector<std::string> before = store.names();
  ASSERT_FALSE(before.empty());
  store.set_unreadable([] { return true; });
  replace_after_filling_bays();
  stage().run_for(30s);
  EXPECT_FALSE(machines(1).warden()->status().history_complete);
  store.set_unreadable({});
  EXPECT_TRUE(takes_over(1));
  std::vector<std::string> after = store.names();
  std::erase_if(after, [&](const std::string& name) {
    return object_in_file(name).value().id.kind >= ObjectKind::checkpoint &&
           std::ranges::count(before, name) == 0;
  });
  EXPECT_EQ(after, before);
}

TEST_F(NewWardens, AThiefCannotDodgeItByHandingOverAgainAndAgain) {
  begin();
  const auto thief_hands_over = [&](Incarnation from, Incarnation to) {
    const HandoverRequest request = stage().keys.request(HandoverOrder{1, from, to});
    for (const Seat door : {0, 2, 3}) submit(door, TestCluster::warden_key(1), request);
    stage().run_for(10ms);
  };
  machines(1).stop_warden();
  for (int round = 0; round < 300; ++round)
    thief_hands_over(seated(1), round % 2 == 0 ? seated(1) + 1 : start_of_term(7));
  ASSERT_GE(seated(1), Incarnation{3});
  ASSERT_EQ(term_of(seated(1)), 0);

  replace(1);
  for (int round = 0; round < 100; ++round) thief_hands_over(seated(1), seated(1) + 1);
  ASSERT_EQ(seated(1), start_of_term(1) + 1);
  ASSERT_TRUE(takes_over(1));
  EXPECT_TRUE(settles());
}

TEST_F(NewWardens, AThiefWhoKeepsTheHostsAndHasTheLongestLeaseNeitherAttestsNorVotes) {
  begin();
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) == Incarnation{2}; }));
  stage().add_cut([](Site from, Site to) { return seat_of(from) == 1 && seat_of(to) == 1; });
  replace(1);
  EXPECT_TRUE(eventually([&] { return machines(1).warden()->status().epoch == Epoch{1}; }, 1s));
  EXPECT_TRUE(settles());

  ASSERT_TRUE(machines(1).is_voting());
  const Height before = report(0).executed;
  stage().add_cut([](Site from, Site to) { return seat_of(from) == 3 || seat_of(to) == 3; });
  pay();
  stage().run_for(5s);
  EXPECT_EQ(report(0).executed, before);
}

class ForgedWardenLists : public NewWardens {
 protected:
  // Each from a stranger who has just called. In turn: the true signatures of another list, one operator too
  // few, one operator twice, and none at all.
  void show_forgeries_for(Duration span, Seat ousted) {
    const SignedWardenList signed_for_another = stage().keys.replace_warden(3, {});
    std::vector forgeries(4, stage().keys.replace_warden(ousted, {}));
    forgeries[0].signatures = signed_for_another.signatures;
    forgeries[1].signatures.pop_back();
    forgeries[2].signatures.back() = forgeries[2].signatures.front();
    forgeries[3].signatures.clear();
    for (const Time end = stage().now() + span; stage().now() < end; stage().run_for(1ms)) {
      ++stranger_;
      for (const Seat seat : {0, 2, 3}) {
        replica(seat).replica()->on_caller_up(stranger_, {});
        replica(seat).replica()->on_caller_message(stranger_,
                                                   ShowWardens{forgeries[stranger_ % forgeries.size()]});
        replica(seat).runtime().wake();
      }
    }
  }

  // Whether seat 1's replica helps to make a quorum.
  bool goes_on_without_seat_3() {
    const Height before = report(0).executed;
    const u64 cut =
        stage().add_cut([](Site from, Site to) { return seat_of(from) == 3 || seat_of(to) == 3; });
    pay();
    stage().run_for(5s);
    stage().remove_cut(cut);
    return report(0).executed > before;
  }

 private:
  CallerId stranger_ = CallerId{1} << 56;
};

TEST_F(ForgedWardenLists, OustNobody) {
  begin();
  show_forgeries_for(200ms, 1);
  EXPECT_TRUE(settles());
  stage().run_for(1s);
  EXPECT_TRUE(goes_on_without_seat_3());
}

TEST_F(ForgedWardenLists, CannotKeepTheTrueOneFromTheDoors) {
  begin();
  // The thief keeps the hosts, so no lease will ever bring the news.
  stage().add_cut([](Site from, Site to) { return seat_of(from) == 1 && seat_of(to) == 1; });
  show_forgeries_for(20ms, 2);
  replace(1);
  show_forgeries_for(3s, 2);
  machines(1).stop_warden();
  EXPECT_FALSE(goes_on_without_seat_3());
}

TEST_F(NewWardens, KeepEveryDiskUntilTheirOwnReplicaIsSeated) {
  begin();
  seal_segments();
  silence(3);
  replace(1);
  stage().run_for(20s);
  EXPECT_EQ(seated(1), Incarnation{1});
  EXPECT_EQ(disks_before(1, 1, Role::replica), 1);
  for (const SeatMachines::Room& room : machines(1).rooms()) {
    EXPECT_TRUE(room.process() == nullptr || term_of(room.process()->lease().terms.incarnation) == 1);
  }
}

TEST_F(NewWardens, TakeAStoreOverWithoutCopyingIt) {
  begin();
  seal_segments();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Chunks>(message); });
  member().pay(std::vector(1, Payment{.debit = 0, .credit = 1, .amount = 1}));
  const u64 held = machines(1).warden()->status().history_bytes;
  ASSERT_GT(held, 0);
  replace(1);
  EXPECT_TRUE(eventually([&] { return machines(1).warden()->status().history_bytes == held; }));
  heal();
  EXPECT_TRUE(takes_over(1));
}

TEST_F(NewWardens, AHostThatWasCutOffKeepsItsOldReplicaWhichCountsForNothing) {
  begin();
  const SeatMachines::Room old = machines(1).incumbent().value();
  const u64 cut = stage().add_cut([site = old.host->site()](Site from, Site to) {
    return std::minmax(from, to) == std::minmax(site, warden_site(1));
  });
  replace(1);
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1 && machines(1).is_voting(); }));
  ASSERT_NE(old.process(), nullptr);
  EXPECT_TRUE(settles());
  stage().remove_cut(cut);
  EXPECT_TRUE(takes_over(1));
}

TEST_F(NewWardens, WithinALeaseNoReplicasKeyHelpsAnOldWardensToFoolAStranger) {
  begin(4, 20s);
  for (const Seat seat : {1, 2, 1}) {
    replace(seat);
    ASSERT_TRUE(takes_over(seat, warden_of(stage().cluster(), wardens.list, seat).term));
  }
  stage().run_for(lease());
  const BlockHeader forged{.height = {1'000'000}};
  for (const Seat replaced : {1, 2}) {
    const Identity thief = stage().keys.identity(replaced, Role::replica, {1}, stage().now());
    for (Seat broken_into = 0; broken_into < 4; ++broken_into) {
      const AttestedHeader attested{
          forged,
          {thief.endorse(stage().cluster(), digest_of(forged)),
           replica(broken_into).identity().endorse(stage().cluster(), digest_of(forged))}};
      EXPECT_FALSE(Trust(stage().cluster()).verify(attested, stage().now()))
          << replaced << " and " << broken_into;
    }
  }
  EXPECT_TRUE(settles());
}

TEST_F(NewWardens, OneThatIsGivenATermForTheSecondTimeGoesOnFromTheFirstOnesState) {
  begin();
  replace(1);
  ASSERT_TRUE(takes_over(1));
  const Incarnation before = seated(1);
  machines(1).on_lease = [before](const Lease& lease) {
    EXPECT_TRUE(lease.terms.role != Role::replica || lease.terms.incarnation > before) << "it is used again";
  };
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), wardens);
  rebuild(1);
  EXPECT_TRUE(eventually([&] { return seated(1) > before && machines(1).is_voting(); }));
  EXPECT_TRUE(settles());
}

TEST_F(NewWardens, OneThatIsGivenATermForTheSecondTimeSignsNothingIfItsAgentsHaveForgottenTheFirst) {
  begin();
  replace(1);
  ASSERT_TRUE(takes_over(1));
  machines(1).stop_warden();
  stage().run_for(1s);
  for (const auto& host : machines(1).hosts()) host->lose_record();
  stage().run_for(1s);
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), wardens);
  EXPECT_TRUE(eventually([&] { return machines(1).warden_runtime()->halted().has_value(); }));
  EXPECT_EQ(machines(1).rooms().size(), 2);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
