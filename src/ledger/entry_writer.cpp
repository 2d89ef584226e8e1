#include "ledger/entry_writer.hpp"

#include <ranges>

#include "ledger/judge.hpp"

namespace keelhold {
namespace {

// For each of the call's entries in turn.
void report(const Entry& entry, CallResult& result) {
  const u16 index = entry.first.index;
  if (index == 0) {
    result.verdict = entry.verdict;
    result.verdicts.clear();
    result.filled_in.clear();
  } else if (!result.verdicts.empty() || entry.verdict != result.verdict) {
    result.verdicts.resize(index, result.verdict);
    result.verdicts.push_back(entry.verdict);
  }
  if (is_filled_in(entry)) result.filled_in.push_back({index, entry.debit, entry.credit, entry.amount});
}

}  // namespace

void EntryWriter::stamp(Time time, const BlockSeed& seed) {
  KEELHOLD_ASSERT(is_date(time));
  time_ = time;
  seed_ = seed;
}

void EntryWriter::write_call(GatewayId signer, const Call& call, CallResult& result) {
  const BookRow book = state_.books()[call.book];
  const auto count = static_cast<u16>(call.operations.size());
  result.disposition = Disposition::executed;
  result.id = book.last_id + 1;
  result.position = state_.next_position();
  result.count = count;
  result.time = time_;

  const auto described = [&](u16 index) {
    Entry entry = blank();
    entry.first = {.book = call.book,
                   .signer = signer,
                   .id = result.id + index,
                   .key = call.key,
                   .index = index,
                   .count = count,
                   .atomic = call.atomic};
    describe(call.operations[index], state_.members()[book.member].id, entry);
    return entry;
  };
  const std::size_t start = entries_.size();
  const auto decline_all = [&](u16 culprit, Verdict reason) {
    for (const Entry& entry : undo_ | std::views::reverse) state_.take_back(entry);
    entries_.resize(start);
    for (u16 index = 0; index < count; ++index) {
      Entry entry = described(index);
      entry.verdict = index == culprit ? reason : Verdict::linked_failed;
      write(entry);
      report(entry, result);
    }
  };

  undo_.clear();
  for (u16 index = 0; index < count; ++index) {
    Entry entry = described(index);
    judge(state_, book.member, call.operations[index], entry);
    if (call.atomic && entry.verdict != Verdict::ok) return decline_all(index, entry.verdict);
    write(entry);
    report(entry, result);
    if (call.atomic) undo_.push_back(std::move(entry));
  }
}

Entry EntryWriter::write_numbered(const NumberedAction& action, Time agreed) {
  Entry entry = blank();
  entry.first.id = state_.counters().next_serial;
  judge(state_, action, entry);
  if (const auto* setting = std::get_if<SetTime>(&action);
      setting != nullptr && entry.verdict == Verdict::ok) {
    entry.amount = static_cast<Amount>(time_.time_since_epoch().count());
    stamp(std::max(agreed, setting->not_before), seed_);
    entry.time = time_;
  }
  write(entry);
  return entry;
}

Disposition EntryWriter::write_stop(const StopAction& action) {
  return std::visit([this](const auto& kind) { return this->stop(kind); }, action);
}

Disposition EntryWriter::stop(const SuspendMember& action) {
  const MemberRow* member = state_.find_member(action.member);
  if (member == nullptr) return Disposition::invalid;
  if (member->is_suspended() && member->suspension != action.renews) return Disposition::already;
  if (member->resumptions != action.resumptions) return Disposition::undone;
  Entry entry = blank();
  entry.first_member = action.member;
  entry.amount = action.renews + 1;  // 0 for none
  entry.tail = tail::Suspension{action.member};
  write(entry);
  return Disposition::executed;
}

Disposition EntryWriter::stop(const StopGateway& action) {
  if (action.gateway >= state_.books().size()) return Disposition::invalid;
  const BookRow book = state_.books()[action.gateway];
  // A numbered revocation is not enough: an admission with a later serial may have been signed already.
  if (book.stopped && book.last_stop != action.renews) return Disposition::already;
  if (book.admissions != action.admissions) return Disposition::undone;
  const auto write_stop_of = [&](GatewayId gateway) {
    Entry entry = blank();
    judge(state_, RevokeGateway{gateway}, entry);
    entry.amount = action.renews + 1;
    entry.tail = tail::Revocation{gateway, book.key,
                                  gateway != action.gateway ? std::optional(action.gateway) : std::nullopt};
    write(entry);
  };
  for (const GatewayId other : state_.holders_of(book.key)) {
    if (other != action.gateway && state_.books()[other].key == book.key) write_stop_of(other);
  }
  write_stop_of(action.gateway);
  return Disposition::executed;
}

Disposition EntryWriter::close_window(WindowNumber window) {
  if (window == 0) return Disposition::invalid;
  if (window < state_.open_window()) return Disposition::already;
  if (window > state_.open_window()) return Disposition::too_early;
  if (window - state_.counters().settled_windows > limits::unsettled_windows) return Disposition::too_early;
  for (const MemberRow& member : state_.members()) {
    Entry entry = blank();
    entry.first_member = member.id;
    // A member learns the version nowhere else, and the form of its NACHA file depends on it.
    if (state_.counters().version >= 4) entry.amount = state_.counters().version;
    entry.tail = tail::Window{window, member.totals};
    write(entry);
  }
  Entry entry = blank();
  entry.tail = tail::WindowClosed{window};
  write(entry);
  return Disposition::executed;
}

// Any higher number will do, or one that was never submitted would block all later ones.
Disposition EntryWriter::delegate(const Delegation& delegation) {
  if (state_.counters().version < 3) return Disposition::too_early;
  if (!delegation.is_well_formed()) return Disposition::invalid;
  if (delegation == state_.delegation()) return Disposition::already;
  if (delegation.number <= state_.delegation().number) return Disposition::undone;
  Entry entry = blank();
  entry.tail = tail::Delegated{delegation};
  write(entry);
  return Disposition::executed;
}

void EntryWriter::expire_holds() {
  for (std::size_t count = 0; count < limits::expiries_per_block; ++count) {
    const auto hold = state_.due_hold(time_);
    if (!hold) return;
    Entry entry = blank();
    name_parties(state_, *hold, std::nullopt, entry);
    entry.tail = tail::Expiry{hold->position};
    write(entry);
  }
}

void EntryWriter::write_recovery(Time date) {
  KEELHOLD_ASSERT(is_date(date));
  Entry entry = blank();
  entry.amount = leap_target(state_.next_position(), entry_mark(date));
  entry.credit = leap_target(state_.accounts().next(), account_mark(date));
  entry.tail = tail::Recovery{date};
  write(entry);
}

void EntryWriter::void_ids(BookId book, u64 count) {
  const BookRow row = state_.books()[book];
  Entry entry = blank();
  entry.first_member = state_.members()[row.member].id;
  entry.amount = count;
  entry.first.book = book;
  entry.first.id = row.last_id + 1;
  entry.tail = tail::VoidIds{};
  write(entry);
}

Bytes EntryWriter::take_entries(Bytes spare) {
  spare.clear();
  return std::exchange(entries_, std::move(spare));
}

void EntryWriter::write(Entry& entry) {
  number_sides(state_, entry);
  state_.apply(entry);
  append_entry(entries_, entry);
}

}  // namespace keelhold
