#pragma once

// What can be asked of the cluster. Everything here is ordered, reads too.

#include "base/runtime.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

using Reference = std::array<u8, 16>;
using Nonce = std::array<u8, 16>;
using Tag = std::array<u8, 16>;

// A hash that stands for one transfer, its idempotency key, and all that its outbox took in before it. Nobody
// else can predict it. It is 0 for a gateway that keeps no outbox.
using Origin = u64;

// Sessions are a gateway's fencing tokens. Opening one ends the one before, whose orders then move nothing.
using SessionNumber = u64;
// For a sender that keeps no outbox. It is never fenced, and what it writes ends the open session.
inline constexpr SessionNumber no_session = 0;
// Has always ended. For a gateway that keeps an outbox, while it has no session of its own.
inline constexpr SessionNumber ended_session = 1;

struct Transfer {
  TransferId id = 0;  // from 1
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  // Tells apart two equal payments that two copies of a gateway have given the same id.
  Origin origin = 0;

  bool operator==(const Transfer&) const = default;
};

// The balance, and where the account's statement starts.
struct ReadAccount {
  AccountId account = 0;
};

// The lowest id above every id of this gateway that has a verdict or is void.
struct ReadNextId {
  u64 padding = 0;  // or a small batch of these would be a huge one in memory
};

enum class GatewayField : u8 {
  session,        // the number of the last session that was opened
  session_token,  // what it was opened with, or 0 if it has ended
  admissions,     // a sum over the operators' admissions of this gateway, which each one changes
  kept_below,     // above the id of every decided transfer that has an origin
  last_origin,    // the origin of the highest of those
};
constexpr GatewayField highest(GatewayField /*field*/) {
  return GatewayField::last_origin;
}

// One field of what the ledger knows about the gateway itself.
struct ReadGateway {
  GatewayField field = GatewayField::session;
  u64 padding = 0;
};

// Does nothing unless `number` is the next, so a copy that arrives late cannot reopen an old session.
struct OpenSession {
  SessionNumber number = 0;
  u64 token = 0;  // random, so that of two processes that ask for one number, each can tell who got it
};

using Operation = std::variant<Transfer, ReadAccount, ReadNextId, ReadGateway, OpenSession>;

struct GatewayOrder {
  static constexpr std::string_view domain = "keelhold/gateway-order";

  GatewayId gateway = 0;
  // Carried along so that a signature can be checked without state. Execution compares it with the ledger's.
  PublicKey key{};
  Nonce nonce{};  // fresh, so that no old result can answer this order
  // The gateway awaits no id below this. Those that have no verdict by now are void.
  TransferId floor = 0;
  std::vector<Operation> operations;  // executed in order
  // If it has ended, the floor is ignored and every transfer is `fenced`.
  SessionNumber session = no_session;
  // What the signer takes for the ledger's `last_origin`. An order with a session and a transfer is fenced in
  // the same way, unless the ledger's is this, or that of one of the order's own transfers.
  Origin after = 0;
};

struct GatewayRequest {
  GatewayOrder order;
  Signature signature{};
  std::vector<Tag> tags;  // by seat, or none: see tags.hpp
};

// Opens `count` empty accounts under the next free numbers. The result's value is the first.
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
// carry on.
struct AdmitGateway {
  GatewayId gateway = 0;
  InstitutionId institution = 0;
  PublicKey key{};
};

// What the ledger holds of a gateway that may send orders.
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

using OperatorAction = std::variant<OpenAccounts, FundAccount, AdmitGateway, RevokeGateway, SetTime>;

struct OperatorOrder {
  static constexpr std::string_view domain = "keelhold/operator-order";

  // 1, 2, 3, ...: each executes once, in this order. Serial 0 is never due, so it needs no signature: it only
  // asks for the next.
  u64 serial = 0;
  OperatorAction action;
};

// Enough of them have signed `subject`, and nobody else.
bool is_signed_by_operators(const Cluster& cluster, const Digest& subject,
                            const std::vector<OperatorSignature>& signatures);

struct OperatorRequest {
  OperatorOrder order;
  std::vector<OperatorSignature> signatures;  // by increasing index
  // Drawn by whoever submits the order, long after it was signed. The result names it, so the result of an
  // earlier execution of the same order cannot pass for the answer to this request.
  Nonce nonce{};
};

// A read of the ledger, for operators' tools and wardens. The result's value is the next serial. Its block
// was decided after the nonce was drawn, so that block's header covers all that had been executed by then.
inline OperatorRequest ledger_read(const Nonce& nonce) {
  return {.order = {.serial = 0}, .nonce = nonce};
}

Nonce draw_nonce(Runtime& runtime);

// Does nothing unless `from` fills the seat, and `to` is greater. But a new warden's first handover replaces
// whatever an earlier warden has put there, so that a thief cannot dodge it by handing over again and again.
struct HandoverOrder {
  static constexpr std::string_view domain = "keelhold/handover";

  Seat seat = 0;
  Incarnation from;
  Incarnation to;
  // Of the first process of `to`. A disk that another process began never votes, so a warden with an old
  // state that makes an incarnation twice makes no second voter. See spec/first_key.pml.
  PublicKey first_key{};
};

struct HandoverRequest {
  HandoverOrder order;
  Signature signature{};     // of the seat's warden in the term of `to`
  SignedWardenList wardens;  // names that warden
};

using Request = std::variant<GatewayRequest, OperatorRequest, HandoverRequest>;

// What a result names. It is also what is signed, except that operators sign their order without a nonce.
Digest request_digest(const Request& request);

bool is_within_limits(const Cluster& cluster, const GatewayRequest& request);

// Within limits, and signed by whom it claims. Needs no state, so every replica at any height agrees.
bool is_authentic(const Cluster& cluster, const Request& request);

std::size_t operation_count(const Request& request);

}  // namespace keelhold
