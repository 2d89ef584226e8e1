#pragma once

// Slips that the ledger would carry out, and that no later order can undo: accounts or a gateway for a member
// that does not exist, and one key for two members. The commands refuse them before they send the order.

#include "protocol/genesis.hpp"
#include "protocol/journal_entry.hpp"
#include "protocol/request.hpp"

namespace keelhold {

struct MembershipCheck {
  const Genesis& genesis;
  OperatorAction action;
  bool is_new_member = false;                 // the operator means the order to bring one in
  std::vector<PublicKey> first_gateway_keys;  // needed for an admission

  // False if run() would pass whatever the journal holds.
  bool is_needed() const;
  // `earlier` has the entry of every order before this one.
  Expected<> run(std::span<const JournalEntry> earlier) const;
};

}  // namespace keelhold
