#pragma once

// The rules of the ledger. Each function completes an entry that has its time, and changes no state.
// docs/auditor/entries.md gives the same rules in words.

#include "ledger/ledger_state.hpp"
#include "protocol/call.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// Whether the signer's key has the rights for the call, and its member is listed if the call needs that. So
// nothing but the operators' orders puts an entry of version 3 into the feed of a member that is not listed.
bool may_make(const LedgerState& state, GatewayId signer, MemberIndex member, const Call& call);

// Puts into the entry what was sent, which is all that a decline holds. `caller` is the member.
void describe(const CallOperation& operation, MemberId caller, Entry& entry);

// Gives a described operation its verdict, and if that is `ok`, what the ledger adds. No hold is due.
void judge(const LedgerState& state, MemberIndex caller, const CallOperation& operation, Entry& entry);

// The verdict is `ok` or `invalid`.
void judge(const LedgerState& state, const NumberedAction& action, Entry& entry);

// Names both accounts and both members, with the payer first unless `caller` is only the payee's.
void name_parties(const LedgerState& state, const HoldRow& hold, std::optional<MemberIndex> caller,
                  Entry& entry);

// The last step for every entry: its members' sequence numbers, and its accounts' previous entries.
void number_sides(const LedgerState& state, Entry& entry);

}  // namespace keelhold
