#include "execution/closed_ledger.hpp"

#include <algorithm>

#include "protocol/probe_call.hpp"

namespace keelhold {
namespace {

// No action of any kind begins with this byte.
constexpr u8 opening_tag = 0xff;
static_assert(std::variant_size_v<StopAction> < opening_tag &&
              std::variant_size_v<NumberedAction> < opening_tag);

struct TaggedOpening {
  u8 tag = opening_tag;
  LedgerOpening opening;
};

template <class... Kinds, class Action>
bool is_one_of(const Action& action) {
  return (std::holds_alternative<Kinds>(action) || ...);
}

bool closes_window(const ClerkCommand& command) {
  const auto action = decode<ClerkAction>(command.action);
  return action && is_one_of<CloseWindow>(*action);
}

}  // namespace

StopCommand LedgerOpening::command() const {
  return {encode(TaggedOpening{.opening = *this})};
}

// Officers' stop commands are in another kind of request.
std::optional<LedgerOpening> opening_in(const Request& request) {
  const auto* roots = std::get_if<StopRequest>(&request);
  if (roots == nullptr) return std::nullopt;
  const auto tagged = decode<TaggedOpening>(roots->command.action);
  return tagged && tagged->tag == opening_tag ? std::optional(tagged->opening) : std::nullopt;
}

NumberedRequest closure_read() {
  return {.command = {.serial = 0, .action = {opening_tag}}};
}

bool waits_until_open(const NumberedAction& action) {
  return is_one_of<FundAccount, DefundAccount, FundMember, SetTime>(action);
}

bool waits_until_open(const Request& request, const LedgerState& state) {
  if (const ClerkCommand* clerks = clerks_in(request)) return closes_window(*clerks);
  const NumberedCommand* order = numbered_in(request);
  if (order == nullptr) return false;
  if (order->serial == 0) return order->action == closure_read().command.action;
  // Under another serial it cannot execute, and its sender may be asking what became of it.
  if (order->serial != state.counters().next_serial) return false;
  const auto action = decode<NumberedAction>(order->action);
  return action && waits_until_open(*action);
}

bool waits_until_open(const CommandBody& body) {
  return !std::ranges::all_of(body.calls, is_probe);
}

Time time_while_closed(const LedgerState& state, Time now) {
  return state.due_hold(now) ? state.counters().last_time : now;
}

}  // namespace keelhold
