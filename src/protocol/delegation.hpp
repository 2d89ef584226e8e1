#pragma once

// The genesis file's operators are the root. They may hand the clearing house's orders to officers, and name
// another clerk. Then the root signs only what changes the cluster itself. spec/delegations.py has the rules.

#include <vector>

#include "base/signature.hpp"

namespace keelhold {

struct Delegation {
  static constexpr std::string_view domain = "keelhold/delegation";
  // So that one fits in an entry.
  static constexpr std::size_t max_officers = 16;

  // Any higher number takes this one's place. With 0 it is none, and the genesis file's keys are in force.
  u64 number = 0;
  std::vector<PublicKey> officers;
  u16 threshold = 0;
  PublicKey clerk{};

  bool operator==(const Delegation&) const = default;

  // As an officer, or as the clerk.
  bool names(const PublicKey& key) const;
  // It has a number, a threshold that its officers can meet, and no key twice.
  bool is_well_formed() const;
};

}  // namespace keelhold
