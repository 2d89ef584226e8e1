// Disks that are old, unreadable or damaged, in more than f seats.

#include <numeric>

#include "base/mirrored_file.hpp"
#include "scenario/scenario.hpp"
#include "storage/numbered_files.hpp"
#include "warden/state.hpp"

namespace keelhold::sim {
namespace {

class BadDisks : public Scenario {
 protected:
  static constexpr std::array<Seat, 4> all_seats{0, 1, 2, 3};

  // Checkpoints are as rare as in a real cluster, so each seat has only the first.
  void begin_with_accounts(u64 accounts = 4) {
    begin(calm_plan({.opening = {.accounts = accounts, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    ASSERT_TRUE(settles());
  }

  MemoryFiles& disk(Seat seat) { return machines(seat).incumbent()->disk().files; }

  void cut_power() {
    stage().run_for(100ms);
    for (const Seat seat : all_seats) machines(seat).cut_power();
  }

  void boot() {
    for (const Seat seat : all_seats) machines(seat).boot();
  }

  bool is_unfit(Seat seat) {
    Process* process = machines(seat).incumbent()->process();
    return process != nullptr && process->replica()->phase() == ReplicaPhase::unfit;
  }

  bool has_alarm(Seat seat, std::string_view name) {
    return std::ranges::count(machines(seat).warden()->status().alarms, name, &Alarm::name) > 0;
  }

  // Oldest first.
  std::vector<std::string> files_of(Seat seat, std::string_view prefix) {
    std::vector<std::string> names = disk(seat).names();
    std::erase_if(names, [&](const std::string& name) { return !number_in(name, prefix); });
    return names;
  }

  // Until repair(), the files that the seat has now under this prefix can be opened but not read.
  void fail_reads_of(Seat seat, std::string_view prefix) {
    machines(seat).incumbent()->disk().failing = true;
    disk(seat).fail_reads([&files = disk(seat), names = files_of(seat, prefix)](ByteView wanted) {
      return std::ranges::any_of(names, [&](const std::string& name) {
        const Bytes* file = files.peek(name);
        return file != nullptr && std::less_equal{}(file->data(), wanted.data()) &&
               std::less{}(wanted.data(), file->data() + file->size());
      });
    });
  }

  void flip_piece(Seat seat, std::size_t piece) {
    const auto file = CheckpointFile::open(disk(seat), Height{}).value();
    disk(seat).flip_bit(files_of(seat, checkpoint_prefix).back(),
                        8 * std::midpoint(file.offset_of(piece), file.offset_of(piece + 1)));
  }

  void flip_checkpoint(Seat seat) { disk(seat).flip_bit(files_of(seat, checkpoint_prefix).back(), 8 * 50); }

  // Flips a bit in the record of the block at `height`.
  void flip_block(Seat seat, Height height) {
    FakeRuntime runtime(stage().scheduler);
    Log log(runtime, disk(seat));
    ASSERT_TRUE(log.read());
    const std::string name = numbered_name(log_prefix, log.find(height)->handle->number);
    const Bytes& file = *disk(seat).peek(name);
    const Bytes record = encode(static_cast<const LoggedBlock&>(*log.find(height)));
    disk(seat).flip_bit(name, 8 * static_cast<u64>(std::ranges::search(file, record).begin() - file.begin()));
  }

  // So that what follows is about the disks that the seats have now.
  void keep_rosters() {
    for (const Seat seat : all_seats) {
      for (const auto& host : machines(seat).hosts()) {
        if (host->role() != Role::replica || host.get() == machines(seat).incumbent()->host) continue;
        // It stays a witness.
        stage().add_cut(
            [site = host->site(), own = machines(seat).incumbent()->host->site()](Site from, Site to) {
              return (from == site || to == site) && from != own && to != own;
            });
      }
    }
  }

  testing::AssertionResult heals() {
    stage().remove_cuts();
    if (auto settled = settles(); !settled) return settled;
    for (const Seat seat : all_seats) {
      // A warden that has not yet heard of the last handover would take this for the same rebuild.
      stage().run_for(1s);
      const Incarnation before = seated(seat);
      rebuild(seat);
      if (!eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }))
        return testing::AssertionFailure()
               << "seat " << seat << " is not rebuilt" << world().describe_seats();
    }
    return settles();
  }
};

// Seats 0, 1 and 3 save a transfer that seat 2 misses. Without it, 0, 1 and 2 would make a quorum for a
// rival.
TEST_F(BadDisks, TwoLostLogsStopTheClusterAndItSaysSo) {
  begin_with_accounts();
  std::array<MemoryFiles, 2> newest;
  drop([](Seat from, Seat to, const PeerMessage&) { return from == 2 || to == 2; });
  ASSERT_TRUE(settles());
  stage().run_for(1500ms);
  const Height saved = stage().watch.newest()->height;
  cut_power();
  heal();
  for (const Seat seat : {0, 1}) {
    newest[seat].copy_from(disk(seat));
    for (const std::string& name : files_of(seat, log_prefix)) ASSERT_TRUE(disk(seat).remove(name));
  }
  for (const Seat seat : {0, 1, 2}) machines(seat).boot();
  pay();
  stage().run_for(10s);
  machines(3).boot();
  stage().run_for(5s);
  ASSERT_EQ(stage().failure(), std::nullopt);
  EXPECT_TRUE(is_unfit(0) && is_unfit(1));
  EXPECT_EQ(stage().watch.newest()->height, saved);
  for (const Seat seat : all_seats) EXPECT_TRUE(has_alarm(seat, "votes_lost")) << seat;

  // As the runbook says.
  cut_power();
  for (const Seat seat : {0, 1}) disk(seat).copy_from(newest[seat]);
  boot();
  EXPECT_TRUE(heals());
}

// No height has moved, and its prepare vote is within its reservation.
TEST_F(BadDisks, ADiskThatLacksOnlyALockGetsItBack) {
  begin_with_accounts();
  drop([](Seat, Seat, const PeerMessage& message) { return is<Commit>(message) || is<Progress>(message); });
  bool may_lock = false;
  drop([&](Seat, Seat to, const PeerMessage& message) {
    return to == 1 && !may_lock && is<Prepare>(message);
  });
  pay();
  const Ballot prepared = next_from<Prepare>(1).value().ballot;
  stage().run_for(20ms);
  ASSERT_GT(prepared.height, report(1).executed);
  MemoryFiles old;
  old.copy_from(disk(1));
  may_lock = true;
  heal();
  // No view may change before the power fails.
  drop([](Seat, Seat, const PeerMessage& message) { return is<Commit>(message); });
  drop([](Seat, Seat, const PeerMessage& message) {
    const Progress* progress = as<Progress>(message);
    return progress != nullptr && progress->wish > View{};
  });
  // It may repeat older votes first, and the gateway's copy of the late payment may add a block.
  std::map<Height, Digest> committed;
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (const Commit* vote = as<Commit>(message); vote != nullptr && from.lease().terms.seat == 1)
      committed[vote->ballot.height] = vote->ballot.block;
  };
  EXPECT_TRUE(eventually([&] { return committed.contains(prepared.height); }));
  cut_power();
  stage().on_send = nullptr;
  ASSERT_FALSE(committed.empty());
  heal();
  disk(1).copy_from(old);
  // Otherwise the roll call would bring the lock too, and the witnesses would go untested.
  drop([](Seat, Seat, const PeerMessage& message) { return is<RollAnswer>(message); });
  boot();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2, 3}));
  // It leads the next view, which shows its own view change.
  const std::vector<SignedViewChange> changes = next_from<NewView>(1).value().changes;
  const auto own = std::ranges::find(changes, 1, [](const auto& one) { return one.endorsement.seat(); });
  ASSERT_NE(own, changes.end());
  std::map<Height, Digest> locked;
  for (const Lock& lock : own->change.locks) locked[lock.block.height] = digest_of(lock.block);
  EXPECT_EQ(locked[prepared.height], prepared.block);
  EXPECT_TRUE(std::ranges::includes(locked, committed));
  EXPECT_EQ(*locked.rbegin(), *committed.rbegin());
  EXPECT_FALSE(has_alarm(1, "votes_lost"));
  EXPECT_TRUE(eventually([&] { return seated(1) > Incarnation{1} && machines(1).is_voting(); }));
  EXPECT_TRUE(settles());
}

// What the votes rest on must not run ahead of the disk, or all would wait for a state that none has.
TEST_F(BadDisks, APowerCutThatLosesUnsyncedVotesMakesNoDiskOld) {
  begin_with_accounts();
  for (const Seat seat : all_seats) replica(seat).runtime().stall_log(10s);
  pay();
  stage().run_for(3s);
  cut_power();
  boot();
  EXPECT_TRUE(settles());
}

TEST_F(BadDisks, OneFailedReadInEachOfTwoSeatsCostsNoVote) {
  begin_with_accounts();
  // The first few are of the checkpoint, and the last ones of the log.
  for (int lucky = 0; lucky < 20; ++lucky) {
    cut_power();
    keep_rosters();
    for (const Seat seat : {0, 1}) {
      machines(seat).incumbent()->disk().failing = true;
      disk(seat).set_unreadable([left = lucky]() mutable { return left-- == 0; });
    }
    boot();
    ASSERT_TRUE(settles()) << lucky;
  }
}

TEST_F(BadDisks, FailedReadsInEverySeatDestroyNothing) {
  begin_with_accounts();
  for (const std::string_view prefix : {checkpoint_prefix, log_prefix}) {
    cut_power();
    keep_rosters();
    std::array<MemoryFiles, 4> before;
    for (const Seat seat : all_seats) {
      before[seat].copy_from(disk(seat));
      fail_reads_of(seat, prefix);
    }
    boot();
    stage().run_for(6s);
    for (const Seat seat : all_seats) {
      for (const std::string& name : before[seat].names())
        EXPECT_TRUE(disk(seat).peek(name) && *disk(seat).peek(name) == *before[seat].peek(name)) << name;
      disk(seat).repair();
    }
    ASSERT_TRUE(settles());
  }
  EXPECT_TRUE(heals());
}

// A bad sector stays unreadable, so waiting for it would be for ever.
TEST_F(BadDisks, CheckpointsThatStayUnreadableInTwoSeatsAreFetched) {
  begin_with_accounts();
  cut_power();
  for (const Seat seat : {0, 1}) fail_reads_of(seat, checkpoint_prefix);
  boot();
  EXPECT_TRUE(settles());
}

TEST_F(BadDisks, ThreeDamagedCheckpointsAreRepairedFromTheFourth) {
  begin_with_accounts();
  cut_power();
  keep_rosters();
  const Bytes intact = *disk(3).peek(files_of(3, checkpoint_prefix).back());
  for (const Seat seat : {0, 1, 2}) flip_checkpoint(seat);
  boot();
  EXPECT_TRUE(settles());
  for (const Seat seat : {0, 1, 2})
    EXPECT_EQ(*disk(seat).peek(files_of(seat, checkpoint_prefix).back()), intact);
  EXPECT_TRUE(heals());
}

// Each seat has the only intact copy of one piece, and the fourth is down.
TEST_F(BadDisks, ACheckpointThatIsWholeNowhereIsPutTogether) {
  begin_with_accounts(100'000);
  ASSERT_GE(CheckpointFile::open(disk(0), Height{})->manifest().pieces.size(), 4U);
  cut_power();
  keep_rosters();
  for (const Seat seat : {0, 1, 2}) {
    for (const std::size_t piece : {0, 1, 2}) {
      if (piece != seat) flip_piece(seat, piece);
    }
    machines(seat).boot();
  }
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(settles());
}

TEST_F(BadDisks, AnOldLogThatIsDamagedInEverySeatIsPutTogether) {
  begin_with_accounts();
  order_blocks_through(Height{20});
  cut_power();
  keep_rosters();
  boot();  // which begins new files
  ASSERT_TRUE(settles());
  cut_power();
  for (const Seat seat : all_seats) flip_block(seat, Height{4U + 4U * seat});
  boot();
  EXPECT_TRUE(settles());
  for (const Seat seat : all_seats) EXPECT_TRUE(has_alarm(seat, "disk_damaged")) << seat;
  EXPECT_TRUE(heals());
}

// A second power cut comes while the votes wait for their state.
TEST_F(BadDisks, VotesOutlastARestartWithoutTheirState) {
  begin_with_accounts();
  order_blocks_through(Height{10});
  cut_power();
  keep_rosters();
  boot();
  ASSERT_TRUE(settles());
  stage().run_for(100ms);
  drop([](Seat, Seat, const PeerMessage& message) { return is<Commit>(message); });
  pay();
  stage().run_for(50ms);
  const Height locked = report(1).executed + 1;
  cut_power();
  flip_block(1, Height{5});
  // A warden grants nothing until others confirm its clock, and they need most of their hosts. Their replicas
  // stay down.
  stage().remove_cuts();
  for (const Seat seat : all_seats) machines(seat).boot_all_but(*machines(seat).incumbent()->host);
  for (int start = 0; start < 2; ++start) {
    machines(1).boot();
    stage().run_for(1s);
    EXPECT_EQ(report(1).executed, Height{4});
    machines(1).cut_power();
  }
  keep_rosters();
  boot();
  // The simulator's watch checks the locks in it, too.
  const ViewChange change = next_from<SignedViewChange>(1).value().change;
  EXPECT_TRUE(
      std::ranges::any_of(change.locks, [&](const Lock& lock) { return lock.block.height == locked; }));
  heal();
  EXPECT_TRUE(heals());
}

TEST_F(BadDisks, DamageThatIsMetWhileServingAPeerBringsTheRebuildForward) {
  begin_with_accounts();
  flip_checkpoint(1);
  drop([](Seat from, Seat, const PeerMessage& message) { return from != 1 && is<Piece>(message); });
  rebuild(3);
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "disk_damaged"); }, 5s));
  heal();
  EXPECT_TRUE(eventually([&] { return seated(1) > Incarnation{1} && seated(3) > Incarnation{1}; }));
  EXPECT_TRUE(settles());
}

TEST_F(BadDisks, ASuccessorTurnsToAnOlderCheckpointIfTheNewestIsDamagedEverywhere) {
  begin();
  order_blocks_through(Height{stage().cluster().genesis().checkpoint_blocks + 1});
  stage().run_for(2s);
  for (const Seat seat : all_seats) {
    ASSERT_EQ(files_of(seat, checkpoint_prefix).size(), 2U);
    flip_checkpoint(seat);
  }
  rebuild(3);
  EXPECT_TRUE(eventually([&] { return seated(3) > Incarnation{1}; }, 10s));
  EXPECT_TRUE(heals());
}

TEST_F(BadDisks, EveryWardenSurvivesOneFlippedBitAfterAnother) {
  begin_with_accounts();
  for (const u64 half : {0, 1}) {
    for (const Seat seat : all_seats) {
      MemoryFiles& files = machines(seat).warden_disk();
      machines(seat).stop_warden();
      for (const std::string& name : files.names())
        files.flip_bit(name, 8 * (half * files.peek(name)->size() / 2 + 40));
      machines(seat).boot_warden();
      EXPECT_FALSE(repair_state(files).value()) << "the warden has left a damaged copy";
    }
    stage().run_for(100ms);
  }
  EXPECT_TRUE(heals());
}

// The old state has a standing order to wipe the bay where the seat's replica now is.
TEST_F(BadDisks, AWardenWithAnOldStateCatchesUpBeforeItWipesAnything) {
  begin_with_accounts();
  const Host* first_host = machines(1).incumbent()->host;
  MemoryFiles old;
  rebuild(1);
  ASSERT_TRUE(eventually([&] {
    const WardenState state = load_state(machines(1).settings(), machines(1).warden_disk()).value();
    return state.replicas.front().disk.is_ordered_to<Wipe>();
  }));
  old.copy_from(machines(1).warden_disk());
  do {
    const Incarnation before = seated(1);
    stage().run_for(2s);
    rebuild(1);
    ASSERT_TRUE(eventually([&] { return seated(1) > before && machines(1).is_voting(); }));
  } while (machines(1).incumbent()->host != first_host);
  stage().run_for(2s);

  machines(1).cut_power();
  const Incarnation before = seated(1);
  machines(1).warden_disk().copy_from(old);
  machines(1).on_lease = [&](const Lease& lease) {
    if (lease.terms.role == Role::replica) {
      EXPECT_GE(lease.terms.incarnation, before);
    }
  };
  machines(1).boot();
  ASSERT_TRUE(eventually([&] {
    EXPECT_TRUE(machines(1).incumbent());
    return seated(1) > before;
  }));
  machines(1).on_lease = nullptr;
  EXPECT_TRUE(heals());
}

// The attacker held one seat after the other, and left the same false state on both disks. Those were wiped
// long ago, and their bays have been used again, when they come back from a backup.
TEST_F(BadDisks, AnOldDiskThatAnAttackerOnceHeldIsNotBelieved) {
  begin_with_accounts();
  constexpr Height far_ahead{1'000'000};
  Snapshot pages = CheckpointFile::open(disk(0), Height{})->read_pages().value();
  Chain chain = decode<Chain>(*pages.front()).value();
  chain.header.height = far_ahead;
  chain.header.journal_root = sha256({bytes_of("invented transfers")});
  pages.front() = std::make_shared<const Bytes>(encode(chain));
  std::array<MemoryFiles, 2> old;
  for (const Seat seat : {0, 1}) {
    const Host* first_host = machines(seat).incumbent()->host;
    old[seat].copy_from(disk(seat));
    ASSERT_TRUE(CheckpointFile::write(old[seat], far_ahead, pages));
    do {
      const Incarnation before = seated(seat);
      stage().run_for(2s);
      rebuild(seat);
      ASSERT_TRUE(eventually([&] { return seated(seat) > before && machines(seat).is_voting(); }));
    } while (machines(seat).incumbent()->host != first_host);
  }
  stage().run_for(2s);
  cut_power();
  for (const Seat seat : {0, 1}) disk(seat).copy_from(old[seat]);
  std::set<Seat> attesters;
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (const auto* said = as<Attestation>(message); said != nullptr && said->header.height == far_ahead)
      attesters.insert(from.lease().terms.seat);
  };
  boot();
  stage().run_for(5s);
  stage().on_send = nullptr;
  ASSERT_EQ(attesters, std::set<Seat>{});
  EXPECT_TRUE(is_unfit(0) && is_unfit(1));
}

// A predecessor is shown its successor's lease and signatures, and can leave them on its own disk.
TEST_F(BadDisks, APredecessorsDiskInItsSuccessorsBayIsNotBelieved) {
  begin_with_accounts();
  constexpr Height far_ahead{1'000'000};
  Snapshot pages = CheckpointFile::open(disk(0), Height{})->read_pages().value();
  Chain chain = decode<Chain>(*pages.front()).value();
  chain.header.height = far_ahead;
  chain.header.journal_root = sha256({bytes_of("invented transfers")});
  pages.front() = std::make_shared<const Bytes>(encode(chain));
  MemoryFiles old;
  old.copy_from(disk(0));
  ASSERT_TRUE(CheckpointFile::write(old, far_ahead, pages));
  rebuild(0);
  ASSERT_TRUE(eventually([&] { return seated(0) == Incarnation{2} && machines(0).is_voting(); }));
  const auto overheard = next_from<Attestation>(0);
  ASSERT_TRUE(overheard);
  ASSERT_TRUE(write_mirrored(old, "lease", encode(Endorsement{replica(0).lease(), overheard->signature})));
  stage().run_for(2s);
  cut_power();
  disk(0).copy_from(old);
  bool attests = false;
  stage().on_send = [&](const FakeNode& /*from*/, const PeerMessage& message) {
    const auto* said = as<Attestation>(message);
    attests = attests || (said != nullptr && said->header.height == far_ahead);
  };
  boot();
  stage().run_for(5s);
  stage().on_send = nullptr;
  EXPECT_FALSE(attests);
}

// As when the warden's state is old, and the one host that could tell it so is down.
TEST_F(BadDisks, ASecondDiskForASeatedIncarnationNeverVotes) {
  begin_with_accounts();
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) == Incarnation{2} && machines(1).is_voting(); }));
  const SigningKey key = test_key("another first process");
  Grant grant = replica(1).grant();
  ASSERT_TRUE(grant.first_start);
  grant.lease.terms.key = key.public_key();
  grant.lease = grant_lease(stage().cluster(), TestCluster::warden_key(1), grant.lease.terms);
  machines(1).cut_power();
  MemoryFiles empty;
  Process twin(stage(), key, grant, empty, {.site = site_of(1, 2)});
  stage().run_for(2s);
  EXPECT_EQ(twin.replica()->phase(), ReplicaPhase::unfit);
}

}  // namespace
}  // namespace keelhold::sim
