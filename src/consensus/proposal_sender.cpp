#include "consensus/proposal_sender.hpp"

namespace keelhold {
namespace {

// Votes share the link, which carries 30 MB a second at the least. What is not copied is fetched.
constexpr std::size_t copied_bytes_per_microsecond = 16;
// It also carries only 12,500 messages a second.
constexpr Duration cost_of_any_copy = 200us;
constexpr Duration copied_burst = 50ms;
// Long enough for the leader to repay the debt that one round of fetches costs it.
constexpr Duration shortage_lasts = 10s;
// For each seat. A fetch costs about one delay, so all doors together can make a follower wait for fetches
// only a two-hundredth of the time.
constexpr int delays_of_copying = 200;

}  // namespace

ProposalSender::ProposalSender(const Context& context, const SummaryTable& summaries, const Lanes& lanes)
    : context_(context),
      summaries_(summaries),
      lanes_(lanes),
      followers_(context.cluster.seats(), {Allowance(copied_burst)}) {}

void ProposalSender::on_fetch(Seat from, const FetchBatches& fetch) {
  if (!exists(context_.cluster, fetch.tip.lane)) return;
  followers_[from].copies_until[fetch.tip.lane.seat] =
      context_.now() + delays_of_copying * context_.cluster.seats() * context_.gauge.delay();
}

bool ProposalSender::can_carry_lanes_of(Seat seat) const {
  const auto is_short = [&, now = context_.now()](const Follower& one) {
    return now < one.short_until[seat];
  };
  return std::cmp_less(std::ranges::count_if(followers_, is_short), context_.cluster.weak_quorum());
}

void ProposalSender::send(const Proposal& proposal, const Tips& earlier) {
  const Tips& tips = proposal.block.tips;
  SeatSet sure;
  SeatSet unsure;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const auto is_listed = [&](const Tip& tip) { return summaries_.seat_lists(seat, tip); };
    if (seat != context_.seat()) (std::ranges::all_of(tips, is_listed) ? sure : unsure).set(seat);
  }
  context_.send(sure, Proposal{proposal.view, proposal.block, {}, proposal.signature, proposal.is_vote});
  context_.send(unsure, proposal);

  // They come second, since a follower takes a copy only once it has the proof.
  const Time now = context_.now();
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    for (const Tip& tip : tips) {
      if (unsure[seat] && now < followers_[seat].copies_until[tip.lane.seat])
        send_copies(seat, tip, tip_in(earlier, tip.lane).number_in(tip.run));
    }
  }
}

void ProposalSender::send_copies(Seat to, const Tip& tip, u64 after) {
  const Time now = context_.now();
  Allowance& copied_bytes = followers_[to].copied_bytes;
  for (const SharedBatch& batch : lanes_.on_fetch({context_.terms.epoch, after, tip})) {
    if (summaries_.seat_lists(to, batch->tip())) return;
    if (!copied_bytes.allows(now)) {
      followers_[to].short_until[tip.lane.seat] = now + shortage_lasts;
      return;
    }
    copied_bytes.spend(now, cost_of_any_copy + Duration(batch->bytes() / copied_bytes_per_microsecond));
    context_.send(to, batch);
  }
}

}  // namespace keelhold
