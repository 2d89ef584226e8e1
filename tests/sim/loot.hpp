#pragma once

#include "consensus/context.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

// Every key that the attacker has stolen, and every signed message that it has seen. It forgets nothing. It
// reads all links, not only those of its own seats: safety must not rest on keeping a signature secret.
class Loot {
 public:
  template <class Signed>
  using BySeat = std::map<Seat, Signed>;

  // The prepare votes for one block in one view.
  struct Votes {
    Ballot ballot;
    BySeat<Endorsement> prepares;
  };

  struct OfEpoch {
    EpochTerms terms;
    Tips executed;          // by lane
    BySeat<Lease> members;  // the newest lease of each
    BySeat<SharedSummary> summaries;
    std::map<Height, std::vector<Votes>> votes;
    std::map<View, BySeat<SignedViewChange>> view_changes;
  };

  // Where a replica that the attacker does not hold stands in one epoch. It may vote in two at once.
  struct Position {
    Progress progress;
    Time heard_at;
  };

  struct SignedHeader {
    BlockHeader header;
    BySeat<Endorsement> endorsements;
  };

  explicit Loot(Stage& stage);

  void overhear(const Lease& sender, const PeerMessage& message);
  // What each has said within the last moments.
  std::vector<Progress> positions_of(const Lease& replica) const;
  // No honest replica has attested it.
  bool is_false(const BlockHeader& header) const;

  std::vector<Identity> keys;  // oldest first
  std::map<Epoch, OfEpoch> epochs;
  std::map<Digest, Block> blocks;
  std::map<Digest, SharedBatch> batches;
  // Those that were false when a process in a faulty seat signed them.
  std::map<Digest, SignedHeader> false_headers;
  // Prepared by honest replicas, since the attacker last emptied this.
  std::vector<Ballot> fresh_ballots;

 private:
  void overhear(const Lease& sender, const OrderingMessage& message);
  void note_prepare(OfEpoch& epoch, const Lease& sender, const Ballot& ballot, const Signature& signature);
  void note_attestation(const Lease& sender, const Attestation& attestation);

  Stage& stage_;
  std::map<PublicKey, std::map<Epoch, Position>> positions_;
};

}  // namespace keelhold::sim
