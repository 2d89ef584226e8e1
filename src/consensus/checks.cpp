#include "consensus/checks.hpp"

namespace keelhold {
namespace {

// Waking a thread costs about half as much as checking a signature.
constexpr std::size_t claims_per_job = 2;

std::vector<SignedClaim> well_signed(const Cluster& cluster, std::vector<SignedClaim> claims) {
  std::erase_if(claims, [&](const SignedClaim& claim) {
    return !cluster.verify(claim.endorsement.lease.terms.key, claim.subject, claim.endorsement.signature);
  });
  return claims;
}

void start(const Process& process, const Effects::VoteCheck& check, EffectQueue& queue) {
  const auto jobs_left = std::make_shared<std::size_t>();
  for (std::span rest(check.claims); !rest.empty(); ++*jobs_left) {
    const auto share = rest.first(std::min(claims_per_job, rest.size()));
    rest = rest.subspan(share.size());
    process.runtime.run(
        Queue::votes,
        [&cluster = process.cluster, claims = std::vector(share.begin(), share.end())]() mutable {
          return well_signed(cluster, std::move(claims));
        },
        [&verifier = process.verifier, &queue, id = check.id,
         jobs_left](const std::vector<SignedClaim>& good) {
          for (const SignedClaim& claim : good) verifier.remember(claim.endorsement, claim.subject);
          if (--*jobs_left == 0) queue.on_votes_checked(id);
        });
  }
}

}  // namespace

void start_checks(const Process& process, Effects& effects, EffectQueue& queue,
                  const OnRequestsChecked& on_checked) {
  for (const Effects::VoteCheck& check : effects.check_votes) start(process, check, queue);
  for (Effects::RequestCheck& check : effects.check_requests) {
    auto done = std::bind_front(on_checked, check.batch->epoch, check.id);
    process.runtime.run(
        Queue::compute,
        [&cluster = process.cluster, check = std::move(check)] { return check.find_forgery(cluster); },
        std::move(done));
  }
}

}  // namespace keelhold
