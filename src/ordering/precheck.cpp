#include "ordering/precheck.hpp"

namespace keelhold {
namespace {

// Waking a thread costs about half as much as checking a signature.
constexpr std::size_t least_claims = 2;
constexpr std::size_t claims_per_job = 2;

std::vector<Precheck::Claim> well_signed(const Cluster& cluster, std::vector<Precheck::Claim> claims) {
  std::erase_if(claims, [&](const Precheck::Claim& claim) {
    return !cluster.verify(claim.endorsement.lease.terms.key, claim.subject, claim.endorsement.signature);
  });
  return claims;
}

}  // namespace

Precheck::Precheck(const Process& process, std::vector<Claim> claims) {
  Verifier& verifier = process.verifier;
  std::erase_if(claims,
                [&](const Claim& claim) { return verifier.remembers(claim.endorsement, claim.subject); });
  if (claims.size() < least_claims) return;
  for (std::span rest(claims); !rest.empty(); ++*jobs_left_) {
    const auto share = rest.first(std::min(claims_per_job, rest.size()));
    rest = rest.subspan(share.size());
    process.runtime.run(
        Queue::votes,
        [&cluster = process.cluster, mine = std::vector(share.begin(), share.end())]() mutable {
          return well_signed(cluster, std::move(mine));
        },
        [&verifier, jobs_left = jobs_left_](const std::vector<Claim>& good) {
          for (const Claim& claim : good) verifier.remember(claim.endorsement, claim.subject);
          --*jobs_left;
        });
  }
}

}  // namespace keelhold
