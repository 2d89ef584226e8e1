#pragma once

// What the clearing house can ask of the ledger:
//
//   numbered   m of n operators, and the next serial
//   stop       m of n operators, and no serial, so that it can be signed in advance
//   clerk's    the clerk's key alone, or one operator's
//
// Once a Delegation is in force, its officers and its clerk take their places, and each command names it.

#include "base/hash.hpp"
#include "base/signature.hpp"
#include "protocol/delegation.hpp"
#include "protocol/members.hpp"

namespace keelhold {

// Opens `count` empty accounts under the next free numbers.
struct OpenAccounts {
  InstitutionId institution = 0;
  u32 count = 0;
  Reference reference{};  // tells this order from another for as many accounts
};

// The only way to create money.
struct FundAccount {
  AccountId account = 0;
  Amount amount = 0;
  Reference reference{};
};

// Admits a new gateway under the next free number, or gives an old one of that institution a new key. Ids
// carry on. Once a stop command has revoked the gateway, that takes ReadmitGateway.
struct AdmitGateway {
  GatewayId gateway = 0;
  InstitutionId institution = 0;
  PublicKey key{};
};

struct ReadmitGateway {
  AdmitGateway admission;
  Position stop = 0;  // the entry of the gateway's latest stop, so that nothing signed before it can undo it
};

// What the ledger holds of a gateway that may send commands.
struct AdmittedGateway {
  InstitutionId institution = 0;
  PublicKey key{};
};

struct RevokeGateway {
  GatewayId gateway = 0;
};

// The only way for the ledger's time to go back, after wrong clocks have dated a block in the future. It
// takes the time that the seats' clocks agree on for the order's block, since no date that operators sign is
// still the time when it executes. That begins a new era. A deadline is an era and a time, and those of every
// earlier era have passed, so nothing that had expired comes back. Leases never depend on the ledger's time.
struct SetTime {
  Time not_before;  // when the order was drafted, so that clocks that are behind cannot go further back
};

struct AddMember {
  MemberId member = 0;
};

// Lowering a limit removes nothing.
struct SetLimits {
  MemberId member = 0;
  LimitChanges changes;
};

// The only way to destroy money. It takes only what is available.
struct DefundAccount {
  AccountId account = 0;
  Amount amount = 0;
  Reference reference{};
};

struct ResumeMember {
  MemberId member = 0;
  Position suspension = 0;  // its entry, so that this cannot lift a later one
};

// Takes the oldest closed window's nets out of the members' debts. It moves no balance.
struct SettleWindow {
  WindowNumber window = 0;
  Reference reference{};  // the central bank's
};

// To the next version. A replica that cannot run it stops there.
struct RaiseVersion {
  LedgerVersion version = 0;
};

// The next three need version 3.

// Lists a member, or replaces its listing. Nothing takes one away.
struct ListMember {
  MemberId member = 0;
  Listing listing;
};

// The rights are the key's, under every number that has it. An admission that names none leaves them alone.
struct AdmitWithRights {
  AdmitGateway admission;
  Position stop = no_position;  // as in ReadmitGateway, if it was ever stopped
  KeyRights rights;
};

// A funding or defunding that is `invalid` unless the account is that member's.
struct FundMember {
  MemberId member = 0;
  std::variant<FundAccount, DefundAccount> order;
};

// The first five keep their places, so that motions signed under format 1 stay valid.
using NumberedAction = std::variant<OpenAccounts, FundAccount, AdmitGateway, RevokeGateway, SetTime,
                                    AddMember, SetLimits, DefundAccount, ResumeMember, SettleWindow,
                                    RaiseVersion, ReadmitGateway, ListMember, AdmitWithRights, FundMember>;

// Nothing if it does not decode, as a ledger of that version sees it.
std::optional<NumberedAction> read_action(ByteView action, LedgerVersion version);
bool needs_version_3(const NumberedAction& action);
// The root gives it, and never officers. With it, a thief of their keys could keep its dismissal from
// executing.
bool is_for_root(const NumberedAction& action);

// Of either kind. `stop` is no_position for a gateway that was never stopped.
NumberedAction admission_after(Position stop, const AdmitGateway& admission);
// Null unless the action is an admission of some kind.
const AdmitGateway* admission_in(const NumberedAction& action);

// Each of these names its target's state, and does nothing once the target has been let in again. Against
// a stop that is in force it works only if it names that stop's entry, and so was signed since. It then takes
// that one's place, and no order that was signed to lift that one is good any more.
struct SuspendMember {
  MemberId member = 0;
  u64 resumptions = 0;
  Position renews = no_position;
};

// It stops every other gateway that has the same key, too.
struct StopGateway {
  GatewayId gateway = 0;
  u64 admissions = 0;
  Position renews = no_position;
};

using StopAction = std::variant<SuspendMember, StopGateway>;

// Does nothing unless that window is open. Sign it only once it is: a door could keep it until then.
struct CloseWindow {
  WindowNumber window = 0;
};

struct ShowWindow {
  WindowNumber window = 0;
  u32 first_member = 0;  // counted in the order in which they joined
};

// These two give what a stop command or a resumption must name.
struct ShowMember {
  MemberId member = 0;
};

struct ShowGateway {
  GatewayId gateway = 0;
};

// Finds a gateway that has this key, or had it, and belongs to another member than this one. Or else another
// than `wanted_for` that a stop command has ever revoked.
struct FindKey {
  PublicKey key{};
  MemberId other_than = 0;
  GatewayId wanted_for = 0;
};

// Needs version 3.
struct ShowMembers {
  u32 first_member = 0;  // as in ShowWindow
};

// Likewise. It is for audits, and shows nothing that the journal does not.
struct ShowBalances {
  u64 first_account = 0;  // counted in the order in which they were opened
};

using ClerkAction =
    std::variant<CloseWindow, ShowWindow, ShowMember, ShowGateway, FindKey, ShowMembers, ShowBalances>;

// In each command the action travels as its encoding, so that doors and replicas can order one from a later
// release. Its first byte says which it is, and so which version of the ledger it needs.

struct NumberedCommand {
  // 1, 2, 3, ...: each executes once, in this order. Serial 0 is never due, so it needs no signature: it only
  // asks for the next.
  u64 serial = 0;
  Bytes action;

  // What the operators sign. It leaves out the action's length, as format 1 did.
  Digest digest() const;
};

struct StopCommand {
  static constexpr std::string_view domain = "keelhold/stop-command";

  Bytes action;
};

struct ClerkCommand {
  static constexpr std::string_view domain = "keelhold/clerk-command";

  PublicKey key{};
  Nonce nonce{};  // fresh, so that no old result can answer this command
  Bytes action;
};

// Needs version 3. It executes only while this very delegation is in force.
struct DelegatedCommand {
  static constexpr std::string_view domain = "keelhold/delegated-command";

  Delegation under;
  std::variant<NumberedCommand, StopCommand, ClerkCommand> command;
};

inline NumberedCommand numbered_command(u64 serial, const NumberedAction& action) {
  return {serial, encode(action)};
}

inline StopCommand stop_command(const StopAction& action) {
  return {encode(action)};
}

inline ClerkCommand clerk_command(const PublicKey& key, const Nonce& nonce, const ClerkAction& action) {
  return {key, nonce, encode(action)};
}

}  // namespace keelhold
