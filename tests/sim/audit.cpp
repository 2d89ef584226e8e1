#include "sim/audit.hpp"

#include "vault/segment_file.hpp"

namespace keelhold::sim {
namespace {

constexpr Site auditor_site = 2 * first_outside_site;
constexpr Duration patience = 200ms;

// Asks one door after another for the run from `start` on. Empty if none gave it.
Bytes read_run(Stage& stage, Caller& caller, std::optional<JournalRun>& reply, ReadJournal query) {
  query.signature = stage.cluster().sign(TestCluster::operator_key(0), query_digest(query));
  const Genesis& genesis = stage.cluster().genesis();
  for (const HostAddresses& host : stage.random().pick(genesis.seats).entry_hosts())
    caller.send(host.door, query);
  const auto answered = [&] { return reply && reply->start == query.start; };
  return stage.run_until(answered, patience) ? reply->entries : Bytes{};
}

}  // namespace

Expected<std::vector<JournalEntry>> read_journal(Stage& stage, Duration limit) {
  if (stage.watch.newest() == nullptr) return failure("no block was ever attested");
  const BlockHeader header = *stage.watch.newest();
  FakeRuntime runtime(stage.scheduler);
  std::optional<JournalRun> reply;
  Caller caller(stage, runtime, auditor_site, TestCluster::operator_key(0).public_key(),
                [&](const Address& /*door*/, const FromDoor& message) {
                  const auto* run = std::get_if<JournalRun>(&message);
                  if (run != nullptr && !run->entries.empty()) reply = *run;
                });
  std::vector<JournalEntry> journal;
  MerkleTree tree;
  for (const Time deadline = stage.now() + limit; journal.size() < header.journal_size;) {
    if (stage.now() > deadline || stage.failure()) return failure("no door gives entry {}", journal.size());
    const u64 count = std::min(stage.cluster().segment_entries(), header.journal_size - journal.size());
    const Bytes run =
        read_run(stage, caller, reply, {journal.size(), journal.size(), static_cast<u32>(count)});
    for (std::size_t at = 0; at + JournalEntry::encoded_bytes <= run.size();
         at += JournalEntry::encoded_bytes) {
      const auto entry = decode<JournalEntry>(ByteView(run).subspan(at, JournalEntry::encoded_bytes));
      KEELHOLD_TRY(entry);
      tree.append(digest_of(journal.emplace_back(*entry)));
    }
  }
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
