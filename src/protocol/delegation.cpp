#include "protocol/delegation.hpp"

#include <algorithm>
#include <set>

namespace keelhold {

bool Delegation::names(const PublicKey& key) const {
  return key == clerk || std::ranges::count(officers, key) > 0;
}

bool Delegation::is_well_formed() const {
  if (number == 0 || officers.size() > max_officers) return false;
  std::set<PublicKey> keys(officers.begin(), officers.end());
  keys.insert(clerk);
  return threshold >= 1 && threshold <= officers.size() && keys.size() == officers.size() + 1;
}

}  // namespace keelhold
