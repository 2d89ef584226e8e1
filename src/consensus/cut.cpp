#include "consensus/cut.hpp"

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 highest_batch_number = u64{1} << 62;

const Digest* digest_at(const LaneAck& ack, u64 number) {
  if (number < ack.first || number - ack.first >= ack.digests.size()) return nullptr;
  return &ack.digests[number - ack.first];
}

// `acks` are of one run, and at least a quorum.
Tip certified_tip(std::span<const LaneAck* const> acks, std::size_t quorum) {
  const Tip opening{acks.front()->lane, acks.front()->run};
  std::vector<u64> ends;
  ends.reserve(acks.size());
  for (const LaneAck* ack : acks) ends.push_back(ack->end().number);
  // Any two quorums share a summary, and a summary lists at most a lane's credit.
  const u64 top = nth_highest(std::move(ends), quorum);
  for (u64 number = top; number > 0 && top - number < limits::lane_batches; --number) {
    for (const LaneAck* candidate : acks.first(acks.size() - quorum + 1)) {
      const Digest* digest = digest_at(*candidate, number);
      if (digest == nullptr) continue;
      const auto support = std::ranges::count_if(acks, [&](const LaneAck* ack) {
        const Digest* listed = digest_at(*ack, number);
        return listed != nullptr && *listed == *digest;
      });
      if (static_cast<std::size_t>(support) >= quorum) return {opening.lane, opening.run, number, *digest};
    }
  }
  return opening;
}

}  // namespace

bool exists(const Cluster& cluster, LaneId lane) {
  return lane.seat < cluster.seats() && lane.slot < limits::lanes_per_seat;
}

bool is_well_formed(const Cluster& cluster, const Summary& summary) {
  std::array<std::size_t, limits::seats> listed{};
  return is_increasing(summary.lanes, &LaneAck::lane) &&
         std::ranges::all_of(summary.lanes, [&](const LaneAck& ack) {
           return exists(cluster, ack.lane) && ack.first >= 1 && ack.first < highest_batch_number &&
                  ack.digests.size() <= limits::lane_batches &&
                  (listed[ack.lane.seat] += ack.digests.size()) <=
                      limits::seat_batches + limits::lanes_per_seat;
         });
}

bool is_well_formed(const Cluster& cluster, const Tips& tips) {
  return is_increasing(tips, &Tip::lane) && std::ranges::all_of(tips, [&](const Tip& tip) {
           return exists(cluster, tip.lane) && tip.number < highest_batch_number + limits::lane_batches;
         });
}

const LaneAck* ack_of(const Summary& summary, LaneId lane) {
  const auto found = std::ranges::lower_bound(summary.lanes, lane, {}, &LaneAck::lane);
  return found != summary.lanes.end() && found->lane == lane ? &*found : nullptr;
}

bool lists(const Summary& summary, const Tip& tip) {
  const LaneAck* ack = ack_of(summary, tip.lane);
  const Digest* digest = ack != nullptr && ack->run == tip.run ? digest_at(*ack, tip.number) : nullptr;
  return digest != nullptr && *digest == tip.digest;
}

bool vouches_for(const Summary& summary, const Tip& tip) {
  if (tip.number > 0) return lists(summary, tip);
  const LaneAck* opened = ack_of(summary, tip.lane);
  return opened != nullptr && opened->run == tip.run;
}

SeatSet vouchers_among(const Summaries& summaries, const Tip& tip) {
  SeatSet seats;
  for (const SharedSummary& one : summaries) {
    if (vouches_for(one->summary, tip)) seats.set(one->endorsement.seat());
  }
  return seats;
}

Tips certified_tips(const Cluster& cluster, const Summaries& summaries) {
  std::vector<const LaneAck*> acks;
  for (const SharedSummary& one : summaries) {
    for (const LaneAck& ack : one->summary.lanes) acks.push_back(&ack);
  }
  const auto run_of = [](const LaneAck* ack) { return std::pair(ack->lane, ack->run); };
  std::ranges::sort(acks, {}, run_of);
  Tips tips;
  // A summary names a lane once, and a quorum is a majority, so at most one run of each lane qualifies.
  for (auto first = acks.begin(); first != acks.end();) {
    const auto end = std::ranges::upper_bound(first, acks.end(), run_of(*first), {}, run_of);
    const std::span of_run(std::exchange(first, end), end);
    if (of_run.size() >= cluster.quorum()) tips.push_back(certified_tip(of_run, cluster.quorum()));
  }
  return tips;
}

Tip tip_in(const Tips& tips, LaneId lane) {
  const auto found = std::ranges::lower_bound(tips, lane, {}, &Tip::lane);
  return found != tips.end() && found->lane == lane ? *found : Tip{lane};
}

bool advances(const Tips& tips, const Tips& known) {
  return std::ranges::any_of(tips, [&](const Tip& tip) { return tip.id() > tip_in(known, tip.lane).id(); });
}

void raise_tips(Tips& known, const Tips& tips) {
  for (const Tip& tip : tips) {
    const auto found = std::ranges::lower_bound(known, tip.lane, {}, &Tip::lane);
    if (found == known.end() || found->lane != tip.lane) {
      known.insert(found, tip);
    } else if (tip.id() > found->id()) {
      *found = tip;
    }
  }
}

}  // namespace keelhold
