#include "ledger/prefetch.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

// Within a call, rows are fetched this many operations ahead, and addresses twice as many.
constexpr std::size_t distance = 4;

template <class Table>
void prefetch_row(const Table& table, u64 index, Prefetch stage) {
  stage == Prefetch::rows ? table.prefetch(index) : table.prefetch_address(index);
}

void prefetch_operation(const LedgerState& state, const Call& call, std::size_t index, Prefetch stage) {
  if (index >= call.operations.size()) return;
  const auto accounts = [&](const auto& payment) {
    prefetch_row(state.accounts(), payment.debit, stage);
    prefetch_row(state.accounts(), payment.credit, stage);
  };
  const auto hold = [&](Position position) {
    if (stage == Prefetch::rows) state.holds().prefetch(position);
  };
  std::visit(Overloaded{
                 [&](const MakeTransfer& kind) { accounts(kind); },
                 [&](const PlaceHold& kind) { accounts(kind.transfer); },
                 [&](const CaptureHold& kind) { hold(kind.hold); },
                 [&](const VoidHold& kind) { hold(kind.hold); },
                 [&](const ReturnPayment& kind) { accounts(kind); },
                 [](const OpenOwnAccounts& /*kind*/) {},
                 [&](const SetAccountState& kind) { prefetch_row(state.accounts(), kind.account, stage); },
                 [](const CancelKey& /*kind*/) {},
                 [&](const MakePayment& kind) { prefetch_row(state.accounts(), kind.debit, stage); },
                 [&](const AcceptOffer& kind) {
                   hold(kind.offer);
                   prefetch_row(state.accounts(), kind.credit, stage);
                 },
                 [&](const RejectOffer& kind) { hold(kind.offer); },
             },
             call.operations[index]);
}

void prefetch_call(const LedgerState& state, const CommandBody& body, std::size_t index, Prefetch stage) {
  if (index >= body.calls.size()) return;
  const Call& call = body.calls[index];
  if (stage == Prefetch::rows) state.ring().prefetch(call.book, call.key);
  for (std::size_t first = 0; first < std::min(distance, call.operations.size()); ++first) {
    prefetch_operation(state, call, first, stage);
  }
}

}  // namespace

void prefetch(const LedgerState& state, const GatewayCommand& command, const CommandBody& body,
              Prefetch stage) {
  prefetch_row(state.books(), command.gateway, stage);
  prefetch_call(state, body, 0, stage);
}

void prefetch_beyond(const LedgerState& state, const CommandBody& body, std::size_t index) {
  prefetch_call(state, body, index + 2, Prefetch::addresses);
  prefetch_call(state, body, index + 1, Prefetch::rows);
}

void prefetch_beyond(const LedgerState& state, const Call& call, std::size_t index) {
  prefetch_operation(state, call, index + 2 * distance, Prefetch::addresses);
  prefetch_operation(state, call, index + distance, Prefetch::rows);
}

}  // namespace keelhold
