// `recover` when a survivor is an attacker's.

#include "consensus/view_change.hpp"
#include "disaster/trail.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

class HostileSalvages : public Salvages {
 protected:
  static constexpr Seat liar = 1;
  static constexpr Seat honest = 2;

  void SetUp() override {
    begin();
    pay_for(100ms);
    stage().run_for(1s);
    stolen.emplace(replica(liar).identity());
    cut_all_power();
  }

  void expect_refused_until_the_operators_choose() {
    EXPECT_THAT(salvage_from(disks_of({liar, honest})).error().message, HasSubstr("seats {1}"));
    expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
  }

  void expect_nothing_minted(const Expected<Salvaged>& salvaged) {
    ASSERT_TRUE(keeps_everything(salvaged));
    EXPECT_EQ(salvaged->ledger.state().counters().money, 4000);
  }

  std::optional<Identity> stolen;
};

TEST_F(HostileSalvages, ALaterCheckpointIsNotFollowedOnOneSeatsWord) {
  StateMachine state = newest_checkpoint(liar);
  const auto [minting, batch] = minting_block(state.height() + 1, Epoch{}, state.chain().tips);
  state.execute(minting, {batch});
  while (state.height() <= last_header().height || state.chain().last_checkpoint != state.height())
    state.execute(Block{.height = state.height() + 1}, {});
  ASSERT_TRUE(
      CheckpointFile::write(machines(liar).incumbent()->disk().files, state.height(), state.snapshot()));
  expect_refused_until_the_operators_choose();
}

TEST_F(HostileSalvages, ABlockThatOnlyOneSeatExecutedIsNotFollowed) {
  const auto [block, batch] = minting_block(last_header().height + 1, Epoch{}, {});
  forge_log(liar, {FetchedBatch{batch}, LoggedBlock{block}});
  expect_refused_until_the_operators_choose();
}

TEST_F(HostileSalvages, AForgedLockAndUnsignedRequestsCountForNothing) {
  auto [block, batch] = minting_block(last_header().height + 1, Epoch{}, {{.number = 1'000'000}});
  const Endorsement vote = stolen->endorse(stage().cluster(), digest_of(ballot_of(View{9}, block)));
  GatewayRequest unsigned_order = order(1, 999);
  unsigned_order.signature[0] ^= 1;
  forge_log(liar, {OrderingRecord{batch}, OrderingRecord{make_batch({Epoch{5}}, {unsigned_order})},
                   OrderingRecord{Lock{View{9}, block, {vote, vote, vote}}}});
  const auto salvaged = salvage_from(disks_of({liar, honest}));
  expect_nothing_minted(salvaged);
  EXPECT_EQ(kept_entries().size(), last_header().journal_size);
}

// An attacker that moves has, in time, a key of every member of the roster.
TEST_F(HostileSalvages, ALockThatIsForgedWithAWholeRostersKeysMintsNothing) {
  const Remains remains = read_remains(stage().cluster(), disks_of({liar, honest})).value();
  const Chain chain = follow_trail(stage().cluster(), remains, {}).state->chain();
  const auto [block, batch] = minting_block(chain.header.height + 1, Epoch{}, chain.tips);
  forge_log(liar, {OrderingRecord{batch}, forged_lock(block, View{9}, chain.terms.roster)});
  const auto refused = salvage_from(disks_of({liar, honest}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("nobody signed"));
  expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
}

// An honest survivor has locked a block that may have been decided. Another payment has the same key, so
// the balance shows which block was followed.
class RivalLocks : public HostileSalvages {
 protected:
  void SetUp() override {
    HostileSalvages::SetUp();
    const Remains remains = read_remains(stage().cluster(), disks_of({liar, honest})).value();
    chain = follow_trail(stage().cluster(), remains, {}).state->chain();
    saved = batch_in(0, order(1, 900));
    rival = batch_in(1, order(1, 5));
    forge_log(honest, {OrderingRecord{saved}, OrderingRecord{rival}, lock_on(saved, View{2})});
  }

  SharedBatch batch_in(Seat lane, const GatewayRequest& request) const {
    return make_batch(header_after(Epoch{}, tip_in(chain.tips, {lane})), {request});
  }

  OrderingRecord lock_on(const SharedBatch& batch, View view) {
    Block block{.height = chain.header.height + 1, .tips = chain.tips};
    raise_tips(block.tips, {batch->tip()});
    return forged_lock(block, view, chain.terms.roster);
  }

  Expected<Amount> balance(std::optional<Seat> trusted = {}) {
    return salvage_from(disks_of({liar, honest, 3}), trusted).map([](const Salvaged& salvaged) {
      return salvaged.ledger.state().accounts()[3].balance;
    });
  }

  void expect_disputed() {
    const auto refused = balance();
    ASSERT_FALSE(refused) << "account 3 has " << *refused;
    EXPECT_THAT(refused.error().message, HasSubstr("hold another block"));
    // If the liar were honest, its later lock would be the right one. So the operators must say that it is
    // not.
    const auto stale = balance(honest);
    ASSERT_FALSE(stale);
    EXPECT_THAT(stale.error().message, HasSubstr("--ignore-seat"));
    EXPECT_EQ(salvage_from(disks_of({honest, 3}), honest).value().ledger.state().accounts()[3].balance,
              1900U);
  }

  Chain chain;
  SharedBatch saved;
  SharedBatch rival;
};

TEST_F(RivalLocks, AForgedOneWithoutItsBatchesDoesNotHideAnHonestOne) {
  forge_log(liar, {lock_on(batch_in(2, order(2, 1)), View{9})});
  expect_disputed();
}

TEST_F(RivalLocks, AForgedOneDoesNotReviveAnHonestSeatsOlderOne) {
  forge_log(3, {lock_on(rival, View{1})});
  forge_log(liar, {lock_on(rival, View{9})});
  expect_disputed();
}

TEST_F(RivalLocks, EnoughLaterOnesOverruleAnOlderOne) {
  forge_log(3, {lock_on(rival, View{1})});
  forge_log(liar, {lock_on(saved, View{3})});
  EXPECT_EQ(balance().value(), 1900U);
}

// Its own block at that height is gone from its log, so it cannot object.
TEST_F(RivalLocks, ASeatThatIsPastALockedBlockDoesNotVouchForIt) {
  FrameBuilder frame(1, 0);
  frame.add(LogStart{stage().cluster().id(), 3, Incarnation{1}, chain.header.height + 1});
  ASSERT_TRUE(write_atomically(machines(3).incumbent()->disk().files, numbered_name(log_prefix, 1000),
                               frame.finish()));
  EXPECT_THAT(salvage_from(disks_of({liar, honest, 3})).value().descent.flaws,
              testing::ElementsAre(LogFlaw{3, LogFlaw::Kind::unfollowed}));
}

TEST_F(HostileSalvages, ASeatThatHidesItsLogsLosesNothingThatAnotherHolds) {
  Files& files = machines(liar).incumbent()->disk().files;
  const std::vector<u64> logs = list_numbered(files, log_prefix).value();
  for (const u64 number : logs) ASSERT_TRUE(files.remove(numbered_name(log_prefix, number)));
  expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
}

TEST_F(HostileSalvages, OneSeatsDisksDoNotCountAsTwo) {
  std::vector<SurvivingDisk> disks = disks_of({liar}, Role::replica);
  disks.push_back({honest, disks.at(0).files});
  EXPECT_THAT(salvage_from(disks).error().message, HasSubstr("no 2 seats"));
}

TEST_F(HostileSalvages, NoBytesOnASurvivorCrashItOrChangeTheResult) {
  for (int round = 0; round < 40; ++round) {
    for (const SeatMachines::Room& room : machines(liar).rooms()) {
      for (const std::string& name : room.disk().files.names()) {
        Bytes bytes = *room.disk().files.peek(name);
        if (!bytes.empty() && stage().random().percent(20))
          bytes[stage().random().below(bytes.size())] ^= 0x10;
        room.disk().files.put(name, bytes);
      }
    }
    expect_nothing_minted(salvage_from(disks_of({liar, honest}), honest));
  }
}

}  // namespace
}  // namespace keelhold::sim
