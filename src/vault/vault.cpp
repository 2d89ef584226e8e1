#include "vault/vault.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

constexpr Duration tick = 100ms;
// An emptied store refills from the other 3f seats.
constexpr SegmentServer::Rates serving_rates{.bytes_per_second = 128 * mib,
                                             .bytes_per_second_for_own_seat = 512 * mib,
                                             .look_ups_per_second = 20'000,
                                             .times_dearer_for_replicas = 20};
// A segment counts as missing once the vault has known of it for one or two of these.
constexpr Duration time_to_store = 3s;
// So that a young store's first segments, which are on their way, are no loss.
constexpr u64 min_segments_for_a_loss = 16;

std::vector<NodeId> first_few(const std::set<NodeId>& nodes) {
  return {nodes.begin(), std::ranges::next(nodes.begin(), VaultReport::max_listed, nodes.end())};
}

}  // namespace

Vault::Vault(const Cluster& cluster, Seat seat, const VaultDuties& duties, Runtime& runtime,
             StoreReader& store, Intake& intake, PeerLinks& peers)
    : cluster_(cluster),
      runtime_(runtime),
      must_fill_first_(duties.must_fill_first),
      neighbours_(cluster, runtime),
      tree_(TreeShape(cluster)),
      top_(cluster, runtime, peers, neighbours_, tree_),
      stored_(tree_.shape(), store),
      cover_(tree_.shape()),
      health_(runtime),
      local_(runtime, Queue::store, stored_, tree_,
             {[this] { return cover_.snapshot(); },
              [this](const Flaw& flaw) {
                if (cover_.over(flaw.node)) prover_.suspect(flaw.node);
              }}),
      fetcher_(cluster, seat, runtime, peers, neighbours_, local_),
      server_(cluster, seat, runtime, peers, neighbours_, local_, serving_rates),
      parts_{cluster, seat, runtime, stored_, intake, tree_, top_, cover_, fetcher_, health_},
      filler_(parts_),
      prover_(parts_, filler_, duties),
      census_(parts_, store, prover_, duties.counted_below),
      checkpoints_(cluster, seat, duties.period, runtime, peers, neighbours_, intake),
      tail_(seat, duties.period, runtime, peers, neighbours_, tree_, intake),
      announcer_(peers, neighbours_) {}

void Vault::on_peer_up(PeerId peer, const Lease& lease) {
  neighbours_.on_up(peer, lease);
  announcer_.greet(peer);
}

void Vault::on_peer_message(PeerId peer, PeerMessage message) {
  const auto* history = std::get_if<HistoryMessage>(&message);
  if (history == nullptr) return;
  std::visit(Overloaded{
                 [&](const VaultHoldings& holdings) { neighbours_.on_holdings(peer, holdings); },
                 [&](const ArchiveHoldings& holdings) { neighbours_.on_holdings(peer, holdings); },
                 [&](const JournalTop& top) {
                   top_.on_top(peer, top);
                   tail_.on_top(peer, top);
                 },
                 [&](const FetchRoots& request) { server_.on_request(peer, request); },
                 [&](const FetchChunks& request) { server_.on_request(peer, request); },
                 [&](const LookUp& request) { server_.on_request(peer, request); },
                 [&](const Roots& reply) { fetcher_.on_reply(peer, reply); },
                 [&](const Chunks& reply) {
                   fetcher_.on_reply(peer, reply);
                   tail_.on_chunks(peer, reply);
                 },
                 [&](const AboutCheckpoint& about) { checkpoints_.on_message(peer, about.message); },
                 [](const FetchTop& /*for replicas*/) {},
                 [](const LookedUp& /*for replicas*/) {},
             },
             *history);
}

// A faulty seat may tell this vault more than it tells the replicas, so that only f of those can vouch for
// the higher mark. The rest then need the vaults' word from the lower one on.
std::optional<StoreProver::SafeMarks> Vault::safe_marks() const {
  const auto by_few = neighbours_.safe_below_by(cluster_.weak_quorum());
  if (!by_few) return std::nullopt;
  return StoreProver::SafeMarks{neighbours_.safe_below_by(cluster_.quorum()).value_or(*by_few), *by_few};
}

void Vault::note_sealed(Time now) {
  if (!filler_.has_surveyed() || now < next_note_) return;
  // A store that lacks most of the journal at the start has been lost, however soon it is refilled.
  if (next_note_ == Time{} && 2 * cover_.totals().segments + min_segments_for_a_loss < tree_.sealed())
    lately_sealed_[1] = tree_.sealed();
  next_note_ = now + time_to_store;
  lately_sealed_ = {lately_sealed_[1], tree_.sealed()};
}

Time Vault::poll() {
  const Time now = runtime_.now();
  const auto marks = safe_marks();
  const bool may_claim = !must_fill_first_ || census_.state() == Census::complete;
  const Time wake =
      std::min({now + tick, top_.poll(), fetcher_.poll(), filler_.poll(marks ? marks->by_weak_quorum : 0),
                prover_.poll(may_claim ? marks : std::nullopt), server_.poll(), checkpoints_.poll(),
                tail_.poll(), filler_.has_surveyed() ? census_.poll() : never});
  note_sealed(now);
  if (census_.state() == Census::complete && !prover_.has_suspects()) has_rechecked_ = true;
  VaultHoldings holdings{.offered = {0, cover_.end()}};
  if (marks) {
    holdings.confirmed = prover_.confirmed_from(marks->by_quorum);
    holdings.also_confirmed = prover_.confirmed_from(marks->by_weak_quorum);
  }
  return std::min(wake, announcer_.poll(now, holdings));
}

VaultReport Vault::report() const {
  const auto marks = safe_marks();
  const SharedCover::Totals totals = cover_.totals();
  const SegmentNumber confirmed_below = prover_.confirmed_from(marks ? marks->by_weak_quorum : 0).end;
  return {.serving = filler_.has_surveyed(),
          .sealed = top_.top() ? std::optional(tree_.sealed()) : std::nullopt,
          .confirmed_below = confirmed_below,
          .stored = totals.segments,
          .missing = lately_sealed_[0] - cover_.totals(lately_sealed_[0]).segments,
          .bytes = totals.entry_bytes,
          .repaired = filler_.repaired(),
          .scrubbed = prover_.scrubbed(),
          .damaged = first_few(filler_.damaged()),
          .lost = first_few(filler_.lost()),
          .trouble = health_.trouble(),
          .census = census_.state() == Census::complete && !has_rechecked_ ? Census::under_way : census_.state(),
          .counted_below = census_.counted_below(),
          .has_checkpoint = checkpoints_.has_checkpoint(),
          .waits_for_lost = prover_.waits_for_lost(confirmed_below),
          .scrub_from = prover_.scrub_from()};
}

}  // namespace keelhold
