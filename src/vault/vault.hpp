#pragma once

#include "history/announcer.hpp"
#include "history/segment_fetcher.hpp"
#include "history/segment_server.hpp"
#include "protocol/control_messages.hpp"
#include "vault/root_list.hpp"

namespace keelhold {

// One shard of a seat's vault, without any I/O. It keeps every sealed segment of its range: it checks what
// its disk has, fetches the rest, serves all of it, and scrubs. A first fill, a rebuild, a restart and a
// repair are all the same thing to it.
class Vault final : public PeerLogic {
 public:
  // Lists the disk. Everything passed by reference, except the grant, outlives the vault.
  Vault(const Cluster& cluster, const Grant& grant, Runtime& runtime, Files& files, PeerLinks& peers);

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override;
  void on_peer_message(PeerId peer, PeerMessage message) override;
  Time poll() override;

  VaultReport report() const;

 private:
  SegmentNumber held_below() const { return store_.held().next_absent(range_.first); }
  SegmentRange held_beyond_gap() const;
  void fill();
  bool can_leave_checking_to_successor() const;
  bool can_fill_within_lease(Time now) const;

  Runtime& runtime_;
  LeaseTerms terms_;
  u64 copy_bytes_per_second_;
  SegmentRange range_;
  Neighbours neighbours_;
  RootList roots_;
  SegmentStore store_;
  SegmentFetcher fetcher_;
  SegmentServer server_;
  Announcer<VaultStanding> announcer_;

  // Replicas wait for new segments, and the ledger itself paces them. Only the older ones are paced here.
  std::optional<SegmentNumber> new_from_;
  Pace backfill_pace_;
  Pace unpaced_{0};
};

}  // namespace keelhold
