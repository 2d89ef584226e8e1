#pragma once

#include "history/store.hpp"

namespace keelhold {

// What a checker answers its vault.
struct OfferResult {
  enum class Status : u8 {
    stored,      // now, or earlier
    unattested,  // the header's leases may have ended meanwhile
    refused,
    unreadable,  // the store could not be read
    full,
    unwritable,
    wanted,  // see IsCheckpointWanted
  };

  Status status = Status::stored;
  std::string cause;
  Time wanted_since;  // when the period began whose checkpoint is wanted
};
constexpr OfferResult::Status highest(OfferResult::Status /*status*/) {
  return OfferResult::Status::wanted;
}

inline OfferResult result_of(const WriteResult& written) {
  using enum OfferResult::Status;
  if (written.is_stored()) return {};
  return {written.status == WriteResult::Status::full ? full : unwritable, written.cause};
}

}  // namespace keelhold
