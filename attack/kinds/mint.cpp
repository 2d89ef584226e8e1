// Tries to make money in its own lane. First with requests that are authentic but should move nothing: real
// ones again, and ones that its own key signs in a gateway's name. Then with a forgery, which all hostile
// seats vouch for. Honest seats should leave the lane there until the epoch ends, and the next tries another
// forgery.

#include "attack/kinds.hpp"
#include "attack/overheard.hpp"
#include "attack/own_lane.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration batch_period = 10ms;
constexpr u64 batches_before_forgery = 50;
constexpr std::size_t replays_per_batch = 8;
constexpr Amount fortune = 1'000'000'000;
constexpr u64 serials_tried = 4;

class Mint final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(batch_period, [this] { write_lane(); });
  }

  void from_caller(CallerId from, ToDoor message) override {
    if (const auto* submit = as<Submit>(message)) return overheard_.listen(submit->request);
    Attack::from_caller(from, std::move(message));
  }

  void from_peer(PeerId from, PeerMessage message) override {
    overheard_.listen(message);
    if (foothold_.is_door()) lane_.observe(message);
    if (const auto* batch = as<SharedBatch>(message); batch && foothold_.is_hostile((*batch)->lane.seat))
      note(*batch);
    Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    lane_.observe(message);
    const auto* own = as<SharedSummary>(message);
    if (own == nullptr) return Attack::to_peers(to, message);
    Summary summary = (*own)->summary;
    for (const auto& [lane, batch] : newest_) {
      if (batch->epoch != summary.epoch) continue;
      auto ack = std::ranges::lower_bound(summary.lanes, lane, {}, &LaneAck::lane);
      if (ack == summary.lanes.end() || ack->lane != lane)
        ack = summary.lanes.insert(ack, {lane, batch->run, batch->number});
      const bool is_next = batch->id() == BatchId{ack->run, ack->first + ack->digests.size()};
      if (is_next && ack->digests.size() < limits::lane_batches) ack->digests.push_back(batch->digest());
    }
    foothold_.send(to, foothold_.signed_summary(std::move(summary)));
  }

 private:
  void note(const SharedBatch& batch) {
    SharedBatch& newest = newest_[batch->lane];
    if (!newest || newest->epoch != batch->epoch || newest->id() < batch->id()) newest = batch;
  }

  void write_lane() {
    const Epoch epoch = foothold_.report().epoch;
    if (forged_in_ == epoch || overheard_.empty() || !lane_.has_credit()) return;
    const bool forges = ++batches_ % batches_before_forgery == 0;
    const SharedBatch batch = lane_.next(forges ? forgeries() : abuses());
    lane_.append(batch);
    note(batch);
    if (forges) forged_in_ = epoch;
  }

  std::vector<Request> abuses() {
    std::vector<Request> requests;
    while (requests.size() < replays_per_batch) requests.emplace_back(overheard_.any());
    foothold_.count("replayed a transfer", replays_per_batch);
    GatewayRequest posing = theft();
    posing.command.key = foothold_.identity.key.public_key();
    posing.signature = foothold_.sign(posing.command);
    requests.emplace_back(std::move(posing));
    foothold_.count("posed as a gateway");
    return requests;
  }

  // A real request, under its real signature, but for a key that is still free and another payee.
  GatewayRequest theft() {
    GatewayRequest request = overheard_.any();
    CommandBody body = decode<CommandBody>(request.command.body).value();
    ++body.calls.front().key.front();
    auto& transfer = std::get<MakeTransfer>(body.calls.front().operations.front());
    transfer.credit = transfer.debit == 0 ? 1 : 0;
    transfer.amount = 1;
    request.command.set_body(body);
    return request;
  }

  // Of one sort only: a batch is refused for any one forgery that is found.
  std::vector<Request> forgeries() {
    foothold_.count("forged a request");
    switch (foothold_.below(3)) {
      case 0:
        return {overheard_.any(), theft()};
      case 1:
        return fundings();
      default:
        return {ousting()};
    }
  }

  std::vector<Request> fundings() {
    std::vector<Request> requests;
    for (u64 serial = 1; serial <= serials_tried; ++serial) {
      NumberedRequest request{numbered_command(serial, FundAccount{0, fortune})};
      for (u16 index = 0; index < foothold_.cluster.genesis().operator_threshold; ++index) {
        request.signatures.push_back(
            {index, foothold_.cluster.sign(foothold_.identity.key, request.command.digest())});
      }
      requests.emplace_back(std::move(request));
    }
    return requests;
  }

  // Hands an honest seat to an incarnation that does not exist.
  HandoverRequest ousting() {
    const std::vector<PeerId> honest = foothold_.honest_replicas();
    const LeaseTerms& terms =
        (honest.empty() ? foothold_.identity.lease : foothold_.peers().at(honest.front())).terms;
    const HandoverOrder order{terms.seat, terms.incarnation, terms.incarnation + fortune};
    return {order, foothold_.sign(order)};
  }

  Overheard overheard_{foothold_};
  OwnLane lane_{foothold_};
  std::map<LaneId, SharedBatch> newest_;  // of each hostile lane
  std::optional<Epoch> forged_in_;
  u64 batches_ = 0;
};

}  // namespace

std::unique_ptr<Attack> mint(Foothold& foothold) {
  return std::make_unique<Mint>(foothold);
}

}  // namespace keelhold::attack
