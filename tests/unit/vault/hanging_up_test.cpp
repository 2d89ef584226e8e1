#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "history/file_store.hpp"
#include "history/segment_fetcher.hpp"

namespace keelhold {
namespace {

struct AskedPeers final : PeerLinks {
  void send(std::span<const PeerId> peers, const PeerMessage& /*message*/) override {
    all.insert(all.end(), peers.begin(), peers.end());
  }

  std::vector<PeerId> all;
};

TEST(HangingUp, EarnsASourceNoSecondTurnAtASegment) {
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  const fakes::TestCluster keys;
  fakes::MemoryFiles files;
  FileStore store(files);
  const JournalTree tree{TreeShape(keys.cluster())};
  StoredHistory stored(tree.shape(), store);
  LocalHistory local(runtime, Queue::store, stored, tree, {});
  Neighbours neighbours{keys.cluster(), runtime};
  AskedPeers asked;
  SegmentFetcher fetcher(keys.cluster(), 0, runtime, asked, neighbours, local);
  const auto link = [&](PeerId peer, Seat seat) {
    neighbours.on_up(peer, keys.identity(seat, Role::vault).lease);
    neighbours.on_holdings(peer, VaultHoldings{.offered = {0, 1}});
  };

  link(1, 1);
  bool has_ended = false;
  fetcher.fetch({{0, 0}, Digest{1}}, [&](const SegmentFetcher::Outcome& /*outcome*/) { has_ended = true; });
  neighbours.on_down(1);
  link(2, 1);
  fetcher.poll();
  EXPECT_EQ(asked.all, std::vector<PeerId>{1});
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace keelhold
