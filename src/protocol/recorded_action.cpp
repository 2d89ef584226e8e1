#include "protocol/recorded_action.hpp"

namespace keelhold {
namespace {

template <class Order>
NumberedAction naming(std::optional<MemberId> member, const Order& order) {
  if (member) return FundMember{*member, order};
  return order;
}

}  // namespace

std::optional<NumberedAction> recorded_action(const Entry& entry) {
  if (entry.first.is_of_call()) return std::nullopt;
  switch (entry.type()) {
    case EntryType::transfer:
    case EntryType::hold:
    case EntryType::capture:
    case EntryType::void_hold:
    case EntryType::expiry:
    case EntryType::return_payment:
    case EntryType::account_state:
    case EntryType::cancellation:
    case EntryType::void_ids:
    case EntryType::suspension:
    case EntryType::window:
    case EntryType::window_closed:
    case EntryType::recovery:
    case EntryType::delegation:
      break;
    case EntryType::revocation:
      return RevokeGateway{std::get<tail::Revocation>(entry.tail).gateway};
    case EntryType::opening:
      return OpenAccounts{std::get<tail::Opening>(entry.tail).member, static_cast<u32>(entry.amount),
                          entry.reference};
    case EntryType::funding:
      return naming(std::get<tail::Funding>(entry.tail).named_member,
                    FundAccount{entry.credit, entry.amount, entry.reference});
    case EntryType::defunding:
      return naming(std::get<tail::Defunding>(entry.tail).named_member,
                    DefundAccount{entry.debit, entry.amount, entry.reference});
    case EntryType::admission: {
      const auto& admission = std::get<tail::Admission>(entry.tail);
      const AdmitGateway admit{admission.gateway, admission.member, admission.key};
      if (admission.rights) return AdmitWithRights{admit, entry.amount - 1, *admission.rights};
      return admission_after(entry.amount - 1, admit);
    }
    case EntryType::member_added:
      return AddMember{std::get<tail::MemberAdded>(entry.tail).member};
    case EntryType::limits: {
      const auto& change = std::get<tail::Limits>(entry.tail);
      return SetLimits{change.member, change.changes};
    }
    case EntryType::resumption: {
      const auto& resumption = std::get<tail::Resumption>(entry.tail);
      return ResumeMember{resumption.member, resumption.suspension};
    }
    case EntryType::window_settled:
      return SettleWindow{std::get<tail::WindowSettled>(entry.tail).window, entry.reference};
    case EntryType::set_time:
      return SetTime{std::get<tail::SetTime>(entry.tail).not_before};
    case EntryType::listing: {
      const auto& [member, listing] = std::get<tail::Listed>(entry.tail);
      return ListMember{member, listing};
    }
    case EntryType::version:
      return RaiseVersion{std::get<tail::Version>(entry.tail).version};
  }
  return std::nullopt;
}

}  // namespace keelhold
