#include "protocol/call.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

bool is_well_formed(const CallOperation& operation, bool is_atomic) {
  return std::visit(
      Overloaded{
          [](const MakeTransfer& kind) { return has_valid_texts(kind.details); },
          [](const PlaceHold& kind) { return has_valid_texts(kind.transfer.details); },
          [&](const ReturnPayment& kind) { return !is_atomic && has_valid_texts(kind.details); },
          [&](const CaptureHold& /*kind*/) { return !is_atomic; },
          [&](const VoidHold& /*kind*/) { return !is_atomic; },
          [&](const OpenOwnAccounts& /*kind*/) { return !is_atomic; },
          [&](const SetAccountState& /*kind*/) { return !is_atomic; },
          [&](const CancelKey& /*kind*/) { return !is_atomic; },
          [&](const MakePayment& kind) {
            return !is_atomic && has_valid_texts(kind.envelope, kind.end_to_end_id, kind.remittance);
          },
          [&](const AcceptOffer& /*kind*/) { return !is_atomic; },
          [&](const RejectOffer& kind) { return !is_atomic && is_return_code(kind.code); },
      },
      operation);
}

MakeTransfer transfer_in(const Entry& entry, const PaymentDetails& details) {
  return {entry.debit, entry.credit, entry.amount, entry.reference, details};
}

}  // namespace

Right right_for(const CallOperation& operation) {
  constexpr std::array<Right, 11> by_operation{
      &Rights::pay,      &Rights::pay, &Rights::answer, &Rights::answer, &Rights::pay,   &Rights::accounts,
      &Rights::accounts, nullptr,      &Rights::pay,    &Rights::answer, &Rights::answer};
  static_assert(by_operation.size() == std::variant_size_v<CallOperation>);
  return by_operation[operation.index()];
}

bool allows(const Rights& rights, const CallOperation& operation) {
  const Right right = right_for(operation);
  return right != nullptr ? rights.*right : rights.pay || rights.answer || rights.accounts;
}

bool is_well_formed(const Call& call) {
  return !call.operations.empty() && call.operations.size() <= limits::operations_per_call &&
         std::ranges::all_of(call.operations,
                             [&](const CallOperation& one) { return is_well_formed(one, call.atomic); });
}

std::optional<MakePayment> payment_of(const Entry& entry) {
  const PaymentRoute* route = entry.route();
  if (route == nullptr) return std::nullopt;
  const auto* offer = std::get_if<tail::Hold>(&entry.tail);
  const PaymentDetails& details =
      offer != nullptr ? offer->details : std::get<tail::Transfer>(entry.tail).details;
  return MakePayment{entry.debit,
                     entry.amount,
                     entry.reference,
                     route->routing,
                     offer != nullptr ? offer->timeout_seconds : 0,
                     details.end_to_end_id,
                     details.remittance,
                     route->envelope};
}

std::optional<CallOperation> operation_of(const Entry& entry) {
  if (!entry.first.is_of_call()) return std::nullopt;
  if (auto payment = payment_of(entry)) return std::move(*payment);
  switch (entry.type()) {
    case EntryType::transfer:
      return transfer_in(entry, std::get<tail::Transfer>(entry.tail).details);
    case EntryType::hold: {
      const auto& hold = std::get<tail::Hold>(entry.tail);
      return PlaceHold{transfer_in(entry, hold.details), hold.timeout_seconds};
    }
    case EntryType::capture: {
      const auto& capture = std::get<tail::Capture>(entry.tail);
      if (capture.accepted_into) return AcceptOffer{capture.hold, *capture.accepted_into};
      return CaptureHold{capture.hold, capture.is_whole ? std::nullopt : std::optional(entry.amount)};
    }
    case EntryType::void_hold: {
      const auto& [hold, code] = std::get<tail::Void>(entry.tail);
      if (code) return RejectOffer{hold, *code};
      return VoidHold{hold};
    }
    case EntryType::return_payment:
      return ReturnPayment{entry.debit, entry.credit, entry.amount, entry.reference,
                           std::get<tail::Return>(entry.tail).details};
    case EntryType::opening:
      return OpenOwnAccounts{static_cast<u32>(entry.amount), entry.reference};
    case EntryType::account_state:
      return SetAccountState{entry.credit, std::get<tail::State>(entry.tail).state};
    case EntryType::cancellation:
      return CancelKey{};
    case EntryType::expiry:
    case EntryType::void_ids:
    case EntryType::funding:
    case EntryType::defunding:
    case EntryType::admission:
    case EntryType::revocation:
    case EntryType::member_added:
    case EntryType::limits:
    case EntryType::suspension:
    case EntryType::resumption:
    case EntryType::window:
    case EntryType::window_closed:
    case EntryType::window_settled:
    case EntryType::set_time:
    case EntryType::version:
    case EntryType::recovery:
    case EntryType::listing:
    case EntryType::delegation:
      break;
  }
  return std::nullopt;
}

}  // namespace keelhold
