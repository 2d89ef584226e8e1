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
  return request.command.action.size() <= limits::action_bytes && is_operator(cluster, request.command.key) &&
         cluster.verify(request.command.key, digest_of(request.command), request.signature);
}

bool is_signed(const Cluster& cluster, const HandoverRequest& request) {
  if (request.order.seat >= cluster.seats() || !is_authentic(cluster, request.wardens)) return false;
  const Appointment warden = warden_of(cluster, request.wardens.list, request.order.seat);
  return term_of(request.order.to) == warden.term &&
         cluster.verify(warden.key, digest_of(request.order), request.signature);
}

}  // namespace

bool is_signed_by_operators(const Cluster& cluster, const Digest& subject,
                            const std::vector<OperatorSignature>& signatures) {
  const Genesis& genesis = cluster.genesis();
  return signatures.size() >= genesis.operator_threshold &&
         is_increasing(signatures, &OperatorSignature::index) &&
         std::ranges::all_of(signatures, [&](const OperatorSignature& one) {
           return one.index < genesis.operators.size() &&
                  cluster.verify(genesis.operators[one.index], subject, one.signature);
         });
}

bool is_operator(const Cluster& cluster, const PublicKey& key) {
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
  return std::visit(Overloaded{[](const GatewayRequest& kind) { return digest_of(kind.command); },
                               [](const NumberedRequest& kind) {
                                 return digest_of(Submission{kind.command.digest(), kind.nonce});
                               },
                               [](const HandoverRequest& kind) { return digest_of(kind.order); },
                               [](const StopRequest& kind) {
                                 return digest_of(Submission{digest_of(kind.command), kind.nonce});
                               },
                               [](const ClerkRequest& kind) { return digest_of(kind.command); }},
                    request);
}

bool is_authentic(const Cluster& cluster, const Request& request) {
  return std::visit([&](const auto& kind) { return is_signed(cluster, kind); }, request);
}

std::size_t operation_count(const Request& request) {
  if (const auto* from_gateway = std::get_if<GatewayRequest>(&request))
    return from_gateway->command.operations;
  // Closing a window writes an entry for each member, and showing one answers with up to 172 KB.
  return std::holds_alternative<ClerkRequest>(request) ? limits::operations_per_request : 1;
}

}  // namespace keelhold
