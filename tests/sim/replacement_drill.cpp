#include "sim/replacement_drill.hpp"

#include <fmt/ranges.h>

#include "audit/any_entry.hpp"
#include "consensus/cut.hpp"
#include "disaster/salvage.hpp"
#include "disaster/trail.hpp"
#include "fakes/fake_store.hpp"
#include "sim/forged_history.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 endings_per_drill = 6;
constexpr KeyDigest cancelled_key{1};
constexpr KeyDigest new_key{2};
constexpr View stale_view{7};
constexpr View next_view{8};

class Ending {
 public:
  Ending(Stage& stage, Random& random, StateMachine& state, const DiskCopies& disks, AccountId debit)
      : stage_(stage), random_(random), state_(state), chain_(state.chain()), disks_(disks), debit_(debit) {}

  Expected<> run() {
    const Cluster& cluster = stage_.cluster();
    const u64 count = random_.percent(60) ? cluster.blocking_set() : random_.between(1, cluster.seats());
    const std::set<Seat> survivors = draw_seats(count);
    const std::set<Seat> liars = draw_seats(random_.percent(50) ? cluster.f() : 0);
    // Too few to have decided it. They take no part in the next view, so all the others do.
    const std::set<Seat> behind = draw_seats(cluster.dispensable());
    for (const DiskCopy& disk : disks_) {
      const Seat seat = disk.lease.seat;
      // The history is beside the point here, so all stores survive.
      if (disk.lease.role == Role::vault) wreck_.disks.push_back(disk);
      if (disk.lease.role == Role::vault || !survivors.contains(seat)) continue;
      add_disk(disk, liars.contains(seat) ? lies() : behind.contains(seat) ? stale_log() : sound_log(seat));
    }
    KEELHOLD_TRY(recover({}));
    LockChoices honest{.leave_out = random_.percent(50)};
    for (const Seat seat : survivors) {
      if (liars.contains(seat)) continue;
      KEELHOLD_TRY(recover(seat));
      if (random_.percent(70)) honest.accepted.insert(seat);
    }
    return recover({}, honest);
  }

 private:
  using Log = std::vector<LogRecord>;

  std::set<Seat> draw_seats(u64 count) {
    std::set<Seat> seats;
    while (seats.size() < count) seats.insert(static_cast<Seat>(random_.below(stage_.cluster().seats())));
    return seats;
  }

  SharedBatch batch_after(const Tip& tip, const KeyDigest& key, const CallOperation& operation) const {
    // The replacement is sent once the cancellation has been answered.
    const Call call{0, key, last_id_ + (key == new_key ? 1 : 0), false, {operation}};
    return make_batch(header_after(chain_.terms.epoch, tip), {stage_.keys.body_request(0, {{call}})});
  }

  Block block_with(u64 blocks_ahead, const Tips& tips) const {
    Block block{.epoch = chain_.terms.epoch,
                .height = chain_.header.height + blocks_ahead,
                .time = chain_.header.time,
                .tips = chain_.tips};
    raise_tips(block.tips, tips);
    return block;
  }

  LogRecord lock_on(const Block& block, View view) const {
    return OrderingRecord{lock_with_all_keys(stage_.keys, block, view, chain_.terms.roster)};
  }

  Log stale_log() { return random_.percent(80) ? Log{lock_on(stale_, stale_view)} : Log{}; }

  Log sound_log(Seat seat) {
    Log log;
    if (random_.percent(30)) {
      wreck_.rolled_back.insert(seat);
    } else {
      witnesses_.insert(seat);
      log.push_back(lock_on(rival_, next_view));
      if (random_.percent(20)) return log;
      log.emplace_back(LoggedBlock{rival_});
    }
    log.push_back(lock_on(after_, next_view));
    if (random_.percent(60)) log.emplace_back(LoggedBlock{after_});
    return log;
  }

  Log lies() {
    Log choices{lock_on(stale_, stale_view),
                LoggedBlock{stale_},
                lock_on(after_, next_view),
                LoggedBlock{after_},
                lock_on(stale_, next_view + 1),
                lock_on(after_, stale_view),
                lock_on(block_with(1, {payment_->tip(), replacement_->tip()}), next_view + 2)};
    std::erase_if(choices, [&](const LogRecord& /*record*/) { return random_.percent(50); });
    return choices;
  }

  void add_disk(DiskCopy disk, const Log& log) {
    const auto original = std::exchange(disk.files, std::make_shared<MemoryFiles>());
    disk.files->copy_from(*original);
    FrameBuilder frame(1, 0);
    frame.add(LogStart{stage_.cluster().id(), disk.lease.seat, disk.lease.incarnation, state_.height()});
    for (const SharedBatch& batch : {payment_, voiding_, replacement_}) frame.add(OrderingRecord{batch});
    for (const LogRecord& record : log) frame.add(record);
    std::ignore = write_atomically(*disk.files, numbered_name(log_prefix, 1), frame.finish());
    // A hole leaves a trace.
    if (wreck_.rolled_back.contains(disk.lease.seat))
      disk.files->put(numbered_name(log_prefix, 0), Bytes(100));
    wreck_.disks.push_back(std::move(disk));
  }

  Expected<> recover(std::optional<Seat> trusted, const LockChoices& locks = {}) {
    std::set<KeyDigest> paid;
    const auto note = [&](ByteView entries) {
      for (const ByteView bytes : split_entries(entries)) {
        const Entry entry = decode_entry(bytes).value();
        if (entry.moves_money() && (entry.first.key == cancelled_key || entry.first.key == new_key))
          paid.insert(entry.first.key);
      }
      return Expected<>{};
    };
    const auto salvaged =
        salvage(stage_.cluster(), {wreck_.survivors(), stage_.keys.gateway_keys(), trusted, false, locks},
                [&](const SealedSegment& segment) { return note(*segment.entries); });
    if (!salvaged) {
      stage_.note("a recovery after a stale lock is refused: {}", salvaged.error().message);
      stage_.count("recoveries refused after a stale lock");
      return {};
    }
    KEELHOLD_TRY(note(salvaged->ledger.journal().tail_entries()));
    if (!paid.empty()) stage_.count("recoveries that paid a cancelled key or its replacement");
    const std::string who =
        fmt::format("a recovery from seats {}, trusting {} and accepting {},", salvaged->descent.survivors,
                    trusted ? int{*trusted} : -1, locks.accepted);
    if (paid.size() > 1) return failure("{} paid both a cancelled key and its replacement", who);
    if (paid.contains(cancelled_key) && !witnesses_.empty())
      return failure("{} paid a key that seats {} show to be cancelled", who, witnesses_);
    return {};
  }

  Stage& stage_;
  Random& random_;
  const StateMachine& state_;
  const Chain& chain_;
  const DiskCopies& disks_;
  const AccountId debit_;
  const bool is_same_payment_ = random_.percent(50);
  const AccountId credit_ = debit_ == 0 ? 1 : 0;
  const TransferId last_id_ = state_.ledger().state().books()[0].last_id;
  const SharedBatch payment_ =
      batch_after(tip_in(chain_.tips, {0}), cancelled_key, MakeTransfer{debit_, credit_, 1});
  const SharedBatch voiding_ = batch_after(tip_in(chain_.tips, {1}), cancelled_key, CancelKey{});
  const SharedBatch replacement_ =
      batch_after(voiding_->tip(), new_key, MakeTransfer{debit_, credit_, is_same_payment_ ? 1U : 2U});
  const Block stale_ = block_with(1, {payment_->tip()});
  const Block rival_ = block_with(1, {voiding_->tip()});
  const Block after_ = block_with(2, {replacement_->tip()});
  Wreck wreck_;
  std::set<Seat> witnesses_;  // honest survivors whose logs show the rival
};

// The seated replicas' disks, with a checkpoint of the trail's end and no logs, and the stores.
DiskCopies disks_at(const Cluster& cluster, Trail& trail, const DiskCopies& sound) {
  DiskCopies disks;
  for (DiskCopy disk : sound) {
    const bool is_vault = disk.lease.role == Role::vault;
    if (!is_vault && disk.lease.incarnation != trail.state->chain().terms.roster[disk.lease.seat]) continue;
    const auto original = std::exchange(disk.files, std::make_shared<MemoryFiles>());
    disk.files->copy_from(*original);
    for (const std::string& name : disk.files->names()) {
      if (number_in(name, log_prefix) || number_in(name, checkpoint_prefix))
        std::ignore = disk.files->remove(name);
    }
    if (!is_vault) {
      std::ignore = CheckpointFile::write(*disk.files, trail.state->height(), trail.state->snapshot());
      for (const auto& [number, segment] : trail.sealed)
        std::ignore = fakes::put_segment(cluster, *disk.files, segment);
    }
    disks.push_back(std::move(disk));
  }
  return disks;
}

}  // namespace

Expected<> drill_replacements(Stage& stage, Random& random, const DiskCopies& present) {
  Wreck sound;
  std::ranges::copy_if(present, std::back_inserter(sound.disks),
                       [](const DiskCopy& disk) { return !disk.is_spoiled; });
  const Remains remains = read_remains(stage.cluster(), sound.survivors()).value();
  Trail trail = follow_trail(stage.cluster(), remains, {});
  if (!trail.state) return {};
  const Ledger& ledger = trail.state->ledger();
  const Opening& opening = stage.cluster().genesis().opening;
  AccountId debit = 0;
  while (debit < opening.accounts && ledger.state().accounts()[debit].balance < 3)
    debit += opening.institutions;
  if (debit >= opening.accounts) return {};
  const DiskCopies disks = disks_at(stage.cluster(), trail, sound.disks);
  for (u64 count = 0; count < endings_per_drill; ++count)
    KEELHOLD_TRY(Ending(stage, random, *trail.state, disks, debit).run());
  return {};
}

}  // namespace keelhold::sim
