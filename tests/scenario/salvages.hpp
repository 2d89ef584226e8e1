#pragma once

// The fixture of the tests of `recover`: more than f seats' disks are lost, at a chosen moment.

#include <gmock/gmock.h>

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

  Expected<Salvaged> salvage_from(const std::vector<SurvivingDisk>& disks, std::optional<Seat> trusted = {},
                                  const LockChoices& locks = {}) {
    entries.clear();
    const auto append = [&](ByteView more) { entries.insert(entries.end(), more.begin(), more.end()); };
    auto salvaged = salvage(stage().cluster(), {disks, stage().keys.gateway_keys(), trusted, false, locks},
                            [&](const SealedSegment& segment) {
                              append(*segment.entries);
                              return Expected<>{};
                            });
    if (salvaged) append(salvaged->ledger.journal().tail_entries());
    return salvaged;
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
    const std::size_t bytes = header.journal_size * JournalEntry::encoded_bytes;
    if (entries.size() >= bytes && tree_of(ByteView(entries).first(bytes)).root() == header.journal_root)
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << salvaged->descent.journal_size << " entries do not begin with the " << header.journal_size;
  }

  // Gateway 1 is otherwise idle, and may spend from account 1.
  GatewayRequest order(TransferId id, Amount amount) {
    return stage().keys.request(1, {Transfer{id, 1, 3, amount}}, id);
  }

  GatewayRequest order_in(SessionNumber session, const Operation& operation, Origin after = 0) {
    GatewayRequest request = stage().keys.request(1, {operation});
    request.order.session = session;
    request.order.after = after;
    request.signature = stage().cluster().sign(TestCluster::gateway_key(1), digest_of(request.order));
    return request;
  }

  Outcome settle_at_seat_0(const Request& request, const SigningKey& key = TestCluster::gateway_key(1)) {
    submit(0, key, request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return result_of(request).value().operations.at(0).outcome;
  }

  void expect_paid_once(Salvaged& salvaged, const GatewayRequest& request, Amount balance) {
    EXPECT_EQ(salvaged.ledger.execute(request.order, stage().now()).at(0).outcome, Outcome::decided_earlier);
    EXPECT_EQ(salvaged.ledger.accounts()[3].balance, balance);
  }

  void forge_log(fakes::MemoryFiles& disk, Seat seat, const std::vector<LogRecord>& records) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage().cluster().id(), seat});
    for (const LogRecord& record : records) frame.add(record);
    const ByteView bytes = frame.finish();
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
    const SharedBatch batch =
        make_batch(header_after(epoch, tip_in(tips, {})), {OperatorRequest{{1, FundAccount{0, 1'000'000}}}});
    Block block{.epoch = epoch, .height = height, .tips = tips};
    raise_tips(block.tips, {batch->tip()});
    return {block, batch};
  }

  Bytes entries;
};

}  // namespace keelhold::sim
