#pragma once

#include "consensus/lanes.hpp"

namespace keelhold {

// Sends the leader's proposal, and with it what a follower needs to prepare at once: the proof, unless the
// follower has listed every tip, and copies of the batches that it probably lacks.
//
// The leader proposes before most summaries have come, so copying all that is unlisted would send most of the
// load through it. It copies only the lanes of the last f seats whose batches that follower has had to ask
// for, since no more can be hostile. It goes on for long only if the follower keeps asking.
class ProposalSender {
 public:
  ProposalSender(const Context& context, const SummaryTable& summaries, const Lanes& lanes);

  void on_fetch(Seat from, const FetchBatches& fetch);
  // False if the copies of that seat's batches have lately run out for f + 1 followers. Fetches of the rest
  // would then fill the leader's links, and its proposals would be late.
  bool can_carry_lanes_of(Seat seat) const;
  // Blocks before this one have taken the lanes to `earlier`.
  void send(const Proposal& proposal, const Tips& earlier);

 private:
  struct Follower {
    Allowance copied_bytes;
    // These are by the lane's seat.
    std::array<Time, limits::seats> copies_until{};
    std::array<Time, limits::seats> fetches_paid_at{};
    std::array<Time, limits::seats> short_until{};
    std::vector<Seat> asked_for;  // the latest first
  };

  SeatSet copied_seats(const Follower& follower) const;
  void send_copies(Seat to, const Tip& tip, u64 after);

  const Context& context_;
  const SummaryTable& summaries_;
  const Lanes& lanes_;
  std::vector<Follower> followers_;  // by seat
};

}  // namespace keelhold
