#pragma once

#include "consensus/context.hpp"
#include "consensus/cut.hpp"

namespace keelhold {

// The newest summary of each seat. One that came over its author's own link is believed as it is; a signature
// is checked only when the summary is to be shown to others, or was shown by another.
class SummaryTable {
 public:
  explicit SummaryTable(const Context& context) : context_(context), seats_(context.cluster.seats()) {}

  void on_summary(const Lease& from, SharedSummary summary);

  // Rises whenever the table changes.
  u64 version() const { return version_; }

  // Nothing if the seat has sent none, or its lease has ended.
  const Summary* newest(Seat seat) const;
  Time heard_at(Seat seat) const { return seats_[seat].heard_at; }
  bool is_silent(Seat seat) const { return heard_at(seat) + silence <= context_.now(); }
  bool seat_lists(Seat seat, const Tip& tip) const;
  Summaries all() const;
  // Some seat's lease has less than `margin` left.
  bool is_any_ending(Duration margin) const;

  // The seats that vouch for `tip` under live leases: in this table, and in as much of `shown` as it takes to
  // make f + 1. Anybody may have made up `shown`.
  SeatSet vouchers(const Tip& tip, const Summaries& shown = {}) const;

  // Those of `summaries` that any replica would accept. The keys of the others are not listened to again.
  Summaries presentable(Summaries summaries);

  // At least 2f + 1 well-formed summaries of this epoch, by increasing seat, each in a member's name.
  bool could_be_certificate(const Summaries& summaries) const;
  // The process that signed it is still its seat's. So it holds what it listed, unless it is faulty.
  bool is_by_current_process(const SignedSummary& summary) const;

 private:
  struct Author {
    SharedSummary newest;
    Time heard_at;
    std::optional<PublicKey> signs_badly;
  };

  bool could_be_a_members(const SignedSummary& one) const;
  bool is_live(const SharedSummary& summary, Time now) const;
  bool is_signed(const SignedSummary& summary) const;

  const Context& context_;
  std::vector<Author> seats_;
  u64 version_ = 0;
};

}  // namespace keelhold
