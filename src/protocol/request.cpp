#include "protocol/request.hpp"

#include <bit>

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

struct Submission {
  static constexpr std::string_view domain = "keelhold/submission";

  Digest order{};
  Nonce nonce{};
};

bool is_signed(const Cluster& cluster, const GatewayRequest& request) {
  return is_within_limits(cluster, request) &&
         cluster.verify(request.order.key, digest_of(request.order), request.signature);
}

bool is_signed(const Cluster& cluster, const OperatorRequest& request) {
  if (request.order.serial == 0) return request.signatures.empty();
  return is_signed_by_operators(cluster, digest_of(request.order), request.signatures);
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

bool is_within_limits(const Cluster& cluster, const GatewayRequest& request) {
  const std::size_t count = request.order.operations.size();
  return count >= 1 && count <= limits::operations_per_request && request.tags.size() <= cluster.seats();
}

Nonce draw_nonce(Runtime& runtime) {
  return std::bit_cast<Nonce>(std::array<u64, 2>{runtime.random(), runtime.random()});
}

Digest request_digest(const Request& request) {
  if (const auto* from_operators = std::get_if<OperatorRequest>(&request))
    return digest_of(Submission{digest_of(from_operators->order), from_operators->nonce});
  return std::visit([](const auto& kind) { return digest_of(kind.order); }, request);
}

bool is_authentic(const Cluster& cluster, const Request& request) {
  return std::visit([&](const auto& kind) { return is_signed(cluster, kind); }, request);
}

std::size_t operation_count(const Request& request) {
  const auto* from_gateway = std::get_if<GatewayRequest>(&request);
  return from_gateway != nullptr ? from_gateway->order.operations.size() : 1;
}

}  // namespace keelhold
