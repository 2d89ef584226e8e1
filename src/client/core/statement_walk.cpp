#include "client/core/statement_walk.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

StatementWalk::StatementWalk(AccountId account, const OperationResult& read, BlockHeader header,
                             std::size_t lines_wanted)
    : account_(account),
      header_(std::move(header)),
      lines_wanted_(lines_wanted),
      next_(read.outcome == Outcome::ok ? read.newest_entry : no_position),
      reply_{.outcome = read.outcome, .position = read.position, .balance = read.value} {}

u32 StatementWalk::page_size() const {
  return static_cast<u32>(std::min(lines_wanted_ - reply_.lines.size(), limits::entries_per_query));
}

bool StatementWalk::take(std::span<const ProvenEntry> page, Position asked_from) {
  if (page.size() > limits::entries_per_query) return false;
  while (!page.empty() && page.front().position > next_ && page.front().position <= asked_from)
    page = page.subspan(1);
  Position expected = next_;
  for (const ProvenEntry& proven : page) {
    if (proven.position != expected || !is_included(proven, header_)) return false;
    expected = proven.entry.previous_of(account_);
  }
  for (const ProvenEntry& proven : page) {
    if (is_finished()) break;
    if (is_gateways_payment(proven.entry.kind)) reply_.lines.push_back({proven.position, proven.entry});
    next_ = proven.entry.previous_of(account_);
    ++entries_taken_;
  }
  return true;
}

AccountReply StatementWalk::finish() {
  reply_.older = next_;
  return std::move(reply_);
}

}  // namespace keelhold
