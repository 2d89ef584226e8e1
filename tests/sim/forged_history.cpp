#include "sim/forged_history.hpp"

#include "consensus/view_change.hpp"
#include "execution/state_machine.hpp"
#include "fakes/fake_store.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

// Enough to seal a segment.
constexpr u64 fundings = 80;
constexpr u64 longest_branch = 40;
constexpr u64 forged_log = 1'000'000;

class Branch {
 public:
  Branch(Stage& stage, Random& random, const Remains& truth, StateMachine state)
      : stage_(stage), random_(random), truth_(truth), state_(std::move(state)) {}

  void invent() {
    const Height end = stage_.watch.newest()->height;
    const u64 early = random_.one_of<u64>({0, 0, 1, 2, 5, 20});
    while (state_.height() + early < end && follow_truth()) {
    }
    const bool mints = random_.percent(50);
    const bool outruns = random_.percent(60);
    do {
      invent_block(mints && records_.empty());
    } while (outruns && state_.height() <= end && ++length_ < longest_branch);
    sealed_ = state_.ledger().journal().take_sealed();
  }

  void write_to(const DiskCopy& disk) {
    if (hides_truth_) {
      for (const std::string& name : disk.files->names()) {
        if (number_in(name, log_prefix)) std::ignore = disk.files->remove(name);
      }
    }
    if (disk.lease.role == Role::vault && shows_segments_) {
      for (const SealedSegment& segment : sealed_)
        std::ignore = fakes::put_segment(stage_.cluster(), *disk.files, segment);
    }
    // In a store too, so that it looks like a replica's.
    if (shows_checkpoint_)
      std::ignore = CheckpointFile::write(*disk.files, state_.height(), state_.snapshot());
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage_.cluster().id(), disk.lease.seat, disk.lease.incarnation});
    for (const LogRecord& record : records_) frame.add(record);
    std::ignore = write_atomically(*disk.files, numbered_name(log_prefix, forged_log), frame.finish());
  }

 private:
  bool follow_truth() {
    const BlockHeader* header = stage_.watch.header_at(state_.height() + 1);
    const auto claims = truth_.executed.find(state_.height() + 1);
    if (header == nullptr || claims == truth_.executed.end() || !claims->second.contains(header->block))
      return false;
    const Block& block = claims->second.at(header->block).block;
    const auto batches = state_.gather(block, [&](const Tip& tip) {
      const auto found = truth_.batches.find(tip.digest);
      return found != truth_.batches.end() ? found->second : nullptr;
    });
    if (batches) state_.execute(block, *batches);
    return batches.has_value();
  }

  // A block without requests has none that is unsigned, but it displaces a true one.
  void invent_block(bool mints) {
    const Chain& chain = state_.chain();
    Block block{.epoch = chain.terms.epoch,
                .height = chain.header.height + 1,
                .time = chain.header.time,
                .tips = chain.tips};
    std::vector<Request> requests;
    for (u64 serial = 1; mints && serial <= fundings; ++serial)
      requests.emplace_back(NumberedRequest{numbered_command(serial, FundAccount{0, 1'000'000})});
    const SharedBatch batch = make_batch(header_after(block.epoch, tip_in(chain.tips, {})), requests);
    raise_tips(block.tips, {batch->tip()});
    if (shows_batches_) records_.emplace_back(OrderingRecord{batch});
    if (shows_locks_)
      records_.emplace_back(
          OrderingRecord{lock_with_all_keys(stage_.keys, block, view_, chain.terms.roster)});
    if (shows_blocks_) records_.emplace_back(LoggedBlock{block});
    state_.execute(block, {batch});
  }

  Stage& stage_;
  Random& random_;
  const Remains& truth_;
  StateMachine state_;
  const bool hides_truth_ = random_.percent(50);
  const bool shows_batches_ = random_.percent(85);
  const bool shows_locks_ = random_.percent(70);
  const bool shows_blocks_ = random_.percent(30);
  const bool shows_checkpoint_ = random_.percent(30);
  const bool shows_segments_ = random_.percent(50);
  const View view_{random_.one_of<u64>({0, 1, 1000})};
  u64 length_ = 0;
  std::vector<LogRecord> records_;
  std::vector<SealedSegment> sealed_;
};

}  // namespace

Lock lock_with_all_keys(const TestCluster& keys, const Block& block, View view, const Roster& roster) {
  Lock lock{view, block};
  for (Seat seat = 0; seat < keys.cluster().quorum(); ++seat) {
    const Identity member = keys.identity(seat, Role::replica, roster[seat]);
    lock.prepares.push_back(member.endorse(keys.cluster(), digest_of(ballot_of(view, block))));
  }
  return lock;
}

void forge_history(Stage& stage, Random& random, const DiskCopies& truth, const DiskCopies& held) {
  Wreck sound;
  std::ranges::copy_if(truth, std::back_inserter(sound.disks),
                       [](const DiskCopy& disk) { return !disk.is_spoiled; });
  const Remains remains = read_remains(stage.cluster(), sound.survivors()).value();
  for (const auto& [name, copies] : remains.checkpoints) {
    if (random.percent(30)) continue;
    auto state = copies.begin()->second.read_pages().and_then(
        [&](const Snapshot& pages) { return StateMachine::restore(stage.cluster(), pages); });
    if (!state) continue;
    Branch branch(stage, random, remains, std::move(*state));
    branch.invent();
    for (const DiskCopy& disk : held) branch.write_to(disk);
    return stage.count("histories forged for a recovery");
  }
}

}  // namespace keelhold::sim
