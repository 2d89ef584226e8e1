#include "warden/unreached_witnesses.hpp"

namespace keelhold {
namespace {

// Only a replica that is given a witness can find that it is back. A try in vain delays a rebuild by seconds.
constexpr Duration miss_remembered = 10min;

}  // namespace

void UnreachedWitnesses::on_status(HostId from, const WitnessStatus& witness, Time now) {
  if (witness.reach == WitnessReach::unreached) last_missed_[{from, witness.contact.host}] = now;
  if (witness.reach == WitnessReach::reached) last_missed_.erase({from, witness.contact.host});
}

UnreachedWitnesses::Misses UnreachedWitnesses::misses(HostId from, HostId witness, Time now) const {
  Misses found;
  for (const auto& [hosts, when] : last_missed_) {
    if (hosts.second != witness || now >= when + miss_remembered) continue;
    if (hosts.first == from) found.from_this_host = when;
    found.from_any_host = std::max(found.from_any_host.value_or(when), when);
  }
  return found;
}

}  // namespace keelhold
