#include "bench/replica/traffic.hpp"

#include "bench/replica/figures.hpp"
#include "consensus/cut.hpp"
#include "protocol/limits.hpp"

namespace keelhold::replica_bench {

Traffic::Traffic(const Options& options, const StateMachine& machine)
    : options_(options), tips_(machine.chain().tips), height_(machine.height()), random_(height_.value) {
  time_ = std::max(machine.chain().header.time, Time{1'700'000'000s});
  for (BookId book = 0; book < gateways; ++book) {
    const BookRow row = machine.ledger().state().books()[book];
    books_.push_back({row.key, row.last_id, row.last_id});
  }
}

FullBlock Traffic::next() {
  time_ += block_gap;
  for (; !answers_.empty() && answers_.front().first <= time_; answers_.pop_front())
    ++books_[answers_.front().second].read_to;
  std::vector<std::vector<Request>> lanes(std::size_t{seats} * doors_per_seat);
  for (u64 count = 0; count < requests_per_block; ++count) {
    const auto gateway =
        static_cast<GatewayId>(below(10) == 0 ? below(gateways / 500) * 499 : below(gateways));
    lanes[gateway % lanes.size()].push_back(request(gateway));
  }
  FullBlock made{{.height = ++height_, .time = time_}};
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    const LaneId lane{static_cast<Seat>(index / doors_per_seat), static_cast<u8>(1 + index % doors_per_seat)};
    Tip tip = tip_in(tips_, lane);
    tip.run = {1};
    made.block.tips.push_back(
        made.batches.emplace_back(make_batch(header_after({}, tip), lanes[index]))->tip());
  }
  raise_tips(tips_, made.block.tips);
  return made;
}

Request Traffic::request(GatewayId gateway) {
  const AccountId own = below(options_.accounts / members) * members + gateway % members;
  CommandBody body;
  if (below(100) < 6) {
    body.reads.emplace_back(ReadBalance{own});
  } else {
    const AccountId credit = below(5) == 0 ? below(16) * (options_.accounts / 17) : below(options_.accounts);
    const Amount amount = below(100) < 3 ? limits::money : 1 + below(10'000);
    body.calls.emplace_back(gateway, noise<KeyDigest>(), books_[gateway].read_to)
        .operations.emplace_back(MakeTransfer{own, credit, amount});
    answers_.emplace_back(time_ + duration_of(options_.answer_lag), gateway);
  }
  GatewayRequest request{{.gateway = gateway, .key = books_[gateway].key, .nonce = noise<Nonce>()},
                         noise<Signature>(),
                         std::vector<Tag>(seats, noise<Tag>())};
  request.command.set_body(body);
  return request;
}

std::vector<SharedBatch> in_order(const Cluster& cluster, const Chain& chain, const FullBlock& full) {
  return gather(
             cluster, chain, full.block,
             [&](const Tip& tip) { return full.batches[tip.lane.seat * doors_per_seat + tip.lane.slot - 1]; })
      .value();
}

}  // namespace keelhold::replica_bench
