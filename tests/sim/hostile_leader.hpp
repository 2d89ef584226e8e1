#pragma once

#include "sim/held_seats.hpp"

namespace keelhold::sim {

// Leads the rest of one view in place of a captured replica, and casts the held seats' votes. Every proposal
// is valid, but its certificate may leave lanes out, and some followers may be shown another or none.
class HostileLeader {
 public:
  // `first` is what the captured replica was about to propose.
  HostileLeader(HeldSeats& held, const Proposal& first);

  // Whether the held seats' own votes for this place must be kept back.
  bool decides(const Ballot& ballot) const;
  void on_reminder() { next_round_ = {}; }
  // False once the view is over.
  bool step();

 private:
  enum class Others : u8 { shown_the_same, shown_nothing, shown_all_lanes };

  struct Tactics {
    SeatBits censored;         // the lanes of these seats are left out
    Others others{};           // f followers at a time, in turn
    Duration round_gap{};      // unless a follower sends a reminder
    Duration commit_delay{};   // and at most until the next round
    Duration censors_for{};    // before it lets everything through once
    bool votes_ahead = false;  // these two try to displace the proof of its two proposals
    bool signs_falsely = false;
  };

  Tactics draw_tactics();
  // Nothing if too few summaries have been heard.
  std::optional<Summaries> certificate(const std::vector<Process*>& held, SeatBits censored);
  Proposal proposal_of(const Process& leader, const Summaries& summaries) const;
  void propose(const std::vector<Process*>& held, Process& leader, const Summaries& real,
               const Summaries& full, SeatBits others);
  void commit_through(const std::vector<Process*>& held, Height height);

  HeldSeats& held_;
  Epoch epoch_;
  View view_;
  Seat seat_;
  Seat deputy_;
  Height first_;
  Height top_;
  Height committed_;
  Tactics tactics_;
  Tips proposed_;
  std::deque<Ballot> uncommitted_;
  Time next_round_;
  Time commit_at_ = never;
  Time relents_at_ = never;
};

}  // namespace keelhold::sim
