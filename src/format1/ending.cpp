#include "format1/ending.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "base/overloaded.hpp"
#include "base/rank.hpp"
#include "protocol/verifier.hpp"

namespace keelhold::format1 {
namespace {

// Several times what an honest seat keeps.
constexpr std::size_t max_checkpoints_per_seat = 256;
constexpr u64 max_log_bytes_per_seat = u64{4096} * mib;

struct Ballot {
  static constexpr std::string_view domain = "keelhold/ballot";

  Epoch epoch;
  View view;
  Height height;
  Digest block{};
};

// Whose word a disk holds. An attacker that has moved on may have written a seat's earlier disks, but it had
// no lease of a later incarnation.
struct Author {
  Seat seat = 0;
  Incarnation incarnation;

  auto operator<=>(const Author&) const = default;
};

// With the key of its first process, since a warden with an old state could make an incarnation twice.
using Voter = std::pair<Author, PublicKey>;

// Some seats' word that they executed a block.
struct Claim {
  Block block;
  std::set<Author> authors;
};

struct HeldLock {
  Author author;
  Lock lock;
  // Otherwise only a witness has it. An intruder on an earlier disk could have planted that witness's folder.
  bool is_logged = true;
};

// The newest log file of a replica that has signed for its disk.
struct OwnLog {
  VoteMark mark;
  std::size_t witnesses = 0;
};

// What one seat's disks have shown, of themselves.
struct SeatReport {
  bool was_given = false;
  bool has_blocks = false;
  Height reach;  // the last block that it says it executed
  std::optional<std::string> flaw;
  std::optional<std::string> tear;  // why a log was not read to its end
  u64 log_bytes = 0;
  std::size_t checkpoints = 0;
};

tl::unexpected<Error> disputed(std::string_view what) {
  return failure(
      "{}. Leave out a seat that was broken into with --ignore-seat N, or run the old release until it "
      "serves, and stop it again",
      what);
}

class Finder {
 public:
  Finder(const Cluster& cluster, const std::multimap<Seat, WitnessCopy>& copies, Format format)
      : cluster_(cluster),
        copies_(copies),
        format_(format),
        verifier_(cluster),
        seats_(cluster.seats()),
        shown_(cluster.seats()) {}

  Expected<> read(const ReplicaDisk& disk) {
    const auto listing = list_disk(*disk.files);
    KEELHOLD_TRY(listing);
    const auto incarnation = read_claim(cluster_, disk.seat, *disk.files);
    KEELHOLD_TRY(incarnation);
    const Author author{disk.seat, *incarnation};
    SeatReport& seat = seats_[disk.seat];
    seat.was_given = true;
    for (const u64 number : listing->logs) {
      if (!read_log_file(*disk.files, author, number)) return {};
    }
    for (const u64 height : listing->checkpoints) {
      if (++seat.checkpoints <= max_checkpoints_per_seat) read_checkpoint(*disk.files, author, {height});
    }
    if (seat.checkpoints <= max_checkpoints_per_seat && seat.log_bytes <= max_log_bytes_per_seat) return {};
    return disputed(fmt::format("seat {}'s disks hold far more than an honest seat's", disk.seat));
  }

  Expected<Ending> finish(const std::multimap<Seat, BayMark>& marks) {
    for (const auto& [seat, copy] : copies_) {
      for (const Lock& lock : copy.locks)
        locks_.emplace(lock.block.height, HeldLock{{seat, copy.incarnation}, lock, false});
    }
    if (!take_checkpoint())
      return failure("no {} seats have an intact checkpoint in common", cluster_.weak_quorum());
    for (bool goes_on = true; goes_on;) {
      const auto stepped = step();
      KEELHOLD_TRY(stepped);
      goes_on = *stepped;
    }
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
      if (seats_[seat].reach <= state_->header().height) continue;
      return disputed(fmt::format("nothing beyond block {} can be checked, and seat {} claims up to block {}",
                                  state_->header().height, seat, seats_[seat].reach));
    }
    for (const auto& [seat, copy] : copies_) {
      if (copy.reach() <= state_->header().height) continue;
      return disputed(fmt::format(
          "the disks end at block {}, and a witness of seat {} knows of block {}, so they may be rolled back",
          state_->header().height, seat, copy.reach()));
    }
    std::vector<IntactLog> intact;
    std::vector<std::string> flaws;
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
      if (const auto log = intact_log(seat, marks)) {
        intact.push_back(*log);
      } else if (seats_[seat].was_given) {
        flaws.push_back(fmt::format("seat {}: {}", seat, log.error().message));
      }
    }
    if (intact.size() >= cluster_.quorum()) return Ending{std::move(*state_), intact, flaws};
    flaws.insert(flaws.begin(), fmt::format("it takes {} seats' intact logs, and there are {}",
                                            cluster_.quorum(), intact.size()));
    return failure("{}. Add other seats' disks, or run the old release until it serves, and stop it again",
                   fmt::join(flaws, "; "));
  }

 private:
  // False for the log of another cluster or seat, which would let one disk speak twice.
  bool read_log_file(Files& files, Author author, u64 number) {
    SeatReport& seat = seats_[author.seat];
    std::optional<LogStart> start;
    bool is_foreign = false;
    const auto take = [&](LogRecord&& record, std::size_t bytes) {
      if (const auto* first = std::get_if<LogStart>(&record); first != nullptr && !start) start = *first;
      is_foreign = !start || start->cluster != cluster_.id() || start->seat != author.seat;
      if (is_foreign) return false;
      if (std::holds_alternative<OrderingRecord>(record)) {
        if (start->carried == 0) start->mark = {number, start->mark.records + 1};
        start->carried -= std::min(start->carried, 1U);
      }
      std::visit([&](auto& kind) { keep(author, std::move(kind)); }, record);
      return (seat.log_bytes += bytes) <= max_log_bytes_per_seat;
    };
    if (const Expected<> whole = read_log(files, number, take, format_); !whole)
      seat.tear = whole.error().message;
    if (is_foreign) seat.flaw = "a disk is another seat's or cluster's";
    if (!start || is_foreign) return !is_foreign;
    if (start->unfit || start->carried > 0) seat.flaw = "its log has lost votes";
    if (start->incarnation != author.incarnation) return true;
    OwnLog& log = logs_[{author, start->first_key.value}];
    log = {std::max(log.mark, start->mark), start->witnesses.value.size()};
    return true;
  }

  void keep(Author author, const LogStart& start) { note_reach(author, start.executed); }
  void keep(Author /*author*/, const Reservation& /*reservation*/) {}
  void keep(Author /*author*/, const EnteredView& /*view*/) {}
  void keep(Author /*author*/, Batch batch) {
    batches_.try_emplace(digest_in(format_, batch), std::move(batch));
  }

  void keep(Author author, OrderingRecord record) {
    std::visit([&](auto& kind) { keep(author, std::move(kind)); }, record);
  }

  void keep(Author author, const Lock& lock) {
    seats_[author.seat].has_blocks = true;
    for (const Endorsement& vote : lock.prepares) note_seated(vote.seat(), vote.lease.terms.incarnation);
    locks_.emplace(lock.block.height, HeldLock{author, lock});
  }

  void keep(Author author, const LoggedBlock& logged) {
    note_reach(author, logged.block.height);
    Claim& claim = claims_[logged.block.height][digest_of(logged.block)];
    claim.block = logged.block;
    claim.authors.insert(author);
  }

  void read_checkpoint(Files& files, Author author, Height height) {
    note_reach(author, height);
    const auto file = CheckpointFile::open(files, height);
    if (!file) return;
    checkpoints_[file->manifest].emplace(author, *file);
    const Bytes pages = file->read_piece(0).value_or(Bytes{});
    BlockHeader header;
    if (!codec::Reader(pages).read(header)) return;
    for (std::size_t seat = 0; seat < header.roster.size(); ++seat) note_seated(seat, header.roster[seat]);
  }

  void note_reach(Author author, Height height) {
    SeatReport& seat = seats_[author.seat];
    seat.reach = std::max(seat.reach, height);
    seat.has_blocks = seat.has_blocks || height > Height{};
  }

  // A seat that lies here can only make another's disk count for less.
  void note_seated(std::size_t seat, Incarnation incarnation) {
    if (seat < shown_.size()) shown_[seat] = std::max(shown_[seat], incarnation);
  }

  bool was_replaced(Author author) const { return shown_[author.seat] > author.incarnation; }

  template <class Authors>
  std::set<Seat> seats_among(const Authors& authors) const {
    std::set<Seat> seats;
    for (const Author& author : authors) {
      if (!was_replaced(author)) seats.insert(author.seat);
    }
    return seats;
  }

  bool is_proof(const std::set<Seat>& seats) const { return seats.size() >= cluster_.weak_quorum(); }

  // The newest that f + 1 seats hold. Each piece comes from whichever copy has it intact.
  bool take_checkpoint() {
    for (const auto& [manifest, copies] : checkpoints_ | std::views::reverse) {
      if (!is_proof(seats_among(std::views::keys(copies)))) continue;
      Bytes pages;
      Expected<Bytes> piece;
      for (std::size_t index = 0; piece && index < manifest.pieces.size(); ++index) {
        for (const CheckpointFile& copy : std::views::values(copies)) {
          piece = copy.read_piece(index);
          if (piece) break;
        }
        if (piece) pages.insert(pages.end(), piece->begin(), piece->end());
      }
      state_ = piece ? State::read(cluster_, pages, format_) : std::nullopt;
      if (!state_) continue;
      note_proved_roster();
      return true;
    }
    return false;
  }

  void note_proved_roster() {
    proved_roster_.clear();
    for (Seat seat = 0; seat < cluster_.seats(); ++seat)
      proved_roster_.emplace_back(Author{seat, state_->header().roster[seat]}, state_->first_key(seat));
  }

  // False at the end.
  Expected<bool> step() {
    const BlockHeader& header = state_->header();
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) note_seated(seat, header.roster[seat]);
    const Claim* claim = nullptr;
    for (const Claim& other : std::views::values(claims_[header.height + 1])) {
      if (other.block.epoch != header.epoch || seats_among(other.authors).empty()) continue;
      if (claim != nullptr) {
        return disputed(fmt::format("seats {} and seats {} say that they executed different blocks {}",
                                    seats_among(claim->authors), seats_among(other.authors),
                                    other.block.height));
      }
      claim = &other;
    }
    if (claim == nullptr || !is_proof(seats_among(claim->authors))) return follow_lock(claim);
    const auto batches = state_->gather(claim->block, batches_);
    if (!batches) return false;
    state_->execute(claim->block, *batches);
    if (is_proved_) note_proved_roster();
    return true;
  }

  // In time an attacker has the keys of every past roster, so a lock may be forged, whatever its signatures.
  // It is followed only if no seat contradicts it, and f + 1 seats hold it or every request in it is signed.
  // Another seat's lock is overruled only by f + 1 that are no older.
  Expected<bool> follow_lock(const Claim* claim) {
    const std::map<Seat, const HeldLock*> locks = latest_locks();
    if (locks.empty()) return false;
    const auto view_of = [](const auto& held) { return held.second->lock.view; };
    const Block& block = std::ranges::max_element(locks, {}, view_of)->second->lock.block;
    const auto holders_since = [&](View view) {
      std::set<Seat> seats;
      for (const auto& [seat, held] : locks) {
        if (held->lock.block == block && held->lock.view >= view) seats.insert(seat);
      }
      return seats;
    };
    const auto is_proved_since = [&](View view) {
      std::set<Seat> seats = holders_since(view);
      std::erase_if(seats, [&](Seat seat) { return !locks.at(seat)->is_logged; });
      return is_proof(seats);
    };
    const std::set<Seat> holders = holders_since({});
    const std::set<Seat> executors = claim != nullptr ? seats_among(claim->authors) : std::set<Seat>{};
    std::set<Seat> rivals = claim != nullptr && claim->block != block ? executors : std::set<Seat>{};
    for (const auto& [seat, held] : locks) {
      if (held->lock.block != block && !is_proved_since(held->lock.view)) rivals.insert(seat);
    }
    if (!rivals.empty()) {
      return disputed(fmt::format("seats {} hold another block {} than the one that seats {} locked", rivals,
                                  block.height, holders));
    }
    const auto batches = state_->gather(block, batches_);
    if (!batches) {
      for (const Seat seat : holders)
        seats_[seat].flaw = "no disk has the requests of a block that it locked";
      return false;
    }
    if (!is_proved_since({}) && !std::ranges::all_of(*batches, [&](auto* one) { return is_signed(*one); })) {
      return disputed(fmt::format("block {}, which only seats {} locked, has a request that nobody signed",
                                  block.height, holders));
    }
    for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
      // It could not object to a false one.
      if (seats_[seat].reach >= block.height && !executors.contains(seat))
        seats_[seat].flaw = "it is past a block that it no longer holds";
    }
    state_->execute(block, *batches);
    is_proved_ = false;
    return true;
  }

  bool is_signed(const Batch& batch) const {
    return std::ranges::all_of(batch.requests,
                               [&](const auto& one) { return is_authentic(cluster_, one, format_); });
  }

  // Of each seat, for the next height. Within a view, its log's comes before its witnesses'.
  std::map<Seat, const HeldLock*> latest_locks() {
    std::map<Seat, const HeldLock*> latest;
    for (auto [next, end] = locks_.equal_range(state_->header().height + 1); next != end; ++next) {
      const auto& [author, lock, is_logged] = next->second;
      const bool is_later = !latest.contains(author.seat) || lock.view > latest[author.seat]->lock.view;
      if (is_later && !was_replaced(author) && is_valid(lock)) latest[author.seat] = &next->second;
    }
    return latest;
  }

  bool is_valid(const Lock& lock) {
    const BlockHeader& header = state_->header();
    const Digest subject =
        digest_of(Ballot{lock.block.epoch, lock.view, lock.block.height, digest_of(lock.block)});
    return lock.block.epoch == header.epoch && lock.prepares.size() == cluster_.quorum() &&
           is_increasing(lock.prepares, &Endorsement::seat) &&
           std::ranges::all_of(lock.prepares, [&](const Endorsement& vote) {
             return verifier_.is_genuine(vote, subject) &&
                    header.roster[vote.seat()] == vote.lease.terms.incarnation;
           });
  }

  std::vector<const WitnessCopy*> copies_of(const Voter& voter) const {
    std::vector<const WitnessCopy*> found;
    for (const auto& [seat, copy] : copies_) {
      if (Voter({seat, copy.incarnation}, copy.first_key) == voter) found.push_back(&copy);
    }
    return found;
  }

  // Two witnesses had each vote before it left, so all but one of them make up for a log that a power cut
  // tore.
  bool are_votes_witnessed(const Voter& voter) const {
    const auto whole =
        static_cast<std::size_t>(std::ranges::count(copies_of(voter), true, &WitnessCopy::is_whole));
    return whole > 0 && logs_.contains(voter) && whole + 1 >= logs_.at(voter).witnesses;
  }

  // Only the seated replica voted. A successor may be any distance behind.
  Expected<IntactLog> intact_log(Seat seat, const std::multimap<Seat, BayMark>& marks) const {
    if (seats_[seat].flaw) return failure("{}", *seats_[seat].flaw);
    const Voter& voter = proved_roster_[seat];
    const Author author = voter.first;
    if (seats_[seat].tear && !are_votes_witnessed(voter)) return failure("{}", *seats_[seat].tear);
    if (!logs_.contains(voter) || was_replaced(author))
      return failure("the log of incarnation {}, which last held it, is missing", shown_[seat]);
    for (auto [next, end] = marks.equal_range(seat); next != end; ++next) {
      if (next->second.incarnation == author.incarnation && next->second.mark > logs_.at(voter).mark)
        return failure("its disk is rolled back, and lacks votes that its warden has heard of");
    }
    for (const WitnessCopy* copy : copies_of(voter)) {
      if (copy->executed > seats_[seat].reach)
        return failure("its disk is rolled back, and lacks blocks that its witnesses have heard of");
    }
    // A copy of first disks looks intact, although the replicas that served wrote to others.
    const auto blank =
        std::ranges::count_if(seats_, [](const SeatReport& one) { return one.was_given && !one.has_blocks; });
    if (!seats_[seat].has_blocks && std::ranges::any_of(seats_, &SeatReport::has_blocks) &&
        static_cast<std::size_t>(blank) > cluster_.f())
      return failure("its log has no block, although the cluster has served");
    return IntactLog{seat, author.incarnation, logs_.at(voter).mark};
  }

  const Cluster& cluster_;
  const std::multimap<Seat, WitnessCopy>& copies_;
  Format format_;
  Verifier verifier_;
  std::vector<SeatReport> seats_;
  Roster shown_;  // the latest incarnations that any checkpoint or lock shows seated
  std::map<Voter, OwnLog> logs_;
  std::map<Manifest, std::multimap<Author, CheckpointFile>> checkpoints_;
  std::map<Height, std::map<Digest, Claim>> claims_;
  std::multimap<Height, HeldLock> locks_;
  Batches batches_;
  std::optional<State> state_;
  bool is_proved_ = true;             // f + 1 seats agree on all that leads to `state_`
  std::vector<Voter> proved_roster_;  // of the last state of which that was so
};

}  // namespace

Expected<Ending> find_ending(const Cluster& cluster, const std::vector<ReplicaDisk>& disks,
                             const std::multimap<Seat, BayMark>& marks,
                             const std::multimap<Seat, WitnessCopy>& copies, Format format) {
  Finder finder(cluster, copies, format);
  for (const ReplicaDisk& disk : disks) KEELHOLD_TRY(finder.read(disk));
  return finder.finish(marks);
}

Expected<DiskReach> reach_of(Files& disk, Format format) {
  const auto listing = list_disk(disk);
  KEELHOLD_TRY(listing);
  DiskReach reach{.executed = {listing->checkpoints.empty() ? 0 : listing->checkpoints.back()}};
  const auto take = [&](LogRecord&& record, std::size_t /*bytes*/) {
    Height& last = reach.executed;
    if (const auto* start = std::get_if<LogStart>(&record)) last = std::max(last, start->executed);
    if (const auto* logged = std::get_if<LoggedBlock>(&record)) last = std::max(last, logged->block.height);
    if (const auto* lock = std::get_if<Lock>(std::get_if<OrderingRecord>(&record)))
      reach.locked.emplace(lock->block.epoch, lock->block.height);
    return true;
  };
  for (const u64 number : listing->logs) {
    const Expected<> whole = read_log(disk, number, take, format);
    if (is_unreadable(whole)) return tl::unexpected(whole.error());
  }
  return reach;
}

}  // namespace keelhold::format1
