#include "bench/answers.hpp"

#include <fmt/compile.h>

namespace keelhold::bench {
namespace {

// Operators may have opened further accounts, so only the opening's can be judged.
bool is_foreign(const Opening& opening, GatewayId gateway, AccountId account) {
  return account % opening.institutions != gateway % opening.institutions;
}

bool is_possible(const Opening& opening, GatewayId gateway, const Transfer& transfer, Outcome outcome) {
  if (transfer.amount == 0 || transfer.debit == transfer.credit) return outcome == Outcome::invalid;
  if (transfer.debit >= opening.accounts || transfer.credit >= opening.accounts) return true;
  if (is_foreign(opening, gateway, transfer.debit)) return outcome == Outcome::forbidden;
  return outcome == Outcome::ok || outcome == Outcome::insufficient_funds;
}

}  // namespace

Expected<> check(const Opening& opening, GatewayId gateway, const Knowledge& known,
                 const TransferReply& reply) {
  const auto wrong = [&](std::string_view why) {
    return failure("wrong answer to gateway {}'s id {}: {} at position {}, {}", gateway, reply.transfer.id,
                   reply.fate == Fate::decided ? to_string(reply.outcome) : to_string(reply.fate),
                   reply.position, why);
  };
  if (reply.fate != Fate::decided) return wrong("though the id was fresh");
  if (!is_possible(opening, gateway, reply.transfer, reply.outcome))
    return wrong("against the ledger's rules");
  if (reply.position < known.journal_at_least) return wrong("before what the gateway had already seen");
  if (known.first_verdict != no_position && reply.position != known.first_verdict) {
    return wrong("though it was decided elsewhere before");
  }
  return {};
}

Expected<> check(const Opening& opening, const Row& row, const Knowledge& known, const AccountReply& reply) {
  const auto wrong = [&](std::string_view why) {
    return failure("wrong answer to gateway {}'s read of account {}: {} at position {}, {}", row.gateway,
                   row.a, to_string(reply.outcome), reply.position, why);
  };
  const Outcome due = is_foreign(opening, row.gateway, row.a) ? Outcome::forbidden : Outcome::ok;
  if (row.a < opening.accounts && reply.outcome != due) return wrong("against the ledger's rules");
  if (reply.position < known.journal_at_least) return wrong("before what the gateway had already seen");
  Position newer = reply.position;
  for (const auto& [position, entry] : reply.lines) {
    if (position >= newer || entry.outcome != Outcome::ok ||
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
  if (line.read != nullptr && line.outcome == Outcome::ok) {
    if (row.op == Op::balance) fmt::format_to(out, "{}", line.read->balance);
    std::string_view separator;
    for (const StatementLine& listed : line.read->lines) {
      fmt::format_to(out, "{}{}", std::exchange(separator, ";"), listed.position);
    }
  }
  record.push_back('\n');
}

}  // namespace keelhold::bench
