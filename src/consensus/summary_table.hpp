#pragma once

#include <bitset>
#include <deque>

#include "consensus/context.hpp"
#include "consensus/cut.hpp"

namespace keelhold {

using SeatSet = std::bitset<limits::seats>;

// The newest summary of each seat. One that came over its author's own link is believed as it is; a signature
// is checked only when the summary is to be shown to others, or was shown by another.
class SummaryTable {
 public:
  explicit SummaryTable(const Context& context)
      : context_(context), seats_(context.cluster.seats()), began_(context.now()) {}

  void on_summary(const Lease& from, SharedSummary summary);

  // Rises whenever the table changes.
  u64 version() const { return version_; }

  // Nothing if the seat has sent none, or its lease has ended.
  const Summary* newest(Seat seat) const;
  Time heard_at(Seat seat) const { return seats_[seat].heard_at; }
  bool is_silent(Seat seat) const { return heard_at(seat) + silence <= context_.now(); }
  Summaries all() const;
  // Some seat's lease has less than `margin` left.
  bool is_any_ending(Duration margin) const;
  // Those whose leases have `margin` left, or are among the 2f + 1 longest of the seats that are neither
  // silent nor have signed badly. So while the honest seats talk, none ends before the shortest honest one.
  Summaries lasting(Summaries summaries, Duration margin) const;

  // Those of `summaries` that any replica would accept. A seat that signed badly is not listened to again.
  Summaries presentable(Summaries summaries);

  // At least 2f + 1 well-formed summaries of this epoch, by increasing seat, each in a member's name.
  bool could_be_certificate(const Summaries& summaries) const;
  // And each truly from that member, under a live lease.
  bool is_certificate(const Summaries& summaries) const;
  // Under live leases, so that any replica would accept them.
  bool are_signed(const Summaries& summaries) const;

 private:
  static constexpr std::size_t digests_kept = 16;

  struct Author {
    SharedSummary newest;
    Time heard_at;
    std::deque<Digest> heard;  // the last few, which a proposal is likely to quote
    std::optional<PublicKey> signs_badly;
  };

  bool is_signed(const SignedSummary& summary) const;

  const Context& context_;
  std::vector<Author> seats_;
  Time began_;
  u64 version_ = 0;
};

}  // namespace keelhold
