#include "protocol/release.hpp"

#include <algorithm>

#include "protocol/clearing.hpp"

namespace keelhold {

static_assert(first_ledger_version == codec::first_version);

std::string Release::name() const {
  return fmt::format("{}.{}.{}", number[0], number[1], number[2]);
}

// Versions 3 and 4 of the links came with no new rules.
constexpr u16 links_lead = 2;

u16 Release::newest_ledger() const {
  return static_cast<u16>(std::max(versions.newest - links_lead, int{first_ledger_version}));
}

Release this_release() {
  return {{KEELHOLD_MAJOR, KEELHOLD_MINOR, KEELHOLD_PATCH},
          {first_ledger_version, newest_ledger_version + links_lead}};
}

}  // namespace keelhold
