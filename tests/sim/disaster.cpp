#include "sim/disaster.hpp"

#include "audit/any_entry.hpp"
#include "sim/forged_history.hpp"
#include "sim/seat_stores.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

DiskCopy clone(DiskCopy disk) {
  const auto original = std::exchange(disk.files, std::make_shared<MemoryFiles>());
  disk.files->copy_from(*original);
  return disk;
}

// What was synced, and the first part of what was not.
void tear(const MemoryFiles& from, MemoryFiles& to, Random& random) {
  for (const std::string& name : from.names()) {
    const Bytes* synced = from.peek_synced(name);
    if (synced == nullptr) continue;
    const Bytes& current = *from.peek(name);
    Bytes bytes = *synced;
    const auto first = std::ranges::mismatch(current, bytes).in1 - current.begin();
    const std::size_t end = std::min<u64>(current.size(), first + random.one_of<u64>({0, 0, 60, 512}));
    bytes.resize(std::max(bytes.size(), end));
    std::copy_n(current.begin(), end, bytes.begin());
    to.put(name, std::move(bytes));
  }
}

class Wrecker {
 public:
  Wrecker(Stage& stage, Random& random) : stage_(stage), random_(random) {}

  Wreck run(const DiskCopies& present, const DiskCopies& earlier) {
    choose_survivors(present, earlier);
    const u64 damage_percent = random_.one_of<u64>({0, 0, 20, 60});
    for (DiskCopy& disk : wreck_.disks) {
      while (random_.percent(damage_percent)) damage(disk);
    }
    if (random_.percent(50)) forge(present);
    return std::move(wreck_);
  }

 private:
  // Often just a blocking set, the fewest that can vouch for all that was saved.
  std::set<Seat> draw_surviving_seats() {
    const Cluster& cluster = stage_.cluster();
    const u64 count = random_.percent(40) ? cluster.blocking_set() : random_.between(1, cluster.seats());
    std::set<Seat> seats;
    while (seats.size() < count) seats.insert(static_cast<Seat>(random_.below(cluster.seats())));
    return seats;
  }

  void choose_survivors(const DiskCopies& present, const DiskCopies& earlier) {
    const std::set<Seat> surviving = draw_surviving_seats();
    const u64 spared_vaults_percent = random_.one_of<u64>({0, 0, 60});
    const u64 lost_disks_percent = random_.one_of<u64>({0, 0, 25});
    std::set<Seat> bereft;  // of a replica's disk
    for (const DiskCopy& disk : present) {
      const bool is_vault = disk.lease.role == Role::vault;
      const bool survives = surviving.contains(disk.lease.seat)
                                ? is_vault || !random_.percent(lost_disks_percent)
                                : is_vault && random_.percent(spared_vaults_percent);
      if (!(survives && add(disk)) && !is_vault) bereft.insert(disk.lease.seat);
    }
    first_old_ = wreck_.disks.size();
    const u64 old_percent = random_.one_of<u64>({0, 0, 30, 100});
    for (const DiskCopy& disk : earlier) {
      if (random_.percent(old_percent) && add(disk) && bereft.contains(disk.lease.seat))
        wreck_.rolled_back.insert(disk.lease.seat);
    }
  }

  bool admit_liar(Seat seat) {
    if (!wreck_.liars.contains(seat) && wreck_.liars.size() >= stage_.cluster().f()) return false;
    wreck_.liars.insert(seat);
    wreck_.tainted.insert(seat);
    return true;
  }

  bool add(const DiskCopy& disk) {
    if (disk.is_spoiled && !admit_liar(disk.lease.seat)) return false;
    wreck_.disks.push_back(clone(disk));
    return true;
  }

  void damage(DiskCopy& disk) {
    const std::vector<std::string> names = disk.files->names();
    if (names.empty()) return;
    const std::string& name = random_.percent(40) ? names.back() : random_.pick(names);
    Bytes bytes = *disk.files->peek(name);
    // A log ends in zeros that were written ahead.
    const auto used =
        static_cast<u64>(bytes.rend() - std::find_if(bytes.rbegin(), bytes.rend(), std::identity()));
    if (used == 0) return;
    const u64 at = used - 1 - random_.below(random_.percent(50) ? used : std::min<u64>(used, 4000));
    damaged_.insert(disk.files.get());
    if (random_.percent(40)) return disk.files->flip_bit(name, 8 * at + random_.below(8));
    if (random_.percent(60)) {
      std::generate(bytes.data() + at, bytes.data() + used,
                    [&] { return static_cast<u8>(random_.next() | 1U); });
      return disk.files->put(name, std::move(bytes));
    }
    if (number_in(name, log_prefix)) wreck_.rolled_back.insert(disk.lease.seat);
    if (random_.percent(50)) return static_cast<void>(disk.files->remove(name));
    bytes.resize(at);
    disk.files->put(name, std::move(bytes));
  }

  bool is_shown_replaced(const LeaseTerms& lease) const {
    for (const DiskCopy& disk : std::span(wreck_.disks).first(first_old_)) {
      if (wreck_.liars.contains(disk.lease.seat) || damaged_.contains(disk.files.get())) continue;
      for (const std::string& name : disk.files->names()) {
        const auto height = number_in(name, checkpoint_prefix);
        const BlockHeader* header = height ? stage_.watch.header_at(Height{*height}) : nullptr;
        if (header != nullptr && header->roster[lease.seat] > lease.incarnation &&
            CheckpointFile::open(*disk.files, header->height).and_then(&CheckpointFile::read_pages))
          return true;
      }
    }
    return false;
  }

  // The attacker holds up to f seats, and has held the others before.
  void forge(const DiskCopies& present) {
    for (u64 tries = stage_.cluster().f(); tries > 0; --tries)
      admit_liar(static_cast<Seat>(random_.below(stage_.cluster().seats())));
    DiskCopies held;
    for (std::size_t index = 0; index < wreck_.disks.size(); ++index) {
      const DiskCopy& disk = wreck_.disks[index];
      const bool was_held = index >= first_old_ && random_.percent(50) &&
                            (disk.lease.role == Role::vault || is_shown_replaced(disk.lease));
      if (!was_held && !wreck_.liars.contains(disk.lease.seat)) continue;
      if (wreck_.tainted.insert(disk.lease.seat).second) stage_.count("old disks forged for a recovery");
      held.push_back(disk);
    }
    forge_history(stage_, random_, present, held);
  }

  Stage& stage_;
  Random& random_;
  Wreck wreck_;
  std::size_t first_old_ = 0;  // of the wreck's disks
  std::set<const MemoryFiles*> damaged_;
};

}  // namespace

DiskCopies copy_disks(const World& world, Random& random) {
  DiskCopies copies;
  const bool loses_power = random.percent(70);
  for (const auto& seat : world.seats) {
    const auto add = [&](const LeaseTerms& lease, bool is_spoiled, const MemoryFiles& disk) {
      const auto files = std::make_shared<MemoryFiles>();
      if (loses_power) {
        tear(disk, *files, random);
      } else {
        files->copy_from(disk);
      }
      copies.push_back({lease, is_spoiled, files});
    };
    for (const SeatMachines::Room& room : seat->rooms()) {
      if (room.host->role() == Role::replica)
        add(room.disk().last_lease->terms, room.disk().spoiled, room.disk().files);
    }
    for (const MemoryFiles* store : stores_of(*seat))
      add({.seat = seat->seat(), .role = Role::vault}, world.is_store_spoiled(seat->seat()), *store);
  }
  return copies;
}

DiskCopies copy_witnesses(const World& world) {
  DiskCopies copies;
  for (const auto& seat : world.seats) {
    for (const auto& host : seat->hosts()) {
      const MemoryFiles& disk = host->witness().files;
      const auto files = std::make_shared<MemoryFiles>();
      for (const std::string& name : disk.names()) {
        if (const Bytes* synced = disk.peek_synced(name)) files->put(name, *synced);
      }
      copies.push_back({{.seat = seat->seat(), .role = Role::replica}, false, files});
    }
  }
  return copies;
}

std::vector<SurvivingDisk> Wreck::survivors() const {
  std::vector<SurvivingDisk> all;
  for (const DiskCopy& disk : disks) all.push_back({disk.lease.seat, disk.files.get(), disk.lease.role});
  for (const DiskCopy& copy : witnesses) all.push_back({copy.lease.seat, copy.files.get()});
  return all;
}

Wreck draw_wreck(Stage& stage, Random& random, const DiskCopies& present, const DiskCopies& earlier) {
  return Wrecker(stage, random).run(present, earlier);
}

Expected<Salvaged> salvage_journal(const Stage& stage, const SalvageOrders& orders,
                                   std::vector<Entry>& journal) {
  const auto append = [&](ByteView entries) {
    for (const ByteView entry : split_entries(entries)) journal.push_back(decode_entry(entry).value());
  };
  auto salvaged = salvage(stage.cluster(), orders, [&](const SealedSegment& segment) {
    append(*segment.entries);
    return Expected<>{};
  });
  if (salvaged) append(salvaged->ledger.journal().tail_entries());
  return salvaged;
}

}  // namespace keelhold::sim
