#include "bench/answers.hpp"

#include <fmt/compile.h>

namespace keelhold::bench {
namespace {

// Operators may have opened further accounts, so only the opening's can be judged.
bool is_foreign(const Opening& opening, GatewayId gateway, AccountId account) {
  return account % opening.institutions != gateway % opening.institutions;
}

bool is_possible(const Opening& opening, const Row& transfer, Verdict verdict) {
  if (verdict == Verdict::member_suspended) return true;  // it comes before every other reason
  if (transfer.amount == 0 || transfer.a == transfer.b) return verdict == Verdict::invalid;
  if (transfer.a >= opening.accounts || transfer.b >= opening.accounts) return true;
  if (is_foreign(opening, transfer.gateway, transfer.a)) return verdict == Verdict::forbidden;
  // Members and operators may block accounts, and set caps, while the load runs.
  constexpr std::array possible{Verdict::ok,
                                Verdict::insufficient_funds,
                                Verdict::debit_blocked,
                                Verdict::exceeds_net_debit_cap,
                                Verdict::credit_closed,
                                Verdict::credit_blocked};
  return std::ranges::find(possible, verdict) != possible.end();
}

}  // namespace

Expected<> check(const Opening& opening, const Row& row, const Knowledge& known, const Decision& decision) {
  const auto wrong = [&](std::string_view why) {
    return failure("wrong answer to gateway {}'s id {}: {} at position {}, {}", row.gateway, decision.id,
                   to_string(decision.verdict), decision.position, why);
  };
  if (!is_possible(opening, row, decision.verdict)) return wrong("against the ledger's rules");
  if (decision.position < known.journal_at_least) return wrong("before what the gateway had already seen");
  if (known.first_verdict != no_position && decision.position != known.first_verdict) {
    return wrong("though it was decided elsewhere before");
  }
  return {};
}

Expected<> check(const Opening& opening, const Row& row, const Knowledge& known, const AccountReply& reply) {
  const auto wrong = [&](std::string_view why) {
    return failure("wrong answer to gateway {}'s read of account {}: {} at position {}, {}", row.gateway,
                   row.a, to_string(reply.verdict), reply.position, why);
  };
  const Verdict due = is_foreign(opening, row.gateway, row.a) ? Verdict::forbidden : Verdict::ok;
  if (row.a < opening.accounts && reply.verdict != due) return wrong("against the ledger's rules");
  if (reply.position < known.journal_at_least) return wrong("before what the gateway had already seen");
  Position newer = reply.position;
  for (const auto& [position, entry] : reply.lines) {
    if (position >= newer || entry.verdict != Verdict::ok ||
        (entry.debit != row.a && entry.credit != row.a)) {
      return wrong("with a line that is not on its statement");
    }
    newer = position;
  }
  return {};
}

void append_line(fmt::memory_buffer& record, const RecordLine& line) {
  const Row& row = line.row;
  const std::string_view op = op_names[static_cast<std::size_t>(row.op)];
  const fmt::appender out(record);
  if (!line.outcome) {
    fmt::format_to(out, "{},{},,{},{},{},{},{},{},unknown,,\n", row.at_us, line.sent_us, row.gateway, op,
                   line.id, row.a, row.b, row.amount);
    return;
  }
  fmt::format_to(out, FMT_COMPILE("{},{},{},{},{},{},{},{},{},{},{},"), row.at_us, line.sent_us, line.done_us,
                 row.gateway, op, line.id, row.a, row.b, row.amount, to_string(*line.outcome), line.position);
  if (line.read != nullptr && line.outcome == Verdict::ok) {
    if (row.op == Op::balance) fmt::format_to(out, "{}", line.read->balance);
    std::string_view separator;
    for (const StatementLine& listed : line.read->lines) {
      fmt::format_to(out, "{}{}", std::exchange(separator, ";"), listed.position);
    }
  }
  record.push_back('\n');
}

}  // namespace keelhold::bench
