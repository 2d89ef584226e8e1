// From a disk in any condition to the first vote.
//
// State can always be fetched again. Votes cannot: a replica that may have forgotten one never votes again in
// this incarnation. It still follows and attests, and its warden replaces it. One whose votes are intact and
// whose state is damaged keeps the votes in its log, regains the state, and then votes again.

#include "protocol/limits.hpp"
#include "replica/replica.hpp"
#include "storage/first_disk.hpp"

namespace keelhold {
namespace {

constexpr u64 caught_up_within_blocks = 2 * limits::pipeline_depth;
constexpr Duration least_wait_before_transfer = 300ms;
// If the blocks that peers claim cannot be had, one of those peers lies, and this replica's vote is needed.
constexpr Duration longest_wait_to_catch_up = 2s;
constexpr Duration wait_before_rereading = 1s;

// A file may hold several epochs, and a vote can be restored only in its own.
bool reaches(const Chain& chain, const Log::Votes& votes) {
  const auto is_reached = [&](const OrderingRecord& record) { return epoch_of(record) <= chain.terms.epoch; };
  return chain.header.height >= votes.start.executed && std::ranges::all_of(votes.records, is_reached);
}

}  // namespace

void Replica::read_disk(bool first_start, VoteMark mark) {
  // Without the list of files, or the votes, nothing can be concluded. The warden starts another process.
  auto newest = checkpoints_.read();
  if (!newest) return process_.runtime.halt(newest.error());
  auto votes = log_.read();
  if (is_unreadable(votes)) return process_.runtime.halt(votes.error());
  if (*newest) {
    state_.emplace(process_.runtime, std::move(**newest));
    archive_.on_state(state_->machine().ledger());
    attestations_.restart_at(state_->chain().header);
    replay_log();
  }

  const auto loss = [&]() -> std::optional<std::string> {
    if (!votes) return votes.error().message;
    const LogStart& start = votes->start;
    if (start.cluster != process_.cluster.id() || start.seat != identity_.seat() ||
        start.incarnation != identity_.incarnation()) {
      return "the log is another replica's";
    }
    if (start.unfit) return "it was found so before";
    if (start.mark < mark) return "the disk is old: it lacks votes that its warden has heard of";
    return std::nullopt;
  }();
  if (!loss) unrestored_ = std::move(*votes);
  began_without_log_ = loss.has_value();
  if (state_) take_up_state();
  if (first_start) {
    memory_ = Memory::whole;
  } else if (loss) {
    return lose_memory(*loss);
  }
  if (unrestored_) {
    process_.runtime.warn("its votes are intact, but it must regain the state of block {} to use them",
                          unrestored_->start.executed);
    log_.keep_files_begun_below(unrestored_->start.executed);
  }
  if (!state_) return;
  start_log_file();
  state_logged_ = log_.last_mark();
  process_.runtime.info("resumes at block {} in epoch {}", state_->height(), state_->chain().terms.epoch);
}

void Replica::replay_log() {
  while (const Log::StoredBlock* stored = log_.find(state_->height() + 1)) {
    const auto executed = stored->read();
    if (!executed) return log_.on_read_failed(*stored, executed.error());
    std::map<Digest, SharedBatch> logged;
    for (const SharedBatch& batch : executed->batches) logged.try_emplace(batch->digest(), batch);
    const auto batches = state_->machine().gather(executed->block, [&](const Tip& tip) {
      const auto found = logged.find(tip.digest);
      return found != logged.end() ? found->second : nullptr;
    });
    if (!batches) return;
    Executor::Finished finished = state_->execute_here(executed->block, *batches);
    apply(finished, 0);
  }
}

void Replica::take_up_state() {
  const Chain& chain = state_->chain();
  advanced_at_ = process_.now();
  door_feed_.on_state();
  follow_own_lane(chain.terms.epoch, chain.tips);
  epochs_.follow(chain, chain.tips);
  catch_up_.on_executed(state_->height(), chain.terms.epoch);
  restore_votes();
  if (!unrestored_) log_.forget_blocks_above(state_->height());
}

void Replica::restore_votes() {
  if (!unrestored_ || !reaches(state_->chain(), *unrestored_)) return;
  for (const OrderingRecord& record : unrestored_->records) epochs_.restore(record);
  unrestored_.reset();
}

void Replica::lose_memory(std::string_view reason) {
  process_.runtime.warn("unfit to vote until replaced: {}", reason);
  memory_ = Memory::lost;
  log_.keep_old_files();
  if (state_) start_log_file();
}

void Replica::on_recalled_vote(const Peer& peer, const RecalledVote& recalled) {
  if (memory_ != Memory::in_doubt || !state_ || unrestored_ || peer.lease.terms.seat == identity_.seat())
    return;
  if (const auto& vote = recalled.vote) {
    const LeaseTerms& voter = vote->endorsement.lease.terms;
    const bool is_own = voter.seat == identity_.seat() && voter.incarnation == identity_.incarnation();
    if (is_own && epochs_.has_forgotten(vote->ballot) &&
        verifier_.is_genuine(vote->endorsement, digest_of(vote->ballot))) {
      return lose_memory("a peer holds a vote that the log lacks");
    }
  }
  recalled_by_.insert(peer.lease.terms.seat);
  // No block can be decided without this many others anyway.
  if (recalled_by_.size() + 1 >= process_.cluster.quorum()) memory_ = Memory::whole;
}

void Replica::consider_voting() {
  // A successor is seated only after it has caught up. So this incarnation has had another disk, which a
  // warden with an old state has forgotten.
  if (began_without_log_ && !caught_up_ && memory_ == Memory::whole &&
      identity_.incarnation() != first_incarnation && state_->chain().terms.has_member(identity_.lease)) {
    return lose_memory("its incarnation was seated before this disk was made");
  }
  if (!caught_up_ && memory_ == Memory::whole && !unrestored_ && log_.is_synced(state_logged_) &&
      !transfer_ && !installing_) {
    const bool is_near = peers_.executed() <= state_->height() + caught_up_within_blocks;
    if (is_near && !must_reach_) must_reach_ = peers_.executed();
    // Else the check above could miss a handover in the last few blocks.
    const bool has_seen_roster = !began_without_log_ || must_reach_ <= state_->height();
    caught_up_ = (is_near && has_seen_roster) || catch_up_.stuck_for() > longest_wait_to_catch_up;
    if (caught_up_) epochs_.start_voting();
  }
  if (!epochs_.is_voting()) return;
  if (!first_vote_) {
    first_vote_ = process_.now();
    process_.runtime.info("votes from block {} on", state_->height() + 1);
  }
  Ordering& ordering = epochs_.current();
  const Seat leader = ordering.views().leader();
  if (evidence_.accuses(leader, ordering.terms().roster[leader]) || has_lost_leader(ordering))
    ordering.complain();
}

// Once the epoch after its handover has decided a block, f + 1 honest replicas have that handover on disk,
// and nobody needs a retired replica's votes. Its disk may be kept for long, and it serves what that holds.
void Replica::consider_stopping() {
  if (phase() != ReplicaPhase::retired || state_->is_busy()) return;
  if (peers_.executed() <= state_->chain().terms.start) return;
  follows_blocks_ = false;
  process_.runtime.info("is retired, and follows no block after {}", state_->height());
}

// The kernel closes a dead process's links, which is quicker than any timeout.
bool Replica::has_lost_leader(const Ordering& ordering) const {
  const auto leads = [&](const Lease& lease) {
    return lease.terms.seat == ordering.views().leader() && ordering.terms().has_member(lease);
  };
  return std::ranges::any_of(just_lost_, leads) &&
         std::ranges::none_of(peers_.all(), [&](const auto& peer) { return leads(peer.second.lease); });
}

// A replica that keeps up needs none of them, and is about to be replaced. One that stands still may have the
// only copy of what it or a peer is waiting for.
void Replica::retry_unreadable_files() {
  if (process_.now() < advanced_at_ + wait_before_rereading) return;
  log_.bad_files().restart_if_readable();
  checkpoints_.bad_files().restart_if_readable();
}

// The newest that is ahead of the state. If that has proved to have no intact copy, the next older, in turn.
void Replica::choose_checkpoint() {
  std::vector<CheckpointName> names = peers_.checkpoints(verifier_, process_.now(), checkpoints_.names());
  if (state_)
    std::erase_if(names, [&](const CheckpointName& name) { return name.height <= state_->height(); });
  if (names.empty()) {
    if (state_) transfer_.reset();
    return;
  }
  std::size_t choice = 0;
  if (transfer_ && transfer_->looks_hopeless()) {
    const auto tried = std::ranges::find(names, transfer_->target());
    if (tried != names.end()) choice = static_cast<std::size_t>(tried - names.begin() + 1) % names.size();
  }
  process_.runtime.info("fetches checkpoint {}", names[choice].height);
  if (!transfer_) transfer_.emplace(process_, peers_);
  transfer_->aim_at(names[choice]);
  const auto own = checkpoints_.find(names[choice]);
  if (!own || std::exchange(reading_own_pieces_, true)) return;
  process_.runtime.run(
      Queue::supply, [own] { return own->read_intact_pieces(); },
      [this, own](std::vector<std::optional<Snapshot>> pieces) {
        reading_own_pieces_ = false;
        if (transfer_ && !installing_) transfer_->on_own_pieces(own->manifest(), std::move(pieces));
      });
}

// Blocks are cheaper than a checkpoint, so a replica that has state turns to this only when they do not come.
Time Replica::transfer_state() {
  if (installing_ || !follows_blocks_) return never;
  // Its own votes can show that it is behind, when too few peers are ahead to say so.
  const Duration stuck_for = unrestored_ ? process_.now() - advanced_at_ : catch_up_.stuck_for();
  const bool needs_state =
      !state_ || catch_up_.is_turned_away() || stuck_for > least_wait_before_transfer + 10 * gauge_.delay();
  if (transfer_ && state_ && (!needs_state || transfer_->target().height <= state_->height()))
    transfer_.reset();
  if (needs_state && (!transfer_ || transfer_->is_stalled())) choose_checkpoint();
  if (!transfer_) return never;
  if (!transfer_->is_complete()) return transfer_->poll();

  installing_ = true;
  checkpoints_.install(transfer_->target().height, transfer_->take_pages(),
                       [this](StateMachine state) { on_installed(std::move(state)); });
  return never;
}

void Replica::on_installed(StateMachine state) {
  installing_ = false;
  transfer_.reset();
  if (state_ && state.height() <= state_->height()) return;
  state_.emplace(process_.runtime, std::move(state));
  process_.runtime.info("installed checkpoint {}", state_->height());
  archive_.on_state(state_->machine().ledger());
  attestations_.restart_at(state_->chain().header);
  take_up_state();
  start_log_file();
  state_logged_ = log_.last_mark();
}

}  // namespace keelhold
