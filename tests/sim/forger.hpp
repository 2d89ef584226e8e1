#pragma once

#include "sim/loot.hpp"

namespace keelhold::sim {

// Builds the evidence that replicas show each other, from stolen keys and overheard signatures. Each call
// draws anew which keys to use, whose signatures to add and what to leave out. It returns nothing if there
// are too few signatures, unless `counterfeits` is set.
class Forger {
 public:
  Forger(Stage& stage, Loot& loot) : stage_(stage), random_(stage.random()), loot_(loot) {}

  // Makes up for missing signatures with ones that a single check should refuse.
  bool counterfeits = false;

  // A new block at that height, with a certificate of summaries.
  std::optional<Proposal> proposal(const Identity& leader, Epoch epoch, View view, Height height);
  // Its view changes hide true locks and show false ones.
  std::optional<NewView> new_view(Epoch epoch, View view, Height decided);
  // At the heights after `decided`, give or take a few.
  std::vector<Lock> locks(Epoch epoch, View view, Height decided);
  // Signed for f + 1 seats.
  std::optional<AttestedHeader> attested(const Loot::SignedHeader& known);

  // A block that was not decided at that height. Always the same one, so that what several seats say about it
  // at different times adds up.
  const Block& rival(Epoch epoch, Height height);
  // A transfer in the name of an honest gateway, which never sent it.
  GatewayRequest theft();
  SharedBatch batch(Epoch epoch, Seat lane, const Tip& parent, const std::vector<Request>& requests,
                    u32 withdraws = 0);

 private:
  // `needed` of them, by increasing seat: first those that `sign` makes with stolen keys, then some of
  // `overheard`.
  template <class Signed, class Sign>
  std::optional<std::vector<Signed>> gather(const Loot::OfEpoch& epoch, std::size_t needed,
                                            Loot::BySeat<Signed> overheard, const Sign& sign);
  Loot::BySeat<Identity> usable_keys(const EpochTerms& terms, bool of_any_roster);
  std::optional<Identity> counterfeit(const Loot::OfEpoch& epoch, Seat seat, u64 kind);
  std::optional<Lock> lock(const Loot::OfEpoch& epoch, const Loot::Votes& votes);

  Stage& stage_;
  Random& random_;
  Loot& loot_;
  std::map<std::pair<Epoch, Height>, Block> rivals_;
};

}  // namespace keelhold::sim
