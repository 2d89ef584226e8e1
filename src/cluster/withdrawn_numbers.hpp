#pragma once

// Delegations, lists of addresses and wardens' terms give way to any higher number. A withdrawal that takes
// the very next number is therefore void after any change. One that has to skip numbers is not, unless the
// next change skips them too. So the directory that proposes such a withdrawal notes its number.

#include "cluster/directory.hpp"

namespace keelhold {

// The highest that a withdrawal from this directory has taken by skipping, or 0.
struct WithdrawnNumbers {
  Digest cluster{};
  u64 delegation = 0;
  u64 address_list = 0;
  std::vector<Term> terms;  // by seat
};

Expected<WithdrawnNumbers> load_withdrawn_numbers(const Cluster& cluster, const ClusterDirectory& directory);

// Lowers none of those that are noted.
Expected<> note_withdrawn_numbers(const Cluster& cluster, const ClusterDirectory& directory,
                                  const WithdrawnNumbers& taken);

}  // namespace keelhold
