#pragma once

// The fixture of the tests of `recover`: more than f seats' disks are lost, at a chosen moment.

#include <gmock/gmock.h>

#include "audit/any_entry.hpp"
#include "audit/replay.hpp"
#include "disaster/salvage.hpp"
#include "execution/state_machine.hpp"
#include "scenario/scenario.hpp"
#include "sim/forged_history.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {

using testing::HasSubstr;

class Salvages : public Scenario {
 protected:
  void pay_for(Duration duration) {
    for (const Time end = stage().now() + duration; stage().now() < end; stage().run_for(2ms)) pay();
  }

  void cut_all_power() {
    for (Seat seat = 0; seat < stage().cluster().seats(); ++seat) machines(seat).cut_power();
  }

  std::vector<SurvivingDisk> disks_of(std::initializer_list<Seat> seats, std::optional<Role> only = {}) {
    std::vector<SurvivingDisk> disks;
    for (const Seat seat : seats) {
      for (const SeatMachines::Room& room : machines(seat).rooms()) {
        if (room.host->role() == Role::replica && only != Role::vault)
          disks.push_back({seat, &room.disk().files});
      }
      if (only != Role::replica) disks.push_back({seat, &machines(seat).store(), Role::vault});
    }
    return disks;
  }

  std::vector<SurvivingDisk> disks_and_witnesses_of(std::initializer_list<Seat> seats) {
    std::vector<SurvivingDisk> disks = disks_of(seats);
    for (const Seat seat : seats) {
      for (const auto& host : machines(seat).hosts()) disks.push_back({seat, &host->witness().files});
    }
    return disks;
  }

  Expected<Salvaged> salvage_from(const std::vector<SurvivingDisk>& disks, std::optional<Seat> trusted = {},
                                  const LockChoices& locks = {}) {
    entries.clear();
    const auto append = [&](ByteView more) { entries.insert(entries.end(), more.begin(), more.end()); };
    auto salvaged = salvage(stage().cluster(), {disks, stage().keys.gateway_keys(), trusted, false, locks},
                            [&](const SealedSegment& segment) {
                              append(*segment.entries);
                              return Expected<>{};
                            });
    if (!salvaged) return salvaged;
    append(salvaged->ledger.journal().tail_entries());
    expect_clean_audit();
    return salvaged;
  }

  void expect_clean_audit() {
    const Cluster& cluster = stage().cluster();
    Replay replay(cluster.genesis().opening, cluster.remembered_calls(), Replay::default_key_span,
                  cluster.opening_version());
    for (const ByteView entry : split_entries(entries)) {
      const auto applied = replay.apply(entry);
      ASSERT_TRUE(applied) << applied.error().message;
    }
    EXPECT_TRUE(replay.check_end());
  }

  // The recovered journal, without the leaps with which it ends unless it is Complete.
  std::vector<Entry> kept_entries() const {
    std::vector<Entry> kept;
    for (const ByteView entry : split_entries(entries)) kept.push_back(decode_entry(entry).value());
    while (!kept.empty() && kept.back().type() == EntryType::void_ids) kept.pop_back();
    if (!kept.empty() && kept.back().type() == EntryType::recovery) kept.pop_back();
    return kept;
  }

  // Of all that any replica has executed, and so of all that any gateway was told.
  BlockHeader last_header() {
    Height height;
    while (stage().watch.header_at(height + 1) != nullptr) ++height;
    return *stage().watch.header_at(height);
  }

  testing::AssertionResult keeps_everything(const Expected<Salvaged>& salvaged) {
    if (!salvaged) return testing::AssertionFailure() << salvaged.error().message;
    const BlockHeader header = last_header();
    const MerkleTree tree = tree_of(entries);
    if (tree.size() >= header.journal_size && tree.root(header.journal_size) == header.journal_root)
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << salvaged->descent.journal_size << " entries do not begin with the " << header.journal_size;
  }

  // Gateway 1 is otherwise idle, and may spend from account 1.
  GatewayRequest call(u8 key, const CallOperation& operation, TransferId read_to = 0) {
    return stage().keys.body_request(
        1, {{{.book = 1, .key = {key}, .read_to = read_to, .operations = {operation}}}});
  }

  GatewayRequest order(u8 key, Amount amount) { return call(key, MakeTransfer{1, 3, amount}); }

  // Of a request that has been answered: its verdict, or else why it has none.
  std::string_view outcome_of(const Request& request) const {
    const auto outcome = [](const auto& one) {
      return one.disposition == Disposition::executed ? to_string(one.verdict) : to_string(one.disposition);
    };
    const Result result = result_of(request).value();
    if (const OperatorResult* given = result.for_operator()) return outcome(*given);
    const GatewayResult& answer = *result.for_gateway();
    return outcome(answer.calls.empty() ? CallResult{answer.disposition} : answer.calls[0]);
  }

  std::string_view settle_at_seat_0(const Request& request,
                                    const SigningKey& key = TestCluster::gateway_key(1)) {
    submit(0, key, request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return outcome_of(request);
  }

  Disposition execute_in(Ledger& ledger, const GatewayRequest& request) {
    const auto body = decode<CommandBody>(request.command.body).value();
    GatewayResult result;
    ledger.clearing().begin_block(stage().now(), stage().now(), {});
    // As a retry, and not as a copy.
    ledger.clearing().execute(request.command, &body, digest_of(order(0, 0).command), result);
    return result.calls.at(0).disposition;
  }

  void expect_paid_once(Salvaged& salvaged, const GatewayRequest& request, Amount balance) {
    EXPECT_EQ(execute_in(salvaged.ledger, request), Disposition::known);
    EXPECT_EQ(salvaged.ledger.state().accounts()[3].balance, balance);
  }

  static void mint_one(StateMachine& state, u64 serial) {
    state.ledger().clearing().execute(numbered_command(serial, FundAccount{0, 1}));
    state.ledger().append_written();
  }

  void forge_log(fakes::MemoryFiles& disk, Seat seat, const std::vector<LogRecord>& records) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage().cluster().id(), seat});
    for (const LogRecord& record : records) frame.add(record);
    const Bytes bytes = frame.finish();
    disk.put(numbered_name(log_prefix, 1000), {bytes.begin(), bytes.end()});
  }

  void forge_log(Seat seat, const std::vector<LogRecord>& records) {
    forge_log(machines(seat).incumbent()->disk().files, seat, records);
  }

  OrderingRecord forged_lock(const Block& block, View view, const Roster& roster) {
    return lock_with_all_keys(stage().keys, block, view, roster);
  }

  StateMachine newest_checkpoint(Seat seat) {
    Files& files = machines(seat).incumbent()->disk().files;
    const Height height{list_numbered(files, checkpoint_prefix).value().back()};
    return StateMachine::restore(stage().cluster(),
                                 CheckpointFile::open(files, height).value().read_pages().value())
        .value();
  }

  // The next block, in which money appears that no operator has signed for.
  std::pair<Block, SharedBatch> minting_block(Height height, Epoch epoch, const Tips& tips) {
    const SharedBatch batch = make_batch(header_after(epoch, tip_in(tips, {})),
                                         {NumberedRequest{numbered_command(1, FundAccount{0, 1'000'000})}});
    Block block{.epoch = epoch, .height = height, .tips = tips};
    raise_tips(block.tips, {batch->tip()});
    return {block, batch};
  }

  Bytes entries;
};

}  // namespace keelhold::sim
