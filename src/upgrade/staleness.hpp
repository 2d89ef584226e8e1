#pragma once

// If the old release has run since its disks were copied, a motion may lack transfers that it confirmed.

#include "protocol/upgrade.hpp"
#include "upgrade/machine.hpp"

namespace keelhold {

// Fails if anything in the home, which is of that format, is later than the terms. Changes nothing.
Expected<> check_not_stale(const Cluster& cluster, const UpgradeTerms& terms, const Home& home,
                           format1::Format format);

}  // namespace keelhold
