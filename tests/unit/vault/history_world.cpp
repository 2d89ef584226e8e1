#include "unit/vault/history_world.hpp"

#include "history/entries.hpp"

namespace keelhold::history_test {

Process::Process(HistoryWorld& world, Seat seat, Role role)
    : identity(world.test.identity(seat, role, ++world.last_incarnation, world.scheduler.now())),
      runtime(world.scheduler),
      node(world.network, runtime) {}

void Process::send(std::span<const PeerId> peers, const PeerMessage& message) {
  if (!tamper) return node.send(peers, message);
  HistoryMessage changed = std::get<HistoryMessage>(message);
  const Duration delay = tamper(changed);
  runtime.post(delay,
               [this, to = std::vector(peers.begin(), peers.end()), changed] { node.send(to, changed); });
}

ReplicaProcess::ReplicaProcess(HistoryWorld& world, Seat seat, Files& files)
    : Process(world, seat, Role::replica),
      ledger(Ledger::restore(world.cluster, world.ledger.snapshot()).value()),
      archive(world.cluster, identity, runtime, files, *this, *this, [&world] { return world.attested(); }) {
  archive.on_state(ledger);
  node.join_mesh(identity.lease, *this);
  runtime.drive([this] { return poll(); });
}

void ReplicaProcess::execute(const Change& change) {
  change(ledger.clearing());
  ledger.append_written();
  for (SealedSegment& segment : ledger.journal().take_sealed()) archive.on_sealed(std::move(segment));
  runtime.wake();
}

void ReplicaProcess::on_peer_message(PeerId peer, PeerMessage message) {
  archive.on_message(peer, std::get<HistoryMessage>(message));
}

VaultProcess::VaultProcess(HistoryWorld& world, Seat seat, Files& files, const VaultDuties& duties)
    : Process(world, seat, Role::vault),
      store(world.cluster, runtime, files),
      vault(world.cluster, seat, duties, runtime, store.reader(), store, *this) {
  node.join_mesh(identity.lease, vault);
  runtime.drive([this] { return vault.poll(); });
}

HistoryWorld::HistoryWorld(u8 segment_bits) : test({.segment_bits = segment_bits}) {
  for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
}

void HistoryWorld::start_replica(Seat seat) {
  replicas[seat].reset();
  replica_disks[seat].cut_power();
  replicas[seat] = std::make_unique<ReplicaProcess>(*this, seat, replica_disks[seat]);
}

void HistoryWorld::replace_replica(Seat seat) {
  replicas[seat].reset();
  replica_disks[seat].wipe();
  start_replica(seat);
}

void HistoryWorld::start_vault(Seat seat, const VaultDuties& duties) {
  vaults[seat].reset();
  stores[seat].cut_power(scheduler.random());
  vaults[seat] = std::make_unique<VaultProcess>(*this, seat, stores[seat], duties);
}

void HistoryWorld::start_vaults() {
  for (Seat seat = 0; seat < seats; ++seat) start_vault(seat);
}

void HistoryWorld::destroy_vault(Seat seat) {
  vaults[seat].reset();
  stores[seat].wipe();
}

Change HistoryWorld::call(GatewayId gateway, std::vector<CallOperation> operations) {
  const GatewayCommand command{.gateway = gateway, .key = ledger.gateway(gateway).value().key};
  return
      [command, body = CommandBody{{test.call(gateway, std::move(operations))}}](ClearingLedger& clearing) {
        clearing.begin_block({}, {}, {});
        GatewayResult result;
        clearing.execute(command, &body, {}, result);
      };
}

Change HistoryWorld::next_change(u64 room) {
  fakes::Random& random = scheduler.random();
  const Opening& opening = cluster.genesis().opening;
  if (room >= opening.gateways && random.percent(3)) {
    // It voids so many ids of each book.
    return [count = Duration(random.between(1, 5))](ClearingLedger& clearing) {
      clearing.begin_block({}, {}, {});
      clearing.skip_lost_ids(Time(count));
    };
  }
  const auto gateway = static_cast<GatewayId>(random.below(opening.gateways));
  return call(gateway, {MakeTransfer{random.below(opening.accounts), random.below(opening.accounts), 1}});
}

void HistoryWorld::execute(const Change& change) {
  change(ledger.clearing());
  const Bytes written = ledger.clearing().take_entries();
  ledger.journal().append(written);
  for (const auto& replica : replicas) {
    if (replica) replica->execute(change);
  }
  for (SealedSegment& segment : ledger.journal().take_sealed()) segments.push_back(std::move(segment));
  const auto split = split_entries(written, ledger.journal().size() - entries.size());
  for (const ByteView entry : split.value()) {
    entries.push_back({Bytes(entry.begin(), entry.end())});
    tree.append(entry_leaf(entry));
  }
}

void HistoryWorld::grow_to(u64 journal_size) {
  while (entries.size() < journal_size) execute(next_change(journal_size - entries.size()));
}

void HistoryWorld::grow_unheard(u64 journal_size) {
  replicas = {};
  grow_to(journal_size);
  for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
}

bool HistoryWorld::vault_fills(Seat seat, Duration limit) {
  return scheduler.run_until(
      [&] {
        const auto report = vaults[seat]->vault.report();
        return report.stored == sealed() && report.confirmed_below == sealed() && report.damaged.empty();
      },
      limit);
}

AttestedHeader HistoryWorld::attested() {
  if (!attested_ || attested_->header.journal_size != tree.size())
    attested_ = test.attest({.journal_size = tree.size(), .journal_root = tree.root()});
  return *attested_;
}

std::vector<Position> HistoryWorld::statement_of(AccountId account, u64 journal_size) const {
  std::vector<Position> positions;
  for (Position position = journal_size; position-- > 0;) {
    const Entry& entry = entries[position].entry;
    const bool moved = entry.type() == EntryType::transfer && entry.verdict == Verdict::ok;
    if (moved && (entry.debit == account || entry.credit == account)) positions.push_back(position);
  }
  return positions;
}

void HistoryWorld::expect_proved(const ProvenEntry& proven, Position position, u64 journal_size) const {
  EXPECT_EQ(proven.position, position);
  EXPECT_TRUE(is_included(proven, {.journal_size = journal_size, .journal_root = tree.root(journal_size)}))
      << "entry " << position << " of " << journal_size;
}

void HistoryWorld::expect_statement(Seat seat, AccountId account, u64 journal_size) {
  const std::vector<Position> expected = statement_of(account, journal_size);
  for (std::size_t done = 0; done < expected.size();) {
    const auto page = ask<Entries>(seat, WalkAccount{1, ledger.owner(account).value(), account,
                                                     expected[done], 1000, journal_size})
                          .entries;
    ASSERT_EQ(page.size(), std::min<std::size_t>(expected.size() - done, 256));
    for (const ProvenEntry& proven : page) expect_proved(proven, expected[done++], journal_size);
  }
}

void HistoryWorld::expect_verdict(Seat seat, Position position, u64 journal_size) {
  const Entry& entry = entries[position].entry;
  if (entry.type() == EntryType::recovery) return;  // it has no id
  FindVerdict question = entries[position].question(1, journal_size);
  if (entry.type() == EntryType::void_ids) question.id += entry.amount - 1;
  const auto found = ask<Entries>(seat, question).entries;
  ASSERT_EQ(found.size(), 1U) << "entry " << position << " of " << journal_size;
  expect_proved(found[0], position, journal_size);
}

void HistoryWorld::expect_journal(Seat seat) {
  Bytes expected;
  for (const Written& entry : entries)
    expected.insert(expected.end(), entry.bytes.begin(), entry.bytes.end());
  Bytes read;
  for (u64 next = 0; next < entries.size();) {
    const auto count = static_cast<u32>(scheduler.random().between(1, segment_entries));
    const auto run = ask<JournalRun>(seat, ReadJournal{1, next, count});
    ASSERT_FALSE(run.entries.empty());
    const u64 end = next + count;
    for (std::size_t bytes = 0; bytes < run.entries.size();) bytes += entries.at(next++).bytes.size();
    ASSERT_LE(next, end);
    read.insert(read.end(), run.entries.begin(), run.entries.end());
  }
  EXPECT_TRUE(read == expected);
}

void HistoryWorld::expect_all_answers(Seat seat) {
  for (AccountId account = 0; account < 3; ++account) expect_statement(seat, account, entries.size());
  for (Position position = 0; position < entries.size(); position += 1 + entries.size() / 200) {
    expect_verdict(seat, position, entries.size());
  }
  expect_journal(seat);
}

void HistoryWorld::expect_whole(const fakes::MemoryFiles& disk, SegmentRange range) const {
  for (SegmentNumber number = range.first; number < range.end; ++number) {
    const Bytes* synced = disk.peek_synced(fakes::segment_file(disk, number).value_or(""));
    EXPECT_TRUE(synced && *synced == encode_segment(shape, segments.at(number)).bytes)
        << "segment " << number;
  }
}

void HistoryWorld::damage(fakes::MemoryFiles& disk, SegmentNumber segment, u64 chunk) const {
  const std::string file = fakes::segment_file(disk, segment).value();
  const fakes::FileSpan extent = fakes::chunk_extent(shape, disk, file, chunk).value();
  disk.flip_bit(file, 8 * (extent.offset + extent.size / 2));
}

std::function<Duration(HistoryMessage&)> falsify(u64& count) {
  return [&count](HistoryMessage& message) {
    if (auto* reply = std::get_if<Chunks>(&message); reply && !reply->chunks.empty()) {
      reply->chunks[0].at(30) ^= 1;
      ++count;
    }
    if (auto* reply = std::get_if<LookedUp>(&message); reply && !reply->entries.empty()) {
      reply->entries.back().entry.at(40) ^= 1;
      ++count;
    }
    return Duration{};
  };
}

}  // namespace keelhold::history_test
