// What is read from a disk. Whoever has owned a disk can compute its checksums too, so some targets
// take the contents as input, and get them past the checksums.

#include "audit/net_positions.hpp"
#include "audit/replay.hpp"
#include "disaster/salvage.hpp"
#include "fakes/delegations.hpp"
#include "fakes/fake_store.hpp"
#include "fuzz/specimens.hpp"
#include "fuzz/targets.hpp"
#include "sim/world.hpp"
#include "storage/numbered_files.hpp"
#include "unit/history/mixed_journal.hpp"
#include "warden/state.hpp"

namespace keelhold::fuzz {
namespace {

using namespace sim;
using sim::Process;

// Its segments have a tier above the entries.
Plan plan() {
  return calm_plan(
      {.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000}, .segment_bits = 6});
}

const TestCluster& keys() {
  static const TestCluster made(plan().shape);
  return made;
}

const Cluster& cluster() {
  return keys().cluster();
}

using Frames = std::vector<std::vector<LogRecord>>;

// Of an honest log. Records name each other by their places in the file, so the frames must be kept apart.
Frames frames_of(ByteView file) {
  Frames frames;
  codec::Reader reader(file);
  for (FrameHeader header; reader.read(header) && header.salt != 0;) {
    std::vector<LogRecord>& records = frames.emplace_back();
    for (u32 size = 0; header.length > 0; header.length -= sizeof size + size) {
      KEELHOLD_ASSERT(reader.read(size) && reader.read(records.emplace_back()));
    }
  }
  return frames;
}

Bytes file_of(const Frames& frames) {
  Bytes file;
  for (const std::vector<LogRecord>& records : frames) {
    FrameBuilder frame(1, file.size());
    for (const LogRecord& record : records) frame.add(record);
    std::ranges::copy(frame.finish(), std::back_inserter(file));
  }
  return file;
}

struct DiskContents {
  Snapshot pages;
  Frames log;
};

// The files of seat 1 after a few blocks, a sealed segment and a change of view.
struct HonestSeat {
  HonestSeat() : world(1, plan(), Verbosity::quiet) {
    world.stage.run_for(200ms);
    for (const std::size_t payments : {1, 66}) {
      world.members[0]->pay(std::vector(payments, Payment{.debit = 0, .credit = 1, .amount = 1}));
      world.stage.run_for(1s);
      world.seats[0]->cut_power();
    }
    world.stage.run_for(2s);
  }

  Bytes file(Role role, const std::string& name) const {
    for (const SeatMachines::Room& room : world.seats[1]->rooms()) {
      const Bytes* bytes = room.disk().files.peek(name);
      if (room.host->role() == role && bytes != nullptr) return *bytes;
    }
    invariant_broken("the seat has that file", __FILE__, __LINE__);
  }

  DiskContents contents() const {
    MemoryFiles& files = world.seats[1]->incumbent()->disk().files;
    return {CheckpointFile::open(files, Height{})->read_pages().value(),
            frames_of(*files.peek(numbered_name(log_prefix, list_numbered(files, log_prefix)->back())))};
  }

  World world;
};

void run_genesis(ByteView input) {
  const auto checked =
      decode<Genesis>(input).and_then([](const Genesis& genesis) { return Cluster::from(genesis); });
  if (!checked) return;
  KEELHOLD_ASSERT(checked->seats() == 3 * checked->f() + 2 * checked->spares() + 1);
  KEELHOLD_ASSERT(TreeShape(*checked).chunks() > 0);
}

std::vector<Bytes> genesis_examples() {
  return {encode(cluster().genesis()), encode(TestCluster({.seats = 7}).cluster().genesis()),
 encode(TestCluster({.seats = 8}).cluster().genesis())};
}

void run_log(ByteView input) {
  MemoryFiles files;
  files.put(numbered_name(log_prefix, 1), {input.begin(), input.end()});
  Scheduler scheduler;
  FakeRuntime runtime(scheduler);
  Log log(runtime, files);
  static_cast<void>(log.read());
  for (Height height{1}; log.find(height) != nullptr; ++height) static_cast<void>(log.find(height)->read());
}

std::vector<Bytes> log_examples() {
  return {file_of(HonestSeat().contents().log)};
}

void run_checkpoint(ByteView input) {
  MemoryFiles files;
  files.put(numbered_name(checkpoint_prefix, 0), {input.begin(), input.end()});
  const auto file = CheckpointFile::open(files, Height{});
  if (!file) return;
  for (std::size_t index = 0; index <= file->manifest().pieces.size(); ++index) {
    static_cast<void>(file->read_piece(index));
  }
  if (const auto pages = file->read_pages()) static_cast<void>(StateMachine::restore(cluster(), *pages));
}

std::vector<Bytes> checkpoint_examples() {
  return {HonestSeat().file(Role::replica, numbered_name(checkpoint_prefix, 0))};
}

struct StateAndBlock {
  Snapshot pages;
  std::vector<Request> requests;
};

Execution execute(StateMachine& state, const std::vector<Request>& requests) {
  const Block block{state.chain().terms.epoch, state.height() + 1, start_of_time};
  return state.execute(block, {make_batch({}, requests)});
}

// Requests that are replayed from a log are not authenticated again.
void run_state(ByteView input) {
  auto given = decode<StateAndBlock>(input);
  if (!given) return;
  auto state = StateMachine::restore(cluster(), given->pages);
  if (!state) return;
  KEELHOLD_ASSERT(encode(state->snapshot()) == encode(given->pages));
  // A replica halts in the middle of such a block, and never uses that state.
  if (execute(*state, given->requests).needs_later_release) return;
  static_cast<void>(state->snapshot());
}

std::vector<Bytes> state_examples() {
  TestCluster signer(plan().shape);
  auto state = StateMachine::restore(cluster(), HonestSeat().contents().pages);
  std::vector<Request> requests{signer.request(0, {MakeTransfer{0, 1, 7}, PlaceHold{{0, 1, 7}, 1}}),
                                signer.read_request(0, specimens<LedgerRead>()),
                                signer.request(stop_command(SuspendMember{1})),
                                signer.clerk_request(CloseWindow{1})};
  u64 serial = 0;
  for (const NumberedAction& action : specimens<NumberedAction>()) {
    if (!read_action(encode(action), newest_ledger_version)) continue;  // it would spend no serial
    requests.emplace_back(signer.request(numbered_command(++serial, action)));
  }
  requests.emplace_back(signer.request(HandoverOrder{1, {1}, {2}}));
  requests.emplace_back(fakes::request_for(cluster(), fakes::delegation(1)));
  requests.push_back(
      fakes::request_under(signer, fakes::delegation(1), numbered_command(++serial, FundAccount{0, 1})));
  requests.push_back(
      sign_as_clerk(cluster(), fakes::delegation(1), fakes::officer_key(1), {}, ShowBalances{}));
  const Bytes first = encode(StateAndBlock{state->snapshot(), requests});
  execute(*state, requests);
  return {first, encode(StateAndBlock{state->snapshot(), requests})};
}

bool write_disk(ByteView input, MemoryFiles& files) {
  const auto contents = decode<DiskContents>(input);
  if (!contents || !CheckpointFile::write(files, Height{}, contents->pages)) return false;
  files.put(numbered_name(log_prefix, 1), file_of(contents->log));
  return true;
}

// A real replica starts on it, alone.
void run_disk(ByteView input) {
  MemoryFiles files;
  if (!write_disk(input, files)) return;
  sim::Stage stage(1, plan().shape, Verbosity::quiet);
  const Identity identity = keys().identity(1);
  Grant grant{identity.lease};
  for (const HostId host : founding_witnesses(keys().cluster().genesis().seats[1]))
    grant.witness_contacts.push_back({host, {1, 1}});
  Process replica(stage, identity.key, grant, files, {});
  for (const Seat seat : {Seat{2}, Seat{3}}) {
    replica.replica()->on_peer_up(seat, keys().identity(seat).lease);
    replica.replica()->on_peer_message(seat, RecoveryMessage(Standing{start_of_time, Height{}}));
  }
  stage.scheduler.run_for(150ms);
}

// The operators recover the ledger from it and two honest seats' disks.
bool salvages(ByteView input) {
  static const HonestSeat honest;
  MemoryFiles files;
  if (!write_disk(input, files)) return false;
  SalvageOrders orders{{{1, &files}}, keys().gateway_keys(), {}};
  for (const Seat seat : {Seat{2}, Seat{3}}) {
    for (const auto& room : honest.world.seats[seat]->rooms())
      orders.disks.push_back({seat, &room.written(), room.host->role()});
  }
  const auto salvaged = salvage(cluster(), orders, [](const auto& /*segment*/) { return Expected<>(); });
  if (salvaged)
    KEELHOLD_ASSERT(salvaged->ledger.journal().size() >= honest.world.stage.watch.newest()->journal_size);
  return salvaged.has_value();
}

void run_salvage(ByteView input) {
  static_cast<void>(salvages(input));
}

std::vector<Bytes> disk_examples() {
  return {encode(HonestSeat().contents())};
}

std::vector<Bytes> salvage_examples() {
  std::vector<Bytes> disks = disk_examples();
  KEELHOLD_ASSERT(salvages(disks.front()));
  return disks;
}

// Four segments of both formats, with their page and index.
struct SmallStore : history_test::MixedJournal {
  SmallStore() : MixedJournal(4) {
    grow_to(4 * shape.segment_entries());
    FileStore store(files);
    fill(store);
  }

  MemoryFiles files;
};

const SmallStore& small_store() {
  static const SmallStore made;
  return made;
}

// The first byte says which of its objects the rest replaces. Whatever is still found must be true.
void run_object(ByteView input) {
  const SmallStore& truth = small_store();
  if (input.empty()) return;
  MemoryFiles files;
  files.copy_from(truth.files);
  const std::string file = files.names()[input[0] % files.names().size()];
  files.put(file, {input.begin() + 1, input.end()});
  FileStore store(files);
  StoredHistory history(truth.shape, store);
  const ObjectId id = object_in_file(file)->id;
  const bool passes = history.check(id).has_value();
  if (id.kind == ObjectKind::segment) {
    Bytes entries;
    for (const Bytes& chunk : history.chunks({id.node, id.root}, 0, truth.shape.chunks()).chunks)
      entries.insert(entries.end(), chunk.begin(), chunk.end());
    KEELHOLD_ASSERT(!passes || entries == *truth.segment(id.node.number).entries);
  }
  const TreeNode top = truth.node({1, 0});
  const Cover cover{
      std::make_shared<const Subtree>(Subtree{top, history.summary(top).value_or(RowSummary{})})};
  for (const auto& [stream, positions] : truth.takers) {
    const auto found = history.seek(cover, NumberIn{stream, positions.size()}).entries;
    KEELHOLD_ASSERT(found.empty() ? !passes : found[0].entry == truth.entries[positions.back()]);
  }
  for (const FoundEntry& found :
       history.seek(cover, ChainFrom{0, truth.statements.at(0).back(), 100}).entries)
    KEELHOLD_ASSERT(found.entry == truth.entries.at(found.position));
}

std::vector<Bytes> object_examples() {
  std::vector<Bytes> examples;
  for (const std::string& name : small_store().files.names()) {
    Bytes example{static_cast<u8>(examples.size())};
    std::ranges::copy(*small_store().files.peek(name), std::back_inserter(example));
    examples.push_back(std::move(example));
  }
  return examples;
}

// A hostile vault, against its checker.
void run_offer(ByteView input) {
  const auto offer = decode<Offer>(input);
  if (!offer) return;
  MemoryFiles files;
  FileStore store(files);
  Checker(small_store().test.cluster(), store, store).admit(*offer, start_of_time);
  for (const std::string& name : files.names()) {
    const Bytes* genuine = small_store().files.peek(name);
    KEELHOLD_ASSERT(genuine != nullptr && *genuine == *files.peek(name));
  }
}

std::vector<Bytes> offer_examples() {
  return {encode(small_store().offer(ObjectKind::segment, {0, 2})),
          encode(small_store().offer(ObjectKind::page, {1, 0}))};
}

// An auditor's copy of the journal, which is replayed before its root can be checked.
void run_journal(ByteView input) {
  const Opening& opening = cluster().genesis().opening;
  Replay replay(opening);
  NetPositions positions({});
  while (const auto length = entry_length(input)) {
    const auto entry = replay.apply(std::exchange(input, input.subspan(*length)).first(*length));
    if (!entry) return;
    positions.add(replay.position() - 1, *entry);
  }
  // It may end within a call, or use a key twice. But no entry that passed may lose or make money.
  const Expected<> end = replay.check_end();
  KEELHOLD_ASSERT(end || end.error().message.find("add up") == std::string::npos);
}

std::vector<Bytes> journal_examples() {
  TestCluster signer(plan().shape);
  Ledger ledger = Ledger::open(cluster(), keys().gateway_keys());
  ClearingLedger& clearing = ledger.clearing();
  clearing.begin_block(start_of_time, start_of_time, {});
  const CommandBody body{{signer.call(0, {MakeTransfer{0, 1, 7}, PlaceHold{{0, 1, 7}, 1}, CaptureHold{1}})}};
  GatewayResult result;
  clearing.execute(signer.body_request(0, body).command, &body, {}, result);
  u64 serial = 0;
  for (const NumberedAction& action : specimens<NumberedAction>()) {
    if (!read_action(encode(action), newest_ledger_version)) continue;  // it would spend no serial
    clearing.execute(numbered_command(++serial, action));
  }
  ledger.append_written();
  const ByteView entries = ledger.journal().tail_entries();
  return {{entries.begin(), entries.end()}, encode(JournalEntry{.id = 1, .credit = 1, .amount = 7})};
}

// The first byte says whether the rest is the whole file, or the state that is to be saved in it.
void run_warden_state(ByteView input) {
  static const WardenSettings settings = HonestSeat().world.seats[1]->settings();
  MemoryFiles files;
  if (take<u8>(input) == 0) {
    files.put("state", {input.begin(), input.end()});
  } else if (const auto state = decode<WardenState>(input)) {
    KEELHOLD_ASSERT(save_state(*state, files).has_value());
  }
  static_cast<void>(load_state(settings, files));
}

std::vector<Bytes> warden_state_examples() {
  const HonestSeat honest;
  SeatMachines& seat = *honest.world.seats[1];
  return {with_prefix(0, *seat.warden_disk().peek("state")),
          with_prefix(1, encode(load_state(seat.settings(), seat.warden_disk()).value()))};
}

}  // namespace

std::vector<Target> file_targets() {
  return {{"genesis", run_genesis, genesis_examples},
          {"log", run_log, log_examples},
          {"checkpoint", run_checkpoint, checkpoint_examples},
          {"state", run_state, state_examples},
          {"disk", run_disk, disk_examples},
          {"salvage", run_salvage, salvage_examples},
          {"object", run_object, object_examples},
          {"offer", run_offer, offer_examples},
          {"journal", run_journal, journal_examples},
          {"warden-state", run_warden_state, warden_state_examples}};
}

}  // namespace keelhold::fuzz
