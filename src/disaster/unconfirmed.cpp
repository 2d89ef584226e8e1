#include "disaster/unconfirmed.hpp"

namespace keelhold {
namespace {

// It is the operators' or the clerk's, and may write.
bool is_order(const Request& request) {
  if (const ClerkCommand* clerks = clerks_in(request)) {
    const auto action = decode<ClerkAction>(clerks->action);
    return action && std::holds_alternative<CloseWindow>(*action);
  }
  const NumberedCommand* numbered = numbered_in(request);
  return stop_in(request) != nullptr || (numbered != nullptr && numbered->serial != 0);
}

}  // namespace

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
      if (has_unsafe_call(request)) {
        return fmt::format(
            "blocks {} to {} rest on locks that too few seats hold. If one is forged, they may hold a "
            "payment and its replacement",
            *accepted_.first, block.height);
      }
    }
  }
  return std::nullopt;
}

// As among the stragglers, a revocation or a stop is safe, unless its signers have been dismissed. Serial 0
// only reads.
bool Unconfirmed::has_unsafe_order(const Request& request) const {
  if (shown_.may_be_forged && delegation_of(request).number < restated_ && is_order(request)) return true;
  const NumberedCommand* operators = numbered_in(request);
  if (operators == nullptr || operators->serial == 0) return false;
  const auto action = decode<NumberedAction>(operators->action);
  const bool is_revocation = action && std::holds_alternative<RevokeGateway>(*action);
  return (shown_.may_be_forged || shown_.view_has_risen) && !is_revocation;
}

// One key has one verdict, so it takes two to pay twice. But a later `read_to` may speak of the ids of a
// rival block, and so let a key through again once the ledger has forgotten it.
bool Unconfirmed::has_unsafe_call(const Request& request) {
  const auto* gateways = std::get_if<GatewayRequest>(&request);
  CommandBody body;
  if (!accepted_.first || gateways == nullptr || !read_body(gateways->command, body)) return false;
  std::erase_if(body.calls, is_probe);
  for (const Call& call : body.calls) {
    FirstUse& first =
        keys_.try_emplace({call.book, call.key}, FirstUse{++calls_, call.read_to}).first->second;
    if (accepted_.may_be_forged && keys_.size() > 1) return true;
    if (call.read_to > first.lowest_read_to && calls_ - first.call > ring_) return true;
    first.lowest_read_to = std::min(first.lowest_read_to, call.read_to);
  }
  return false;
}

}  // namespace keelhold
