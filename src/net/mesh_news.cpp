#include "net/mesh_news.hpp"

namespace keelhold {
namespace {

// Each is about fifty times what it takes.
constexpr Duration cost_of_a_signature = 4ms;
constexpr Duration cost_of_a_lease = 100us;
constexpr Duration most_saved = 20ms;

}  // namespace

MeshNews::MeshNews(Verifier& verifier, MeshDirectory& directory)
    : verifier_(verifier),
      directory_(directory),
      allowances_(verifier.cluster().seats(), Allowance(most_saved)) {}

bool MeshNews::on_news(PeerId peer, Seat seat, std::vector<Lease> leases) {
  std::ranges::reverse(leases);
  return told_.try_emplace(peer, Told{seat, std::move(leases)}).second;
}

Time MeshNews::poll(Time now) {
  Time wake = never;
  for (auto& [peer, told] : told_) {
    const Allowance& allowance = allowances_[told.seat];
    while (!told.unchecked.empty() && allowance.allows(now)) check_next(told, now);
    if (told.unchecked.empty()) {
      told.unchecked.shrink_to_fit();
    } else {
      wake = std::min(wake, allowance.free_at() + cost_of_a_signature);
    }
  }
  return wake;
}

void MeshNews::check_next(Told& told, Time now) {
  const Lease lease = std::move(told.unchecked.back());
  told.unchecked.pop_back();
  const u64 checks_before = verifier_.checks();
  if (verifier_.is_live(lease, now)) directory_.learn(lease);
  const auto checks = static_cast<Duration::rep>(verifier_.checks() - checks_before);
  allowances_[told.seat].spend(now, cost_of_a_lease + checks * cost_of_a_signature);
}

}  // namespace keelhold
