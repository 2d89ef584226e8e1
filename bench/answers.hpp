#pragma once

// What a load generator can tell of an answer without a ledger of its own, and how it writes one down.

#include "bench/rows.hpp"
#include "client/core/replies.hpp"

namespace keelhold::bench {

// What a gateway knew when it sent a row.
struct Knowledge {
  Position journal_at_least = 0;
  Position first_verdict = no_position;  // for a resend
};

// Of one transfer.
struct Decision {
  TransferId id = 0;
  Position position = 0;
  Verdict verdict = Verdict::ok;
};

Expected<> check(const Opening& opening, const Row& row, const Knowledge& known, const Decision& decision);
Expected<> check(const Opening& opening, const Row& row, const Knowledge& known, const AccountReply& reply);

// One line of a record. For a resend, `row` holds the contents of the transfer that it repeats.
struct RecordLine {
  Row row;
  TransferId id = 0;
  u64 sent_us = 0;
  u64 done_us = 0;
  std::optional<Verdict> outcome;
  Position position = 0;
  const AccountReply* read = nullptr;
};

void append_line(fmt::memory_buffer& record, const RecordLine& line);

}  // namespace keelhold::bench
