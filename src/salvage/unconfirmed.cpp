#include "salvage/unconfirmed.hpp"

#include <limits>

namespace keelhold {

std::optional<std::string> Unconfirmed::add(const Block& block, const std::vector<SharedBatch>& batches,
                                            const Evidence& evidence) {
  if (!first_ && evidence.is_decided) return std::nullopt;
  // A replacement is sent once a rival is decided, in a later view. By then 2f + 1 seats have left the stale
  // lock's view, so no genuine lock of that view or an earlier one can hold it.
  const bool view_rises =
      first_ && (evidence.views.empty() || std::pair(block.epoch, *evidence.views.begin()) > view_);
  if (!evidence.is_decided) {
    KEELHOLD_ASSERT(!evidence.views.empty());
    const std::pair locked(block.epoch, *evidence.views.rbegin());
    view_ = first_ ? std::min(view_, locked) : locked;
    first_ = first_.value_or(block.height);
  }
  if (view_rises) {
    return fmt::format(
        "block {} may have given way to another in a view change, and block {} may hold what "
        "was sent in its place",
        *first_, block.height);
  }
  // With the keys of a past roster, a lock can be forged for any view and any signed requests.
  may_be_forged_ = may_be_forged_ || !evidence.are_genuine;
  for (const SharedBatch& batch : batches) {
    for (const Request& request : batch->requests()) note(request);
  }
  if (!may_be_forged_ || !has_repeat_) return std::nullopt;
  return fmt::format(
      "blocks {} to {} rest on locks that may be forged, and may hold a payment and its replacement", *first_,
      block.height);
}

void Unconfirmed::note(const Request& request) {
  if (const auto* gateways = std::get_if<GatewayRequest>(&request)) {
    const GatewayOrder& order = gateways->order;
    for (const Operation& operation : order.operations) {
      if (const auto* transfer = std::get_if<Transfer>(&operation))
        note(order.gateway, order.session, order.floor, *transfer);
    }
  } else if (const auto* operators = std::get_if<OperatorRequest>(&request)) {
    // A funding is a payment from no account, by a sender that awaits one serial at a time.
    const u64 serial = operators->order.serial;
    if (const auto* funding = std::get_if<FundAccount>(&operators->order.action)) {
      note(std::numeric_limits<GatewayId>::max(), no_session, serial,
           {serial, std::numeric_limits<AccountId>::max(), funding->account, funding->amount});
    }
  }
}

void Unconfirmed::note(GatewayId gateway, SessionNumber session, u64 floor, const Transfer& transfer) {
  Alike& alike = payments_[{transfer.debit, transfer.credit, transfer.amount}];
  alike.ids.emplace(gateway, transfer.id);
  alike.senders.emplace(gateway, session);
  alike.highest_floor = std::max(alike.highest_floor, floor);
  has_repeat_ = has_repeat_ || alike.may_replace_each_other();
}

// Equal payments that one session has in flight together are taken for separate ones.
bool Unconfirmed::Alike::may_replace_each_other() const {
  return ids.size() > 1 && (senders.size() > 1 || highest_floor > ids.begin()->second);
}

}  // namespace keelhold
