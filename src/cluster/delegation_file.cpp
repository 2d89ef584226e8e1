#include "cluster/delegation_file.hpp"

namespace keelhold {

Expected<SignedDelegation> load_delegation(const ClusterDirectory& directory) {
  if (!std::filesystem::exists(directory.delegation())) return SignedDelegation{};
  const auto bytes = load_file(directory.delegation(), 16 * kib);
  KEELHOLD_TRY(bytes);
  auto noted = decode<SignedDelegation>(*bytes);
  if (noted && noted->delegation.is_well_formed()) return noted;
  return failure("{} is not a delegation: copy it here again, or submit its motion here again",
                 directory.delegation().string());
}

Expected<> note_delegation(const ClusterDirectory& directory, const SignedDelegation& in_force) {
  const auto noted = load_delegation(directory);
  if (in_force.delegation.number == 0 || (noted && noted->delegation.number > in_force.delegation.number))
    return {};
  return store_file(directory.delegation(), encode(in_force), Readers::everyone);
}

}  // namespace keelhold
