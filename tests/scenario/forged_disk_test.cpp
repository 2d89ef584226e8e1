// The attacker leaves a forged checkpoint on its disk and crashes. The warden resumes a clean image there,
// which signs the forged header. That signature must be dead by the time that the attacker may take a second
// seat.

#include "client/core/receipt.hpp"
#include "scenario/moving_attacker.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold::sim {
namespace {

const JournalEntry never_paid{.gateway = 1, .id = 7, .debit = 1, .credit = 2, .amount = 1'000'000'000};

class MovingForgers : public MovingAttacker {
 protected:
  // Seat 0's door takes a payment and never passes it on. Returns the answer that the attacker wants
  // believed.
  Result swallow_payment() {
    std::optional<Digest> request;
    replica(0).hooks.from_caller = [&](const ToDoor& message) {
      if (calls_in(message).empty()) return true;
      request = request_digest(std::get<Submit>(message).request);
      return false;
    };
    pay_all_of_account_zero(0, 1);
    EXPECT_TRUE(until([&] { return request.has_value(); }, 2s));
    replica(0).hooks = {};
    return {
        request.value_or(Digest{}),
        GatewayResult{.position = 1, .calls = {{Disposition::executed, 1, 0, 1}}, .reads = {BookReading{1}}}};
  }

  BlockHeader forge_checkpoint(Files& files, const Result& result) {
    Ledger ledger = Ledger::open(stage().cluster(), stage().keys.gateway_keys());
    Snapshot pages = StateMachine::first_snapshot(stage().cluster(), ledger);
    Chain chain = decode<Chain>(*pages.front()).value();
    chain.header.height = Height{1'000'000};
    chain.header.time = stage().now();
    chain.header.result_count = 1;
    chain.header.results_root = digest_of(result);
    chain.header.journal_size = 1;
    chain.header.journal_root = digest_of(never_paid);
    pages.front() = std::make_shared<const Bytes>(encode(chain));
    EXPECT_TRUE(CheckpointFile::write(files, chain.header.height, pages));
    return chain.header;
  }

  // Returns what the resumed process attests. The simulator's checks would hold that process to be honest,
  // and end the run at its first word, so they do not see it.
  std::shared_ptr<std::optional<Endorsement>> overhear(const SeatMachines::Room& room,
                                                       const BlockHeader& forged) {
    auto overheard = std::make_shared<std::optional<Endorsement>>();
    stage().network.on_peer_send = [watch = stage().network.on_peer_send, overheard, forged,
                                    disk = room.disk().last_lease->terms](const FakeNode& from,
                                                                          const PeerMessage& message) {
      const LeaseTerms& terms = from.lease().terms;
      if (terms.seat != disk.seat || terms.role != disk.role || terms.incarnation != disk.incarnation)
        return watch(from, message);
      if (const auto* said = as<Attestation>(message); said != nullptr && said->header == forged)
        *overheard = Endorsement{from.lease(), said->signature};
    };
    return overheard;
  }

  std::optional<Endorsement> crash_and_overhear(const SeatMachines::Room& room, const BlockHeader& forged) {
    const auto overheard = overhear(room, forged);
    // A successor needs a little over 2 s, as it does with two million accounts, so the warden resumes too.
    delivers = [ready = stage().now() + 2200ms, this](const Lease& /*from*/, const Lease& /*to*/,
                                                      const PeerMessage& message) {
      return stage().now() > ready || !is<Piece>(message);
    };
    room.host->crash(room.bay, "it crashed");
    EXPECT_TRUE(until([&] { return seated(0) == Incarnation{3}; }, 20s));
    return *overheard;
  }
};

TEST_P(MovingForgers, AResumedReplicaSignsNothingThatOutlastsTheWindow) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  const SeatMachines::Room room = machines(0).incumbent().value();
  break_into(0);
  ASSERT_TRUE(until([&] { return seated(3) == Incarnation{2} && machines(3).is_voting(); }, period()));
  u64 cut = confine(0, 0);
  ASSERT_NO_FATAL_FAILURE(run_until_turn_is_near(5s));
  const Result result = swallow_payment();
  stage().remove_cut(cut);
  cut = confine(0, [](Site /*site*/) { return false; });

  const BlockHeader header = forge_checkpoint(room.disk().files, result);
  const std::optional<Endorsement> by_clean_process = crash_and_overhear(room, header);
  ASSERT_TRUE(by_clean_process) << "the script no longer gets the forgery signed, so it tests nothing";
  ASSERT_NO_FATAL_FAILURE(wait_out_window());

  const Cluster& cluster = stage().cluster();
  const Identity second = break_into(3);
  const AttestedHeader forged{header, {*by_clean_process, second.endorse(cluster, digest_of(header))}};
  EXPECT_FALSE(verify_receipt(cluster, to_text({cluster.id(), {0, never_paid}, forged}), stage().now()))
      << "a receipt for money that was never paid verifies";

  Process& door = replica(3);
  door.hooks.from_caller = [](const ToDoor& message) { return !std::holds_alternative<Submit>(message); };
  door.hooks.send_to_caller = [&door, &result, &forged](CallerId caller, FromDoor message) {
    door.node().send(caller, std::move(message));
    door.node().send(caller, Answer{result, 0, {}, {}, std::make_shared<const AttestedHeader>(forged)});
  };
  stage().remove_cut(cut);
  cut = confine(0, 3);
  EXPECT_FALSE(until([&] { return has_verdict(0); }, 5s))
      << "the gateway accepts an answer that is in no ledger";
  if (Process* alive = process_of(second)) alive->hooks = {};
  stage().remove_cut(cut);
  EXPECT_TRUE(settles());
}

// The warden decides to wipe the forged disk, but its own disk hangs, and then it loses power. It comes back
// without that decision, and resumes a replica on the forged disk.
TEST_P(MovingForgers, AWipeThatTheWardenHasNotSavedDoesNotCloseTheWindow) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  const SeatMachines::Room room = machines(0).incumbent().value();
  break_into(0);
  const Time broken_into = stage().now();
  const auto has_window_passed = [&] {
    return machines(0).warden()->window_of_vulnerability().has_passed(stage().now() - broken_into);
  };

  bool has_decided = false;
  FakeRuntime& warden = *machines(0).warden_runtime();
  warden.options().log = [&](Severity /*severity*/, std::string_view line) {
    if (line != "wiping incarnation 2") return;
    has_decided = true;
    warden.stall_log(2 * lease());
  };
  ASSERT_TRUE(until([&] { return has_decided; }, lease()));
  const BlockHeader header = forge_checkpoint(room.disk().files, {});
  if (room.process() != nullptr) room.host->crash(room.bay, "it crashed");
  pass(broken_into + lease() + 20s - stage().now());
  const bool may_move = has_window_passed();

  // The network keeps the other seats' doors from the warden, so it cannot decide the same again.
  const auto by_clean_process = overhear(room, header);
  const u64 cut = stage().add_cut([](Site from, Site to) {
    return from == warden_site(0) && to != warden_site(seat_of(to)) && seat_of(to) != 0;
  });
  machines(0).stop_warden();
  machines(0).warden_disk().cut_power(stage().random());
  machines(0).boot_warden();
  ASSERT_TRUE(until([&] { return by_clean_process->has_value(); }, 20s))
      << "the script no longer gets the forgery signed, so it tests nothing";
  stage().remove_cut(cut);
  ASSERT_TRUE(may_move || until(has_window_passed, 2 * lease()));

  const Cluster& cluster = stage().cluster();
  const Identity second = break_into(3);
  const AttestedHeader forged{header, {**by_clean_process, second.endorse(cluster, digest_of(header))}};
  EXPECT_FALSE(verify_receipt(cluster, to_text({cluster.id(), {0, never_paid}, forged}), stage().now()))
      << "a receipt for money that was never paid verifies";
  EXPECT_TRUE(settles());
}

// No handover commits, so the forged disk is kept and leased again. Then its warden is lost, and replaced.
TEST_P(MovingForgers, ANewWardensWindowCoversTheLeasesOfTheLast) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  const Cluster& cluster = stage().cluster();
  const SeatMachines::Room room = machines(0).incumbent().value();
  const Identity first = break_into(0);
  const Time broken_into = stage().now();
  delivers = [](const Lease& /*from*/, const Lease& to, const PeerMessage& message) {
    return to.terms.seat != 0 || !is<Piece>(message);
  };
  pass(first.lease.terms.expires - 100ms - stage().now());
  const BlockHeader header = forge_checkpoint(room.disk().files, {});
  const auto by_clean_process = overhear(room, header);
  ASSERT_TRUE(until([&] { return by_clean_process->has_value(); }, 20s));
  pass(broken_into + lease() + 5s - stage().now());
  const auto has_window_passed = [&] {
    return machines(0).warden()->window_of_vulnerability().has_passed(stage().now() - broken_into);
  };
  ASSERT_FALSE(has_window_passed());

  delivers = {};
  machines(0).replace_warden(TestCluster::later_warden_key(0, 1), stage().keys.replace_warden(0, {}));
  ASSERT_TRUE(until([&] { return term_of(seated(0)) == 1 && machines(0).is_voting(); }, 20s));
  ASSERT_TRUE(until(has_window_passed, 2 * lease()));
  const Identity second = take_over(3).identity();
  const AttestedHeader forged{header, {**by_clean_process, second.endorse(cluster, digest_of(header))}};
  EXPECT_FALSE(verify_receipt(cluster, to_text({cluster.id(), {0, never_paid}, forged}), stage().now()))
      << "a receipt for money that was never paid verifies";
}

// The attacker has the key of seat 0's first warden, and waits out the window of the one that replaces it.
class StolenWardens : public MovingAttacker {
 protected:
  void replace_warden() {
    machines(0).replace_warden(TestCluster::later_warden_key(0, 1), stage().keys.replace_warden(0, {}));
    ASSERT_TRUE(until([&] { return term_of(seated(0)) == 1 && machines(0).is_voting(); }, 20s));
  }

  bool window_passes(Time broken_into) {
    const auto has_passed = [&] {
      return machines(0).warden()->window_of_vulnerability().has_passed(stage().now() - broken_into);
    };
    return until(has_passed, 2 * lease());
  }

  // With the key of seat 3's replica, for a verifier that has only the genesis file.
  bool can_forge_receipt() {
    const Cluster& cluster = stage().cluster();
    const Identity second = take_over(3).identity();
    LeaseTerms terms = second.lease.terms;
    terms.seat = 0;
    terms.wardens = cluster.wardens();
    const Identity first{second.key, grant_lease(cluster, TestCluster::warden_key(0), terms)};
    const BlockHeader header{.journal_size = 1, .journal_root = digest_of(never_paid)};
    const Digest subject = digest_of(header);
    const AttestedHeader forged{header, {first.endorse(cluster, subject), second.endorse(cluster, subject)}};
    return verify_receipt(cluster, to_text({cluster.id(), {0, never_paid}, forged}), stage().now())
        .has_value();
  }
};

TEST_P(StolenWardens, AShorterScheduleDoesNotCloseTheWindowBeforeOtherSeatsLeasesEnd) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  const Time broken_into = stage().now();
  machines(0).set_period(period() / 3);
  ASSERT_NO_FATAL_FAILURE(replace_warden());
  ASSERT_TRUE(window_passes(broken_into));
  EXPECT_FALSE(can_forge_receipt());
}

// The other wardens hear of the new one while their disks hang. Then their seats lose power, and the network
// keeps seat 0 from them, so they go on signing leases that do not carry the news.
TEST_P(StolenWardens, NewsThatTheOtherWardensHaveNotSavedDoesNotCloseTheWindow) {
  ASSERT_NO_FATAL_FAILURE(begin_with_fresh_seat_zero());
  const Time broken_into = stage().now();
  pass(period() / 2 + period() / 8);
  for (const Seat seat : {1, 2, 3}) machines(seat).warden_runtime()->stall_log(lease());
  ASSERT_NO_FATAL_FAILURE(replace_warden());
  pass(2s);
  const u64 cut =
      stage().add_cut([](Site from, Site to) { return (seat_of(from) == 0) != (seat_of(to) == 0); });
  restart({1, 2, 3});
  const bool may_move = window_passes(broken_into);
  stage().remove_cut(cut);
  ASSERT_TRUE(may_move || window_passes(broken_into));
  EXPECT_FALSE(can_forge_receipt());
}

// The thief of each warden in turn destroys all of its seat's disks and its store, and the network keeps
// history from the seats that were robbed.
TEST_P(StolenWardens, TheWindowStaysOpenUntilTheSeatHasItsHistoryBack) {
  begin(4, period());
  member().pay(std::vector(80, Payment{.debit = 0, .credit = 1, .amount = 1}));
  pass(2s);
  order_blocks_through(Height{300});  // so that no log can make the segments again
  SignedWardenList wardens;
  Seat robbed = 0;
  drop([&](Seat /*from*/, Seat to, const PeerMessage& message) {
    return to < robbed && std::holds_alternative<HistoryMessage>(message);
  });
  for (bool may_move = true; may_move && robbed < 4;) {
    const Seat seat = robbed++;
    const Time broken_into = stage().now();
    pass(30s);
    machines(seat).stop_warden();
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (room.process() != nullptr) room.host->crash(room.bay, "it crashed");
      room.disk().spoiled = true;
      room.disk().files.wipe();
    }
    machines(seat).store().wipe();
    wardens = stage().keys.replace_warden(seat, wardens.list);
    machines(seat).replace_warden(TestCluster::later_warden_key(seat, 1), wardens);
    may_move = until(
        [&] {
          return machines(seat).warden()->window_of_vulnerability().has_passed(stage().now() - broken_into);
        },
        2 * lease());
  }
  EXPECT_EQ(robbed, 1) << "a seat that has no history is called whole";

  heal();
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_TRUE(until([&] { return machines(seat).warden()->status().history_complete; }, lease()))
        << "no copy of the journal is left for seat " << seat;
  }
  EXPECT_TRUE(until([&] { return machines(0).warden()->window_of_vulnerability().has_passed(2 * lease()); },
                    4 * lease()));
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(PeriodInSeconds, StolenWardens, testing::Values(60),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(PeriodInSeconds, MovingForgers, moving_attacker_periods,
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
