#include "history/archive.hpp"

#include "base/overloaded.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration tick = 100ms;
// Kept even when they are safe: most statements and resends end in them.
constexpr SegmentNumber kept_at_hand = 4;
// Fetched from whoever has them. Older ones need a better reason: see fetch_unsafe().
constexpr SegmentNumber always_fetched = 16;
// For the vaults to say what they hold, so that a new replica does not fetch what is safe.
constexpr Duration hearing_time = 300ms;

constexpr SegmentStore::Settings store_settings{
    .range = {0, ~SegmentNumber{0}}, .hashing_jobs = 2, .scrub_bytes_per_second = 1 * mib};
constexpr std::size_t parallel_downloads = 2;
constexpr u64 fetch_bytes_per_second = 100 * mib;
constexpr SegmentServer::Rates serving_rates{
    .bytes_per_second = 100 * mib, .bytes_per_second_for_own_seat = 100 * mib, .look_ups_per_second = 2'000};
constexpr u64 roots_per_second = 200'000;  // for each seat
constexpr u64 roots_charged_per_message = 32;
// A busy replica comes round to its queries seldom, so their steps go by the time that has passed. One takes
// about a tenth of this.
constexpr Duration time_per_step = 40us;
constexpr Duration::rep least_steps = 16;
constexpr Duration::rep most_steps = 512;

SegmentNumber back_from(SegmentNumber end, SegmentNumber count) {
  return end - std::min(end, count);
}

}  // namespace

Archive::Archive(const Cluster& cluster, const Identity& identity, Runtime& runtime, Files& files,
                 PeerLinks& peers, CallerLinks& callers)
    : cluster_(cluster),
      seat_(identity.seat()),
      runtime_(runtime),
      peers_(peers),
      neighbours_(cluster, runtime),
      store_(cluster, runtime, files, store_settings,
             [this](SegmentNumber number) { return root_of(number); }),
      fetcher_(cluster, seat_, runtime, peers, neighbours_, store_, parallel_downloads),
      server_(cluster, seat_, runtime, peers, neighbours_, store_, serving_rates),
      announcer_(peers, neighbours_),
      searches_(cluster, seat_, runtime, peers, neighbours_, store_),
      queries_(cluster, runtime, callers, searches_),
      fetch_pace_(fetch_bytes_per_second),
      root_paces_(cluster.seats(), Pace(roots_per_second)) {}

void Archive::on_state(const Ledger& ledger) {
  has_state_ = true;
  const MerkleTree& roots = ledger.journal().segment_roots();
  roots_.clear();
  for (SegmentNumber number = 0; number < roots.size(); ++number) roots_.push_back(roots.leaf(number));
  queries_.on_state(ledger.journal());
  fetch_from_ = std::min(fetch_from_, runtime_.now() + hearing_time);
}

void Archive::on_sealed(SealedSegment segment) {
  if (segment.number == sealed()) roots_.push_back(segment.root);
  store_.keep(std::move(segment));
}

std::optional<Digest> Archive::root_of(SegmentNumber number) const {
  if (number >= sealed()) return std::nullopt;
  return roots_[number];
}

void Archive::on_peer_up(PeerId peer, const Lease& lease) {
  neighbours_.on_up(peer, lease);
  announcer_.greet(peer);
}

void Archive::on_peer_down(PeerId peer) {
  neighbours_.on_down(peer);
  fetcher_.on_peer_down(peer);
}

void Archive::on_message(PeerId peer, const HistoryMessage& message) {
  std::visit(Overloaded{
                 [&](const VaultStanding& standing) {
                   neighbours_.on_standing(peer, standing);
                   // Every shard speaks every second, and each count goes through them all.
                   if (standing.range.contains(safe_below_)) count_holders();
                 },
                 [&](const ArchiveStanding& standing) {
                   neighbours_.on_standing(peer, standing);
                   count_holders();
                 },
                 [&](const FetchRoots& request) { send_roots(peer, request); },
                 [&](const FetchSlice& request) { server_.on_request(peer, request); },
                 [&](const LookUp& request) { server_.on_request(peer, request); },
                 [&](const Slice& slice) {
                   fetcher_.on_slice(peer, slice);
                   searches_.on_reply(peer, slice);
                 },
                 [&](const LookedUp& reply) { searches_.on_reply(peer, reply); },
                 [](const Roots& /*for vaults*/) {},
             },
             message);
}

// What an honest replica has found safe need not be verified again for this one to know it. It is enough that
// the vaults are still there.
void Archive::count_holders() {
  const SegmentNumber vouched = neighbours_.vouched_safe_below();
  const auto reach = [&](const Neighbour& neighbour) -> std::optional<u64> {
    const auto end_of = [&](const SegmentRange& range) {
      return range.contains(safe_below_) ? range.end : 0;
    };
    const bool has_files = neighbour.offered.first < neighbour.offered.end;
    const SegmentNumber end = std::max({end_of(neighbour.held), end_of(neighbour.also_held),
                                        has_files ? std::min(end_of(neighbour.range), vouched) : 0});
    return end > safe_below_ ? std::optional(end) : std::nullopt;
  };
  while (const auto end = neighbours_.reached_by(cluster_.quorum(), reach)) safe_below_ = *end;
}

void Archive::send_roots(PeerId peer, const FetchRoots& request) {
  const Neighbour* asker = neighbours_.find(peer);
  const Time now = runtime_.now();
  if (!asker || !root_paces_[asker->seat].allows(now)) return;
  Roots reply{request.range.first};
  const SegmentNumber end = std::min(request.range.end, sealed());
  for (SegmentNumber next = reply.first; next < end && reply.roots.size() < limits::roots_per_message;
       ++next) {
    reply.roots.push_back(roots_[next]);
  }
  root_paces_[asker->seat].spend(now, roots_charged_per_message + reply.roots.size());
  peers_.send_to(peer, HistoryMessage{std::move(reply)});
}

// With too few vaults up, all of history looks unsafe to a new replica, and would fill its disk. What truly
// never became safe is still with its predecessor or with other replicas, so it goes back only as far as
// they.
void Archive::fetch_unsafe() {
  if (store_.stored().next_absent(safe_below_) >= sealed() || runtime_.now() < fetch_from_) return;
  const auto depth = [&](const Neighbour& neighbour) -> u64 {
    const bool keeps = neighbour.role == Role::replica && neighbour.offered.first < neighbour.offered.end;
    return keeps ? back_from(sealed(), neighbour.offered.first) : 0;
  };
  const auto own_depth = [&](const Neighbour& neighbour) {
    return neighbour.seat == seat_ ? depth(neighbour) : 0;
  };
  const u64 deepest = std::max({always_fetched, neighbours_.reached_by(1, own_depth).value_or(0),
                                neighbours_.reached_by(cluster_.weak_quorum(), depth).value_or(0)});
  fetcher_.fetch({std::max(safe_below_, back_from(sealed(), deepest)), sealed()}, fetch_pace_);
}

Time Archive::poll() {
  const Time now = runtime_.now();
  Time wake = now + tick;
  if (has_state_) {
    store_.drop_below(std::min(safe_below_, back_from(sealed(), kept_at_hand)));
    store_.poll(safe_below_);
    fetcher_.poll(now);
    fetch_unsafe();
    // What was found safe must be remembered even if all replicas restart, or one segment that the vaults
    // have lost since would keep every old disk from being wiped. The disk's word counts only as this seat's,
    // of f + 1.
    const SegmentNumber found_safe = std::max(safe_below_, store_.dropped_below());
    wake = std::min(wake, announcer_.poll(now, {sealed(), store_.present().bounds(), found_safe}));
  }
  return std::min(wake, server_.poll());
}

Time Archive::answer_queries() {
  const Time now = runtime_.now();
  const auto steps = static_cast<std::size_t>(
      std::clamp((now - std::exchange(last_answered_, now)) / time_per_step, least_steps, most_steps));
  // Queries start searches, and a search that ends lets a query go on.
  queries_.work(steps);
  const Time wake = searches_.poll(steps / 2);
  return std::min(wake, queries_.next_wake());
}

// A new replica knows of nothing that is safe until it has heard the vaults, but it holds little.
u64 Archive::unsafe_bytes() const {
  return std::min(store_.present().size(), back_from(sealed(), safe_below_)) * store_.layout().entry_bytes();
}

ArchiveReport Archive::report() const {
  return {.sealed = sealed(),
          .safe_below = std::min(safe_below_, sealed()),
          .holds_the_rest = has_state_ && store_.held().next_absent(safe_below_) >= sealed(),
          .held_elsewhere_below = neighbours_.held_elsewhere_below(seat_, cluster_.quorum())};
}

}  // namespace keelhold
