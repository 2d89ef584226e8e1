#pragma once

#include "consensus/agreement.hpp"
#include "consensus/lanes.hpp"

namespace keelhold {

// The leader's whole job: whenever summaries certify something new, propose the tip of every lane. It never
// reads a batch, so its work does not grow with the load.
class Proposer {
 public:
  Proposer(const Context& context, SummaryTable& summaries, Lanes& lanes, Agreement& agreement)
      : context_(context),
        summaries_(summaries),
        lanes_(lanes),
        agreement_(agreement),
        reminders_(context.cluster.seats()) {}

  // The block is the one that its certificate dictates, so a faulty leader chooses neither tips nor time.
  bool is_justified(const Proposal& proposal) const;

  void on_reminder(Seat from, const Reminder& reminder) { reminders_[from].summaries = reminder.summaries; }

  // Only while this replica leads `view`.
  Time poll(View view);

 private:
  // Summaries that certify something new, while their signatures are checked.
  struct Draft {
    Summaries summaries;
    CheckId check = 0;
  };

  struct Reminded {
    Summaries summaries;
    Time rests_until;
  };

  bool draft_from_table(bool must_be_complete);
  bool draft_from_reminder();
  std::optional<Summaries> worth_quoting(Summaries summaries) const;
  void draft(Summaries summaries);
  void propose(Height height, Summaries certificate);
  Seat deputy() const;

  const Context& context_;
  SummaryTable& summaries_;
  Lanes& lanes_;
  Agreement& agreement_;
  std::vector<Reminded> reminders_;  // by seat
  Seat last_reminder_ = 0;
  View view_;
  Tips proposed_;  // in this view
  u64 table_version_seen_ = 0;
  std::optional<Draft> draft_;
  Time drafted_at_;
  u64 incomplete_version_ = 0;
  bool reminder_first_ = false;
};

}  // namespace keelhold
