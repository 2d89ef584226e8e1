#include "sim/audit.hpp"

#include "audit/slices.hpp"
#include "history/segment_file.hpp"

namespace keelhold::sim {
namespace {

constexpr Site auditor_site = 2 * first_outside_site;
constexpr Duration patience = 200ms;

// Proves each slice as `audit` does, since the attacker may still hold doors. Unlike `audit`, it knows which.
class SliceReader {
 public:
  SliceReader(Stage& stage, const BlockHeader& header)
      : stage_(stage),
        header_(header),
        runtime_(stage.scheduler),
        caller_(stage, runtime_, auditor_site, TestCluster::operator_key(0).public_key(),
                [this](const Address& door, const FromDoor& reply) { on_reply(door, reply); }) {}

  // Asks one seat's doors for the slice from `start` on. Empty if none gave it.
  Expected<Bytes> read(Position start) {
    start_ = start;
    query_ = slice_query(stage_.cluster(), header_, start,
                         [this](HashedSlice slice) { proved_ = std::move(slice.entries); });
    ReadJournal question = std::get<ReadJournal>(query_.question);
    question.query = start;
    question.signature = stage_.cluster().sign(TestCluster::operator_key(0), query_digest(question));
    for (const HostAddresses& host : stage_.random().pick(stage_.cluster().genesis().seats).entry_hosts())
      caller_.send(host.door, question);
    stage_.run_until([this] { return !proved_.empty() || has_honest_door_erred_; }, patience);
    if (has_honest_door_erred_) return failure("an honest door gave a wrong slice at entry {}", start);
    return std::exchange(proved_, {});
  }

 private:
  void on_reply(const Address& door, const FromDoor& reply) {
    const auto* run = std::get_if<JournalRun>(&reply);
    if (run == nullptr || run->query != start_ || query_.examine(reply) != Query::Finding::lie) return;
    if (!stage_.watch.is_stolen(caller_.key_at(door))) has_honest_door_erred_ = true;
  }

  Stage& stage_;
  BlockHeader header_;
  FakeRuntime runtime_;
  Caller caller_;
  Position start_ = 0;
  Query query_;
  Bytes proved_;
  bool has_honest_door_erred_ = false;
};

}  // namespace

Expected<std::vector<JournalEntry>> read_journal(Stage& stage, Duration limit) {
  if (stage.watch.newest() == nullptr) return failure("no block was ever attested");
  const BlockHeader header = *stage.watch.newest();
  SliceReader reader(stage, header);
  std::vector<JournalEntry> journal;
  MerkleTree tree;
  for (const Time deadline = stage.now() + limit; journal.size() < header.journal_size;) {
    if (stage.now() > deadline || stage.failure()) return failure("no door gives entry {}", journal.size());
    const auto run = reader.read(journal.size());
    KEELHOLD_TRY(run);
    for (std::size_t at = 0; at + JournalEntry::encoded_bytes <= run->size();
         at += JournalEntry::encoded_bytes) {
      const auto entry = decode<JournalEntry>(ByteView(*run).subspan(at, JournalEntry::encoded_bytes));
      KEELHOLD_TRY(entry);
      tree.append(digest_of(journal.emplace_back(*entry)));
    }
  }
  // Does not rest on the proofs of slices, which are code under test.
  if (tree.root() != header.journal_root) return failure("the doors gave a journal with another root");
  return journal;
}

bool holds_history(const Cluster& cluster, const SeatMachines& seat, std::span<const JournalEntry> journal) {
  const std::vector<SeatMachines::Room> rooms = seat.rooms();
  const u64 size = cluster.segment_entries();
  for (SegmentNumber number = 0; number < journal.size() / size; ++number) {
    Bytes entries;
    for (const JournalEntry& entry : journal.subspan(number * size, size)) append_encoded(entries, entry);
    const auto has_it = [&](const SeatMachines::Room& room) {
      const Bytes* file = room.disk().files.peek_synced(segment_name(number));
      return room.host->role() == Role::vault && file != nullptr && file->size() >= entries.size() &&
             std::equal(entries.begin(), entries.end(), file->begin());
    };
    if (std::ranges::none_of(rooms, has_it)) return false;
  }
  return true;
}

void SegmentWatch::check() {
  constexpr Duration beat = 250ms;
  world_.stage.scheduler.after(beat, [this] { check(); });
  const Time last_check = world_.stage.now() - beat;
  std::vector<std::size_t> seats_with(safe_.size());
  for (const auto& seat : world_.seats) {
    Time& last_faulty = last_faulty_[seat->seat()];
    if (world_.is_harmed_since(seat->seat(), last_check)) last_faulty = world_.stage.now();
    const std::vector<SeatMachines::Room> rooms = seat->rooms();
    for (std::size_t number = 0; number < seats_with.size(); ++number) {
      const auto has_it = [&](const SeatMachines::Room& room) {
        return room.host->role() == Role::vault &&
               room.disk().files.peek_synced(safe_[number].file) != nullptr;
      };
      if (last_faulty >= safe_[number].since || std::ranges::any_of(rooms, has_it)) ++seats_with[number];
    }
    if (!seat->is_voting()) continue;
    const SegmentNumber safe_below = seat->incumbent()->process()->replica()->report().archive.safe_below;
    while (safe_.size() < safe_below) safe_.push_back({segment_name(safe_.size()), last_check});
  }
  for (std::size_t number = 0; number < seats_with.size(); ++number) {
    if (seats_with[number] >= world_.stage.cluster().quorum()) continue;
    world_.stage.fail("segment {} was called safe, and only {} seats have it", number, seats_with[number]);
  }
}

}  // namespace keelhold::sim
