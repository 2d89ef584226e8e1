#include "sim/hostile_leader.hpp"

#include "consensus/view_change.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {

HostileLeader::HostileLeader(HeldSeats& held, const Proposal& first)
    : held_(held),
      epoch_(first.block.epoch),
      view_(first.view),
      seat_(first.block.leader),
      deputy_(first.block.deputy),
      first_(first.block.height),
      top_(first_ - 1),
      committed_(top_),
      tactics_(draw_tactics()) {
  for (Seat seat = 0; seat < held.world.seats.size(); ++seat) {
    if (held.seats[seat] && seat != seat_) deputy_ = seat;
  }
  held.stage.note("the attacker leads view {} of epoch {}: it censors seats {:#x} for {:g} s at a time",
                  view_, epoch_, tactics_.censored.to_ulong(), in_seconds(tactics_.censors_for));
  held.stage.count("views led by the attacker");
}

HostileLeader::Tactics HostileLeader::draw_tactics() {
  Random& random = held_.random;
  return {
      .censored = random.one_of({SeatBits{}, held_.draw(held_.honest, 1), held_.honest, ~SeatBits{}}),
      .others = random.one_of({Others::shown_the_same, Others::shown_nothing, Others::shown_all_lanes,
                               Others::shown_all_lanes, Others::shown_all_lanes}),
      .round_gap = random.between(5ms, 60ms),
      .commit_delay = random.one_of<Duration>({0s, 100ms, 1h, 1h}),
      .censors_for = random.one_of<Duration>({random.between(5ms, 100ms), random.between(100ms, 1s), 1h, 1h}),
      .votes_ahead = random.percent(30),
      .signs_falsely = random.percent(30)};
}

bool HostileLeader::decides(const Ballot& ballot) const {
  return ballot.epoch == epoch_ && ballot.view == view_ && ballot.height >= first_;
}

bool HostileLeader::step() {
  if (std::pair(held_.epoch, held_.view) > std::pair(epoch_, view_)) return false;
  const Time now = held_.stage.now();
  if (now < std::min(next_round_, commit_at_)) return true;
  const std::vector<Process*> held = held_.replicas();
  const auto leader =
      std::ranges::find(held, seat_, [](const Process* one) { return one->identity().seat(); });
  if (leader == held.end()) return false;
  if (now >= commit_at_) commit_through(held, top_);
  const auto is_behind = [&](const auto& entry) { return entry.second < committed_; };
  if (now < next_round_ || std::ranges::any_of(held_.executed, is_behind)) return true;

  const std::optional<Summaries> full = certificate(held, {});
  if (!full) return true;
  const Tips certified = certified_tips(held_.stage.cluster(), *full);
  if (!advances(certified, proposed_)) {
    next_round_ = now + 2ms;
    commit_at_ = std::min(commit_at_, uncommitted_.empty() ? never : now + tactics_.round_gap);
    return true;
  }
  next_round_ = now + tactics_.round_gap;
  relents_at_ = std::min(relents_at_, now + tactics_.censors_for);
  const bool relents = now >= relents_at_;
  if (relents) relents_at_ = never;
  const Summaries real = relents ? *full : certificate(held, tactics_.censored).value();
  const Height earlier = top_;
  if (tactics_.others == Others::shown_the_same) propose(held, **leader, real, *full, {});
  for (SeatBits rest = held_.honest; tactics_.others != Others::shown_the_same && rest.any();) {
    const SeatBits others = held_.draw(rest, held_.stage.cluster().f());
    rest &= ~others;
    propose(held, **leader, real, *full, others);
  }
  commit_through(held, earlier);
  commit_at_ = now + tactics_.commit_delay;
  return true;
}

// With just a quorum of summaries, a lane that the attacker's own leave out is not certified.
std::optional<Summaries> HostileLeader::certificate(const std::vector<Process*>& held, SeatBits censored) {
  const std::size_t quorum = held_.stage.cluster().quorum();
  if (held_.summaries.size() + held.size() < quorum) return std::nullopt;
  Summaries summaries;
  for (const auto& [seat, summary] : held_.summaries) {
    if (censored.none() || summaries.size() + held.size() < quorum) summaries.push_back(summary);
  }
  std::vector<LaneAck> lanes = summaries.front()->summary.lanes;
  std::erase_if(lanes, [&](const LaneAck& ack) { return censored[ack.lane.seat]; });
  for (Process* author : held) summaries.push_back(held_.sign_summary(author->identity(), epoch_, lanes));
  std::ranges::sort(summaries, {}, [](const SharedSummary& one) { return one->endorsement.seat(); });
  return summaries;
}

Proposal HostileLeader::proposal_of(const Process& leader, const Summaries& summaries) const {
  const Cluster& cluster = held_.stage.cluster();
  const Block block{epoch_, top_,    agreed_time(cluster, summaries),
                    seat_,  deputy_, certified_tips(cluster, summaries)};
  return {view_, block, summaries, cluster.sign(leader.identity().key, digest_of(ballot_of(view_, block)))};
}

void HostileLeader::propose(const std::vector<Process*>& held, Process& leader, const Summaries& real,
                            const Summaries& full, SeatBits others) {
  ++top_;
  const Proposal proposal = proposal_of(leader, real);
  const Ballot ballot = uncommitted_.emplace_back(ballot_of(view_, proposal.block));
  raise_tips(proposed_, proposal.block.tips);
  tell(leader.node(), ~others, OrderingMessage(proposal));
  for (Process* voter : held) {
    if (voter == &leader) continue;
    const Signature signature = held_.stage.cluster().sign(voter->identity().key, digest_of(ballot));
    tell(voter->node(), ~others, OrderingMessage(Prepare{ballot, signature}));
  }
  if (tactics_.others != Others::shown_all_lanes) return;
  const Proposal decoy = proposal_of(leader, full);
  if (tactics_.votes_ahead)
    tell(leader.node(), others, OrderingMessage(Prepare{{epoch_, view_ + 1000, top_}}));
  if (tactics_.signs_falsely)
    tell(leader.node(), others, OrderingMessage(Prepare{ballot_of(view_, decoy.block)}));
  tell(leader.node(), others, OrderingMessage(decoy));
  if (decoy.block != proposal.block) held_.stage.count("rival proposals composed");
}

void HostileLeader::commit_through(const std::vector<Process*>& held, Height height) {
  for (; committed_ < height; ++committed_, uncommitted_.pop_front()) {
    for (Process* voter : held)
      tell(voter->node(), ~SeatBits{}, OrderingMessage(Commit{uncommitted_.front()}));
  }
  commit_at_ = never;
}

}  // namespace keelhold::sim
