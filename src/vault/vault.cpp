#include "vault/vault.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

constexpr Duration tick = 100ms;
constexpr std::size_t hashing_jobs = 3;
constexpr std::size_t parallel_downloads = 8;
constexpr u64 scrub_bytes_per_second = 4 * mib;
// A shard counts only once it has checked its disk, so that must leave most of its lease.
constexpr int checks_per_lease = 4;
// A shard is copied within its seat. Another seat may be faulty, and has 3f to fetch from.
constexpr SegmentServer::Rates serving_rates{
    .bytes_per_second = 128 * mib, .bytes_per_second_for_own_seat = 512 * mib, .look_ups_per_second = 20'000};
// So many may have been sealed while a shard that was up to date restarted.
constexpr SegmentNumber missed_in_a_restart = 2;

// A gateway waits for each look-up and there are no votes here to delay, so it does not queue with hashing.
SegmentStore::Settings store_settings(const Grant& grant, Time now) {
  return {.range = grant.range,
          .hashing_jobs = hashing_jobs,
          .scrub_bytes_per_second = scrub_bytes_per_second,
          .check_within = (grant.lease.terms.expires - now) / checks_per_lease,
          .look_up_queue = Queue::compute};
}

}  // namespace

Vault::Vault(const Cluster& cluster, const Grant& grant, Runtime& runtime, Files& files, PeerLinks& peers)
    : runtime_(runtime),
      terms_(grant.lease.terms),
      copy_bytes_per_second_(grant.copy_bytes_per_second),
      range_(grant.range),
      neighbours_(cluster, runtime),
      roots_(cluster, peers, neighbours_, range_),
      store_(cluster, runtime, files, store_settings(grant, runtime.now()),
             [this](SegmentNumber number) { return roots_.root(number); }),
      fetcher_(cluster, grant.lease.terms.seat, runtime, peers, neighbours_, store_, parallel_downloads),
      server_(cluster, grant.lease.terms.seat, runtime, peers, neighbours_, store_, serving_rates),
      announcer_(peers, neighbours_),
      backfill_pace_(grant.copy_bytes_per_second) {}

void Vault::on_peer_up(PeerId peer, const Lease& lease) {
  neighbours_.on_up(peer, lease);
  announcer_.greet(peer);
}

void Vault::on_peer_down(PeerId peer) {
  neighbours_.on_down(peer);
  roots_.on_peer_down(peer);
  fetcher_.on_peer_down(peer);
}

void Vault::on_peer_message(PeerId peer, PeerMessage message) {
  const auto* history = std::get_if<HistoryMessage>(&message);
  if (!history) return;
  std::visit(Overloaded{
                 [&](const VaultStanding& standing) { neighbours_.on_standing(peer, standing); },
                 [&](const ArchiveStanding& standing) {
                   neighbours_.on_standing(peer, standing);
                   roots_.on_standing();
                 },
                 [&](const Roots& roots) { roots_.on_roots(peer, roots); },
                 [&](const FetchSlice& request) { server_.on_request(peer, request); },
                 [&](const LookUp& request) { server_.on_request(peer, request); },
                 [&](const Slice& slice) { fetcher_.on_slice(peer, slice); },
                 [](const FetchRoots& /*for replicas*/) {},
                 [](const LookedUp& /*for replicas*/) {},
             },
             *history);
}

Time Vault::poll() {
  const Time now = runtime_.now();
  roots_.poll(now);
  store_.set_at_leisure(can_leave_checking_to_successor() || !can_fill_within_lease(now));
  store_.poll(range_.first);
  fetcher_.poll(now);
  fill();
  return std::min({now + tick, server_.poll(),
                   announcer_.poll(now, {range_, held_below(), store_.present().bounds(), held_beyond_gap()}),
                   backfill_pace_.allows(now) ? never : backfill_pace_.free_at()});
}

SegmentRange Vault::held_beyond_gap() const {
  const SegmentNumber safe_below = neighbours_.vouched_safe_below();
  if (held_below() >= safe_below || !store_.held().contains(safe_below)) return {};
  return {safe_below, store_.held().next_absent(safe_below)};
}

void Vault::fill() {
  const auto sealed = roots_.sealed();
  if (!sealed) return;
  if (!new_from_) new_from_ = *sealed - std::min(*sealed, missed_in_a_restart);
  const SegmentNumber split = std::clamp(*new_from_, range_.first, roots_.known_below());
  fetcher_.fetch({split, roots_.known_below()}, unpaced_);
  fetcher_.fetch({range_.first, split}, backfill_pace_);
}

// A new copy checks every byte that it takes from this one. But until replicas have found the whole range
// safe, they keep segments and old disks while they wait for this one's word.
bool Vault::can_leave_checking_to_successor() const {
  const auto is_successor = [&](const auto& one) {
    const Neighbour& other = one.second;
    return other.seat == terms_.seat && other.range == range_ && other.incarnation > terms_.incarnation;
  };
  return std::ranges::any_of(neighbours_.all(), is_successor) &&
         neighbours_.vouched_safe_below() >= range_.end;
}

// If it cannot, the next process on this disk has to check everything again before the copy counts.
bool Vault::can_fill_within_lease(Time now) const {
  if (copy_bytes_per_second_ == 0 || !new_from_) return true;
  const u64 wanted = roots_.known_below() - range_.first;
  const u64 missing = wanted - std::min(wanted, store_.stored().size() + missed_in_a_restart);
  return missing * store_.layout().entry_bytes() / copy_bytes_per_second_ <=
         static_cast<u64>(std::max<Duration>(terms_.expires - now, 0s) / 1s);
}

VaultReport Vault::report() const {
  return {.range = range_,
          .sealed = roots_.sealed(),
          .held_below = held_below(),
          .bytes = store_.stored().size() * store_.layout().file_bytes,
          .repaired = store_.repaired(),
          .present_below = store_.stored().next_absent(range_.first),
          .damaged = store_.present().size() - store_.stored().size()};
}

}  // namespace keelhold
