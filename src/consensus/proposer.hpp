#pragma once

#include "consensus/agreement.hpp"
#include "consensus/block_clock.hpp"
#include "consensus/proposal_sender.hpp"

namespace keelhold {

// The leader's whole job: propose each lane's tip as soon as every honest seat is sure to prepare it,
// whatever the lane's writer and f seats do. That is so in two cases.
// - The leader holds the batches, and f + 1 summaries list them. It can give anybody both.
// - 2f + 1 summaries list them. Then f + 1 honest seats need nothing more, and their votes bring in the rest.
class Proposer {
 public:
  Proposer(const Context& context, SummaryTable& summaries, const BlockClock& clock, Lanes& lanes,
           Agreement& agreement)
      : context_(context),
        summaries_(summaries),
        clock_(clock),
        lanes_(lanes),
        agreement_(agreement),
        sender_(context, summaries, lanes),
        reminders_(context.cluster.seats()) {}

  void on_reminder(Seat from, const Reminder& reminder) { reminders_[from].summaries = reminder.summaries; }
  void on_fetch(Seat from, const FetchBatches& fetch) { sender_.on_fetch(from, fetch); }

  // Only while this replica leads `view`.
  Time poll(View view);

 private:
  // Tips that have not been proposed, and checked summaries of which f + 1 vouch for each.
  struct Draft {
    Tips tips;
    Summaries proof;
  };

  struct Reminded {
    Summaries summaries;
    Time rests_until;
  };

  std::optional<Draft> next_draft(bool needs_new_slot);
  std::optional<Draft> draft_from_table(bool needs_new_slot);
  std::optional<Draft> draft_from_reminder();
  Tips provable_tips(const Summaries& summaries) const;
  Tips unproposed(Tips tips) const;
  Summaries choose_proof(const Tips& tips, Summaries summaries) const;
  void propose(Height height, Draft draft);
  Seat deputy() const;

  const Context& context_;
  SummaryTable& summaries_;
  const BlockClock& clock_;
  Lanes& lanes_;
  Agreement& agreement_;
  ProposalSender sender_;
  std::vector<Reminded> reminders_;  // by seat
  Seat last_reminder_ = 0;
  View view_;
  Tips proposed_;  // in this view
  Time proposed_at_;
  Time table_drafted_at_;
  Time slot_logged_at_;                        // when the newest batch that has been proposed was logged here
  std::tuple<u64, LogMark, bool> last_tried_;  // the table's version, the log's, and `needs_new_slot`
  bool is_tables_turn_ = false;
};

}  // namespace keelhold
