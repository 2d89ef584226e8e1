#include "cluster/restated.hpp"

#include <algorithm>

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Nothing if there is no such file, or it is another cluster's, as in a backup that was renewed in part.
Expected<std::optional<Motion>> load_own_motion(const Digest& cluster, const fs::path& file) {
  if (!fs::exists(file)) return std::nullopt;
  auto motion = load_motion(file);
  KEELHOLD_TRY(motion);
  if (digest_of(motion->genesis) != cluster) return std::nullopt;
  return std::move(*motion);
}

LedgerVersion version_in(const Motion& motion) {
  const auto* order = std::get_if<NumberedMotion>(&motion.matter);
  const auto* raise = order != nullptr ? std::get_if<RaiseVersion>(&order->action) : nullptr;
  return raise != nullptr && motion.missing() == 0 ? raise->version : 0;
}

}  // namespace

Expected<LedgerVersion> noted_version(const Digest& cluster, const ClusterDirectory& directory) {
  const auto motion = load_own_motion(cluster, directory.version_motion());
  KEELHOLD_TRY(motion);
  if (!*motion) return 0;
  if (const LedgerVersion version = version_in(**motion); version > 0) return version;
  return failure("{} is no signed order that raises the version: copy it here again",
                 directory.version_motion().string());
}

Expected<> note_version(const ClusterDirectory& directory, const Motion& order) {
  const LedgerVersion version = version_in(order);
  if (version == 0 || noted_version(digest_of(order.genesis), directory).value_or(0) >= version) return {};
  if (const auto stored = store_motion(order, directory.version_motion()); !stored)
    return failure("the version is raised, but `recover` would not know: {}. Ask again here",
                   stored.error().message);
  return {};
}

// The cluster's id covers its founding's settings, so they need no signature.
Expected<std::optional<RecoveryTerms>> load_recovery_terms(const Cluster& cluster,
                                                           const ClusterDirectory& directory) {
  if (!cluster.genesis().descent) return std::nullopt;
  return load_own_motion(cluster.id(), directory.founding_motion())
      .map([](const std::optional<Motion>& motion) {
        return motion ? motion->recovery_terms() : std::nullopt;
      });
}

Expected<Restated> load_restated(const Cluster& lost, const ClusterDirectory& directory,
                                 const Delegation& given) {
  const auto terms = load_recovery_terms(lost, directory);
  KEELHOLD_TRY(terms);
  const auto version = noted_version(lost.id(), directory);
  KEELHOLD_TRY(version);
  const auto noted = load_delegation(directory);
  KEELHOLD_TRY(noted);
  const RecoveryTerms founded = terms->value_or(RecoveryTerms{});
  for (const Delegation& known : {noted->delegation, founded.delegation}) {
    if (given.number == 0 || given.number != known.number || given == known) continue;
    return failure("--delegation: {} has another delegation {}, which was in force: leave the flag out",
                   directory.root().string(), given.number);
  }
  const bool is_signed = is_authentic(lost, DelegationRequest{noted->delegation, noted->signatures});
  return Restated{std::ranges::max({founded.delegation, is_signed ? noted->delegation : Delegation{}, given},
                                   {}, &Delegation::number),
                  std::max(founded.version, *version), noted->delegation.number};
}

}  // namespace keelhold
