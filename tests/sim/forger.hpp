#pragma once

#include "sim/loot.hpp"

namespace keelhold::sim {

// A way to stand in for a signature that the attacker cannot get. A single check should refuse each.
enum class Counterfeit : u8 { none, wrong_key, own_lease, other_process, repeated_seat, left_out };

Counterfeit draw_counterfeit(Random& random);

// Builds the evidence that replicas show each other, from stolen keys and overheard signatures. Each call
// draws anew which keys to use, whose signatures to add and what to leave out. With Counterfeit::none it
// returns nothing if there are too few signatures. Otherwise the result has that one flaw, so that a replica
// accepts it if that one check is missing.
class Forger {
 public:
  Forger(Stage& stage, Loot& loot) : stage_(stage), random_(stage.random()), loot_(loot) {}

  // A new block at that height, with a certificate of summaries.
  std::optional<Proposal> proposal(const Identity& leader, Epoch epoch, View view, Height height,
                                   Counterfeit flaw);
  // Its view changes hide true locks and show false ones.
  std::optional<NewView> new_view(Epoch epoch, View view, Height decided, Counterfeit flaw);
  // At the heights after `decided`, give or take a few.
  std::vector<Lock> locks(Epoch epoch, View view, Height decided, Counterfeit flaw);
  // Signed for f + 1 seats.
  std::optional<AttestedHeader> attested(const Loot::SignedHeader& known, Counterfeit flaw);

  // A block that was not decided at that height. Always the same one, so that what several seats say about it
  // at different times adds up.
  const Block& rival(Epoch epoch, Height height);
  // A transfer in the name of an honest gateway, which never sent it.
  GatewayRequest theft();
  // Where that key's lane could go on from `end`: in the same run, if it may write that one.
  static Tip continuation(const Identity& writer, const Tip& end);
  SharedBatch batch(Epoch epoch, const Tip& parent, const std::vector<Request>& requests);

 private:
  // Who is to sign something, and how many of them.
  struct Signers {
    const Loot::OfEpoch& epoch;
    std::size_t needed = 0;
    Counterfeit flaw = Counterfeit::none;
    bool only_live = false;
    bool of_any_roster = false;
  };

  // By increasing seat: those that `sign` makes with stolen keys, and as many of `overheard` as it takes.
  template <class Signed, class Sign>
  std::optional<std::vector<Signed>> gather(const Signers& signers, Loot::BySeat<Signed> overheard,
                                            const Sign& sign);
  Loot::BySeat<Identity> usable_keys(const Signers& signers) const;
  std::optional<Identity> stand_in(const Signers& signers, Seat seat) const;
  std::optional<Lock> lock(const Loot::OfEpoch& epoch, const Loot::Votes& votes, Counterfeit flaw);

  Stage& stage_;
  Random& random_;
  Loot& loot_;
  std::map<std::pair<Epoch, Height>, Block> rivals_;
};

// Added, if the summary has nothing of that lane.
LaneAck& ack_in(Summary& summary, LaneId lane);

}  // namespace keelhold::sim
