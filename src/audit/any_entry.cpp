#include "audit/any_entry.hpp"

#include "protocol/admitted_key.hpp"

namespace keelhold {

std::vector<ByteView> split_entries(ByteView run) {
  std::vector<ByteView> entries;
  while (const auto length = entry_length(run)) {
    entries.push_back(run.first(*length));
    run = run.subspan(*length);
  }
  return entries;
}

Entry restate(const JournalEntry& entry) {
  Entry restated{.verdict = verdict_of(entry.outcome), .time = entry.time, .first = {.id = entry.id}};
  const auto member = static_cast<MemberId>(entry.debit);
  switch (entry.kind) {
    case EntryKind::transfer:
      restated.debit = entry.debit;
      restated.first.previous = entry.previous_of_debit;
      restated.first.book = restated.first.signer = entry.gateway;
      restated.first.count = 1;
      restated.second.previous = entry.previous_of_credit;
      break;
    case EntryKind::void_ids:
      restated.first.book = entry.gateway;
      restated.tail = tail::VoidIds{};
      break;
    case EntryKind::funding:
      restated.first_is_payee = restated.verdict == Verdict::ok;
      restated.first.previous = entry.previous_of_credit;
      restated.tail = tail::Funding{};
      break;
    case EntryKind::opening:
      restated.tail = tail::Opening{member};
      break;
    case EntryKind::admission:
      restated.tail = tail::Admission{entry.gateway, member, admitted_key(entry)};
      return restated;
    case EntryKind::revocation:
      restated.tail = tail::Revocation{entry.gateway};
      return restated;
    case EntryKind::set_time:
      restated.tail = tail::SetTime{Time{Duration(entry.amount)}};
      return restated;
  }
  restated.credit = entry.credit;
  restated.amount = entry.amount;
  restated.reference = entry.reference;
  return restated;
}

Expected<Entry> read_entry(ByteView bytes) {
  if (bytes.size() != JournalEntry::encoded_bytes) return decode_entry(bytes);
  return decode<JournalEntry>(bytes).map(restate);
}

u64 serial_of(const Entry& entry) {
  return entry.first.is_of_call() || entry.type() == EntryType::void_ids ? 0 : entry.first.id;
}

}  // namespace keelhold
