#include "warden/replica_keeper.hpp"

#include "protocol/slowest_answer.hpp"
#include "warden/roll_call_alarm.hpp"

namespace keelhold {
namespace {

constexpr Duration test_read_beat = 1s;
constexpr Duration test_read_patience = 2s;
// For a handover to commit. A lost replica is resumed after this, and a drain ends this long before a lease.
constexpr Duration handover_patience = 2s;
// After a restart of the whole cluster every seat wants a rebuild. They go this far apart.
constexpr Duration restart_stagger = 2s;
// For the agent of a seat's first replica, which may be started a little after the warden.
constexpr Duration first_host_patience = 15s;
// For a successor to find its predecessor's segments elsewhere.
constexpr Duration segments_patience = 5s;
// For any new block, before an abandoned successor is resumed.
constexpr Duration standstill_patience = 10s;
// For the other seats to answer a roll call.
constexpr Duration roll_call_patience = 5s;
// For a replica that is behind to get any further.
constexpr Duration lag_patience = 10s;
// A warden that has not looked for this long may have stood still itself.
constexpr Duration lag_look_gap = 2s;

// A replica that lacks two could vote, but not resume after a stop.
bool lacks_two_witnesses(const ReplicaReport& report, std::initializer_list<WitnessReach> lacking) {
  return std::ranges::count_if(report.disk.witnesses, [&](const WitnessStatus& witness) {
           return std::ranges::count(lacking, witness.reach) > 0;
         }) >= 2;
}

// Too few seats answer the replica, or one answers so late that what it lacks may be on its way.
bool awaits_peers(const Observations& seen, const Thresholds& thresholds) {
  constexpr Duration prompt = 2s;
  const auto is_slow = [&](const PeerObservation& peer) { return peer.round_trip > prompt; };
  const auto is_heard = [&](const PeerObservation& peer) { return peer.silent_for < prompt; };
  return std::ranges::any_of(seen.peers, is_slow) ||
         std::cmp_less(std::ranges::count_if(seen.peers, is_heard), thresholds.quorum() - 1);
}

}  // namespace

void ReplicaKeeper::decide() {
  // Only the hosts of the old disks may know that an upgrade is stale. One that reports has accepted it.
  const ReplicaDisk* first = state_.replica(state_.seated);
  const auto is_silent = [&](HostId host) { return pool_.report(host) == nullptr; };
  if (first != nullptr && !first->disk.leased && !watch_.header() &&
      std::ranges::any_of(state_.unsurveyed, is_silent))
    return;
  std::erase_if(state_.replicas,
                [&](const ReplicaDisk& one) { return pool_.condition(one.disk) == Condition::wiped; });
  if (watch_.take_fork()) dispute_disks();
  follow_roster();
  if (has_forgotten_incumbent() && has_stood_still_for(test_read_patience)) stand_in_for_incumbent();
  if (ReplicaDisk* incumbent = state_.replica(state_.seated)) {
    tend_incumbent(incumbent->disk);
  } else {
    begin_rebuild("the roster names an incarnation that this warden never made");
  }
  if (state_.rebuild) advance_rebuild(*state_.rebuild);
  tend_abandoned();
  watch_roll_call();
  check_claim_of_standstill();
  for (ReplicaDisk& replica : state_.replicas) {
    if (replica.disk.is_ordered_to<Wipe>()) {
      pool_.wipe(replica.disk);
    } else if (replica.passed_by) {
      retire(replica);
    }
    pool_.grant(replica.disk, Role::replica);
    if (const auto& grant = replica.disk.grant; grant && grant->first_start)
      replica.first_key = grant->lease.terms.key;
  }
}

// An old state lacks incarnations, or their first leases, that the witnesses have seen. An agent cannot make
// one up, since it must show a lease that this warden has signed.
bool ReplicaKeeper::recall_forgotten_replicas(Duration max_lease) {
  std::vector<const CopyOwner*> forgotten;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const AgentReport* report = pool_.report(host);
    if (report == nullptr || report->witness.owners.size() > WitnessReport::max_owners) continue;
    for (const CopyOwner& owner : report->witness.owners) {
      if (!owner.lease) continue;
      const LeaseTerms& terms = owner.lease->terms;
      const ReplicaDisk* known = state_.replica(terms.incarnation);
      const bool is_news =
          known != nullptr ? !known->disk.leased : terms.incarnation > state_.last_incarnation;
      if (is_news && terms.seat == settings_.seat && terms.role == Role::replica &&
          term_of(terms.incarnation) == state_.term && watch_.verifier().is_genuine(*owner.lease))
        forgotten.push_back(&owner);
    }
  }
  std::ranges::sort(forgotten, {}, [](const CopyOwner* owner) { return owner->lease->terms.incarnation; });
  for (const CopyOwner* owner : forgotten) recall(*owner, max_lease);
  return !forgotten.empty();
}

// It may fill the seat, so it is not made again.
void ReplicaKeeper::recall(const CopyOwner& owner, Duration max_lease) {
  const LeaseTerms& terms = owner.lease->terms;
  ReplicaDisk* replica = state_.replica(terms.incarnation);
  if (replica == nullptr) {
    if (terms.incarnation <= state_.last_incarnation) return;
    state_.last_incarnation = terms.incarnation;
    const std::optional<Place> place = settings_.replica_place_at(terms.addresses.peers);
    // Whatever the old state has in that bay was wiped before this lease was signed, unless the warden has
    // gone on from that state, and used the bay again.
    const auto is_known_there = [&](const ReplicaDisk& one) {
      const Disk& other = one.disk;
      return other.place == place &&
             (other.created > opened_ || pool_.condition(other) == Condition::running ||
              (watch_.header() && watch_.header()->roster[settings_.seat] == other.incarnation));
    };
    if (!place || std::ranges::any_of(state_.replicas, is_known_there)) return;
    std::erase_if(state_.replicas, [&](const ReplicaDisk& one) { return one.disk.place == *place; });
    std::erase_if(state_.strays, [&](const Disk& one) { return one.place == *place; });
    if (state_.rebuild && state_.rebuild->successor && state_.replica(*state_.rebuild->successor) == nullptr)
      state_.rebuild->successor.reset();
    replica = &state_.replicas.emplace_back(ReplicaDisk{{terms.incarnation, *place}});
  }
  if (replica->disk.leased) return;
  take_as_seated(*replica, max_lease);
  replica->first_key = owner.voter.first_key;
  runtime_.warn("a witness has seen incarnation {} on {}, which the state lacks", terms.incarnation,
                settings_.hosts[replica->disk.place.host].name);
}

// It gets no first start, and its disk is kept like one that has filled the seat. Its leases may have begun
// at any time since the state.
void ReplicaKeeper::take_as_seated(ReplicaDisk& replica, Duration max_lease) {
  Disk& disk = replica.disk;
  disk.leased = true;
  disk.created = disk.first_leased = std::min(state_.latest_lease_start, runtime_.now());
  disk.leased_until = runtime_.now() + max_lease;
  disk.leases_span = disk.leased_until - disk.first_leased;
  replica.offered = replica.seated = true;
}

// The other seats' roll call may need an answer from this one. Resumed on an empty disk, the member is unfit,
// and says so. That must be true, so no host may be left that could have its disk.
void ReplicaKeeper::stand_in_for_incumbent() {
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (settings_.hosts[host].role == Role::replica && pool_.report(host) == nullptr) return;
  }
  if (!state_.strays.empty() || !leftovers(Role::replica).empty()) return;
  const std::optional<Place> place = fresh_place();
  if (!place) return;
  const auto later = std::ranges::find_if(
      state_.replicas, [&](const ReplicaDisk& one) { return one.disk.incarnation > state_.seated; });
  take_as_seated(*state_.replicas.insert(later, ReplicaDisk{{state_.seated, *place}}),
                 watch_.verifier().cluster().genesis().max_lease);
  runtime_.warn("no host has the disk of incarnation {}: resuming it on an empty one on {}, unfit to vote",
                state_.seated, settings_.hosts[place->host].name);
}

void ReplicaKeeper::begin_rebuild(std::string reason) {
  if (state_.rebuild) return;
  runtime_.info("rebuilding incarnation {}: {}", state_.seated, reason);
  state_.rebuild = Rebuild{.reason = std::move(reason), .since = runtime_.now()};
}

void ReplicaKeeper::confirm_disks() {
  WardenState::for_each_disk(state_, [&](const Disk& disk) { pool_.confirm(disk); });
}

// No replica may ever run on them again, or come near enough to the other side to leave a notice.
void ReplicaKeeper::dispute_disks() {
  must_reach_.reset();
  for (ReplicaDisk& replica : state_.replicas) {
    if (replica.seated && !replica.disk.is_ordered_to<Wipe>()) replica.disk.is_disputed = true;
  }
}

void ReplicaKeeper::follow_roster() {
  const std::optional<BlockHeader>& header = watch_.header();
  if (!header || header->roster[settings_.seat] <= state_.seated) return;
  const Incarnation seated = header->roster[settings_.seat];
  runtime_.info("incarnation {} fills the seat by epoch {}", seated, header->epoch);
  state_.seated = seated;
  state_.last_incarnation = std::max(state_.last_incarnation, seated);
  incumbent_lost_.reset();
  for (ReplicaDisk& replica : state_.replicas) {
    replica.seated = replica.seated || replica.disk.incarnation == seated;
    if (replica.disk.incarnation >= seated || replica.passed_by) continue;
    replica.passed_by = header->epoch;
    replica.passed_at = runtime_.now();
  }
  if (!state_.rebuild) return;
  const std::optional<Incarnation> successor = state_.rebuild->successor;
  state_.awaits_first_vote = successor == seated;
  if (successor == seated) ++state_.rebuilds;
  // A handover that was held back may seat an abandoned successor. The rebuild then goes on, from that one.
  if (successor <= seated) state_.rebuild.reset();
}

void ReplicaKeeper::tend_incumbent(Disk& incumbent) {
  const Time now = runtime_.now();
  if (incumbent.order.serial == 0 && pool_.restart(incumbent)) return;
  const bool awaits_first_host = incumbent.order.serial == 0 && !incumbent.leased &&
                                 pool_.condition(incumbent) == Condition::unreachable;
  if (awaits_first_host && now < opened_ + first_host_patience) return;
  watch_progress(incumbent);
  if (auto fault = fault_of(incumbent)) begin_rebuild(std::move(*fault));
  if (incumbent.order.serial != 0 && now >= next_turn(incumbent)) begin_rebuild("its turn has come");

  const ReplicaReport* report = pool_.replica_report(incumbent);
  has_tried_incumbent_ = has_tried_incumbent_ || report != nullptr;
  if (report != nullptr && report->disk.bad_files > 0) begin_rebuild("its disk is damaged");
  // A successor is sure from its start, and needs no change of view.
  constexpr Duration view_change_patience = 5s;
  const RollCallReport* call = report != nullptr && report->disk.roll_call.value ? &*report->disk.roll_call.value : nullptr;
  if (call == nullptr || call->names_a_seat()) roll_answered_ = now;
  if (call != nullptr && call->waited > roll_call_patience && now > roll_answered_ + view_change_patience)
    begin_rebuild("the others do not change view for its roll call");
  if (state_.awaits_first_vote && report != nullptr && report->phase == ReplicaPhase::voting) {
    state_.awaits_first_vote = false;
    const Time voted = std::min(report->first_vote.value_or(now), now);
    state_.last_rebuild = std::max(voted, incumbent.created) - incumbent.created;
  }

  if (!is_lost(pool_.condition(incumbent))) return incumbent_lost_.reset();
  if (!incumbent_lost_) incumbent_lost_ = now;
  const bool lease_ran_out = pool_.lease_has_ended(incumbent);
  if (lease_ran_out && state_.rebuild) state_.rebuild->lease_ran_out = true;
  // The whole seat may have been away while the ledger forked. Only a replica on that disk can tell.
  if (!std::exchange(has_tried_incumbent_, true)) return resume(incumbent);
  if (lease_ran_out || now >= *incumbent_lost_ + patience_for_handover()) resume(incumbent);
}

bool ReplicaKeeper::Lag::is_stuck() const {
  return seen > since + lag_patience;
}

// A replica that reaches no peer goes on reporting that it votes, or is ready to.
void ReplicaKeeper::watch_progress(const Disk& incumbent) {
  const Time now = runtime_.now();
  const ReplicaReport* report = pool_.replica_report(incumbent);
  if (report == nullptr || !watch_.header() || report->executed >= watch_.header()->height)
    return lag_.reset();
  if (!lag_ || lag_->incarnation != incumbent.incarnation || lag_->executed != report->executed ||
      lag_->pieces_fetched != report->pieces_fetched ||
      (now > lag_->seen + lag_look_gap && !lag_->is_stuck()))
    lag_ = {incumbent.incarnation, report->executed, report->pieces_fetched, now};
  lag_->seen = now;
}

std::optional<std::string> ReplicaKeeper::fault_of(const Disk& incumbent) const {
  const Condition condition = pool_.condition(incumbent);
  if (is_lost(condition) || condition == Condition::unreachable) return pool_.trouble(incumbent);
  const ReplicaReport* report = pool_.replica_report(incumbent);
  if (report != nullptr && report->phase == ReplicaPhase::unfit) return "it is unfit to vote";
  if (report != nullptr && report->disk.lacks_witnesses) return "too few of its witnesses answer it";
  if (watch_.has_evidence_against(incumbent.incarnation)) return "it is proved to have voted twice";
  if (lag_ && lag_->incarnation == incumbent.incarnation && lag_->is_stuck())
    return "it is behind the others, and executes nothing";
  return {};
}

Duration ReplicaKeeper::patience_for_handover() const {
  if (!watch_.others_can_commit()) return 0s;
  const std::optional<Rebuild>& rebuild = state_.rebuild;
  return rebuild && rebuild->killed_first_at ? ReadyDeadline::timeout(schedule_, rebuild->failures)
                                             : handover_patience;
}

void ReplicaKeeper::resume(Disk& disk) {
  const std::string why = pool_.trouble(disk);
  if (!pool_.restart(disk)) return;
  ++state_.resumes;
  runtime_.warn("resuming incarnation {} on its own disk: {}", disk.incarnation, why);
}

void ReplicaKeeper::advance_rebuild(Rebuild& rebuild) {
  if (ReplicaDisk* successor = rebuild.successor ? state_.replica(*rebuild.successor) : nullptr) {
    tend_successor(rebuild, *successor);
  } else if (may_start_successor(rebuild)) {
    start_successor(rebuild);
  }
}

bool ReplicaKeeper::may_start_successor(Rebuild& rebuild) {
  const Time now = runtime_.now();
  if (rebuild.failures > 0) return now >= rebuild.last_start + retry_delay(rebuild.failures - 1);
  ReplicaDisk* incumbent = state_.replica(state_.seated);
  if (incumbent == nullptr || fault_of(incumbent->disk)) return true;
  Disk& disk = incumbent->disk;
  const bool was_just_resumed = disk.ordered >= rebuild.since && disk.is_ordered_to<Start>();
  const Duration stagger = std::min(restart_stagger * (settings_.seat + 1), schedule_.slack() / 2);
  if (was_just_resumed) return now >= disk.ordered + stagger;
  if (!settings_.kill_first || rebuild.killed_first_at) return true;
  if (!fresh_place() || !has_drained(rebuild)) return false;
  rebuild.killed_first_at = now;
  pool_.kill(disk);
  return true;
}

void ReplicaKeeper::start_successor(Rebuild& rebuild) {
  const std::optional<Place> place = fresh_place();
  if (!place) {
    // Disks that a signed handover may still seat fill the pool. Seating one frees all that are older.
    const auto newest = std::find_if(state_.replicas.rbegin(), state_.replicas.rend(), [&](const auto& one) {
      return is_abandoned(one) && !pool_.variants(one.disk.place.host).empty();
    });
    if (newest == state_.replicas.rend() || !pool_.restart(newest->disk)) return;
    runtime_.warn("no host is free: taking up incarnation {} again", newest->disk.incarnation);
    rebuild.successor = newest->disk.incarnation;
    rebuild.last_start = runtime_.now();
    return;
  }
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const std::string shunned = incumbent != nullptr ? incumbent->disk.variant : "";
  rebuild.last_variant =
      pool_.variant_after(place->host, rebuild.failures > 0 ? rebuild.last_variant : shunned, shunned);
  rebuild.successor = ++state_.last_incarnation;
  rebuild.last_start = runtime_.now();
  must_reach_.reset();
  offer_read_.reset();
  ready_deadline_ = {};
  state_.last_host = place->host;
  Disk& disk = state_.replicas.emplace_back(ReplicaDisk{{*rebuild.successor, *place}}).disk;
  pool_.start(disk, rebuild.last_variant);
  runtime_.info("starting incarnation {}: {} on {}", disk.incarnation, disk.variant,
                settings_.hosts[place->host].name);
}

void ReplicaKeeper::tend_successor(Rebuild& rebuild, ReplicaDisk& successor) {
  const Condition condition = pool_.condition(successor.disk);
  if (is_lost(condition) || condition == Condition::unreachable) {
    return abandon(rebuild, successor, pool_.trouble(successor.disk));
  }
  const ReplicaReport* report = pool_.replica_report(successor.disk);
  // With no host to spare, even an unfit successor is seated, because only that frees the others.
  if (report != nullptr && report->phase == ReplicaPhase::unfit && (!successor.offered || fresh_place())) {
    return abandon(rebuild, successor, "it is unfit to vote");
  }
  if (successor.offered) return;
  if (report != nullptr &&
      (report->disk.lacks_witnesses || lacks_two_witnesses(*report, {WitnessReach::unreached})))
    return abandon(rebuild, successor, "too few of its witnesses answer it");
  if (!must_reach_ && watch_.header()) must_reach_ = watch_.header()->height;
  if (report != nullptr && watch_.header())
    ready_deadline_.on_report(*report, watch_.header()->height, runtime_.now());
  if (!is_ready(report)) {
    const Time since = std::max(rebuild.last_start, opened_);
    const Duration time_for_state = pool_.time_for_state(successor.disk);
    const Duration timeout = ReadyDeadline::timeout(schedule_, rebuild.failures) + time_for_state;
    // The timeout starts again with the drain, but not on top of what gains have bought.
    const Time restarted = std::min(rebuild.drain_ends.value_or(since), since + timeout);
    if (runtime_.now() > std::max(restarted + timeout,
                                  ready_deadline_.at(since, time_for_state, schedule_, rebuild.failures))) {
      // The header may be from the lost side of a fork, which only a new block can show.
      if (report != nullptr && report->phase == ReplicaPhase::ready) watch_.read_ledger();
      abandon(rebuild, successor, "it never got ready");
    }
    return;
  }
  if (!may_commit_soon() || !has_drained(rebuild)) return;
  successor.offered = true;
  runtime_.info("handing over from incarnation {} to {}", state_.seated, successor.disk.incarnation);
}

// A handover cannot be taken back. One that waited in a stopped cluster would commit after its repair, which
// may have replaced the successor's disk. A seat whose replica votes needs no such repair.
bool ReplicaKeeper::may_commit_soon() {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const ReplicaReport* report = incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
  if (report != nullptr && report->phase == ReplicaPhase::voting) return true;
  if (!offer_read_) offer_read_ = watch_.read_ledger();
  return watch_.has_read(*offer_read_);
}

// A successor that has met only other successors believes that it has caught up.
bool ReplicaKeeper::is_ready(const ReplicaReport* successor) const {
  return successor != nullptr && successor->phase == ReplicaPhase::ready && must_reach_ &&
         successor->executed >= *must_reach_ &&
         !lacks_two_witnesses(*successor, {WitnessReach::awaited, WitnessReach::unreached});
}

void ReplicaKeeper::abandon(Rebuild& rebuild, ReplicaDisk& successor, std::string_view why) {
  runtime_.warn("giving up on incarnation {}: {}", successor.disk.incarnation, why);
  if (successor.offered) {
    pool_.kill(successor.disk);
  } else {
    pool_.wipe(successor.disk);
  }
  rebuild.successor.reset();
  rebuild.drain_ends.reset();
  ++rebuild.failures;
}

bool ReplicaKeeper::is_abandoned(const ReplicaDisk& replica) const {
  const Incarnation incarnation = replica.disk.incarnation;
  return replica.offered && incarnation > state_.seated &&
         !(state_.rebuild && state_.rebuild->successor == incarnation);
}

// One may have been seated, and have voted, before this warden heard of it. If the others then lost that
// handover in a power cut, nothing can be decided or attested without its disk. They run in turn, because
// peers keep only a few links for each seat.
void ReplicaKeeper::tend_abandoned() {
  Time since = watch_.advanced_at();
  Disk* next = nullptr;
  for (ReplicaDisk& replica : state_.replicas) {
    if (!is_abandoned(replica)) continue;
    Disk& disk = replica.disk;
    // Its turn begins once it has read its disk.
    if (disk.is_ordered_to<Start>() && pool_.condition(disk) == Condition::changing)
      abandoned_starting_ = runtime_.now();
    since = std::max({since, disk.ordered, abandoned_starting_});
    if (is_lost(pool_.condition(disk)) && (next == nullptr || disk.ordered < next->ordered)) next = &disk;
  }
  if (next == nullptr || runtime_.now() <= since + standstill_patience) return;
  for (ReplicaDisk& replica : state_.replicas) {
    if (is_abandoned(replica) && &replica.disk != next) pool_.kill(replica.disk);
  }
  resume(*next);
}

// The predecessor is given time, and is never asked whether that was enough.
bool ReplicaKeeper::has_drained(Rebuild& rebuild) {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  if (incumbent == nullptr || fault_of(incumbent->disk) || pool_.replica_report(incumbent->disk) == nullptr)
    return true;
  if (!rebuild.drain_ends) {
    // The end of its lease would cut off its clients just the same, and take the seat's vote too.
    const Time last_moment = incumbent->disk.grant->lease.terms.expires - handover_patience;
    rebuild.drain_ends = std::clamp(last_moment, runtime_.now(), runtime_.now() + schedule_.drain());
  }
  return runtime_.now() >= *rebuild.drain_ends;
}

void ReplicaKeeper::retire(ReplicaDisk& passed) {
  Disk& disk = passed.disk;
  if (!passed.seated && !passed.heir) return pool_.wipe(disk);
  passed.outlived = passed.outlived || watch_.is_outlived(disk.incarnation);
  if (ReplicaDisk* heir = passed.copied ? nullptr : heir_of(passed)) {
    passed.copied = true;
    heir->heir = true;
  }
  if (passed.outlived && passed.copied) {
    runtime_.info("wiping incarnation {}", disk.incarnation);
    pool_.wipe(disk);
  } else if (passed.outlived && runtime_.now() < passed.passed_at + segments_patience) {
    pool_.kill(disk);
  } else if (passed.outlived) {
    offer_segments(passed);
  } else if (passed.seated && is_lost(pool_.condition(disk)) &&
             runtime_.now() > std::max(passed.passed_at, opened_) + handover_patience) {
    // It may be the only honest replica that has its own handover, which the others need in order to go on.
    resume(disk);
  }
}

// The disk may have the only copy of a segment that no vault has taken yet. The process that served the seat
// is killed all the same, and a clean one takes its place.
void ReplicaKeeper::offer_segments(ReplicaDisk& passed) {
  Disk& disk = passed.disk;
  if (disk.is_ordered_to<Start>() && disk.ordered < passed.passed_at) return pool_.kill(disk);
  if (is_lost(pool_.condition(disk))) resume(disk);
}

// Kept disks wait for an heir, and an heir needs a host. What such a disk held is elsewhere all the same once
// 2f + 1 seats have its handover on disk, and the seat's vault has verified all that was sealed by then.
void ReplicaKeeper::make_room(const VaultKeeper& vault) {
  const auto is_being_wiped = [&](const ReplicaDisk& one) {
    return one.disk.is_ordered_to<Wipe>() && pool_.condition(one.disk) == Condition::changing;
  };
  if (!lacks_host() || !watch_.header() || std::ranges::any_of(state_.replicas, is_being_wiped)) return;
  const auto oldest = std::ranges::find_if(state_.replicas, [&](const ReplicaDisk& one) {
    return one.outlived && watch_.header()->epoch >= *one.passed_by && !one.disk.is_ordered_to<Wipe>() &&
           !pool_.variants(one.disk.place.host).empty();
  });
  if (oldest == state_.replicas.end() || !vault.holds_all()) return;
  runtime_.warn("no host is free: wiping incarnation {}, whose segments the vault holds",
                oldest->disk.incarnation);
  wipe_on_vaults_word(oldest->disk);
}

// An offered successor counts too. Otherwise an attacker who took each incumbent in turn could deny ever
// holding the rest, and fill the pool.
ReplicaDisk* ReplicaKeeper::heir_of(const ReplicaDisk& passed) {
  for (ReplicaDisk& later : state_.replicas) {
    const ReplicaReport* report = pool_.replica_report(later.disk);
    if (later.passed_by || !later.offered || report == nullptr) continue;
    // An unfit replica has lost votes, but fetches state and segments like any other.
    const bool has_state = report->phase == ReplicaPhase::ready || report->phase == ReplicaPhase::voting ||
                           report->phase == ReplicaPhase::unfit;
    if (has_state && report->epoch >= *passed.passed_by && report->archive.holds_the_rest) return &later;
  }
  return nullptr;
}

std::optional<HandoverOrder> ReplicaKeeper::handover() const {
  const std::optional<Rebuild>& rebuild = state_.rebuild;
  const ReplicaDisk* successor =
      rebuild && rebuild->successor ? state_.replica(*rebuild->successor) : nullptr;
  const bool is_offered = successor != nullptr && successor->offered;
  const Incarnation next = is_offered ? successor->disk.incarnation : state_.vacancy;
  if (next <= state_.seated) return {};
  return HandoverOrder{settings_.seat, state_.seated, next, is_offered ? successor->first_key : PublicKey{}};
}

bool ReplicaKeeper::awaits_roster() const {
  return handover() || std::ranges::any_of(state_.replicas, [](const ReplicaDisk& replica) {
           return replica.seated && replica.passed_by && !replica.outlived;
         });
}

bool ReplicaKeeper::claims_standstill() const {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const ReplicaReport* report = incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
  return report != nullptr && (report->disk.unfit_seats >= thresholds_.blocking_set() || report->disk.missing_block);
}

// The replica may lie. A cluster that has stopped orders no read, and one that is merely idle does.
bool ReplicaKeeper::has_stood_still_for(Duration length) const {
  return !watch_.has_read(test_read_) && runtime_.now() > test_read_asked_ + length;
}

// The one that waits may be a successor or a predecessor, if the warden has not heard of a handover.
const RollCallReport* ReplicaKeeper::call_that_awaits_seats() const {
  const RollCallReport* found = nullptr;
  WardenState::for_each_disk(state_, [&](const Disk& disk) {
    const ReplicaReport* report = pool_.replica_report(disk);
    if (found != nullptr || report == nullptr) return;
    const std::optional<RollCallReport>& call = report->disk.roll_call.value;
    if (call && call->names_a_seat()) found = &*call;
  });
  return found;
}

// With short leases and slow disks, no one process may last until its own call is overdue.
void ReplicaKeeper::watch_roll_call() {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const ReplicaReport* report = incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
  if (call_that_awaits_seats() != nullptr) {
    awaits_seats_since_ = std::min(awaits_seats_since_, runtime_.now());
  } else if (report != nullptr && report->phase == ReplicaPhase::voting) {
    awaits_seats_since_ = never;
  }
}

const RollCallReport* ReplicaKeeper::overdue_call() const {
  const RollCallReport* call = call_that_awaits_seats();
  const bool is_overdue = call != nullptr && (call->waited > roll_call_patience ||
                                              awaits_seats_since_ < runtime_.now() - roll_call_patience);
  return is_overdue ? call : nullptr;
}

void ReplicaKeeper::describe_witnesses(const DiskReport& disk, std::vector<Alarm>& alarms) const {
  std::vector<std::string> names;
  for (const WitnessStatus& witness : disk.witnesses) {
    // A witness or a host that is known to be down has its own alarm.
    if (witness.reach == WitnessReach::unreached && pool_.has_witness(witness.contact.host))
      names.push_back(settings_.hosts[witness.contact.host].name);
  }
  if (!names.empty()) {
    alarms.push_back({"witness_down",
                      fmt::format("the replica cannot reach {} of its {} witnesses, though they run: on {}",
                                  names.size(), disk.witnesses.size(), fmt::join(names, ", "))});
  }
  // It may only be slow, and the alarm above or the pool's names it.
  const auto may_yet_answer = [&](const WitnessStatus& witness) {
    const HostId host = witness.contact.host;
    return witness.reach != WitnessReach::reached && host < settings_.hosts.size() &&
           pool_.report(host) != nullptr;
  };
  if (!disk.lacks_copies || std::ranges::any_of(disk.witnesses, may_yet_answer)) return;
  const std::string step =
      disk.is_known_old
          ? "This disk is old, so run"
          : fmt::format(
                "If this disk has not been restored or set back, run `keelhold confirm-disks --seat {}`. "
                "If it may have been, run",
                settings_.seat);
  alarms.push_back(
      {"witness_down",
       fmt::format("too few witnesses still have the replica's votes, so it waits for a rebuild. "
                   "Wipe nothing, bring back every host that you can, and stop there if the "
                   "cluster answers. "
                   "{} `keelhold recover` on all seats' disks",
                   step)});
}

// It was seated in this warden's own term, so the state is an old one. No process is left to say "unfit".
bool ReplicaKeeper::has_forgotten_incumbent() const {
  // It has no state yet, or has left the seat empty on purpose.
  if (state_.seated == Incarnation{} || state_.seated == state_.vacancy) return false;
  return state_.replica(state_.seated) == nullptr && term_of(state_.seated) == state_.term;
}

void ReplicaKeeper::check_claim_of_standstill() {
  const Time now = runtime_.now();
  if (!claims_standstill() && !has_forgotten_incumbent() && overdue_call() == nullptr) return;
  if (!watch_.has_read(test_read_) || now < test_read_asked_ + test_read_beat) return;
  test_read_ = watch_.read_ledger();
  test_read_asked_ = now;
}

// Round the pool in turn, so that a host rests as long as it can, and to a new machine if there is one. A
// replica that serves gateways itself goes where a new gateway finds it, unless a successor has just failed.
std::optional<Place> ReplicaKeeper::fresh_place() const {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const bool may_hide = charter_.has_doors() || (state_.rebuild && state_.rebuild->failures > 0);
  const auto rank = [&](Place place) {
    return std::pair(!may_hide && !is_published(place), pool_.is_stale(place.host));
  };
  std::optional<Place> best;
  for (std::size_t step = 1; step <= settings_.hosts.size(); ++step) {
    const auto host = static_cast<HostId>((state_.last_host + step) % settings_.hosts.size());
    if (incumbent != nullptr && incumbent->disk.place.host == host) continue;
    const auto place = pool_.free_place(host, Role::replica);
    if (place && (!best || rank(*place) < rank(*best))) best = place;
  }
  return best;
}

Time ReplicaKeeper::next_turn(const Disk& incumbent) const {
  const Time turn = schedule_.replica_turn_after(incumbent.created);
  // The lease ends before the turn only if the schedule has changed since it was signed.
  return incumbent.grant ? std::min(turn, incumbent.grant->lease.terms.expires - schedule_.slack() / 2)
                         : turn;
}

std::string ReplicaKeeper::rebuild_step(const Rebuild& rebuild) const {
  if (handover()) return "handing over";
  if (rebuild.drain_ends && !rebuild.killed_first_at) return "draining";
  if (!rebuild.successor) return "waiting";
  const ReplicaReport* report = pool_.replica_report(state_.replica(*rebuild.successor)->disk);
  if (report == nullptr) return "starting";
  return report->phase == ReplicaPhase::fetching ? "fetching" : "catching up";
}

void ReplicaKeeper::describe(WardenStatus& status) const {
  const Time now = runtime_.now();
  const auto alarm = [&](AlarmName name, std::string detail) {
    status.alarms.push_back({name, std::move(detail)});
  };
  const bool has_stood_still = has_stood_still_for(test_read_patience);
  const bool is_more_than_slow = has_stood_still_for(slowest_answer);
  if (const RollCallReport* call = overdue_call())
    add_roll_call_alarm(status.alarms, settings_.seat, *call, is_more_than_slow);
  // A new warden resumes its seat's replica among these.
  for (const Disk& stray : state_.strays) {
    const ReplicaReport* report = pool_.replica_report(stray);
    if (report != nullptr && report->disk.lacks_copies) describe_witnesses(report->disk, status.alarms);
  }
  if (const ReplicaDisk* incumbent = state_.replica(state_.seated)) {
    status.next_turn = next_turn(incumbent->disk);
    if (const auto fault = fault_of(incumbent->disk)) alarm("replica_faulty", *fault);
    if (!charter_.has_doors() && !is_published(incumbent->disk.place))
      alarm("doors_hidden",
            "the replica serves gateways at an address that is not in the genesis file, or in the list of "
            "addresses");
    if (lag_ && lag_->is_stuck() && status.incumbent.replica &&
        status.incumbent.replica->phase == ReplicaPhase::voting)
      status.incumbent.replica->phase = ReplicaPhase::catching_up;
    if (const ReplicaReport* report = pool_.replica_report(incumbent->disk)) {
      const DiskReport& disk = report->disk;
      if (disk.bad_files > 0)
        alarm("disk_damaged",
              fmt::format("{} of the replica's files are damaged or unreadable", disk.bad_files));
      describe_witnesses(disk, status.alarms);
      const bool may_be_slow = awaits_peers(report->observations, thresholds_) && !is_more_than_slow;
      if (disk.missing_block && has_stood_still && !may_be_slow) {
        alarm("batches_lost",
              fmt::format("the cluster has stopped: no replica that answers has all of block {}, or "
                          "can prove it. If that lasts with every seat up, wipe nothing, and put a true "
                          "disk back, or run `keelhold recover` on all seats' disks",
                          *disk.missing_block));
      }
      if (disk.unfit_seats >= thresholds_.blocking_set() && has_stood_still) {
        alarm("votes_lost",
              fmt::format("the cluster has stopped: {} seats have lost votes, and it bears {}. Wipe nothing, "
                          "and put a true disk back, or run `keelhold recover` on all seats' disks",
                          disk.unfit_seats, thresholds_.dispensable()));
      }
    }
  }
  if (has_forgotten_incumbent()) {
    alarm("replica_faulty",
          fmt::format("the warden has no disk of incarnation {}, which fills the seat", state_.seated));
    if (is_more_than_slow)
      alarm("votes_lost",
            "the cluster has stopped, and this seat's votes are lost with its warden's latest state. Wipe "
            "nothing, bring back every host, and first do as any seats_awaited says. If the cluster stays "
            "stopped, run `keelhold recover` on all seats' disks");
  }
  for (const ReplicaDisk& replica : state_.replicas) {
    if (!replica.passed_by || now < replica.passed_at + schedule_.slack()) continue;
    alarm("wipe_delayed", fmt::format("the disk of incarnation {} is still kept", replica.disk.incarnation));
  }
  if (!state_.rebuild) return;
  const Rebuild& rebuild = *state_.rebuild;
  status.rebuild_step = rebuild_step(rebuild);
  if (rebuild.lease_ran_out) alarm("lease_ended", "the replica was restarted on its old disk, not rebuilt");
  if (now > rebuild.since + schedule_.slack()) {
    alarm("rebuild_late", fmt::format("under way for {:.0f} s, with {} successors given up",
                                      in_seconds(now - rebuild.since), rebuild.failures));
  }
  if (lacks_host()) alarm("no_free_host", "no replica host is empty and answering");
}

}  // namespace keelhold
