#include "ledger/clearing_ledger.hpp"

#include "base/overloaded.hpp"
#include "ledger/ledger_reads.hpp"
#include "ledger/prefetch.hpp"

namespace keelhold {

ClearingLedger::ClearingLedger(LedgerState state, const BlockSeed& seed)
    : ClearingLedger(std::move(state), seed, {}) {}

ClearingLedger::ClearingLedger(LedgerState state, const BlockSeed& seed, TableOf<Reply> replies)
    : writer_(std::move(state)), seed_(seed), replies_(std::move(replies)) {
  while (replies_.size() < writer_.state().ring().size()) replies_.push_back({});
}

Expected<ClearingLedger> ClearingLedger::restore(UnreadPages& unread, const IndexSeed& index_seed) {
  auto state = LedgerState::restore(unread, index_seed);
  KEELHOLD_TRY(state);
  const auto seed = PagedTable<BlockSeed>::restore(1, unread);
  KEELHOLD_TRY(seed);
  auto replies = TableOf<Reply>::restore(state->ring().size(), unread);
  KEELHOLD_TRY(replies);
  return ClearingLedger(std::move(*state), (*seed)[0], std::move(*replies));
}

void ClearingLedger::share_into(Snapshot& snapshot) {
  writer_.state().share_into(snapshot);
  snapshot.push_back(std::make_shared<const Bytes>(encode(seed_)));
  replies_.share_into(snapshot);
}

u64 ClearingLedger::state_bytes() const {
  const LedgerState& tables = state();
  return tables.accounts().size() * AccountRow::encoded_bytes +
         tables.members().size() * (MemberRow::encoded_bytes + limits::unsettled_windows * sizeof(Sum)) +
         tables.books().size() * BookRow::encoded_bytes + tables.holds().size() * HoldRow::encoded_bytes +
         tables.returns().size() * ReturnRow::encoded_bytes +
         tables.closed_windows().size() * WindowRow::encoded_bytes +
         tables.ring().size() * (CallRow::encoded_bytes + Reply::encoded_bytes);
}

void ClearingLedger::begin_block(Time time, Time agreed, const std::vector<Digest>& batches) {
  KEELHOLD_ASSERT(is_runnable());
  agreed_ = agreed;
  seed_ = next_seed(seed_, batches);
  writer_.stamp(time, seed_);
  writer_.expire_holds();
}

void ClearingLedger::execute(const GatewayCommand& command, const CommandBody* body, const Digest& digest,
                             GatewayResult& result) {
  const auto refuse = [&](Disposition reason, u64 admissions) {
    result = {reason, admissions, state().next_position()};
  };
  const auto admitted = state().gateway(command.gateway);
  if (!admitted || admitted->key != command.key) return refuse(Disposition::not_admitted, 0);
  const BookRow signer = state().books()[command.gateway];
  if (command.version > state().counters().version) return refuse(Disposition::too_early, signer.admissions);
  if (command.version < first_ledger_version || body == nullptr) {
    return refuse(Disposition::malformed, signer.admissions);
  }
  if (has_due_holds()) return refuse(Disposition::deferred, signer.admissions);

  result.disposition = Disposition::executed;
  result.admissions = signer.admissions;
  result.calls.resize(body->calls.size());
  for (std::size_t index = 0; index < body->calls.size(); ++index) {
    prefetch_beyond(state(), *body, index);
    const Call& call = body->calls[index];
    if (command.admissions == signer.admissions && may_use_book(state(), signer.member, call.book)) {
      execute(call, command.gateway, {halves_of(digest).first, static_cast<u16>(index)}, result.calls[index]);
    } else {
      result.calls[index] = {Disposition::not_admitted};
    }
  }
  result.position = state().next_position();
  result.reads.clear();
  for (const LedgerRead& read : body->reads)
    result.reads.push_back(answer_read(state(), signer.member, read));
}

// The caller vouches for the ids up to `read_to`, and the ring for those above `dropped_to`. The call
// executes only if they meet, and neither has the key. spec/books.py checks that this is enough.
void ClearingLedger::execute(const Call& call, GatewayId signer, Reply reply, CallResult& result) {
  const BookRow book = state().books()[call.book];
  if (call.read_to < book.dropped_to || call.read_to > book.last_id) {
    result = {Disposition::behind};
    return;
  }
  const CallRing& ring = state().ring();
  if (const auto slot = ring.slot_of(call.book, call.key)) {
    const CallRow row = ring[*slot];
    const Reply first = replies_[*slot];
    result = {Disposition::known, row.first_id, row.position, row.count};
    if (first.command == reply.command && first.call == reply.call) {
      result.disposition = Disposition::executed;
      result.time = first.time;
      result.verdict = first.verdict;
    }
    return;
  }
  if (ring.capacity() == 0) return writer_.write_call(signer, call, result);
  const u64 slot = ring.next_slot();
  if (const auto soon = ring.prefetch_drop()) state().books().prefetch(*soon);
  replies_.prefetch(slot + 4);
  writer_.write_call(signer, call, result);
  reply.time = result.time;
  reply.verdict = result.verdict;
  if (!result.verdicts.empty() || !result.filled_in.empty()) reply = {};
  if (slot == replies_.size()) {
    replies_.push_back(reply);
  } else {
    replies_.set(slot, reply);
  }
}

// In each of these, an action that does not decode may be one of a later version.

OperatorResult ClearingLedger::execute(const NumberedCommand& command) {
  const u64 next_serial = state().counters().next_serial;
  if (command.serial < next_serial) return result_of(Disposition::decided_earlier);
  const auto action = decode<NumberedAction>(command.action);
  if (command.serial > next_serial || !action) return result_of(Disposition::too_early);
  if (std::holds_alternative<DefundAccount>(*action) && has_due_holds())
    return result_of(Disposition::deferred);
  const auto next_book = static_cast<BookId>(state().books().size());
  const Entry entry = writer_.write_numbered(*action, agreed_);
  OperatorResult result = result_of_writing(Disposition::executed);
  result.verdict = entry.verdict;
  if (entry.type() == EntryType::opening) result.first_account = entry.credit;
  if (const auto date = state().counters().recovery_date; date && state().books().size() > next_book)
    skip_lost_ids_of(next_book, *date);
  return result;
}

OperatorResult ClearingLedger::execute(const StopCommand& command) {
  const auto action = decode<StopAction>(command.action);
  return result_of_writing(action ? writer_.write_stop(*action) : Disposition::too_early);
}

OperatorResult ClearingLedger::execute(const ClerkCommand& command) {
  const auto action = decode<ClerkAction>(command.action);
  if (!action) return result_of(Disposition::too_early);
  return std::visit(
      Overloaded{
          [&](const CloseWindow& close) { return result_of_writing(writer_.close_window(close.window)); },
          [&](const auto& query) {
            auto report = report_on(state(), query);
            OperatorResult result = result_of(report ? Disposition::executed : Disposition::invalid);
            if (report) result.report = std::move(*report);
            return result;
          },
      },
      *action);
}

void ClearingLedger::skip_lost_numbers(Time time, Time date) {
  writer_.stamp(time, seed_);
  writer_.write_recovery(date);
  skip_lost_ids(date);
}

void ClearingLedger::skip_lost_ids(Time date) {
  for (BookId book = 0; book < state().books().size(); ++book) skip_lost_ids_of(book, date);
}

void ClearingLedger::skip_lost_ids_of(BookId book, Time date) {
  const TransferId next = state().books()[book].last_id + 1;
  const u64 count = leap_target(next, entry_mark(date)) - next;
  if (count > 0) writer_.void_ids(book, count);
}

OperatorResult ClearingLedger::result_of(Disposition disposition) const {
  return {.disposition = disposition,
          .position = state().next_position(),
          .next_serial = state().counters().next_serial};
}

// If it was executed, the position is its last entry's.
OperatorResult ClearingLedger::result_of_writing(Disposition disposition) const {
  OperatorResult result = result_of(disposition);
  if (disposition == Disposition::executed) --result.position;
  return result;
}

}  // namespace keelhold
