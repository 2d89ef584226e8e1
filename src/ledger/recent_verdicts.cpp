#include "ledger/recent_verdicts.hpp"

#include "protocol/limits.hpp"
#include "protocol/payments.hpp"

namespace keelhold {
namespace {

// The results of the order's transfers, without those of its reads.
template <class Results, class Visit>
void for_each_transfer(const GatewayOrder& order, Results results, Visit visit) {
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (is_payment(order.operations[index])) visit(results[index]);
  }
}

}  // namespace

Expected<RecentVerdicts> RecentVerdicts::restore(const Size& size, UnreadPages& unread) {
  if (size.gateways > limits::gateways || size.outcomes_written > all_ok / 2)
    return failure("the snapshot holds too many recent verdicts");
  auto slots = PagedTable<Slot>::restore(size.gateways * slots_per_gateway, unread);
  KEELHOLD_TRY(slots);
  auto outcomes = PagedTable<u8>::restore(std::min(size.outcomes_written, outcomes_kept), unread);
  KEELHOLD_TRY(outcomes);
  for (u64 index = 0; index < outcomes->size(); ++index) {
    if (!is_verdict(Outcome{(*outcomes)[index]})) return failure("the snapshot holds an impossible verdict");
  }
  RecentVerdicts restored;
  restored.slots_ = std::move(*slots);
  restored.outcomes_ = std::move(*outcomes);
  restored.outcomes_written_ = size.outcomes_written;
  return restored;
}

void RecentVerdicts::share_into(Snapshot& snapshot) {
  slots_.share_into(snapshot);
  outcomes_.share_into(snapshot);
}

std::optional<u64> RecentVerdicts::slot_of(const GatewayOrder& order) {
  const auto first = std::ranges::find_if(order.operations, is_payment);
  if (first == order.operations.end()) return std::nullopt;
  return order.gateway * slots_per_gateway + payment_in(*first)->id % slots_per_gateway;
}

void RecentVerdicts::prefetch(const GatewayOrder& order) const {
  if (const auto index = slot_of(order)) slots_.prefetch(*index);
}

void RecentVerdicts::remember_or_repeat(const GatewayOrder& order, const Digest& request,
                                        std::span<OperationResult> results) {
  const auto index = slot_of(order);
  if (!index) return;
  bool are_all_new = true;
  bool are_all_spent = true;
  for_each_transfer(order, results, [&](const OperationResult& result) {
    are_all_new = are_all_new && is_verdict(result.outcome);
    are_all_spent = are_all_spent && result.outcome == Outcome::decided_earlier;
  });
  if (are_all_new) return remember(*index, request, order, results);
  if (!are_all_spent || *index >= slots_.size()) return;
  // The digest covers the gateway, its key and every payment. Other contents under the same ids get nothing.
  if (const Slot slot = slots_[*index]; slot.request == request) repeat(slot, order, results);
}

void RecentVerdicts::remember(u64 index, const Digest& request, const GatewayOrder& order,
                              std::span<const OperationResult> results) {
  Slot slot{request, no_position};
  bool are_all_ok = true;
  for_each_transfer(order, results, [&](const OperationResult& result) {
    slot.first_entry = std::min(slot.first_entry, result.position);
    are_all_ok = are_all_ok && result.outcome == Outcome::ok;
  });
  if (!are_all_ok) {
    slot.outcomes_at = outcomes_written_;
    for_each_transfer(order, results, [&](const OperationResult& result) { write_outcome(result.outcome); });
  }
  while (slots_.size() < (order.gateway + u64{1}) * slots_per_gateway) slots_.push_back({});
  slots_.set(index, slot);
}

void RecentVerdicts::write_outcome(Outcome outcome) {
  if (outcomes_written_ < outcomes_kept) outcomes_.push_back(0);
  outcomes_.set(outcomes_written_++ % outcomes_kept, static_cast<u8>(outcome));
}

void RecentVerdicts::repeat(const Slot& slot, const GatewayOrder& order,
                            std::span<OperationResult> results) const {
  const bool are_all_ok = slot.outcomes_at == all_ok;
  if (!are_all_ok) {
    const auto transfers = static_cast<u64>(std::ranges::count_if(order.operations, is_payment));
    const u64 written_since = outcomes_written_ - slot.outcomes_at;
    if (written_since < transfers || written_since > outcomes_.size()) return;  // overwritten
  }
  u64 next = 0;
  for_each_transfer(order, results, [&](OperationResult& result) {
    const Outcome outcome =
        are_all_ok ? Outcome::ok : Outcome{outcomes_[(slot.outcomes_at + next) % outcomes_kept]};
    result = {.outcome = outcome, .position = slot.first_entry + next++};
  });
}

}  // namespace keelhold
