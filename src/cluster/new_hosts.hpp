#pragma once

// New machines that take the names, places and addresses of a seat's lost hosts.

#include <map>

#include "cluster/directory.hpp"

namespace keelhold {

using HostKeys = std::map<std::string, PublicKey>;

struct HostChange {
  std::string name;
  PublicKey key{};
  bool is_new = false;
};

// Puts the keys into the seat's warden.toml, which it makes from the plan if that is lost too. A host that is
// not in `given` keeps its key, unless it runs from this very directory. That one gets whatever it lacks: a
// key, and a configuration. Returns every host of the seat. It may be repeated.
Expected<std::vector<HostChange>> take_on_new_hosts(const Cluster& cluster, Seat seat, HostKeys given,
                                                    const ClusterDirectory& directory);

// A line for each host or seat that the handout's wardens' configurations describe otherwise than those which
// `join` has just written. Nobody has signed the handout's, so they are only for the machine's owner to
// check.
std::vector<std::string> hosts_changed_in(const ClusterDirectory& handout, const ClusterDirectory& joined);

}  // namespace keelhold
