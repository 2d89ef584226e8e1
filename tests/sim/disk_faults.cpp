#include "sim/disk_faults.hpp"

#include <ranges>

#include "base/mirrored_file.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration operators_delay = 10s;
// Between two true disks that they put back, for the replicas to copy what the first has.
constexpr Duration operators_pause = 4s;

// Reads a copy, which is never unreadable and may be changed.
std::shared_ptr<MemoryFiles> copy_of(const MemoryFiles& files) {
  auto copy = std::make_shared<MemoryFiles>();
  copy->copy_from(files);
  return copy;
}

// What a start would make of a disk's log after a power cut.
struct LogView {
  LogView(Stage& stage, const MemoryFiles& disk) : runtime(stage.scheduler), log(runtime, files) {
    for (const std::string& name : disk.names()) {
      const Bytes* synced = disk.peek_synced(name);
      if (synced == nullptr || !number_in(name, log_prefix)) continue;
      files.put(name, *synced);
      newest = name;
    }
    if (const auto votes = log.read()) start = votes->start;
  }

  // The last block in that file, or the height of that checkpoint.
  Height top_of(const std::string& name) const {
    if (const auto height = number_in(name, checkpoint_prefix)) return {*height};
    Height height = start->executed;
    for (; height > Height{}; height = height - 1) {
      const Log::StoredBlock* stored = log.find(height);
      if (stored != nullptr && stored->handle->number == number_in(name, log_prefix)) break;
    }
    return height;
  }

  MemoryFiles files;
  FakeRuntime runtime;
  Log log;
  std::string newest;
  std::optional<LogStart> start;  // nothing if votes are lost
};

// A log is mostly the zeros after its frames, where a flip does nothing.
u64 any_used_bit(const Bytes& file, Random& random) {
  std::size_t used = file.size();
  while (used > 1 && file[used - 1] == 0) --used;
  return random.below(8 * used);
}

}  // namespace

bool DiskFaults::Disk::exists() const {
  const std::optional<Lease>& lease = room.disk().last_lease;
  return lease && lease->terms.incarnation == incarnation;
}

DiskFaults::DiskFaults(World& world, std::function<void()> blackout)
    : world_(world),
      stage_(world.stage),
      random_(stage_.random()),
      blackout_(std::move(blackout)),
      stays_within_bounds_(random_.percent(60)) {}

std::vector<DiskFaults::Disk> DiskFaults::some_incumbents() {
  const u64 percent = random_.one_of<u64>({30, 50, 100});
  std::vector<Disk> disks;
  for (const auto& seat : world_.seats) {
    const std::optional<Room> room = seat->incumbent();
    if (room && random_.percent(percent))
      disks.push_back({*room, seat->seat(), stage_.watch.seated(seat->seat())});
  }
  return disks;
}

// It has lost votes already, or is the attacker's.
bool DiskFaults::is_spared(const Disk& disk) const {
  return !disk.exists() || disk.room.disk().spoiled ||
         std::ranges::any_of(lost_beyond_f_, [&](const Copy& lost) {
           return lost.disk.seat == disk.seat && lost.disk.incarnation == disk.incarnation;
         });
}

void DiskFaults::fail_reads() {
  const u64 percent = random_.one_of<u64>({3, 20, 100});
  const Time until = stage_.now() + random_.between(100ms, random_.one_of<Duration>({1s, 8s}));
  const auto fails_now = [this, percent, until] {
    if (!storming_ || stage_.now() >= until || !random_.percent(percent)) return false;
    stage_.count("failed reads");
    return true;
  };
  for (const Disk& disk : some_incumbents()) {
    stage_.note("{}% of reads fail in seat {} for {:.3f} s", percent, disk.seat,
                in_seconds(until - stage_.now()));
    SeatMachines& seat = *world_.seats[disk.seat];
    if (random_.percent(30)) seat.warden_disk().set_unreadable(fails_now);
    for (const auto& host : seat.hosts()) {
      if (host->role() != Role::replica) continue;
      host->disk(0).failing = true;
      host->disk(0).files.set_unreadable(fails_now);
    }
  }
  // A running replica reads only what a peer asks for.
  if (random_.percent(70)) blackout_();
}

void DiskFaults::roll_back_later() {
  std::vector<Copy> copies;
  for (const Disk& disk : some_incumbents()) copies.push_back({disk, copy_of(disk.files())});
  // Their agents may be silent meanwhile, so that no warden hears of what the disks then lose.
  std::vector<u64> cuts;
  for (const Copy& old : copies) {
    if (!random_.percent(30)) continue;
    cuts.push_back(
        stage_.add_cut([host = old.disk.room.host->site(), seat = old.disk.seat](Site from, Site to) {
          return from == host && to == warden_site(seat);
        }));
  }
  const Duration lost = random_.between(0us, random_.one_of<Duration>({2ms, 30ms, 3s}));
  stage_.scheduler.after(lost, [this, copies, cuts] {
    for (const u64 cut : cuts) stage_.remove_cut(cut);
    if (!storming_) return;
    blackout_();
    for (const Copy& old : copies) roll_back(old);
  });
}

// Any number of disks, by any amount. None counts among the f.
void DiskFaults::roll_back(const Copy& old) {
  const Disk& disk = old.disk;
  forget_needless_true_disks();
  const auto is_same = [&](const TrueDisk& one) { return one.copy.disk.seat == disk.seat; };
  if (is_spared(disk) || std::ranges::any_of(true_disks_, is_same)) return;
  if (LogView(stage_, *old.files).start) {
    const Height newest = stage_.watch.newest() != nullptr ? stage_.watch.newest()->height : Height{};
    true_disks_.push_back({{disk, copy_of(disk.files())}, newest + 2 * limits::pipeline_depth});
  } else if (!may_lose_votes(disk)) {
    return;
  }
  stage_.note("the disk of replica {}.{} is rolled back", disk.seat, disk.incarnation);
  stage_.count("disks rolled back without counting as faults");
  disk.files().copy_from(*old.files);
}

bool DiskFaults::is_rolled_back(Seat seat) const {
  const Height newest = stage_.watch.newest() != nullptr ? stage_.watch.newest()->height : Height{};
  return std::ranges::any_of(true_disks_, [&](const TrueDisk& one) {
    return one.copy.disk.seat == seat && one.copy.disk.exists() && newest <= one.needed_through;
  });
}

void DiskFaults::forget_needless_true_disks() {
  std::erase_if(true_disks_, [&](const TrueDisk& one) {
    return !one.copy.disk.exists() ||
           (stage_.watch.newest() != nullptr && stage_.watch.newest()->height > one.needed_through);
  });
}

bool DiskFaults::may_lose_votes(const Disk& disk) {
  if (world_.admit_fault(disk.seat, stage_.now())) {
    disk.room.disk().spoiled = true;
    return true;
  }
  if (stays_within_bounds_) return false;
  stage_.count("disks that lost votes beyond f");
  lost_beyond_f_.push_back({disk, copy_of(disk.files())});
  return true;
}

void DiskFaults::flip_bits() {
  const bool is_dark = random_.percent(60);
  if (is_dark) blackout_();
  for (const Disk& disk : some_incumbents()) {
    flip_replica_bit(disk, is_dark);
    if (random_.percent(30)) flip_warden_bit(*world_.seats[disk.seat]);
  }
}

void DiskFaults::flip_replica_bit(const Disk& disk, bool is_dark) {
  if (is_spared(disk)) return;
  const LogView view(stage_, disk.files());
  // Votes are harmed only while nothing runs, so that it is known what the disk held before.
  const bool may_hit_votes = is_dark && random_.percent(20);
  std::vector<std::string> names = disk.files().names();
  std::erase_if(names, [&](const std::string& name) {
    const bool is_log = number_in(name, log_prefix) && (name < view.newest || may_hit_votes);
    return !is_log && !number_in(name, checkpoint_prefix);
  });
  if (!view.start || names.empty()) return;
  // The newest checkpoint is the one that a start reads.
  const auto checkpoints =
      std::ranges::count_if(names, [](auto& name) { return name.starts_with(checkpoint_prefix); });
  const std::string name =
      checkpoints > 0 && random_.percent(40) ? names[checkpoints - 1] : random_.pick(names);
  const u64 bit = any_used_bit(*disk.files().peek(name), random_);

  if (name == view.newest) {
    const auto trial = copy_of(disk.files());
    trial->flip_bit(name, bit);
    // In the last frame it looks like a torn write, which is a rollback.
    if (LogView(stage_, *trial).start || !may_lose_votes(disk)) return;
  } else {
    const Height top = view.top_of(name);
    const bool had_copies = std::ranges::all_of(world_.seats, [&](const auto& seat) {
      const std::optional<Room> room = seat->incumbent();
      const auto start = room ? LogView(stage_, room->disk().files).start : std::nullopt;
      return start && start->executed >= top;
    });
    if (stays_within_bounds_ && !(had_copies && is_bearable(disk.seat))) return;
    const auto byte = static_cast<u8>((*disk.files().peek(name))[bit / 8] ^ (1U << bit % 8));
    flips_.push_back({disk, name, bit, byte, had_copies});
    if (world_.plan.outages && world_.plan.outages->has_bad_sectors && random_.percent(70)) {
      stage_.note("a sector of {} goes bad at replica {}.{}", name, disk.seat, disk.incarnation);
      stage_.count("bad sectors");
      disk.room.disk().failing = true;
      return disk.files().spoil_sector(name, bit / 8);
    }
  }
  stage_.note("bit {} of {} flips at replica {}.{}", bit, name, disk.seat, disk.incarnation);
  stage_.count("bits flipped at replicas");
  disk.files().flip_bit(name, bit);
}

// Nobody else has a copy of a warden's files, so one of the two in each is always left intact.
void DiskFaults::flip_warden_bit(SeatMachines& seat) {
  const auto copy = copy_of(seat.warden_disk());
  const std::vector<std::string> names = copy->names();
  const std::string& name = random_.pick(names);
  const auto file = read_mirrored(*copy, name, 1 * mib);
  if (!file || file->needs_repair) return;
  stage_.note("a bit of {} flips at warden {}", name, seat.seat());
  stage_.count("bits flipped at wardens");
  const u64 half = copy->peek(name)->size() / 2;
  seat.warden_disk().flip_bit(name, 8 * half * random_.below(2) + random_.below(8 * file->contents.size()));
}

void DiskFaults::calm() {
  storming_ = false;
  forget_needless_true_disks();
  // Up to f old disks leave f + 1 seats with every batch that a lock names, if all other seats are sound.
  const bool heals_unaided = true_disks_.size() <= stage_.cluster().f() && flips_.empty() &&
                             lost_beyond_f_.empty() && !has_faulty_seat();
  if (heals_unaided) {
    stage_.count("runs that must heal old disks unaided", true_disks_.empty() ? 0 : 1);
  } else {
    stage_.scheduler.after(operators_delay, [this] { put_back_a_true_disk({}); });
  }
  if (flips_.empty() && lost_beyond_f_.empty()) return;
  if (is_bearable(std::nullopt))
    return stage_.count("runs that must heal damage unaided", flips_.empty() ? 0 : 1);
  stage_.scheduler.after(operators_delay, [this] { undo(); });
}

// At most f seats have lost votes, and f + 1 honest ones have all that the others lack. Less is often enough,
// which the scenarios show.
bool DiskFaults::is_bearable(std::optional<Seat> also_damaged) {
  std::erase_if(lost_beyond_f_, [](const Copy& lost) { return !lost.disk.exists(); });
  std::erase_if(flips_, [](const Flip& flip) { return !flip.disk.exists(); });
  if (!lost_beyond_f_.empty() || !std::ranges::all_of(flips_, &Flip::had_copies)) return false;
  std::set<Seat> damaged;
  if (also_damaged) damaged.insert(*also_damaged);
  for (const Flip& flip : flips_) damaged.insert(flip.disk.seat);
  return damaged.size() <= (has_faulty_seat() ? 1U : 2U) * stage_.cluster().f();
}

// An attacker may come back to a seat that is whole now.
bool DiskFaults::has_faulty_seat() {
  return std::ranges::count(world_.plan.faults, Fault::attack) > 0 ||
         std::ranges::any_of(world_.seats, [&](const auto& seat) { return world_.is_faulty(seat->seat()); });
}

// As the runbook says under batches_lost: one at a time, and only while a replica says that it lacks a block.
void DiskFaults::put_back_a_true_disk(Height stuck_at) {
  forget_needless_true_disks();
  if (true_disks_.empty()) return;
  const Height newest = stage_.watch.newest()->height;
  const bool lacks_block = std::ranges::any_of(world_.seats, [](const auto& seat) {
    const std::optional<Room> room = seat->incumbent();
    return room && room->process() != nullptr && room->process()->replica()->report().disk.missing_block;
  });
  if (lacks_block && newest == stuck_at) {
    const Copy latest = true_disks_.front().copy;
    true_disks_.erase(true_disks_.begin());
    if (stop_for_repair(latest.disk)) latest.disk.files().copy_from(*latest.files);
  }
  stage_.scheduler.after(operators_pause, [this, newest] { put_back_a_true_disk(newest); });
}

bool DiskFaults::stop_for_repair(const Disk& disk) {
  if (!disk.exists() || disk.room.disk().spoiled) return false;
  stage_.note("the operators repair the disk of replica {}.{}", disk.seat, disk.incarnation);
  stage_.count("disks repaired by hand");
  disk.room.host->crash(disk.room.bay, "the operators stopped it");
  return true;
}

void DiskFaults::undo() {
  for (const Copy& lost : lost_beyond_f_) {
    if (stop_for_repair(lost.disk)) lost.disk.files().copy_from(*lost.files);
  }
  for (const Flip& flip : flips_ | std::views::reverse) {
    const Bytes* file = flip.disk.files().peek(flip.name);
    const u64 byte = flip.bit / 8;
    if (flip.disk.files().mend_sector(flip.name, byte)) stop_for_repair(flip.disk);
    if (file != nullptr && byte < file->size() && (*file)[byte] == flip.flipped_byte &&
        stop_for_repair(flip.disk))
      flip.disk.files().flip_bit(flip.name, flip.bit);
  }
}

}  // namespace keelhold::sim
