#include "protocol/release.hpp"

#include "protocol/clearing.hpp"

namespace keelhold {

static_assert(first_ledger_version == codec::first_version);

std::string Release::name() const {
  return fmt::format("{}.{}.{}", number[0], number[1], number[2]);
}

Release this_release() {
  return {{KEELHOLD_MAJOR, KEELHOLD_MINOR, KEELHOLD_PATCH}, {first_ledger_version, newest_ledger_version}};
}

}  // namespace keelhold
