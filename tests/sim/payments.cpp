#include "sim/payments.hpp"

namespace keelhold::sim {

std::vector<Call> calls_in(const ToDoor& message) {
  const auto* submit = std::get_if<Submit>(&message);
  const auto* request = submit != nullptr ? std::get_if<GatewayRequest>(&submit->request) : nullptr;
  CommandBody body;
  if (request == nullptr || !read_body(request->command, body)) return {};
  return body.calls;
}

bool raise_payment(GatewayRequest& request, Amount by) {
  CommandBody body;
  if (!read_body(request.command, body) || body.calls.empty()) return false;
  auto* transfer = std::get_if<MakeTransfer>(&body.calls.back().operations.back());
  if (transfer == nullptr) return false;
  transfer->amount += by;
  request.command.set_body(body);
  return true;
}

bool is_done(const Result& result) {
  const OperatorResult* body = result.for_operator();
  return body != nullptr && body->disposition == Disposition::executed && body->verdict == Verdict::ok;
}

const BalanceReading* balance_in(const Result& result) {
  const GatewayResult* body = result.for_gateway();
  return body == nullptr || body->reads.empty() ? nullptr : std::get_if<BalanceReading>(&body->reads.front());
}

void falsify(Result& result) {
  auto* body = std::get_if<GatewayResult>(&result.body);
  if (balance_in(result) != nullptr) {
    std::get<BalanceReading>(body->reads.front()).balance += 1'000'000;
  } else if (body != nullptr && !body->calls.empty()) {
    ++body->calls.front().position;
  } else {
    std::visit([](auto& any) { ++any.position; }, result.body);
  }
}

GatewayRequest idle_transfers(fakes::TestCluster& keys, GatewayId gateway, std::size_t count) {
  const MakeTransfer transfer{.details = {.end_to_end_id = "padding"}};
  CommandBody body;
  while (body.operation_count() < count) {
    const std::size_t some = std::min(count - body.operation_count(), limits::operations_per_call);
    body.calls.push_back(keys.call(gateway, std::vector<CallOperation>(some, transfer), ~TransferId{0}));
  }
  return keys.body_request(gateway, body);
}

}  // namespace keelhold::sim
