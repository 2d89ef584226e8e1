#include "consensus/proposer.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Its lease is still live when a follower gets it, whatever that one's clock.
bool is_lasting(const SignedSummary& summary, Time now) {
  return summary.endorsement.lease.terms.expires >= now + lease_margin;
}

}  // namespace

Time Proposer::poll(View view) {
  if (view != view_) {
    view_ = view;
    proposed_.clear();
    last_tried_ = {};
  }
  const auto height = agreement_.next_height();
  if (!height) return never;
  const Time now = context_.now();
  const ClockSlots slots = context_.slots();
  // A block takes about two round trips. Spread over that, the pipeline never fills in a burst.
  const Duration gap =
      std::max<Duration>(slots.min_block_gap(), 2 * context_.gauge.delay() / limits::pipeline_depth);
  if (now < proposed_at_ + gap) return proposed_at_ + gap;
  raise_tips(proposed_, agreement_.decided_tips());
  // A batch that missed its slot's block goes with the next slot's, unless that takes longer than this.
  // The bound on proposals has no room for the longer slots of a busy cluster, but for some of the delay.
  const Time impatient_at =
      table_drafted_at_ + std::min(lanes_.slots().length() * 5 / 4, slots.length() * 5 / 4 + context_.gauge.delay() / 4);
  const bool is_patient = now < impatient_at && lanes_.keeps_to_slots();
  std::optional<Draft> draft = next_draft(is_patient);
  if (!draft) return is_patient ? impatient_at : never;
  proposed_at_ = now;
  propose(*height, std::move(*draft));
  return now + gap;
}

// One block takes both the table and the reminders, so that neither a stream of reminders nor the lack of them
// holds a lane back. Followers refuse a proof with more summaries than seats, so then the two take turns.
std::optional<Proposer::Draft> Proposer::next_draft(bool needs_new_slot) {
  std::optional<Draft> draft;
  if (std::exchange(is_tables_turn_, false)) draft = draft_from_table(false);
  if (draft) return draft;
  std::optional<Draft> reminded = draft_from_reminder();
  draft = draft_from_table(needs_new_slot && !reminded);
  if (!draft || !reminded) return draft ? draft : reminded;

  const Tips from_table = draft->tips;
  raise_tips(draft->tips, reminded->tips);
  if (draft->tips != from_table) {
    std::ranges::copy(reminded->proof, std::back_inserter(draft->proof));
    draft->proof = choose_proof(draft->tips, std::move(draft->proof));
  }
  if (draft->proof.size() <= context_.cluster.seats()) return draft;
  is_tables_turn_ = true;
  last_tried_ = {};
  return reminded;
}

std::optional<Proposer::Draft> Proposer::draft_from_table(bool needs_new_slot) {
  const std::tuple inputs(summaries_.version(), context_.effects.last_mark(), needs_new_slot);
  if (std::exchange(last_tried_, inputs) == inputs) return std::nullopt;
  // A bad signature takes its summary out of the table.
  for (Seat attempt = 0; attempt < context_.cluster.seats(); ++attempt) {
    Summaries all = summaries_.all();
    Tips tips = unproposed(provable_tips(all));
    const bool is_new_slot = lanes_.last_logged_among(tips) > slot_logged_at_ + context_.slots().length() / 4;
    if (tips.empty() || (needs_new_slot && !is_new_slot)) break;
    Summaries proof = choose_proof(tips, std::move(all));
    if (summaries_.presentable(proof).size() < proof.size()) continue;
    table_drafted_at_ = context_.now();
    return Draft{std::move(tips), std::move(proof)};
  }
  return std::nullopt;
}

// A faulty seat may have shown other replicas a summary that it hides from the leader. Each follower times its
// own reminder, so all are taken together. A seat may also send them without end, so signatures are checked
// last, and a forger rests.
//
// A lease in a reminder may have ended, so that the leader never refuses what a follower with another clock
// holds it to. But f + 1 of its authors must still be running: a batch that was only listed does not outlive
// a power cut, and a block with it would never be prepared.
std::optional<Proposer::Draft> Proposer::draft_from_reminder() {
  Draft draft;
  for (std::size_t step = 0; step < reminders_.size(); ++step) {
    const auto seat = static_cast<Seat>((last_reminder_ + 1U) % reminders_.size());
    const Seat before = std::exchange(last_reminder_, seat);
    Reminded& from = reminders_[seat];
    Summaries shown = std::exchange(from.summaries, {});
    if (context_.now() < from.rests_until || !summaries_.could_be_certificate(shown)) continue;
    Summaries current = shown;
    std::erase_if(current, [&](const SharedSummary& one) { return !summaries_.is_by_current_process(*one); });
    Tips tips = unproposed(certified_tips(context_.cluster, shown));
    std::erase_if(tips, [&](const Tip& tip) {
      return vouchers_among(current, tip).count() < context_.cluster.weak_quorum();
    });
    if (!advances(tips, draft.tips)) continue;
    raise_tips(tips, draft.tips);
    std::ranges::copy(draft.proof, std::back_inserter(current));
    Summaries proof = choose_proof(tips, std::move(current));
    if (proof.size() > context_.cluster.seats()) {
      // This one comes first in the next block.
      from.summaries = std::move(shown);
      last_reminder_ = before;
      break;
    }
    const auto is_genuine = [&](const SharedSummary& one) {
      return context_.verifier.is_genuine(one->endorsement, digest_of(one->summary));
    };
    if (std::ranges::all_of(shown, is_genuine)) {
      draft = {std::move(tips), std::move(proof)};
    } else {
      from.rests_until = context_.now() + beat;
    }
  }
  return draft.tips.empty() ? std::nullopt : std::optional(std::move(draft));
}

Tips Proposer::provable_tips(const Summaries& summaries) const {
  Tips tips = certified_tips(context_.cluster, summaries);
  Summaries lasting = summaries;
  std::erase_if(lasting, [now = context_.now()](const SharedSummary& one) { return !is_lasting(*one, now); });
  for (const auto& [id, lane] : lanes_.all()) {
    if (!sender_.can_carry_lanes_of(id.seat)) continue;
    for (const Lane::Held* held : lane.chain() | std::views::reverse) {
      const Tip tip = held->batch->tip();
      // One that is not logged is beyond its seat's quota here, or belongs to the next slot.
      if (held->logged == 0 || vouchers_among(lasting, tip).count() < context_.cluster.weak_quorum())
        continue;
      raise_tips(tips, {tip});
      break;
    }
  }
  return tips;
}

Tips Proposer::unproposed(Tips tips) const {
  std::erase_if(tips, [&](const Tip& tip) { return tip.id() <= tip_in(proposed_, tip.lane).id(); });
  return tips;
}

// As few as will do, since each costs a check. This replica's own is free.
Summaries Proposer::choose_proof(const Tips& tips, Summaries summaries) const {
  std::array<std::size_t, limits::seats> tips_vouched_for{};
  for (const SharedSummary& one : summaries) {
    for (const Tip& tip : tips)
      tips_vouched_for[one->endorsement.seat()] += vouches_for(one->summary, tip) ? 1 : 0;
  }
  std::ranges::sort(summaries, std::greater{}, [&, now = context_.now()](const SharedSummary& one) {
    const Seat seat = one->endorsement.seat();
    return std::tuple(is_lasting(*one, now), seat == context_.seat(), tips_vouched_for[seat], seat);
  });
  Summaries proof;
  for (const SharedSummary& one : summaries) {
    const auto needs_it = [&](const Tip& tip) {
      const SeatSet vouchers = vouchers_among(proof, tip);
      return vouches_for(one->summary, tip) && !vouchers[one->endorsement.seat()] &&
             vouchers.count() < context_.cluster.weak_quorum();
    };
    if (std::ranges::any_of(tips, needs_it)) proof.push_back(one);
  }
  return proof;
}

void Proposer::propose(Height height, Draft draft) {
  const Block block{context_.terms.epoch, height,   clock_.date(context_.now()),
                    context_.seat(),      deputy(), std::move(draft.tips)};
  lanes_.on_proposed(block.tips, draft.proof, context_.seat());
  sender_.send(agreement_.propose(block, std::move(draft.proof)), proposed_);
  raise_tips(proposed_, block.tips);
  slot_logged_at_ = std::max(slot_logged_at_, lanes_.last_logged_among(block.tips));
}

// The next seat that is evidently at work.
Seat Proposer::deputy() const {
  const Seat seats = context_.cluster.seats();
  for (Seat step = 1; step < seats; ++step) {
    const auto seat = static_cast<Seat>((context_.seat() + step) % seats);
    if (context_.now() < summaries_.heard_at(seat) + 2 * beat) return seat;
  }
  return static_cast<Seat>((context_.seat() + 1) % seats);
}

}  // namespace keelhold
