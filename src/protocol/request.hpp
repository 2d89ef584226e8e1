#pragma once

// What can be asked of the cluster. Everything here is ordered, reads too.

#include "base/runtime.hpp"
#include "protocol/gateway_command.hpp"
#include "protocol/genesis.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

using Tag = std::array<u8, 16>;

struct GatewayRequest {
  GatewayCommand command;
  Signature signature{};
  std::vector<Tag> tags;  // by seat, or none: see tags.hpp
};

// Enough of them have signed `subject`, and nobody else.
bool is_signed_by_operators(const Cluster& cluster, const Digest& subject,
                            const std::vector<OperatorSignature>& signatures);

struct NumberedRequest {
  NumberedCommand command;
  std::vector<OperatorSignature> signatures;  // of command.digest(), by increasing index
  // Drawn by whoever submits the command, long after it was signed. The result names it, so the result of an
  // earlier execution of the same command cannot pass for the answer to this request.
  Nonce nonce{};
};

struct StopRequest {
  StopCommand command;
  std::vector<OperatorSignature> signatures;  // of digest_of(command), by increasing index
  Nonce nonce{};                              // as in a NumberedRequest
};

struct ClerkRequest {
  ClerkCommand command;
  Signature signature{};  // of digest_of(command), by the command's key, which the genesis file must name
};

// The next two need version 3: see needs_version_3().

// It takes no serial, or a thief of the officers' keys could hold it off by spending them.
struct DelegationRequest {
  Delegation command;
  std::vector<OperatorSignature> signatures;  // the root's, of digest_of(command), by increasing index
  Nonce nonce{};                              // as in a NumberedRequest
};

// Like a gateway's request it brings its own keys, so anybody can make an authentic one. The ledger decides.
struct DelegatedRequest {
  DelegatedCommand command;
  // Of digest_of(command), by increasing index into its officers. A clerk's command has one, with index 0, by
  // its own key, which the delegation must name.
  std::vector<OperatorSignature> signatures;
  Nonce nonce{};  // as in a NumberedRequest
};

// Those who sign and carry orders while `in_force` is: itself, or if it is none, the genesis file's keys.
Delegation staff_under(const Genesis& genesis, const Delegation& in_force);
// One of those: it may read the whole journal, and submit operators' commands.
bool is_operator(const Cluster& cluster, const Delegation& in_force, const PublicKey& key);

// A read of the ledger, for operators' tools and wardens. The result has the next serial. Its block was
// decided after the nonce was drawn, so that block's header covers all that had been executed by then.
inline NumberedRequest ledger_read(const Nonce& nonce) {
  return {.command = {.serial = 0}, .nonce = nonce};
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

using Request = std::variant<GatewayRequest, NumberedRequest, HandoverRequest, StopRequest, ClerkRequest,
                             DelegationRequest, DelegatedRequest>;

// An earlier release cannot decode it. So until the ledger's version is 3, no door takes it, and no replica
// takes a batch that has it.
bool needs_version_3(const Request& request);

// Null unless the request has a command of that kind, under a delegation or under none.
const NumberedCommand* numbered_in(const Request& request);
const StopCommand* stop_in(const Request& request);
const ClerkCommand* clerks_in(const Request& request);
// The one that it is given under, which may be none.
const Delegation& delegation_of(const Request& request);

// `key` is one that passes is_operator().
Request sign_as_clerk(const Cluster& cluster, const Delegation& in_force, const SigningKey& key,
                      const Nonce& nonce, const ClerkAction& action);

// What a result names. It is also what is signed, except that operators sign a command without a nonce.
Digest request_digest(const Request& request);

bool is_within_limits(const Cluster& cluster, const GatewayRequest& request);

// Within limits, and signed by whom it claims. Needs no state, so every replica at any height agrees.
bool is_authentic(const Cluster& cluster, const Request& request);

// What it counts as in quotas and in the limits of batches.
std::size_t operation_count(const Request& request);

}  // namespace keelhold
