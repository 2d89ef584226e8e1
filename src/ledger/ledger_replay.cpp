#include "ledger/ledger_replay.hpp"

#include "ledger/judge.hpp"
#include "ledger/ledger_reads.hpp"
#include "protocol/recorded_action.hpp"

namespace keelhold {

Expected<> LedgerReplay::add(ByteView entry) {
  const LedgerCounters& counters = writer_.state().counters();
  // What one request wrote is compared as its entries come.
  if (writer_.entries().empty()) {
    if (counters.version > newest_ledger_version) return failure("the journal goes on in a later release");
    const auto decoded = decode_entry(entry);
    KEELHOLD_TRY(decoded);
    if (decoded->needs_version_3() && counters.version < 3)
      return failure("an entry is ahead of the ledger's version");
    const bool may_go_back = decoded->type() == EntryType::set_time && decoded->verdict == Verdict::ok;
    const Time block_time = may_go_back ? Time{Duration(decoded->amount)} : decoded->time;
    if (!is_date(decoded->time) || !is_date(block_time) || block_time < counters.last_time) {
      return failure("an entry has an impossible time");
    }
    writer_.stamp(block_time, decoded->seed);
    if (!redo(*decoded))
      return failure("nothing could have written this {} entry", to_string(decoded->type()));
  }
  given_.insert(given_.end(), entry.begin(), entry.end());
  const ByteView written = writer_.entries();
  if (written.empty()) return {};  // the call has more entries
  const std::size_t start = std::exchange(compared_, given_.size());
  if (given_.size() > written.size() ||
      !std::equal(given_.data() + start, given_.data() + given_.size(), written.data() + start)) {
    return failure("an entry is not what the rules give");
  }
  if (given_.size() == written.size()) {
    spare_ = writer_.take_entries(std::move(spare_));
    given_.clear();
    compared_ = 0;
  }
  return {};
}

LedgerState LedgerReplay::finish() && {
  KEELHOLD_ASSERT(is_at_boundary());
  return std::move(writer_.state());
}

// False if it cannot be done. Unless the entry is of a call that has more, something has then been written.
bool LedgerReplay::redo(const Entry& entry) {
  if (entry.first.is_of_call() || !call_.operations.empty()) return redo_call(entry);
  switch (entry.type()) {
    case EntryType::transfer:
    case EntryType::hold:
    case EntryType::capture:
    case EntryType::void_hold:
    case EntryType::return_payment:
    case EntryType::account_state:
    case EntryType::cancellation:
      break;
    case EntryType::expiry:
      writer_.expire_holds();
      return !writer_.entries().empty();
    case EntryType::void_ids:
      return redo_void_ids(entry);
    case EntryType::recovery:
      return redo_recovery(std::get<tail::Recovery>(entry.tail).date);
    case EntryType::window:
    case EntryType::window_closed:
      return writer_.close_window(writer_.state().open_window()) == Disposition::executed;
    case EntryType::delegation:
      return writer_.delegate(std::get<tail::Delegated>(entry.tail).delegation) == Disposition::executed;
    case EntryType::suspension:
      return redo_suspension(entry);
    case EntryType::revocation:
      return redo_revocation(entry);
    case EntryType::opening:
    case EntryType::funding:
    case EntryType::defunding:
    case EntryType::admission:
    case EntryType::member_added:
    case EntryType::limits:
    case EntryType::resumption:
    case EntryType::window_settled:
    case EntryType::set_time:
    case EntryType::version:
    case EntryType::listing:
      if (const auto action = recorded_action(entry)) return redo_numbered(*action, entry.time);
  }
  return false;
}

bool LedgerReplay::redo_call(const Entry& entry) {
  const FirstSide& side = entry.first;
  auto operation = operation_of(entry);
  if (!operation || side.index != call_.operations.size() || side.index >= side.count) return false;
  call_.operations.push_back(std::move(*operation));
  if (!side.ends_call()) return true;
  call_.book = side.book;
  call_.key = side.key;
  call_.atomic = side.atomic;
  const LedgerState& state = writer_.state();
  if (!is_well_formed(call_) || !state.gateway(side.signer)) return false;
  const MemberIndex member = state.books()[side.signer].member;
  if (!may_use_book(state, member, side.book) || !may_make(state, side.signer, member, call_)) return false;
  if (state.ring().slot_of(side.book, side.key)) return false;
  if (state.due_hold(entry.time)) return false;
  writer_.write_call(side.signer, call_, result_);
  call_.operations.clear();
  return true;
}

bool LedgerReplay::redo_void_ids(const Entry& entry) {
  const auto& books = writer_.state().books();
  if (entry.first.book >= books.size() || entry.amount == 0) return false;
  if (entry.amount > max_leap_target - std::min(max_leap_target, books[entry.first.book].last_id))
    return false;
  writer_.void_ids(entry.first.book, entry.amount);
  return true;
}

bool LedgerReplay::redo_recovery(Time date) {
  if (!is_date(date)) return false;
  writer_.write_recovery(date);
  return true;
}

bool LedgerReplay::redo_revocation(const Entry& entry) {
  const auto& revoked = std::get<tail::Revocation>(entry.tail);
  if (entry.first.id != 0) return redo_numbered(RevokeGateway{revoked.gateway}, entry.time);
  const GatewayId named = revoked.along_with.value_or(revoked.gateway);
  const auto& books = writer_.state().books();
  return named < books.size() && writer_.write_stop(StopGateway{named, books[named].admissions,
                                                                entry.amount - 1}) == Disposition::executed;
}

bool LedgerReplay::redo_suspension(const Entry& entry) {
  const MemberRow* member = writer_.state().find_member(std::get<tail::Suspension>(entry.tail).member);
  return member != nullptr && writer_.write_stop(SuspendMember{member->id, member->resumptions,
                                                               entry.amount - 1}) == Disposition::executed;
}

bool LedgerReplay::redo_numbered(const NumberedAction& action, Time agreed) {
  writer_.write_numbered(action, agreed);
  return true;
}

}  // namespace keelhold
