#include "disaster/left_out.hpp"

namespace keelhold {
namespace {

// An institution, a hold or a window is named under `debit`.
struct Row {
  EntryType kind{};
  std::optional<u64> debit;
  std::optional<u64> credit;
  std::optional<u64> amount;
  std::string reference;
  std::optional<u64> gateway;
};

struct RowOf {
  using enum EntryType;

  Row operator()(const MakeTransfer& made, EntryType kind = transfer) const {
    return {kind, made.debit, made.credit, made.amount, to_hex(made.reference)};
  }
  Row operator()(const PlaceHold& placed) const { return (*this)(placed.transfer, hold); }
  Row operator()(const CaptureHold& captured) const { return {capture, captured.hold, {}, captured.amount}; }
  Row operator()(const VoidHold& voided) const { return {void_hold, voided.hold}; }
  Row operator()(const ReturnPayment& back) const {
    return {return_payment, back.debit, back.credit, back.amount, to_hex(back.reference)};
  }
  Row operator()(const OpenOwnAccounts& open) const {
    return {opening, {}, {}, open.count, to_hex(open.reference)};
  }
  Row operator()(const SetAccountState& set) const {
    return {account_state, {}, set.account, {}, std::string(to_string(set.state))};
  }
  Row operator()(const CancelKey& /*cancel*/) const { return {cancellation}; }
  Row operator()(const MakePayment& made) const {
    return {made.wait_seconds == 0 ? transfer : hold, made.debit, {}, made.amount, to_hex(made.reference)};
  }
  Row operator()(const AcceptOffer& accepted) const { return {capture, accepted.offer, accepted.credit}; }
  Row operator()(const RejectOffer& rejected) const { return {void_hold, rejected.offer}; }

  Row operator()(const OpenAccounts& open) const {
    return {opening, open.institution, {}, open.count, to_hex(open.reference)};
  }
  Row operator()(const FundAccount& fund) const {
    return {funding, {}, fund.account, fund.amount, to_hex(fund.reference)};
  }
  Row operator()(const AdmitGateway& admit) const {
    return {admission, admit.institution, {}, {}, to_hex(admit.key), admit.gateway};
  }
  Row operator()(const ReadmitGateway& again) const { return (*this)(again.admission); }
  Row operator()(const RevokeGateway& revoke) const {
    return {.kind = revocation, .gateway = revoke.gateway};
  }
  Row operator()(const SetTime& /*set*/) const { return {set_time}; }
  Row operator()(const AddMember& add) const { return {member_added, add.member}; }
  Row operator()(const SetLimits& set) const { return {EntryType::limits, set.member}; }
  Row operator()(const DefundAccount& defund) const {
    return {defunding, defund.account, {}, defund.amount, to_hex(defund.reference)};
  }
  Row operator()(const ResumeMember& resume) const { return {resumption, resume.member}; }
  Row operator()(const SettleWindow& settle) const {
    return {window_settled, settle.window, {}, {}, to_hex(settle.reference)};
  }
  Row operator()(const RaiseVersion& /*raise*/) const { return {version}; }
  Row operator()(const ListMember& list) const { return {listing, list.member, list.listing.inbox}; }
  Row operator()(const AdmitWithRights& narrowed) const { return (*this)(narrowed.admission); }
  Row operator()(const FundMember& named) const { return std::visit(*this, named.order); }

  Row operator()(const SuspendMember& suspend) const { return {suspension, suspend.member}; }
  Row operator()(const StopGateway& stop) const { return {.kind = revocation, .gateway = stop.gateway}; }
};

std::string line_of(const Row& row, std::optional<u64> serial = {}, std::string_view key = {}) {
  const auto cell = [](std::optional<u64> number) { return number ? std::to_string(*number) : ""; };
  return fmt::format("{},{},{},{},{},{},{},{}\n", to_string(row.kind), cell(row.gateway), cell(serial),
                     cell(row.debit), cell(row.credit), cell(row.amount), row.reference, key);
}

}  // namespace

std::string to_csv(const LeftOut& left_out) {
  std::string rows = "kind,gateway,id,debit,credit,amount,reference,key\n";
  for (const Call& call : left_out.calls) {
    for (const CallOperation& operation : call.operations) {
      Row row = std::visit(RowOf{}, operation);
      row.gateway = call.book;
      rows += line_of(row, {}, to_hex(call.key));
    }
  }
  // The lost cluster cannot have executed an action that does not decode.
  for (const NumberedCommand& order : left_out.orders) {
    if (const auto action = decode<NumberedAction>(order.action))
      rows += line_of(std::visit(RowOf{}, *action), order.serial);
  }
  for (const StopCommand& stop : left_out.stops) {
    if (const auto action = decode<StopAction>(stop.action)) rows += line_of(std::visit(RowOf{}, *action));
  }
  return rows;
}

}  // namespace keelhold
