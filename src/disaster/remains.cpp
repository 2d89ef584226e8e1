#include "disaster/remains.hpp"

#include "base/overloaded.hpp"
#include "disaster/log_scan.hpp"
#include "disaster/witnessed_votes.hpp"
#include "execution/state_machine.hpp"
#include "history/file_store.hpp"
#include "storage/disk_claim.hpp"
#include "storage/first_disk.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

// Several times what an honest seat keeps.
constexpr std::size_t checkpoints_per_seat = 256;
constexpr std::size_t copies_per_seat = 2048;
constexpr u64 log_bytes_per_seat = u64{4096} * mib;
constexpr u64 log_file_bytes_per_seat = 16 * log_bytes_per_seat;
// An honest disk has one run of consecutive segments, however long the history is, or a few after damage.
constexpr std::size_t segment_runs_per_seat = 250'000;

// Unlike list_numbered(), this removes nothing.
std::vector<u64> numbers_among(const std::vector<std::string>& names, std::string_view prefix) {
  std::vector<u64> numbers;
  for (const std::string& name : names) {
    if (const auto number = number_in(name, prefix)) numbers.push_back(*number);
  }
  return numbers;
}

Expected<std::vector<SegmentRange>> segment_runs_on(const SurvivingDisk& disk, TreeShape shape) {
  std::vector<SegmentNumber> numbers;
  KEELHOLD_TRY(objects_on(disk)->list(ObjectKind::segment, 0, [&](const ObjectId& id) {
    if (shape.is_valid(id.node)) numbers.push_back(id.node.number);
    return true;
  }));
  std::ranges::sort(numbers);
  std::vector<SegmentRange> runs;
  for (const SegmentNumber number : numbers) {
    if (runs.empty() || runs.back().end < number) runs.push_back({number, number});
    runs.back().end = number + 1;
  }
  return runs;
}

std::optional<Roster> roster_in(const CheckpointFile& file) {
  if (file.manifest().pieces.empty()) return std::nullopt;
  const auto pages = file.read_piece(0).and_then(
      [&](const Bytes& piece) { return open_piece(piece, file.manifest().pieces.front()); });
  if (!pages || pages->empty()) return std::nullopt;
  const auto chain = decode<Chain>(*pages->front());
  return chain ? std::optional(chain->terms.roster) : std::nullopt;
}

class Reader {
 public:
  explicit Reader(const Cluster& cluster) : cluster_(cluster), loads_(cluster.seats()) {}

  Expected<> read(const SurvivingDisk& disk) {
    if (disk.role == Role::replica) {
      const auto names = disk.files->list();
      KEELHOLD_TRY(names);
      if (!read_replica(disk, *names)) return {};
      auto votes = read_witnessed_votes(cluster_, disk.seat, *disk.files);
      if (!votes) {
        return failure("a witness's copy in {} could not be read, and may be intact ({}): try again, or remove it",
                       disk.name, votes.error().message);
      }
      std::ranges::move(*votes, std::back_inserter(loads_[disk.seat].copies));
    }
    const auto runs = segment_runs_on(disk, TreeShape(cluster_));
    KEELHOLD_TRY(runs);
    remains_.object_holders.push_back(disk);
    Load& load = loads_[disk.seat];
    for (const SegmentRange& run : *runs) {
      if (++load.segment_runs <= segment_runs_per_seat) remains_.segments.push_back({run, disk});
    }
    if (load.log_bytes <= log_bytes_per_seat && load.log_file_bytes <= log_file_bytes_per_seat &&
        load.checkpoints <= checkpoints_per_seat && load.segment_runs <= segment_runs_per_seat &&
        load.copies.size() <= copies_per_seat)
      return {};
    return failure(
        "seat {0}'s disks hold far more than an honest seat's: leave them out with --ignore-seat {0}",
        disk.seat);
  }

  Remains take() {
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) join_copies(seat);
    return std::move(remains_);
  }

 private:
  struct Load {
    u64 log_bytes = 0;       // that are kept
    u64 log_file_bytes = 0;  // that are read, holes too
    std::size_t checkpoints = 0;
    std::size_t segment_runs = 0;
    std::vector<WitnessedVotes> copies;
    std::map<Incarnation, std::size_t> witnesses;  // how many each of its logs names
  };

  // What is found on the replica's disk that is being read.
  struct Findings {
    std::set<LogFlaw::Kind> flaws;
    bool has_lease = false;
    bool has_own_log = false;
    bool is_of_other_release = false;
  };

  // As a replica that resumes joins them with its log. Witnesses also keep the copies of replicas that have
  // been wiped, which an intruder may have written, so those from before every log count for nothing.
  void join_copies(Seat seat) {
    const Load& load = loads_[seat];
    for (const WitnessedVotes& copy : load.copies) remains_.copies.emplace(seat, copy);
    if (load.witnesses.empty()) return;
    for (const WitnessedVotes& copy : load.copies) {
      if (copy.incarnation < load.witnesses.begin()->first) continue;
      remains_.witnessed_reach[seat] = std::max(remains_.witnessed_reach[seat], copy.decided);
      for (const Lock& lock : copy.locks) keep_lock({lock, {seat, copy.incarnation}, true}, true);
    }
    for (const auto& [incarnation, witnesses] : load.witnesses) {
      const auto read = std::ranges::count(load.copies, incarnation, &WitnessedVotes::incarnation);
      if (std::cmp_greater_equal(read, copies_needed(witnesses)))
        remains_.witnessed.insert({seat, incarnation});
    }
  }

  // Its logs and checkpoints. False if the disk is another seat's or cluster's.
  bool read_replica(const SurvivingDisk& disk, const std::vector<std::string>& names) {
    Verifier verifier(cluster_);
    const auto claimant = claimant_of(verifier, disk.seat, *disk.files);
    const auto upgrade = upgrade_on(cluster_, *disk.files);
    found_ = {.has_lease = claimant && *claimant,
              .is_of_other_release = is_from_other_release(claimant) || is_from_other_release(upgrade)};
    if (!claimant || (!found_.has_lease && !upgrade)) found_.flaws.insert(LogFlaw::Kind::unreadable);
    Author author{disk.seat, first_incarnation};
    if (const std::optional<UpgradeTerms> terms = upgrade.value_or(std::nullopt)) {
      author.incarnation = terms->first_incarnation_of(disk.seat);
      remains_.first_heights[disk.seat] = std::max(remains_.first_heights[disk.seat], terms->first_height());
    }
    author.incarnation = claimant.value_or(std::nullopt).value_or(author.incarnation);
    bool is_foreign = false;
    for (const u64 number : numbers_among(names, log_prefix))
      is_foreign = !read_log(disk, author, number) || is_foreign;
    if (is_foreign) {
      remains_.flaws.insert({disk.seat, LogFlaw::Kind::foreign});
    } else {
      read_checkpoints(disk, author, names);
    }
    if (found_.is_of_other_release) remains_.other_release[disk.seat].insert(disk.name);
    const auto owner = found_.has_lease || found_.has_own_log ? std::optional(author.incarnation) : std::nullopt;
    for (const LogFlaw::Kind kind : found_.flaws) {
      remains_.flaws.insert({disk.seat, kind});
      remains_.disk_flaws.push_back({{disk.seat, kind}, disk.name, owner});
    }
    return !is_foreign;
  }

  void read_checkpoints(const SurvivingDisk& disk, Author author, const std::vector<std::string>& names) {
    Load& load = loads_[disk.seat];
    for (const u64 height : numbers_among(names, checkpoint_prefix)) {
      if (++load.checkpoints > checkpoints_per_seat) break;
      const auto file = CheckpointFile::open(*disk.files, Height{height});
      note_reach(disk.seat, Height{height});
      if (is_from_other_release(file)) found_.is_of_other_release = true;
      if (!file) continue;
      remains_.checkpoints[file->name()].emplace(author, *file);
      const Roster roster = roster_in(*file).value_or(Roster{});
      for (std::size_t member = 0; member < roster.size(); ++member)
        note_seated(disk.seat, member, roster[member]);
    }
  }

  // False for the log of another cluster or seat, which would let one disk speak twice.
  bool read_log(const SurvivingDisk& disk, Author author, u64 number) {
    const Seat seat = disk.seat;
    const auto file = disk.files->open(numbered_name(log_prefix, number));
    const auto size = file.and_then([](const auto& opened) { return opened->size(); });
    if (!size) {
      found_.flaws.insert(LogFlaw::Kind::unreadable);
      return true;
    }
    Load& load = loads_[seat];
    if (load.log_file_bytes <= log_file_bytes_per_seat) load.log_file_bytes += *size;
    if (load.log_file_bytes > log_file_bytes_per_seat) return true;
    std::optional<bool> is_own;
    const auto [flaw, has_other_records] =
        scan_log(**file, *size, [&](const LogRecord& record, std::size_t bytes, bool is_intact) {
          if (const auto* start = std::get_if<LogStart>(&record); start != nullptr && is_intact)
            is_own = start->cluster == cluster_.id() && start->seat == seat;
          if (is_own == false) return false;
          // A batch is checked by its hash or its signatures, and a lock by its signatures. The rest is only
          // the seat's word, which a damaged or nameless log cannot give.
          const bool is_seats_word =
              std::holds_alternative<LogStart>(record) || std::holds_alternative<LoggedBlock>(record);
          if ((!is_seats_word || (is_intact && is_own)) && keep(author, record, is_intact))
            load.log_bytes += bytes;
          return load.log_bytes <= log_bytes_per_seat;
        });
    if (has_other_records) found_.is_of_other_release = true;
    if (flaw || !is_own) found_.flaws.insert(flaw.value_or(LogFlaw::Kind::damaged));
    return is_own.value_or(true);
  }

  void note_reach(Seat seat, Height height) { remains_.reach[seat] = std::max(remains_.reach[seat], height); }

  void note_seated(Seat reporter, std::size_t member, Incarnation incarnation) {
    Roster& roster =
        remains_.rosters.try_emplace(reporter, cluster_.seats(), first_incarnation).first->second;
    if (member < roster.size()) roster[member] = std::max(roster[member], incarnation);
  }

  bool keep_start(Author author, const LogStart& start) {
    if (start.unfit) found_.flaws.insert(LogFlaw::Kind::forgetful);
    // A disk that has lost its lease passes for the first, so its votes are not heard. An older copy of it
    // must not then make the seat's log look whole.
    if (!found_.has_lease && start.incarnation > author.incarnation)
      found_.flaws.insert(LogFlaw::Kind::unreadable);
    found_.has_own_log = found_.has_own_log || start.incarnation == author.incarnation;
    note_reach(author.seat, start.executed);
    remains_.survivors.insert(author.seat);
    if (start.incarnation == author.incarnation)
      loads_[author.seat].witnesses[start.incarnation] = start.witnesses.size();
    return start.incarnation == author.incarnation && remains_.logs.insert(author).second;
  }

  bool keep_lock(const Remains::HeldLock& held, bool is_intact) {
    const auto& [lock, author, is_from_witness] = held;
    remains_.locks.emplace(lock.block.height, held);
    if (!is_intact) return true;
    for (const Endorsement& vote : lock.prepares)
      note_seated(author.seat, vote.seat(), vote.lease.terms.incarnation);
    return true;
  }

  // False if it took no memory.
  bool keep(Author author, const LogRecord& record, bool is_intact) {
    const Seat seat = author.seat;
    const auto keep_batch = [&](const SharedBatch& batch) {
      return remains_.batches.try_emplace(batch->digest(), batch).second;
    };
    const auto keep_vote =
        Overloaded{keep_batch, [&](const Lock& lock) { return keep_lock({lock, author}, is_intact); },
                   [](const auto& /*its own vote*/) { return false; }};
    return std::visit(
        Overloaded{[&](const LogStart& start) { return keep_start(author, start); },
                   [&](const OrderingRecord& vote) { return std::visit(keep_vote, vote); },
                   [&](const FetchedBatch& fetched) { return keep_batch(fetched.batch); },
                   [&](const LoggedBlock& logged) {
                     note_reach(seat, logged.block.height);
                     Remains::Claim& claim = remains_.executed[logged.block.height][digest_of(logged.block)];
                     claim.block = logged.block;
                     const bool is_new_chain = remains_.chains[logged.chain_before].insert(author).second;
                     return claim.authors.insert(author).second || is_new_chain;
                   }},
        record);
  }

  const Cluster& cluster_;
  std::vector<Load> loads_;  // by seat
  Findings found_;
  Remains remains_;
};

}  // namespace

std::shared_ptr<StoreReader> objects_on(const SurvivingDisk& disk) {
  if (disk.store != nullptr) return {std::shared_ptr<void>(), disk.store};
  return std::make_shared<FileStore>(*disk.files);
}

Expected<Remains> read_remains(const Cluster& cluster, const std::vector<SurvivingDisk>& disks) {
  Reader reader(cluster);
  for (const SurvivingDisk& disk : disks) KEELHOLD_TRY(reader.read(disk));
  return reader.take();
}

}  // namespace keelhold
