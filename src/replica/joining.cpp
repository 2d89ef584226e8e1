#include "replica/joining.hpp"

#include "protocol/limits.hpp"
#include "storage/first_disk.hpp"

namespace keelhold {
namespace {

constexpr u64 caught_up_within_blocks = 2 * limits::pipeline_depth;
constexpr Duration least_wait_before_transfer = 300ms;
// If the blocks that peers claim cannot be had, one of those peers lies, and this replica's vote is needed.
constexpr Duration longest_wait_to_catch_up = 2s;

// A file may hold several epochs, and a vote can be restored only in its own.
bool reaches(const Chain& chain, const Log::Votes& votes) {
  const auto is_reached = [&](const OrderingRecord& record) { return epoch_of(record) <= chain.terms.epoch; };
  return chain.header.height >= votes.start.executed && std::ranges::all_of(votes.records, is_reached);
}

}  // namespace

Joining::Joining(const Parts& parts)
    : process_(parts.process),
      peers_(parts.peers),
      log_(parts.log),
      checkpoints_(parts.checkpoints),
      catch_up_(parts.catch_up),
      log_replay_(parts.log_replay),
      pipeline_(parts.pipeline),
      epochs_(pipeline_.epochs()),
      fetcher_(process_, peers_, checkpoints_,
               [this](StateMachine checkpoint) { on_installed(std::move(checkpoint)); }) {}

void Joining::enter(Stage next) {
  KEELHOLD_ASSERT(next.index() > stage_.index() && !has_joined());
  KEELHOLD_ASSERT(!epochs_.is_voting());
  stage_ = std::move(next);
}

void Joining::read_disk(bool first_start, VoteMark mark) {
  KEELHOLD_ASSERT(std::holds_alternative<Unread>(stage_));
  // Without the list of files, or the votes, nothing can be concluded. The warden starts another process.
  auto newest = checkpoints_.read();
  if (!newest) return process_.runtime.halt(newest.error());
  auto votes = log_.read();
  if (is_unreadable(votes)) return process_.runtime.halt(votes.error());
  if (*newest) pipeline_.resume_from(std::move(**newest));

  const auto loss = why_lost(votes, mark);
  if (!loss) {
    enter(Restoring{std::move(*votes), first_start});
  } else if (first_start) {
    enter(CatchingUp{.began_without_log = true});
  }
  if (state()) on_new_state();
  if (loss && !first_start) return lose_memory(*loss);
  if (const auto* restoring = std::get_if<Restoring>(&stage_)) {
    const Height needed = restoring->votes.start.executed;
    process_.runtime.warn("its votes are intact, but it must regain the state of block {} to use them",
                          needed);
    log_.keep_files_begun_below(needed);
  }
  if (!state()) return;
  start_log_file();
  state_logged_ = log_.last_mark();
  process_.runtime.info("resumes at block {} in epoch {}", state()->height(), state()->chain().terms.epoch);
}

// Nothing if the log holds this incarnation's votes, as far as the disk and the warden can tell.
std::optional<std::string> Joining::why_lost(const Expected<Log::Votes>& votes, VoteMark mark) const {
  if (!votes) return votes.error().message;
  const LogStart& start = votes->start;
  if (start.cluster != process_.cluster.id() || start.seat != process_.seat() ||
      start.incarnation != process_.identity.incarnation()) {
    return "the log is another replica's";
  }
  if (start.unfit) return "it was found so before";
  if (start.mark < mark) return "the disk is old: it lacks votes that its warden has heard of";
  return std::nullopt;
}

// The pipeline has taken up a checkpoint.
void Joining::on_new_state() {
  restore_votes();
  if (!std::holds_alternative<Restoring>(stage_)) log_.forget_blocks_above(state()->height());
}

void Joining::on_installed(StateMachine checkpoint) {
  if (state() && checkpoint.height() <= state()->height()) return;
  process_.runtime.info("installed checkpoint {}", checkpoint.height());
  pipeline_.jump_to(std::move(checkpoint));
  on_new_state();
  start_log_file();
  state_logged_ = log_.last_mark();
}

void Joining::on_executed(bool is_checkpoint) {
  restore_votes();
  if (is_checkpoint) start_log_file();
}

void Joining::replay_own_blocks() {
  const auto* restoring = std::get_if<Restoring>(&stage_);
  if (restoring == nullptr) return;
  const LogStart& start = restoring->votes.start;
  log_replay_.poll({state()->height(), state()->chain().blocks}, {start.executed, start.chain});
}

void Joining::on_blocks(Seat from, const std::vector<Block>& blocks) {
  if (std::holds_alternative<Restoring>(stage_)) log_replay_.on_blocks(from, blocks);
}

void Joining::restore_votes() {
  const auto* restoring = std::get_if<Restoring>(&stage_);
  if (restoring == nullptr || !reaches(state()->chain(), restoring->votes)) return;
  for (const OrderingRecord& record : restoring->votes.records) epochs_.restore(record);
  enter(restoring->is_first_start ? Stage(CatchingUp{}) : Stage(Recalling{}));
}

bool Joining::is_in_doubt() const {
  if (const auto* restoring = std::get_if<Restoring>(&stage_)) return !restoring->is_first_start;
  return std::holds_alternative<Recalling>(stage_);
}

void Joining::on_recalled_vote(const Lease& from, const RecalledVote& recalled) {
  auto* recalling = std::get_if<Recalling>(&stage_);
  if (recalling == nullptr || from.terms.seat == process_.seat()) return;
  KEELHOLD_ASSERT(state() != nullptr);
  if (const auto& vote = recalled.vote) {
    const LeaseTerms& voter = vote->endorsement.lease.terms;
    const bool is_own = voter.seat == process_.seat() && voter.incarnation == process_.identity.incarnation();
    if (is_own && epochs_.has_forgotten(vote->ballot) &&
        process_.verifier.is_genuine(vote->endorsement, digest_of(vote->ballot))) {
      return lose_memory("a peer holds a vote that the log lacks");
    }
  }
  recalling->answered.insert(from.terms.seat);
  // No block can be decided without this many others anyway.
  if (recalling->answered.size() + 1 >= process_.cluster.quorum()) enter(CatchingUp{});
}

void Joining::consider_voting() {
  KEELHOLD_ASSERT(state() != nullptr);
  if (auto* stage = std::get_if<CatchingUp>(&stage_)) catch_up(*stage);
  if (!epochs_.is_voting()) return;
  KEELHOLD_ASSERT(has_joined());
  auto& first_vote = std::get<Joined>(stage_).first_vote;
  if (first_vote) return;
  first_vote = process_.now();
  process_.runtime.info("votes from block {} on", state()->height() + 1);
}

void Joining::catch_up(CatchingUp& stage) {
  // A successor is seated only after it has caught up. So this incarnation has had another disk, which a
  // warden with an old state has forgotten.
  if (stage.began_without_log && process_.identity.incarnation() != first_incarnation &&
      state()->chain().terms.has_member(process_.identity.lease)) {
    return lose_memory("its incarnation was seated before this disk was made");
  }
  if (!log_.is_synced(state_logged_) || fetcher_.is_busy()) return;
  const bool is_near = peers_.executed() <= state()->height() + caught_up_within_blocks;
  if (is_near && !stage.must_reach) stage.must_reach = peers_.executed();
  // Else the check above could miss a handover in the last few blocks.
  const bool has_seen_roster = !stage.began_without_log || stage.must_reach <= state()->height();
  if ((is_near && has_seen_roster) || catch_up_.stuck_for() > longest_wait_to_catch_up) {
    enter(Joined{});
    epochs_.start_voting();
  }
}

std::optional<Time> Joining::first_vote() const {
  const auto* joined = std::get_if<Joined>(&stage_);
  return joined != nullptr ? joined->first_vote : std::nullopt;
}

void Joining::lose_memory(std::string_view reason) {
  process_.runtime.warn("unfit to vote until replaced: {}", reason);
  enter(Unfit{});
  log_.keep_old_files();
  if (state()) start_log_file();
}

// Each file of the log begins with every vote that still matters, so that older files can go.
void Joining::start_log_file() {
  if (const auto* restoring = std::get_if<Restoring>(&stage_))
    return log_.start_file(restoring->votes.start, restoring->votes.records);
  LogStart start{process_.cluster.id(), process_.seat(), process_.identity.incarnation(), state()->height(),
                 is_unfit()};
  start.chain = state()->chain().blocks;
  log_.start_file(start, epochs_.records());
}

// Blocks are cheaper than a checkpoint, so a replica that has state turns to this only when they do not come.
Time Joining::transfer_state() {
  if (!state()) return fetcher_.poll(std::nullopt, true);
  // Its own votes can show that it is behind, when too few peers are ahead to say so.
  const Duration stuck_for = std::holds_alternative<Restoring>(stage_)
                                 ? process_.now() - pipeline_.advanced_at()
                                 : catch_up_.stuck_for();
  const bool needs_state =
      catch_up_.is_turned_away() || stuck_for > least_wait_before_transfer + 10 * process_.gauge.delay();
  return fetcher_.poll(state()->height(), needs_state);
}

}  // namespace keelhold
