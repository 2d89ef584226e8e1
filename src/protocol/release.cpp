#include "protocol/release.hpp"

#include "protocol/clearing.hpp"

namespace keelhold {

static_assert(first_ledger_version == codec::first_version);

std::string Release::name() const {
  return fmt::format("{}.{}.{}", number[0], number[1], number[2]);
}

// Version 3 of the links came with no new rules, so from then on they are one ahead of the ledger.
u16 Release::newest_ledger() const {
  return versions.newest > first_ledger_version ? static_cast<u16>(versions.newest - 1) : versions.newest;
}

Release this_release() {
  return {{KEELHOLD_MAJOR, KEELHOLD_MINOR, KEELHOLD_PATCH},
          {first_ledger_version, newest_ledger_version + 1}};
}

}  // namespace keelhold
