#pragma once

#include <map>

#include "execution/state_machine.hpp"
#include "protocol/links.hpp"

namespace keelhold::sim {

class Stage;

// Fails the run if honest replicas differ on who leads a view, or if the lead moves in a way that
// docs/internals/succession.md rules out.
class SuccessionWatch {
 public:
  explicit SuccessionWatch(Stage& stage) : stage_(stage) {}

  // A replica whose state is `chain` sends this message.
  void on_send(const Lease& sender, const Chain& chain, const PeerMessage& message);

  // Null until an honest replica has attested a block with that epoch in its header.
  const EpochTerms* terms_of(Epoch epoch) const;

 private:
  void check_turns(const Lease& sender, const EpochTerms& terms);
  void check_ranking(const EpochTerms& ended, const EpochTerms& next, Seat last_leader);

  Stage& stage_;
  std::map<Epoch, EpochTerms> terms_;
  std::map<Epoch, View> last_views_;  // in which a replica that the attacker does not hold has voted
};

}  // namespace keelhold::sim
