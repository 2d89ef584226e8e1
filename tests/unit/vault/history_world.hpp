#pragma once

// Archives and vaults on a fake network. There is no agreement here: each replica's ledger is simply given
// the same commands.

#include <gtest/gtest.h>

#include "fakes/fake_network.hpp"
#include "fakes/fake_store.hpp"
#include "fakes/test_cluster.hpp"
#include "history/archive.hpp"
#include "vault/vault.hpp"

namespace keelhold::history_test {

class HistoryWorld;

using Change = std::function<void(ClearingLedger&)>;

struct Written {
  Bytes bytes;
  Entry entry = decode_entry(bytes).value();
  GatewayId gateway = entry.first.book;
  TransferId id = entry.first.id;

  FindVerdict question(u64 number, u64 journal_size) const {
    return {number, gateway, gateway, id, journal_size};
  }
  ShownEntry shown() const { return view_of(bytes, std::nullopt).value(); }
};

// The world writes no tails.
inline constexpr std::size_t entry_bytes = EntryFrame::encoded_bytes;

// What a replica and a vault have in common, with a way to make either hostile.
class Process : public PeerLinks {
 public:
  Process(HistoryWorld& world, Seat seat, Role role);

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;

  // May change what the process sends, and returns how long to hold it back.
  std::function<Duration(HistoryMessage&)> tamper;
  Identity identity;
  fakes::FakeRuntime runtime;
  fakes::FakeNode node;
};

class ReplicaProcess final : public Process, public PeerLogic, public CallerLinks {
 public:
  // Starts as from a checkpoint of the world's ledger.
  ReplicaProcess(HistoryWorld& world, Seat seat, Files& files);

  void execute(const Change& change);

  void on_peer_up(PeerId peer, const Lease& lease) override { archive.on_peer_up(peer, lease); }
  void on_peer_down(PeerId peer) override { archive.on_peer_down(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override;
  Time poll() override { return std::min(archive.poll(), archive.answer_queries()); }

  using Process::send;
  void send(CallerId /*caller*/, FromDoor message) override { replies.push_back(std::move(message)); }
  void close(CallerId /*caller*/) override {}
  void rest(CallerId /*caller*/, Time /*until*/) override {}

  Ledger ledger;
  Archive archive;
  std::vector<FromDoor> replies;
};

class VaultProcess final : public Process {
 public:
  VaultProcess(HistoryWorld& world, Seat seat, Files& files, const VaultDuties& duties = usual_duties());

  static VaultDuties usual_duties() { return {.scrub_bytes_per_second = 20'000'000, .period = 10s}; }

  fakes::FakeStore store;
  Vault vault;
};

class HistoryWorld : public testing::Test {
 public:
  static constexpr Seat seats = 4;

  explicit HistoryWorld(u8 segment_bits = 4);

  void start_replica(Seat seat);
  void replace_replica(Seat seat);
  void start_vault(Seat seat, const VaultDuties& duties = VaultProcess::usual_duties());
  void start_vaults();
  // Stops the vault, and empties its store.
  void destroy_vault(Seat seat);

  // In the world's ledger, and in each replica's.
  void execute(const Change& change);
  Change call(GatewayId gateway, std::vector<CallOperation> operations);
  // Executes random transfers, with a void range now and then, until the journal has exactly this size.
  void grow_to(u64 journal_size);
  void grow_to_segments(SegmentNumber count) { grow_to(count * segment_entries); }
  // The segments that it seals go nowhere.
  void grow_unheard(u64 journal_size);

  // Waits for the one reply.
  template <class Reply, class Query>
  Reply ask(Seat seat, const Query& query) {
    ReplicaProcess& door = *replicas[seat];
    door.replies.clear();
    door.archive.on_query(1, query);
    door.runtime.wake();
    EXPECT_TRUE(scheduler.run_until([&] { return !door.replies.empty(); }, 10s));
    return door.replies.size() == 1 ? std::get<Reply>(door.replies[0]) : Reply{};
  }

  // Each checks its answers against the world's own copy of the journal.
  void expect_proved(const ProvenEntry& proven, Position position, u64 journal_size) const;
  void expect_statement(Seat seat, AccountId account, u64 journal_size);
  void expect_verdict(Seat seat, Position position, u64 journal_size);
  void expect_journal(Seat seat);
  void expect_all_answers(Seat seat);
  void expect_whole(const fakes::MemoryFiles& disk, SegmentRange range) const;

  // Flips one bit in a chunk of the segment's last copy.
  void damage(fakes::MemoryFiles& disk, SegmentNumber segment, u64 chunk) const;
  // Its store has every segment, no damage is known, and the vault claims all that is not safe.
  bool vault_fills(Seat seat, Duration limit = 10s);
  // Of the last command, as the replicas of f + 1 seats would attest it now.
  AttestedHeader attested();
  SegmentNumber sealed() const { return entries.size() / segment_entries; }
  std::vector<Position> statement_of(AccountId account, u64 journal_size) const;

  fakes::TestCluster test;
  const Cluster& cluster = test.cluster();
  const TreeShape shape{cluster};
  const u64 segment_entries = cluster.segment_entries();
  fakes::Scheduler scheduler{1};
  fakes::FakeNetwork network{scheduler, cluster};
  Incarnation last_incarnation;

  Ledger ledger = Ledger::open(cluster, test.gateway_keys());
  std::vector<Written> entries;
  MerkleTree tree;
  std::vector<SealedSegment> segments;

  std::array<fakes::MemoryFiles, seats> replica_disks;
  std::array<fakes::MemoryFiles, seats> stores;
  std::array<std::unique_ptr<ReplicaProcess>, seats> replicas;
  std::array<std::unique_ptr<VaultProcess>, seats> vaults;

 private:
  Change next_change(u64 room);

  std::optional<AttestedHeader> attested_;
};

// For Process::tamper: falsifies every run of chunks and every entry that goes out, and counts them.
std::function<Duration(HistoryMessage&)> falsify(u64& count);

}  // namespace keelhold::history_test
