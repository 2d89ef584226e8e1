#include "protocol/request.hpp"

#include <bit>

#include "base/overloaded.hpp"
#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

struct Submission {
  static constexpr std::string_view domain = "keelhold/submission";

  Digest command{};
  Nonce nonce{};
};

bool is_signed_by_enough(const Cluster& cluster, const std::vector<PublicKey>& keys, u16 threshold,
                         const Digest& subject, const std::vector<OperatorSignature>& signatures) {
  return signatures.size() >= threshold && is_increasing(signatures, &OperatorSignature::index) &&
         std::ranges::all_of(signatures, [&](const OperatorSignature& one) {
           return one.index < keys.size() && cluster.verify(keys[one.index], subject, one.signature);
         });
}

bool is_signed(const Cluster& cluster, const GatewayRequest& request) {
  return is_within_limits(cluster, request) &&
         cluster.verify(request.command.key, digest_of(request.command), request.signature);
}

bool is_signed(const Cluster& cluster, const NumberedRequest& request) {
  if (request.command.action.size() > limits::action_bytes) return false;
  if (request.command.serial == 0) return request.signatures.empty();
  return is_signed_by_operators(cluster, request.command.digest(), request.signatures);
}

bool is_signed(const Cluster& cluster, const StopRequest& request) {
  return request.command.action.size() <= limits::action_bytes &&
         is_signed_by_operators(cluster, digest_of(request.command), request.signatures);
}

bool is_signed(const Cluster& cluster, const ClerkRequest& request) {
  return request.command.action.size() <= limits::action_bytes &&
         is_operator(cluster, {}, request.command.key) &&
         cluster.verify(request.command.key, digest_of(request.command), request.signature);
}

bool is_signed(const Cluster& cluster, const HandoverRequest& request) {
  if (request.order.seat >= cluster.seats() || !is_authentic(cluster, request.wardens)) return false;
  const Appointment warden = warden_of(cluster, request.wardens.list, request.order.seat);
  return term_of(request.order.to) == warden.term &&
         cluster.verify(warden.key, digest_of(request.order), request.signature);
}

bool is_signed(const Cluster& cluster, const DelegationRequest& request) {
  return request.command.is_well_formed() &&
         is_signed_by_operators(cluster, digest_of(request.command), request.signatures);
}

bool is_signed(const Cluster& cluster, const DelegatedRequest& request) {
  const auto& [under, command] = request.command;
  const std::size_t action_bytes = std::visit([](const auto& kind) { return kind.action.size(); }, command);
  if (!under.is_well_formed() || action_bytes > limits::action_bytes) return false;
  const Digest subject = digest_of(request.command);
  if (const auto* clerks = std::get_if<ClerkCommand>(&command))
    return under.names(clerks->key) &&
           is_signed_by_enough(cluster, {clerks->key}, 1, subject, request.signatures);
  return is_signed_by_enough(cluster, under.officers, under.threshold, subject, request.signatures);
}

template <class Plain>
const decltype(Plain::command)* command_in(const Request& request) {
  if (const auto* plain = std::get_if<Plain>(&request)) return &plain->command;
  const auto* delegated = std::get_if<DelegatedRequest>(&request);
  return delegated != nullptr ? std::get_if<decltype(Plain::command)>(&delegated->command.command) : nullptr;
}

}  // namespace

bool is_signed_by_operators(const Cluster& cluster, const Digest& subject,
                            const std::vector<OperatorSignature>& signatures) {
  const Genesis& genesis = cluster.genesis();
  return is_signed_by_enough(cluster, genesis.operators, genesis.operator_threshold, subject, signatures);
}

Delegation staff_under(const Genesis& genesis, const Delegation& in_force) {
  if (in_force.number > 0) return in_force;
  return {0, genesis.operators, genesis.operator_threshold, genesis.clerk};
}

bool needs_version_3(const Request& request) {
  return std::holds_alternative<DelegationRequest>(request) ||
         std::holds_alternative<DelegatedRequest>(request);
}

const NumberedCommand* numbered_in(const Request& request) {
  return command_in<NumberedRequest>(request);
}

const StopCommand* stop_in(const Request& request) {
  return command_in<StopRequest>(request);
}

const ClerkCommand* clerks_in(const Request& request) {
  return command_in<ClerkRequest>(request);
}

const Delegation& delegation_of(const Request& request) {
  static const Delegation none;
  const auto* delegated = std::get_if<DelegatedRequest>(&request);
  return delegated != nullptr ? delegated->command.under : none;
}

Request sign_as_clerk(const Cluster& cluster, const Delegation& in_force, const SigningKey& key,
                      const Nonce& nonce, const ClerkAction& action) {
  const ClerkCommand command = clerk_command(key.public_key(), nonce, action);
  if (in_force.number == 0) return ClerkRequest{command, cluster.sign(key, digest_of(command))};
  const DelegatedCommand delegated{in_force, command};
  return DelegatedRequest{delegated, {{0, cluster.sign(key, digest_of(delegated))}}};
}

bool is_operator(const Cluster& cluster, const Delegation& in_force, const PublicKey& key) {
  if (in_force.number > 0) return in_force.names(key);
  return key == cluster.genesis().clerk || std::ranges::count(cluster.genesis().operators, key) > 0;
}

bool is_within_limits(const Cluster& cluster, const GatewayRequest& request) {
  const std::size_t count = request.command.operations;
  return count >= 1 && count <= limits::operations_per_request && request.tags.size() <= cluster.seats();
}

Nonce draw_nonce(Runtime& runtime) {
  return std::bit_cast<Nonce>(std::array<u64, 2>{runtime.random(), runtime.random()});
}

Digest request_digest(const Request& request) {
  return std::visit(
      Overloaded{[](const GatewayRequest& kind) { return digest_of(kind.command); },
                 [](const NumberedRequest& kind) {
                   return digest_of(Submission{kind.command.digest(), kind.nonce});
                 },
                 [](const HandoverRequest& kind) { return digest_of(kind.order); },
                 [](const ClerkRequest& kind) { return digest_of(kind.command); },
                 [](const auto& kind) { return digest_of(Submission{digest_of(kind.command), kind.nonce}); }},
      request);
}

bool is_authentic(const Cluster& cluster, const Request& request) {
  return std::visit([&](const auto& kind) { return is_signed(cluster, kind); }, request);
}

std::size_t operation_count(const Request& request) {
  if (const auto* from_gateway = std::get_if<GatewayRequest>(&request))
    return from_gateway->command.operations;
  // Closing a window writes an entry for each member, and showing one answers with up to 172 KB.
  return clerks_in(request) != nullptr ? limits::operations_per_request : 1;
}

}  // namespace keelhold
