#include "sim/audit.hpp"

#include "audit/any_entry.hpp"
#include "audit/slices.hpp"
#include "fakes/fake_store.hpp"
#include "sim/seat_stores.hpp"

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

Expected<std::vector<Entry>> read_journal(Stage& stage, Duration limit) {
  if (stage.watch.newest() == nullptr) return failure("no block was ever attested");
  const BlockHeader header = *stage.watch.newest();
  SliceReader reader(stage, header);
  std::vector<Entry> journal;
  MerkleTree tree;
  for (const Time deadline = stage.now() + limit; journal.size() < header.journal_size;) {
    if (stage.now() > deadline || stage.failure()) return failure("no door gives entry {}", journal.size());
    const auto run = reader.read(journal.size());
    KEELHOLD_TRY(run);
    for (const ByteView bytes : split_entries(*run)) {
      const auto entry = decode_entry(bytes);
      KEELHOLD_TRY(entry);
      journal.push_back(*entry);
      tree.append(entry_leaf(bytes));
    }
  }
  // Does not rest on the proofs of slices, which are code under test.
  if (tree.root() != header.journal_root) return failure("the doors gave a journal with another root");
  return journal;
}

bool is_whole(const Cluster& cluster, const MemoryFiles& store, SegmentNumber sealed) {
  const TreeShape shape(cluster);
  MemoryFiles synced;
  std::map<std::pair<ObjectKind, NodeId>, ObjectId> objects;
  for (const std::string& file : store.names()) {
    const auto name = object_in_file(file);
    if (!name || store.peek_synced(file) == nullptr) continue;
    synced.put(file, *store.peek_synced(file));
    objects[{name->id.kind, name->id.node}] = name->id;
  }
  FileStore reader(synced);
  StoredHistory history(shape, reader);
  const auto has = [&](ObjectKind kind, NodeId node) {
    return objects.contains({kind, node}) && history.check(objects.at({kind, node})).has_value();
  };
  for (unsigned level = 0; shape.over(sealed, level).number > 0; ++level) {
    for (NodeId node = shape.over(0, level); shape.end_segment(node) <= sealed; ++node.number) {
      if (level == 0 ? !has(ObjectKind::segment, node)
                     : !has(ObjectKind::page, node) || !has(ObjectKind::index, node))
        return false;
    }
  }
  return true;
}

bool holds_history(const Cluster& cluster, const MemoryFiles& store, std::span<const Entry> journal) {
  const TreeShape shape(cluster);
  const SegmentNumber sealed = journal.size() / cluster.segment_entries();
  MerkleTree tree;
  for (const Entry& entry : journal) tree.append(entry_leaf(encode_entry(entry)));
  for (const std::string& file : store.names()) {
    const auto name = object_in_file(file);
    if (!name || name->id.kind > ObjectKind::index || shape.end_segment(name->id.node) > sealed) continue;
    if (tree.level(shape.height(name->id.node.level))[name->id.node.number] != name->id.root) return false;
  }
  return is_whole(cluster, store, sealed);
}

void SegmentWatch::check() {
  constexpr Duration beat = 250ms;
  world_.stage.scheduler.after(beat, [this] { check(); });
  const Time last_check = world_.stage.now() - beat;
  std::vector<std::size_t> seats_with(safe_since_.size());
  for (const auto& seat : world_.seats) {
    Time& last_faulty = last_faulty_[seat->seat()];
    if (world_.is_harmed_since(seat->seat(), last_check)) last_faulty = world_.stage.now();
    std::set<SegmentNumber> stored;
    for (const MemoryFiles* store : stores_of(*seat)) stored.merge(fakes::synced_segments(*store));
    for (std::size_t number = 0; number < seats_with.size(); ++number) {
      if (last_faulty >= safe_since_[number] || stored.contains(number)) ++seats_with[number];
    }
    if (!seat->is_voting()) continue;
    const SegmentNumber safe_below = seat->incumbent()->process()->replica()->report().archive.safe_below;
    if (safe_since_.size() < safe_below) safe_since_.resize(safe_below, last_check);
  }
  for (std::size_t number = 0; number < seats_with.size(); ++number) {
    if (seats_with[number] >= world_.stage.cluster().quorum()) continue;
    world_.stage.fail("segment {} was called safe, and only {} seats have it", number, seats_with[number]);
  }
}

}  // namespace keelhold::sim
