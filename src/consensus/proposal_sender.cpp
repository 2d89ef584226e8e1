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
constexpr int delays_per_fetch = 200;
// An honest door or follower stalls now and then. So this many fetches may be saved up, and bring copies only
// for a few delays. See journal/copies-in-a-calm-cluster.md.
constexpr int spare_fetches = 2;
constexpr int min_delays_of_copying = 10;

}  // namespace

ProposalSender::ProposalSender(const Context& context, const SummaryTable& summaries, const Lanes& lanes)
    : context_(context),
      summaries_(summaries),
      lanes_(lanes),
      followers_(context.cluster.seats(), {Allowance(copied_burst)}) {}

void ProposalSender::on_fetch(Seat from, const FetchBatches& fetch) {
  if (!exists(context_.cluster, fetch.tip.lane)) return;
  Follower& follower = followers_[from];
  const Seat seat = fetch.tip.lane.seat;
  std::erase(follower.asked_for, seat);
  follower.asked_for.insert(follower.asked_for.begin(), seat);
  // One stall brings several fetches.
  const Time now = context_.now();
  if (now < follower.copies_until[seat]) return;
  const Duration delay = context_.gauge.delay();
  const Duration cost = delays_per_fetch * context_.cluster.seats() * delay;
  Time& paid_at = follower.fetches_paid_at[seat];
  paid_at = std::max(paid_at, now) + cost;
  follower.copies_until[seat] = std::max(now + min_delays_of_copying * delay, paid_at - spare_fetches * cost);
}

SeatSet ProposalSender::copied_seats(const Follower& follower) const {
  SeatSet seats;
  for (const Seat seat : follower.asked_for) {
    if (seats.count() < context_.cluster.f() && context_.now() < follower.copies_until[seat]) seats.set(seat);
  }
  return seats;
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
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const SeatSet copied = unsure[seat] ? copied_seats(followers_[seat]) : SeatSet();
    for (const Tip& tip : tips) {
      if (copied[tip.lane.seat]) send_copies(seat, tip, tip_in(earlier, tip.lane).number_in(tip.run));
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
