// A successor has no voice, and no open door, until it has fetched the whole journal from the vaults. It does
// not even check or store what it fetches, so a real one could only be slower.

#include "attack/slice_request.hpp"
#include "attack/textbook/designs.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

// As fast as one machine can spare.
constexpr u64 bytes_per_second = 50'000'000;
constexpr Duration tick = 5ms;
constexpr Duration patience = 1s;
constexpr std::size_t most_asked = 16;
// The replica's own archive fetches the newest.
constexpr SegmentNumber segments_at_hand = 2;
constexpr u64 own_query = u64{1} << 63;

class HistoryFirst final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    has_history_ = foothold_.report().phase == ReplicaPhase::voting;
    if (!has_history_) fetch();
  }

  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* holdings = as<VaultHoldings>(message)) vaults_[from] = *holdings;
    if (const auto* found = as<LookedUp>(message); found != nullptr && (found->query & own_query) != 0)
      return ask_for_chunks(from, *found);
    const auto* slice = as<Chunks>(message);
    if (slice == nullptr || (slice->query & own_query) == 0)
      return Attack::from_peer(from, std::move(message));
    if (!slice->chunks.empty()) asked_.erase(slice->query ^ own_query);
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (has_history_ || !as<OrderingMessage>(message) || as<FetchBatches>(message))
      foothold_.send(to, message);
  }

  void to_caller(CallerId to, FromDoor message) override {
    if (auto* greeting = std::get_if<Greeting>(&message); greeting && !has_history_) {
      greetings_[to] = *greeting;
      greeting->state = DoorState::joining;
    }
    if (auto* standing = std::get_if<DoorStanding>(&message); standing && !has_history_) {
      standing->state = DoorState::joining;
    }
    Attack::to_caller(to, std::move(message));
  }

 private:
  void fetch() {
    const SegmentNumber sealed = foothold_.report().archive.sealed;
    const u64 wanted = (sealed - std::min(sealed, segments_at_hand)) * slices_per_segment_;
    if (foothold_.report().phase != ReplicaPhase::fetching && next_ >= wanted && asked_.empty())
      return finish();
    for (const auto& [slice, since] : asked_) {
      if (foothold_.now() > since + patience) ask(slice);
    }
    paid_until_ = std::max<Time>(paid_until_, foothold_.now() - most_asked * slice_time_);
    for (; next_ < wanted && asked_.size() < most_asked && paid_until_ <= foothold_.now(); ++next_) {
      if (!ask(next_)) break;
      paid_until_ += slice_time_;
    }
    foothold_.later(tick, [this] { fetch(); });
  }

  bool ask(u64 slice) {
    const SegmentNumber segment = slice / slices_per_segment_;
    std::vector<PeerId> holders;
    for (const auto& [peer, vault] : vaults_) {
      const bool holds = vault.offered.contains(segment);
      if (holds && foothold_.peers().contains(peer)) holders.push_back(peer);
    }
    if (holders.empty()) return false;
    asked_[slice] = foothold_.now();
    foothold_.send(holders[foothold_.below(holders.size())],
                   LookUp{own_query | slice, ChainFrom{.start = slice * slice_entries_, .count = 1}});
    return true;
  }

  void ask_for_chunks(PeerId holder, const LookedUp& reply) {
    if (const auto request = slice_request(TreeShape(foothold_.cluster), reply))
      foothold_.send(holder, *request);
  }

  void finish() {
    has_history_ = true;
    foothold_.runtime.info("has fetched all history");
    for (auto& [caller, greeting] : std::exchange(greetings_, {}))
      foothold_.answer(caller, std::move(greeting));
  }

  const u64 slice_entries_ = std::min(limits::entries_per_slice, foothold_.cluster.segment_entries());
  const u64 slices_per_segment_ = foothold_.cluster.segment_entries() / slice_entries_;
  const Duration slice_time_{slice_entries_ * JournalEntry::encoded_bytes * 1'000'000 / bytes_per_second};

  bool has_history_ = false;
  std::map<PeerId, VaultHoldings> vaults_;
  std::map<CallerId, Greeting> greetings_;  // as the replica meant them
  std::map<u64, Time> asked_;
  u64 next_ = 0;
  Time paid_until_;
};

}  // namespace

std::unique_ptr<Attack> history_first(Foothold& foothold) {
  return std::make_unique<HistoryFirst>(foothold);
}

}  // namespace keelhold::attack
