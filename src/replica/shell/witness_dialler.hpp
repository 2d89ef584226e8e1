#pragma once

#include "net/link.hpp"
#include "replica/witnesses.hpp"

namespace keelhold {

// A replica's connections to its witnesses. They belong to the thread that votes, so a record and its answer
// cross no other.
class WitnessDialler final : public WitnessLinks {
 public:
  WitnessDialler(EventLoop& loop, const SigningKey& key) : loop_(loop), key_(key) {}

  // Before the loop runs. Events go to `logic`.
  void start(Witnesses& logic) { logic_ = &logic; }

  void dial(std::size_t index, const WitnessContact& contact, const WitnessHello& hello) override;
  void send(std::size_t index, const StorePiece& message) override;

 private:
  using WitnessLink = Link<FromWitness, StorePiece>;

  EventLoop& loop_;
  const SigningKey& key_;
  Witnesses* logic_ = nullptr;
  Handshaker handshaker_{1, Priority::normal};
  std::array<WitnessContact, WitnessLimits::max_witnesses> contacts_;  // as last dialled
  std::array<std::unique_ptr<WitnessLink>, WitnessLimits::max_witnesses> links_;
  // Each takes its link's place once it is up. A message on the old link cancels it.
  std::array<std::unique_ptr<WitnessLink>, WitnessLimits::max_witnesses> dials_;
};

}  // namespace keelhold
