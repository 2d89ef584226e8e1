#pragma once

// What gateways asked and what they accepted, and the check that one order of events explains it all. The
// model here shares no code with src/ledger.

#include <map>
#include <set>

#include "protocol/journal_entry.hpp"

namespace keelhold::sim {

struct Span {
  Time began;
  Time ended;
};

struct SeenVerdict {
  GatewayId gateway = 0;
  Transfer transfer;
  Time when;
  Outcome outcome = Outcome::ok;
  Position position = 0;
};

// The gateway was told that this transfer's id was decided at `position` for other contents.
struct SeenConflict {
  GatewayId gateway = 0;
  Transfer transfer;
  Position position = 0;
};

struct SeenRead {
  GatewayId gateway = 0;
  AccountId account = 0;
  Span span;
  Outcome outcome = Outcome::ok;
  Position position = 0;
  Amount balance = 0;
  u32 lines_wanted = 0;
  std::vector<std::pair<Position, JournalEntry>> statement;
};

struct SentTransfer {
  Transfer transfer;
  Time when;
};

struct Record {
  std::map<std::pair<GatewayId, TransferId>, SentTransfer> sent;
  std::vector<SeenVerdict> verdicts;
  std::vector<SeenConflict> conflicts;
  std::vector<SeenRead> reads;
  std::set<u64> signed_serials;  // of operators' orders; operator_record.hpp has the rest
};

// `journal` is the order that the cluster claims. It is believed in nothing else.
Expected<> check_record(const Opening& opening, const Record& record, std::span<const JournalEntry> journal);

}  // namespace keelhold::sim
