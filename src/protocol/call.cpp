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
      },
      operation);
}

MakeTransfer transfer_in(const Entry& entry, const PaymentDetails& details) {
  return {entry.debit, entry.credit, entry.amount, entry.reference, details};
}

}  // namespace

bool is_well_formed(const Call& call) {
  return !call.operations.empty() && call.operations.size() <= limits::operations_per_call &&
         std::ranges::all_of(call.operations,
                             [&](const CallOperation& one) { return is_well_formed(one, call.atomic); });
}

std::optional<CallOperation> operation_of(const Entry& entry) {
  if (!entry.first.is_of_call()) return std::nullopt;
  switch (entry.type()) {
    case EntryType::transfer:
      return transfer_in(entry, std::get<tail::Transfer>(entry.tail).details);
    case EntryType::hold: {
      const auto& hold = std::get<tail::Hold>(entry.tail);
      return PlaceHold{transfer_in(entry, hold.details), hold.timeout_seconds};
    }
    case EntryType::capture: {
      const auto& capture = std::get<tail::Capture>(entry.tail);
      return CaptureHold{capture.hold, capture.is_whole ? std::nullopt : std::optional(entry.amount)};
    }
    case EntryType::void_hold:
      return VoidHold{std::get<tail::Void>(entry.tail).hold};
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
      break;
  }
  return std::nullopt;
}

}  // namespace keelhold
