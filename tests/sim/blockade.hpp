#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The attacker's use of the network. It drops messages by topic, so as to keep a few replicas (the laggards)
// from learning what the rest decide, to freeze an epoch as it closes, or to keep the next from starting.
// Which of these it does, and for which topics, is drawn at random.
class Blockade {
 public:
  // `epoch` is the one that is running, or has just closed. No seat in `held` is made a laggard.
  Blockade(World& world, Epoch epoch, const std::set<Seat>& held);
  Blockade(const Blockade&) = delete;
  Blockade& operator=(const Blockade&) = delete;
  ~Blockade();

  // From now on the laggards can take part in deciding a block, if somebody proposes one.
  void let_laggards_vote();

  bool lets_through(const Lease& from, const Lease& to, const PeerMessage& message) const;
  bool is_laggard(const Lease& lease) const;

 private:
  using Topics = u32;  // a bit each

  Stage& stage_;
  Epoch epoch_;
  std::map<Seat, Incarnation> laggards_;  // and the seat's earlier incarnations
  std::vector<u64> cuts_;
  Topics to_laggards_ = 0;
  Topics from_laggards_ = 0;
  Topics while_open_ = 0;   // of `epoch_`
  Topics once_closed_ = 0;  // of `epoch_`
  Topics of_later_epochs_ = 0;
};

}  // namespace keelhold::sim
