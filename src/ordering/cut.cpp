#include "ordering/cut.hpp"

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 highest_batch_number = u64{1} << 62;

const Digest* digest_at(const Holding& holding, u64 number) {
  if (number < holding.first || number - holding.first >= holding.digests.size()) return nullptr;
  const Digest& digest = holding.digests[number - holding.first];
  return digest != Digest{} ? &digest : nullptr;
}

Tip certified_tip(const Summaries& summaries, Seat lane, std::size_t quorum) {
  std::vector<u64> ends;
  for (const auto& signed_summary : summaries) {
    const Holding& holding = signed_summary->summary.lanes[lane];
    if (!holding.digests.empty()) ends.push_back(holding.first + holding.digests.size() - 1);
  }
  if (ends.size() < quorum) return {};
  // Any two quorums share a summary, and a summary lists at most a lane's credit.
  const u64 top = nth_highest(std::move(ends), quorum);
  for (u64 number = top; number > 0 && top - number < limits::lane_batches; --number) {
    for (std::size_t first = 0; first + quorum <= summaries.size(); ++first) {
      const Digest* digest = digest_at(summaries[first]->summary.lanes[lane], number);
      if (digest == nullptr) continue;
      const Tip tip{number, *digest};
      const auto support = std::ranges::count_if(
          summaries, [&](const auto& one) { return lists(one->summary.lanes[lane], tip); });
      if (static_cast<std::size_t>(support) >= quorum) return tip;
    }
  }
  return {};
}

}  // namespace

bool is_well_formed(const Cluster& cluster, const Summary& summary) {
  return summary.lanes.size() == cluster.seats() &&
         std::ranges::all_of(summary.lanes, [](const Holding& lane) {
           return lane.first >= 1 && lane.first < highest_batch_number &&
                  lane.digests.size() <= limits::lane_batches;
         });
}

bool lists(const Holding& holding, const Tip& tip) {
  const Digest* digest = digest_at(holding, tip.number);
  return digest != nullptr && *digest == tip.digest;
}

std::vector<Tip> certified_tips(const Cluster& cluster, const Summaries& summaries) {
  std::vector<Tip> tips(cluster.seats());
  for (Seat lane = 0; lane < cluster.seats(); ++lane)
    tips[lane] = certified_tip(summaries, lane, cluster.quorum());
  return tips;
}

Time agreed_time(const Cluster& cluster, const Summaries& summaries) {
  KEELHOLD_ASSERT(summaries.size() >= cluster.quorum());
  std::vector<Time> times;
  times.reserve(summaries.size());
  for (const auto& signed_summary : summaries) times.push_back(signed_summary->summary.time);
  return nth_highest(std::move(times), cluster.weak_quorum());
}

bool advances(const std::vector<Tip>& tips, const std::vector<Tip>& known) {
  for (std::size_t lane = 0; lane < tips.size(); ++lane) {
    if (tips[lane].number > (lane < known.size() ? known[lane].number : 0)) return true;
  }
  return false;
}

void raise_tips(std::vector<Tip>& known, const std::vector<Tip>& tips) {
  if (known.size() < tips.size()) known.resize(tips.size());
  for (std::size_t lane = 0; lane < tips.size(); ++lane) {
    if (tips[lane].number > known[lane].number) known[lane] = tips[lane];
  }
}

}  // namespace keelhold
