#pragma once

#include "base/versioned.hpp"

namespace keelhold {

// Which release a process is of. Its encoding never changes.
struct Release {
  std::array<u8, 3> number{};
  VersionRange versions;  // that its links speak

  bool operator==(const Release&) const = default;

  // As `keelhold --version` prints it.
  std::string name() const;
  // It runs every ledger up to this version.
  u16 newest_ledger() const;
};

Release this_release();

}  // namespace keelhold
