#pragma once

// What the clearing house can ask of the ledger:
//
//   numbered   m of n operators, and the next serial
//   stop       m of n operators, and no serial, so that it can be signed in advance
//   clerk's    the clerk's key alone, or one operator's

#include "protocol/clearing.hpp"
#include "protocol/request.hpp"

namespace keelhold {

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

// The first five keep their places, so that motions signed under format 1 stay valid.
using NumberedAction =
    std::variant<OpenAccounts, FundAccount, AdmitGateway, RevokeGateway, SetTime, AddMember, SetLimits,
                 DefundAccount, ResumeMember, SettleWindow, RaiseVersion>;

// Each of these names its target's state, and does nothing once the target has been let in again.
struct SuspendMember {
  MemberId member = 0;
  u64 resumptions = 0;
};

struct StopGateway {
  GatewayId gateway = 0;
  u64 admissions = 0;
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

using ClerkAction = std::variant<CloseWindow, ShowWindow, ShowMember, ShowGateway>;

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
