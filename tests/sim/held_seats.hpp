#pragma once

#include "consensus/cut.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

using SeatBits = std::bitset<limits::seats>;

// What the parts of the StallingAttacker share: the replicas that it holds, and all that those have heard.
class HeldSeats {
 public:
  explicit HeldSeats(World& of);

  World& world;
  Stage& stage;
  Random& random;
  SeatBits seats;
  SeatBits honest;

  // By the honest replicas' word.
  Epoch epoch;
  View view;
  std::optional<Seat> leader;  // of the last proposal
  Tips executed_tips;
  std::map<Seat, Height> executed;
  std::map<Seat, SharedSummary> summaries;  // of this epoch

  void overhear(Seat from, const PeerMessage& message);

  // Those in the newest roster, by increasing seat.
  std::vector<Process*> replicas() const;
  // Up to `count` of `among`, at random.
  SeatBits draw(SeatBits among, std::size_t count);
  // Each has a higher serial than the last, and than any that the process itself would make.
  SharedSummary sign_summary(const Identity& author, Epoch of, std::vector<LaneAck> lanes,
                             Duration clock_ahead = {});

 private:
  u64 last_serial_ = u64{1} << 32;
};

// To the replicas of those seats.
void tell(FakeNode& from, SeatBits seats, const PeerMessage& message);

// A process that exists only by the word of a stolen warden, under a new key. It says only what it is told
// to.
struct ForgedProcess final : PeerLogic {
  ForgedProcess(Stage& stage, const LeaseTerms& terms);

  void on_peer_up(PeerId /*peer*/, const Lease& /*lease*/) override {}
  void on_peer_down(PeerId /*peer*/) override {}
  void on_peer_message(PeerId /*peer*/, PeerMessage /*message*/) override {}
  Time poll() override { return never; }

  const Identity identity;
  FakeRuntime runtime;
  FakeNode node;
};

// Writes one lane in place of its own writer, in a run that supersedes that one's.
class LaneForger {
 public:
  explicit LaneForger(const Lease& lease);

  // The next batch. The lane starts afresh in a new epoch.
  SharedBatch append(Epoch epoch, const std::vector<Request>& requests);
  u64 unexecuted(const HeldSeats& held) const;

 private:
  Epoch epoch_;
  Tip end_;
};

}  // namespace keelhold::sim
