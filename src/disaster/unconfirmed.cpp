#include "disaster/unconfirmed.hpp"

#include "protocol/payments.hpp"

namespace keelhold {

void Unconfirmed::Run::add(const Block& block, const Evidence& evidence) {
  if (!first && evidence.is_decided) return;
  // A replacement is sent once a rival is decided, in a later view. By then 2f + 1 seats have left the stale
  // lock's view, so no genuine lock of that view or an earlier one can hold it.
  if (first && (!evidence.locked_by || std::pair(block.epoch, *evidence.locked_by) > view))
    view_has_risen = true;
  // With the keys of a past roster, a lock can be forged for any view and any signed requests.
  may_be_forged = may_be_forged || !evidence.is_genuine;
  if (evidence.is_decided) return;
  KEELHOLD_ASSERT(evidence.locked_in.has_value());
  const std::pair locked(block.epoch, *evidence.locked_in);
  view = first ? std::min(view, locked) : locked;
  first = first.value_or(block.height);
}

std::optional<std::string> Unconfirmed::add(const Block& block, const std::vector<SharedBatch>& batches,
                                            const Evidence& shown, const Evidence& accepted) {
  shown_.add(block, shown);
  accepted_.add(block, accepted);
  if (accepted_.view_has_risen) {
    return fmt::format(
        "block {} may have given way to another in a view change, and block {} may hold what "
        "was sent in its place",
        *accepted_.first, block.height);
  }
  for (const SharedBatch& batch : batches) {
    for (const Request& request : batch->requests()) {
      if (has_unsafe_order(request)) {
        return fmt::format(
            "block {} holds an operators' order that may have been withdrawn, for which accepted locks are "
            "not enough",
            block.height);
      }
      if (has_unsafe_transfer(request)) {
        return fmt::format(
            "blocks {} to {} rest on locks that too few seats hold. If one is forged, they may hold a "
            "payment and its replacement",
            *accepted_.first, block.height);
      }
    }
  }
  return std::nullopt;
}

// As among the stragglers, a revocation is always safe. Serial 0 only reads.
bool Unconfirmed::has_unsafe_order(const Request& request) const {
  const auto* operators = std::get_if<OperatorRequest>(&request);
  return (shown_.may_be_forged || shown_.view_has_risen) && operators != nullptr &&
         operators->order.serial != 0 && !std::holds_alternative<RevokeGateway>(operators->order.action);
}

// One id has one verdict, so it takes two to pay twice.
bool Unconfirmed::has_unsafe_transfer(const Request& request) {
  const auto* gateways = std::get_if<GatewayRequest>(&request);
  if (!accepted_.first || gateways == nullptr) return false;
  for (const Operation& operation : gateways->order.operations) {
    const auto* transfer = payment_in(operation);
    if (transfer == nullptr) continue;
    const std::pair name(gateways->order.gateway, transfer->id);
    first_transfer_ = first_transfer_.value_or(name);
    if (accepted_.may_be_forged && name != *first_transfer_) return true;
  }
  return false;
}

}  // namespace keelhold
