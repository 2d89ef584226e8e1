// Entries of both formats, from one store over the wire and through the checker into another.

#include <gtest/gtest.h>

#include "fakes/fake_network.hpp"
#include "fakes/fake_store.hpp"
#include "unit/history/mixed_journal.hpp"
#include "vault/vault.hpp"

namespace keelhold::history_test {
namespace {

class MixedFormats : public testing::TestWithParam<u8>, protected MixedJournal {
 protected:
  struct VaultProcess {
    VaultProcess(MixedFormats& world, Seat seat)
        : runtime(world.scheduler),
          node(world.network, runtime),
          store(world.test.cluster(), runtime, files),
          vault(world.test.cluster(), seat, {}, runtime, store.reader(), store, node) {
      node.join_mesh(world.test.identity(seat, Role::vault).lease, vault);
      runtime.drive([this] { return vault.poll(); });
    }

    fakes::MemoryFiles files;
    fakes::FakeRuntime runtime;
    fakes::FakeNode node;
    fakes::FakeStore store;
    Vault vault;
  };

  // It has no entries, and gives only the journal's top.
  struct Replica final : PeerLogic {
    explicit Replica(MixedFormats& world)
        : top{world.attested(), world.pages().roots()},
          sealed(world.sealed()),
          runtime(world.scheduler),
          node(world.network, runtime) {
      node.join_mesh(world.test.identity(3, Role::replica).lease, *this);
    }

    void on_peer_up(PeerId peer, const Lease& /*lease*/) override {
      node.send_to(peer, HistoryMessage{ArchiveHoldings{sealed, {sealed, sealed}, sealed}});
    }
    void on_peer_down(PeerId /*peer*/) override {}
    void on_peer_message(PeerId peer, PeerMessage message) override {
      const auto& history = std::get<HistoryMessage>(message);
      if (std::holds_alternative<FetchTop>(history)) node.send_to(peer, HistoryMessage{top});
      if (const auto* reply = std::get_if<LookedUp>(&history); reply != nullptr && !reply->entries.empty())
        found = reply->entries[0];
    }
    Time poll() override { return never; }

    JournalTop top;
    SegmentNumber sealed;
    std::optional<FoundEntry> found;
    fakes::FakeRuntime runtime;
    fakes::FakeNode node;
  };

  MixedFormats() : MixedJournal(GetParam()) { grow_to((GetParam() == 4 ? 70 : 2) * shape.segment_entries()); }

  fakes::Scheduler scheduler{1};
  fakes::FakeNetwork network{scheduler, test.cluster()};
};

TEST_P(MixedFormats, RefillAStoreAndAreFoundByIdAndByFeedNumber) {
  Replica replica(*this);
  auto full = std::make_unique<VaultProcess>(*this, 0);
  FileStore first(full->files);
  fill(first);
  const VaultProcess empty(*this, 1);
  scheduler.run_for(5s);
  ASSERT_EQ(empty.files.names(), full->files.names());
  for (const std::string& name : empty.files.names())
    EXPECT_EQ(*empty.files.peek(name), *full->files.peek(name));

  full.reset();
  for (const auto& [stream, positions] : takers) {
    for (u64 index = 0; index < positions.size(); index += 1 + positions.size() / 20) {
      replica.found.reset();
      replica.node.send(replica.node.peers(), HistoryMessage{LookUp{1, NumberIn{stream, index + 1}}});
      ASSERT_TRUE(scheduler.run_until([&] { return replica.found.has_value(); }, 1s));
      EXPECT_EQ(replica.found->position, positions[index]);
      EXPECT_EQ(replica.found->entry, entries[positions[index]]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(SegmentBits, MixedFormats, testing::Values(4, 13));

}  // namespace
}  // namespace keelhold::history_test
