#pragma once

#include "history/announcer.hpp"
#include "history/segment_server.hpp"
#include "vault/checkpoint_copier.hpp"
#include "vault/store_census.hpp"
#include "vault/tail_copier.hpp"

namespace keelhold {

// A seat's vault, without any I/O. It has no disk and remembers nothing: it reads the seat's store, serves
// it, scrubs it, and offers the checker whatever the store lacks.
class Vault final : public PeerLogic {
 public:
  // Everything passed by reference, except the duties, outlives the vault.
  Vault(const Cluster& cluster, Seat seat, const VaultDuties& duties, Runtime& runtime, StoreReader& store,
        Intake& intake, PeerLinks& peers);

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override { neighbours_.on_down(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override;
  Time poll() override;

  VaultReport report() const;

 private:
  // Nothing until f + 1 seats' replicas have spoken.
  std::optional<StoreProver::SafeMarks> safe_marks() const;
  void note_sealed(Time now);

  const Cluster& cluster_;
  Runtime& runtime_;
  const bool must_fill_first_;
  Neighbours neighbours_;
  JournalTree tree_;
  TopWatch top_;
  StoredHistory stored_;
  SharedCover cover_;
  StoreHealth health_;
  LocalHistory local_;
  SegmentFetcher fetcher_;
  SegmentServer server_;
  StoreFiller::Parts parts_;
  StoreFiller filler_;
  StoreProver prover_;
  StoreCensus census_;
  CheckpointCopier checkpoints_;
  TailCopier tail_;
  Announcer<VaultHoldings> announcer_;

  // How many segments were sealed at two recent moments, the earlier first.
  std::array<SegmentNumber, 2> lately_sealed_{};
  Time next_note_;
  // A census reads no object, so it is not reported complete until the earlier vaults' finds have been read.
  bool has_rechecked_ = false;
};

}  // namespace keelhold
