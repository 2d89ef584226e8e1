#pragma once

#include "sim/faulty_gateway.hpp"
#include "sim/forged_disk.hpp"

namespace keelhold::sim {

// What the attacker's processes have in common.
struct Conspiracy {
  explicit Conspiracy(World& world);

  Loot loot;
  Forger forger;
  FaultyGateway gateway;
  std::optional<FalseState> false_state;  // one for the whole run, so that what its seats say adds up
};

// The attacker's own code, linked to every replica under a stolen lease. No warden can kill it, so it runs
// until that lease ends. It has no state of its own: at each step it looks where each honest replica stands,
// and sends it whatever the Forger can make for that epoch, view and height.
class Impostor final : PeerLogic {
 public:
  // Drawn for each break-in.
  struct Abilities {
    bool counterfeits = false;    // see Forger
    bool changes_views = false;   // joins every complaint, and starts the views that it leads
    bool proposes = false;        // rivals, in the views that it leads
    bool votes = false;           // for whatever an honest replica prepares, in any epoch
    bool claims = false;          // to have executed rivals, and to have a false checkpoint
    bool forks_its_lane = false;  // with forged requests, those of the faulty gateway, and withdrawals
  };

  using Audience = std::function<bool(const Lease&)>;

  Impostor(Stage& stage, Conspiracy& conspiracy, const Identity& identity, Site site, Abilities abilities);

  // Only `audience` gets its proposals and votes in the newest epoch, so that the rest may go on deciding.
  void step(const Audience& audience);

  const Lease& lease() const { return identity_.lease; }
  bool is(const FakeNode& node) const { return &node == &node_; }
  // The captured process, which goes on running the honest code, would get in its way by sending this.
  bool speaks_for(const Lease& sender, const PeerMessage& message) const;

 private:
  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override { replicas_.erase(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override;
  Time poll() override { return never; }

  void change_view(PeerId peer, const EpochTerms& terms, const Progress& position);
  void start_view(std::span<const PeerId> peers, Epoch epoch, View view, Height decided);
  void on_view_change(const ViewChange& change);
  void propose(PeerId peer, const Progress& position);
  void vote(PeerId peer, const Ballot& ballot);
  void claim(PeerId peer, const Progress& position);
  void fork_lane();
  Counterfeit draw_flaw();

  Stage& stage_;
  Random& random_;
  Conspiracy& conspiracy_;
  Loot& loot_;
  Forger& forger_;
  Identity identity_;
  Abilities abilities_;
  std::map<PeerId, Lease> replicas_;
  std::map<std::tuple<Epoch, View, Height>, Proposal> proposals_;
  FakeRuntime runtime_;
  FakeNode node_;
};

}  // namespace keelhold::sim
