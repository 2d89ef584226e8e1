#pragma once

#include "base/versioned.hpp"

namespace keelhold {

// Which release a process is of. Its encoding never changes.
struct Release {
  std::array<u8, 3> number{};
  // That its links speak. It runs every ledger up to the newest of them.
  VersionRange versions;

  bool operator==(const Release&) const = default;

  // As `keelhold --version` prints it.
  std::string name() const;
};

Release this_release();

}  // namespace keelhold
