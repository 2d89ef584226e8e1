#include "consensus/views.hpp"

#include "base/rank.hpp"
#include "consensus/view_change.hpp"

namespace keelhold {
namespace {

constexpr Duration first_repeat_min = 4ms;
constexpr int round_trips_between_resends = 2;

}  // namespace

Views::Views(const Context& context, Agreement& agreement)
    : context_(context), agreement_(agreement), members_(context.cluster.seats()), began_(context.now()) {}

// The NewView was not logged. The leader sends it again, or else the view changes once more.
void Views::restore(View view) {
  // Locks may be restored with it, which a view change that is already signed would lack.
  own_change_.reset();
  if (view <= view_) return;
  own_new_view_.reset();
  view_ = view;
  entered_at_ = context_.now();
  wish_ = std::max(wish_, view);
  in_view_ = false;
  agreement_.leave_for(view);
}

bool Views::is_leader_absent() const {
  const Duration patience = silence + 2 * context_.gauge.delay();
  const Time heard_at = std::max(members_[leader()].heard_at, presumed_absent_[leader()] ? Time{} : began_);
  return leader() != context_.seat() && heard_at + patience < context_.now();
}

bool Views::is_change_needed() const {
  std::size_t wishing = has_complained() ? 1 : 0;
  std::size_t content = 1 - wishing;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const Member& member = members_[seat];
    if (seat != context_.seat() && context_.now() <= member.heard_at + silence)
      ++(member.progress.wish > view_ ? wishing : content);
  }
  return wishing > 0 && content < context_.cluster.quorum();
}

void Views::suspect_leader(suspicion::Reason reason) {
  if (wish_ > view_) return;
  context_.runtime.info("suspects seat {}, which leads view {} of epoch {}: {}", leader(), view_,
                        context_.terms.epoch, suspicion::reason_names[index_of(reason)]);
  reason_ = reason;
  wish_ = view_ + 1;
  announce();
  follow_wishes();
}

void Views::on_progress(Seat from, const Progress& progress) {
  Member& member = members_[from];
  const View wish = std::max(member.progress.wish, progress.wish);
  member.progress = progress;
  member.progress.wish = wish;
  member.heard_at = context_.now();
  if (wish > view_) follow_wishes();
}

View Views::nth_highest_wish(std::size_t rank) const {
  std::vector<View> wishes;
  wishes.reserve(members_.size());
  for (const Member& member : members_) wishes.push_back(member.progress.wish);
  wishes[context_.seat()] = shown_wish();
  return nth_highest(std::move(wishes), rank);
}

void Views::follow_wishes() {
  if (const View joined = nth_highest_wish(context_.cluster.weak_quorum()); joined > wish_) {
    // An honest replica is in the view before.
    if (joined - 1 > view_) enter(joined - 1);
    wish_ = joined;
    announce();
  }
  if (const View agreed = nth_highest_wish(context_.cluster.quorum()); agreed > view_) enter(agreed);
}

void Views::enter(View view) {
  ++leader_changes_[index_of(std::exchange(reason_, suspicion::Reason::joined_others))];
  restore(view);
  entry_logged_ = context_.effects.persist(EnteredView{context_.terms.epoch, view});
  context_.runtime.info("epoch {}: view {}, led by seat {}", context_.terms.epoch, view, leader());
}

void Views::send_view_change() {
  if (!own_change_) {
    if (entry_logged_ != 0 && !context_.effects.is_saved(entry_logged_)) return;
    ViewChange change{context_.terms.epoch, view_, agreement_.locks()};
    Endorsement endorsement = context_.endorse(digest_of(change));
    own_change_ = SignedViewChange{std::move(change), endorsement};
    repeat_after_ = first_repeat_min + 2 * context_.gauge.delay();
  }
  // A view may be given up in less than a beat, so one lost message would otherwise cost a whole view.
  repeat_at_ = context_.now() + repeat_after_;
  repeat_after_ = std::min(2 * repeat_after_, beat);
  if (leader() == context_.seat()) {
    members_[leader()].change = own_change_;
  } else {
    context_.send(leader(), *own_change_);
  }
}

void Views::on_view_change(Seat from, const SignedViewChange& change) {
  const View view = change.change.view;
  auto& known = members_[from].change;
  if (change.endorsement.seat() != from || context_.terms.leader_of(view) != context_.seat()) return;
  if (view < view_ || (view == view_ && in_view_)) return;
  // A member that has been resumed signs its view change again, under its new lease.
  const auto rank = [](const SignedViewChange& one) {
    return std::pair(one.change.view, one.endorsement.lease.terms.number);
  };
  if (known && rank(*known) >= rank(change)) return;
  if (is_valid(context_, change)) known = change;
}

// The quorum whose leases last longest. Followers refuse a NewView if one of its leases has ended by their
// own clocks, so a faulty warden could spoil every view with a lease that is about to. The leader therefore
// uses such a lease only if more than f seats have one or are silent, when waiting would not bring a better
// quorum, or once every honest seat has had time to send its own.
std::optional<NewView> Views::choose_view_changes() const {
  const Time now = context_.now();
  const auto end_of = [](const SignedViewChange* change) { return change->endorsement.lease.terms.expires; };
  std::vector<const SignedViewChange*> live;
  std::size_t may_yet_last = 0;
  for (const Member& member : members_) {
    const SignedViewChange* change = member.change ? &*member.change : nullptr;
    if (change != nullptr && change->change.view == view_ &&
        !context_.verifier.has_ended(change->endorsement.lease, now)) {
      live.push_back(change);
      may_yet_last += end_of(change) >= now + lease_margin ? 1 : 0;
    } else {
      may_yet_last += std::max(member.heard_at, began_) + silence >= now ? 1 : 0;
    }
  }
  const std::size_t quorum = context_.cluster.quorum();
  if (live.size() < quorum) return std::nullopt;
  std::ranges::sort(live, std::greater{},
                    [&](const auto* one) { return std::pair(end_of(one), one->endorsement.seat()); });
  live.resize(quorum);
  if (now >= entered_at_ + silence + context_.gauge.delay()) may_yet_last = 0;
  if (end_of(live.back()) < now + lease_margin && may_yet_last >= quorum) return std::nullopt;
  NewView new_view{context_.terms.epoch, view_};
  for (const SignedViewChange* change : live) new_view.changes.push_back(*change);
  std::ranges::sort(new_view.changes, {}, [](const auto& change) { return change.endorsement.seat(); });
  return new_view;
}

void Views::try_new_view() {
  if (leader() != context_.seat() || !own_change_) return;
  auto new_view = choose_view_changes();
  const auto blocks = new_view ? carried_over(*new_view, context_.terms.start) : std::nullopt;
  if (!blocks) return;
  context_.broadcast(*new_view);
  start(*blocks);
  own_new_view_ = std::move(new_view);
}

void Views::on_new_view(Seat from, const NewView& new_view) {
  if (from != context_.terms.leader_of(new_view.view)) return;
  if (new_view.view < view_ || (new_view.view == view_ && in_view_) || !is_valid(context_, new_view)) return;
  const auto blocks = carried_over(new_view, context_.terms.start);
  if (!blocks) return;
  if (new_view.view > view_) enter(new_view.view);
  start(*blocks);
}

void Views::start(const std::vector<Block>& carried_over) {
  in_view_ = true;
  agreement_.start_view(carried_over);
}

Height Views::widely_decided() const {
  std::vector<Height> heights;
  heights.reserve(members_.size());
  for (const Member& member : members_) heights.push_back(member.progress.decided);
  heights[context_.seat()] = agreement_.decided();
  return nth_highest(std::move(heights), context_.cluster.quorum());
}

Time Views::poll(bool votes) {
  if (shown_wish() > announced_wish_ && has_complained()) {
    announce();
    follow_wishes();
  }
  // A block that has been adopted shows that the view has started without this replica's help.
  const bool is_needed = votes && !in_view_ && !agreement_.has_accepted_any();
  if (is_needed && (!own_change_ || repeat_at_ <= context_.now())) send_view_change();
  if (!in_view_) try_new_view();
  if (beat_at_ <= context_.now()) {
    beat_at_ = context_.now() + beat;
    announce();
    resend();
  }
  return is_needed && own_change_ ? std::min(beat_at_, repeat_at_) : beat_at_;
}

void Views::announce() {
  announced_wish_ = shown_wish();
  context_.broadcast(Progress{context_.terms.epoch, view_, in_view_, announced_wish_, agreement_.decided()});
}

// Votes go again to all while any replica stands still: the one that is stuck may be waiting for a commit
// vote from another, which lacks a prepare vote from a third. Proposals are long, and go only to those
// who stand still, or a faulty seat could have the links between honest ones filled with them.
//
// A seat gets nothing again until it has had time to read the last resend, and to answer. One that is slow
// rather than cut off would otherwise be sent more while the cluster waits for it than while it keeps up.
void Views::resend() {
  const Time now = context_.now();
  Member& self = members_[context_.seat()];
  self.progress.decided = agreement_.decided();
  self.heard_at = now;
  std::optional<Height> stuck_at;
  SeatSet due;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    Member& member = members_[seat];
    const Progress& progress = member.progress;
    const Duration pause = round_trips_between_resends * context_.gauge.latest(seat);
    due[seat] = seat != context_.seat() && member.resent_at + pause <= now;
    if (member.heard_at + silence < now) continue;
    if (progress.decided == member.decided_a_beat_ago) {
      stuck_at = std::min(stuck_at.value_or(progress.decided), progress.decided);
      if (due[seat]) agreement_.resend_proposals(seat, progress.decided);
    }
    member.decided_a_beat_ago = progress.decided;
    const bool lacks_new_view = progress.view < view_ || (progress.view == view_ && !progress.in_view);
    if (own_new_view_ && lacks_new_view && due[seat]) {
      context_.send(seat, *own_new_view_);
      member.resent_at = now;
    }
  }
  if (!stuck_at) return;
  agreement_.resend_above(*stuck_at, due);
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    if (due[seat]) members_[seat].resent_at = now;
  }
}

}  // namespace keelhold
