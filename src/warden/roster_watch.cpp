#include "warden/roster_watch.hpp"

#include <utility>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration eager_beat = 50ms;
constexpr Duration calm_beat = 250ms;
// Most addresses are spare hosts, where nothing listens.
constexpr int silent_door_slowdown = 4;
constexpr Duration read_beat = 250ms;
constexpr Duration lately = 750ms;
constexpr std::size_t learned_doors_per_seat = 8;
constexpr std::size_t leases_per_standing = 4 * limits::seats;
// Each is checked once, unless it is false. The thread that checks them must also read the wardens' clocks.
constexpr Duration cost_of_a_check = 1ms;

}  // namespace

RosterWatch::RosterWatch(const Cluster& cluster, Seat seat, Runtime& runtime, WardenLinks& links)
    : cluster_(cluster),
      seat_(seat),
      runtime_(runtime),
      links_(links),
      verifier_(cluster),
      seats_(cluster.seats()) {
  for (Seat owner = 0; owner < cluster.seats(); ++owner) {
    for (const HostAddresses& host : cluster.genesis().seats[owner].replica_hosts) {
      doors_[host.door].seat = owner;
    }
  }
}

void RosterWatch::set_added_hosts(const std::vector<AddedHost>& hosts) {
  for (auto& [address, door] : doors_) door.is_added = false;
  for (const auto& [seat, addresses] : hosts)
    doors_.try_emplace(addresses.door, Door{seat, Time{}}).first->second.is_added = true;
}

void RosterWatch::on_standing(const Address& door, const DoorStanding& standing) {
  const auto found = doors_.find(door);
  // One answer for each probe bounds the signatures that a door can have checked.
  if (found == doors_.end() || !std::exchange(found->second.owes_answer, false)) return;
  if (standing.replicas.size() > leases_per_standing || standing.evidence.size() > cluster_.seats()) return;
  Door& from = found->second;
  from.heard = runtime_.now();
  if (from.headers.allows(runtime_.now())) learn_headers(door, from, standing);
  if (const auto seat = replaced_warden_in(standing))
    links_.send_to_door(door, ShowWardens{verifier_.news_of(*seat)});
  SeatNews& owner = seats_[from.shown_seat.value_or(from.seat)];
  if (standing.state == DoorState::open || standing.state == DoorState::leaving) {
    owner.serving = runtime_.now();
  }
  Allowance& hearsay = owner.hearsay;
  if (!hearsay.allows(runtime_.now())) return;
  const u64 checks_before = verifier_.checks();
  for (const Lease& lease : standing.replicas) learn_door(lease);
  for (const Equivocation& evidence : standing.evidence) learn_evidence(evidence);
  hearsay.spend(runtime_.now(), static_cast<int>(verifier_.checks() - checks_before) * cost_of_a_check);
}

void RosterWatch::learn_headers(const Address& door, Door& from, const DoorStanding& standing) {
  const u64 checks_before = verifier_.checks();
  const bool is_attested = standing.attested && learn_attested(*standing.attested);
  if (from.nonce == standing.query) {
    from.nonce.reset();
    const auto& synced = standing.synced;
    if (synced && verifier_.is_live(synced->endorsement, synced_digest(synced->header, standing.query),
                                    runtime_.now())) {
      // The signature says which seat speaks. The address that answered says nothing.
      Time& heard = seats_[synced->endorsement.seat()].heard;
      if (is_attested) heard = std::max(heard, from.nonce_drawn);
      // Another seat may have had this address before, or its warden may have claimed it.
      if (synced->endorsement.lease.terms.addresses.door == door)
        from.shown_seat = synced->endorsement.seat();
      learn_synced(*synced);
    }
  }
  charge_for_headers(from, checks_before);
}

// A seat's doors that answer get equal parts of its checks. If they shared them, a hostile warden could silence
// an honest door by naming its address.
void RosterWatch::charge_for_headers(Door& from, u64 checks_before) {
  const Time now = runtime_.now();
  const auto sharers = std::ranges::count_if(doors_, [&](const auto& entry) {
    const Door& other = entry.second;
    return other.shown_seat.value_or(other.seat) == from.shown_seat.value_or(from.seat) &&
           (&other == &from || other.headers.free_at() > now - lately);
  });
  from.headers.spend(now, static_cast<int>(verifier_.checks() - checks_before) * sharers * cost_of_a_check);
}

void RosterWatch::on_answer(const Address& door, const Answer& answer) {
  const auto found = doors_.find(door);
  if (found == doors_.end() || !read_ || answer.result.request != request_digest(*read_)) return;
  Door& from = found->second;
  if (!std::exchange(from.owes_result, false) || !answer.attested || !is_included(answer)) return;
  // It may go into debt a little further than a probe's answers, so those cannot keep it out.
  if (!from.headers.allows(runtime_.now() + read_beat)) return;
  const u64 checks_before = verifier_.checks();
  const bool is_attested = learn_attested(*answer.attested);
  charge_for_headers(from, checks_before);
  if (!is_attested) return;
  reads_answered_ = reads_begun_;
  read_.reset();
}

std::optional<Seat> RosterWatch::replaced_warden_in(const DoorStanding& standing) const {
  std::optional<Seat> seat;
  const auto look_at = [&](const Lease& lease) {
    if (lease.terms.seat < cluster_.seats() && verifier_.is_superseded(lease)) seat = lease.terms.seat;
  };
  std::ranges::for_each(standing.replicas, look_at);
  if (standing.attested) std::ranges::for_each(standing.attested->endorsements, look_at, &Endorsement::lease);
  return seat;
}

bool RosterWatch::learn_attested(const AttestedHeader& attested) {
  const BlockHeader& header = attested.header;
  const Time now = runtime_.now();
  if (header.roster.size() != cluster_.seats()) return false;
  if (!verifier_.attests(attested.endorsements, digest_of(header), cluster_.weak_quorum(), now)) return false;
  if (header_ && header.height <= header_->height) {
    // Along one chain these never fall. So a later header that is no higher is from the side that goes on.
    if (std::tie(header.era, header.time) <= std::tie(header_->era, header_->time)) return true;
    runtime_.warn("the ledger has forked: block {} is attested, and is dated after block {}", header.height,
                  header_->height);
    has_seen_fork_ = true;
  }
  header_ = header;
  advanced_at_ = now;
  return true;
}

void RosterWatch::learn_synced(const SyncedHeader& synced) {
  const Roster& roster = synced.header.roster;
  const LeaseTerms& signer = synced.endorsement.lease.terms;
  // The disk of a predecessor, or of a successor that may yet be abandoned, is no safe place for a handover.
  if (roster.size() != cluster_.seats() || roster[signer.seat] != signer.incarnation) return;
  SeatNews& news = seats_[signer.seat];
  if (roster[seat_] == news.synced && signer.expires <= news.synced_until) return;
  if (roster[seat_] < news.synced && runtime_.now() < news.synced_until) return;
  news.synced = roster[seat_];
  news.synced_until = signer.expires;
}

void RosterWatch::learn_door(const Lease& lease) {
  const LeaseTerms& terms = lease.terms;
  if (terms.role != Role::replica || !verifier_.is_live(lease, runtime_.now())) return;
  auto found = doors_.find(terms.addresses.door);
  if (found == doors_.end()) {
    const auto learned = std::ranges::count_if(doors_, [&](const auto& door) {
      return door.second.seat == terms.seat && door.second.forget_at > Time{};
    });
    if (std::cmp_greater_equal(learned, learned_doors_per_seat)) return;
    found = doors_.emplace(terms.addresses.door, Door{terms.seat, terms.expires}).first;
  }
  Door& door = found->second;
  door.heard = runtime_.now();
  // One that only a warden has named goes when it stops, or naming would get round the limit above.
  if (door.forget_at > Time{}) door.forget_at = std::max(*door.forget_at, terms.expires);
}

void RosterWatch::learn_evidence(const Equivocation& evidence) {
  if (!evidence_.add(verifier_, evidence, runtime_.now())) return;
  const LeaseTerms& terms = evidence.first.endorsement.lease.terms;
  runtime_.warn("incarnation {} of seat {} is proved to have voted twice", terms.incarnation, terms.seat);
}

Time RosterWatch::poll(bool awaited) {
  const Time now = runtime_.now();
  std::erase_if(doors_, [&](const auto& door) {
    return !door.second.is_added && door.second.forget_at.value_or(never) < now;
  });
  const Duration beat = awaited ? eager_beat : calm_beat;
  Time wake = poll_read();
  for (auto& [address, door] : doors_) {
    const Duration gap = now - door.heard < lately ? beat : beat * silent_door_slowdown;
    if (now >= door.probed + gap) {
      door.probed = now;
      door.owes_answer = true;
      if (!door.nonce) {
        door.nonce = runtime_.random();
        door.nonce_drawn = now;
      }
      links_.send_to_door(address, Probe{*door.nonce});
    }
    wake = std::min(wake, door.probed + gap);
  }
  return wake;
}

// A read is seen through before the next begins, or frequent wishes could keep any from being answered.
Time RosterWatch::poll_read() {
  const Time now = runtime_.now();
  if (read_ && now < read_sent_ + read_beat) return read_sent_ + read_beat;
  if (!read_) {
    if (reads_wanted_ == reads_begun_) return never;
    ++reads_begun_;
    read_ = ledger_read(draw_nonce(runtime_));
  }
  read_sent_ = now;
  for (auto& [address, door] : doors_) door.owes_result = true;
  submit(*read_);
  return now + read_beat;
}

void RosterWatch::send_to_doors(const ToDoor& message) {
  for (const auto& [address, door] : doors_) {
    if (runtime_.now() - door.heard < lately * silent_door_slowdown) links_.send_to_door(address, message);
  }
}

SegmentNumber RosterWatch::sealed() const {
  return header_ ? header_->journal_size / cluster_.segment_entries() : 0;
}

bool RosterWatch::has_heard_since(Time time) const {
  const auto count = std::ranges::count_if(seats_, [&](const SeatNews& news) { return news.heard >= time; });
  return std::cmp_greater_equal(count, cluster_.weak_quorum());
}

bool RosterWatch::is_outlived(Incarnation incarnation) const {
  const auto count = std::ranges::count_if(seats_, [&](const SeatNews& news) {
    return news.synced > incarnation && runtime_.now() < news.synced_until;
  });
  return std::cmp_greater_equal(count, cluster_.quorum());
}

bool RosterWatch::others_can_commit() const {
  const auto count = std::ranges::count_if(seats_, [&](const SeatNews& news) {
    return &news != &seats_[seat_] && runtime_.now() - news.serving < lately;
  });
  return std::cmp_greater_equal(count, cluster_.quorum());
}

bool RosterWatch::can_commit() const {
  const auto serves = [&](const SeatNews& news) { return runtime_.now() - news.serving < lately; };
  return std::cmp_greater_equal(std::ranges::count_if(seats_, serves), cluster_.quorum());
}

bool RosterWatch::has_evidence_against(Incarnation incarnation) const {
  return evidence_.accuses(seat_, incarnation);
}

std::vector<Equivocation> RosterWatch::evidence() const {
  return evidence_.all();
}

}  // namespace keelhold
