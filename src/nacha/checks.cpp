#include "nacha/checks.hpp"

#include "client/text_forms.hpp"
#include "nacha/parts.hpp"

namespace keelhold::nacha {
namespace {

// Nothing if its effective date cannot be understood. Some writers give only a year, which must be over.
std::optional<Time> due_time_of(Record batch) {
  const std::string_view given = batch_header::effective.in(batch);
  if (given.find_first_not_of("0 ") == std::string_view::npos) return Time{};
  if (given.ends_with("    ")) return parse_time(fmt::format("20{:.2}-12-31T23:59:59Z", given));
  return batch_header::effective.date(batch);
}

}  // namespace

Outcome<> check_debits(const File& file, RoutingNumber own) {
  const FileEntry* last = nullptr;
  Amount debits = 0;
  Amount credits = 0;
  for (const FileEntry& entry : file.entries()) {
    if (is_credit(entry.records)) credits += entry.amount();
    if (entry.kind != EntryKind::debit) continue;
    if (entry.routing() != own) {
      return refuse(
          "line {}: the transaction code {} is a debit at routing number {}. The ledger collects no debits, "
          "and an offset would be at this member's own, {}",
          entry.line, detail::code.in(entry.records), format_routing(entry.routing()), format_routing(own));
    }
    if (last != nullptr && last->batch.data() == entry.batch.data() &&
        detail::account.text(last->records) != detail::account.text(entry.records)) {
      return refuse("line {}: the DFI account number is not that of line {}, so these debits are no offset",
                    entry.line, last->line);
    }
    debits += entry.amount();
    last = &entry;
  }
  if (last == nullptr || debits == credits) return {};
  return refuse(
      "line {}: the amount of the file's debits is {}, and of its credits {}, so they are no offset",
      last->line, debits, credits);
}

Outcome<> check_dates(const File& file, const std::function<bool(std::size_t entry)>& is_to_pay, Time now) {
  if (file.created() - Parts::lead > now)
    return refuse("the file creation date in its header, {:.10}, is still to come",
                  format_time(file.created()));
  Record checked;
  for (std::size_t index = 0; index < file.entries().size(); ++index) {
    const FileEntry& entry = file.entries()[index];
    if (entry.batch.data() == checked.data() || entry.kind != EntryKind::credit || !is_to_pay(index))
      continue;
    checked = entry.batch;
    const auto due = due_time_of(entry.batch);
    if (!due) {
      return refuse("line {}: the effective entry date of its batch is {:?}, but it takes a date as YYMMDD",
                    entry.line, batch_header::effective.in(entry.batch));
    }
    if (*due > now) {
      return refuse(
          "line {}: the effective entry date of its batch is {:.10}. Pay the file from that day on, in UTC",
          entry.line, format_time(*due));
    }
  }
  return {};
}

Outcome<> check_means(const Means& means, const Needs& needs, bool may_read) {
  if (needs.total == 0) return {};
  if (means.member.suspension) return refuse("this member is suspended");
  const auto* balance = std::get_if<BalanceReading>(&means.balance);
  if (balance == nullptr || balance->state != AccountState::active)
    return refuse("account {} is no active account of this member", means.account);
  const auto told = [&](__int128 amount) { return may_read ? fmt::to_string(amount) : "(withheld)"; };
  if (const Amount available = balance->balance - balance->reserved; available < needs.total)
    return refuse("account {} is to pay {}, but has {} available", means.account, needs.total,
                  told(available));
  const auto& cap = means.member.limits.net_debit_cap;
  if (cap && needs.to_others > 0 && means.member.debt.value() + needs.to_others > *cap) {
    return refuse(
        "paying {} to other members would take the debt, of up to {} as windows are settled, above the net "
        "debit cap of {}",
        needs.to_others, told(means.member.debt.value()), told(*cap));
  }
  if (const auto& limit = means.key.key.max_paid; limit && means.key.paid.value() + needs.total > *limit) {
    return refuse("this gateway's key may pay {} in a window, has paid {}, and the file needs {}",
                  told(*limit), told(means.key.paid.value()), needs.total);
  }
  return {};
}

__int128 sure_room(const Means& means, const Needs& needs) {
  const auto* balance = std::get_if<BalanceReading>(&means.balance);
  __int128 room = balance != nullptr ? balance->balance - balance->reserved : 0;
  if (const auto& cap = means.member.limits.net_debit_cap; cap && needs.to_others > 0)
    room = std::min(room, *cap - means.debt_once_closed);
  if (const auto& limit = means.key.key.max_paid) room = std::min(room, *limit - means.key.paid.value());
  return room;
}

bool is_payers_trouble(Verdict verdict) {
  using enum Verdict;
  return verdict == insufficient_funds || verdict == exceeds_net_debit_cap || verdict == exceeds_quota ||
         verdict == member_suspended || verdict == debit_blocked || verdict == forbidden;
}

}  // namespace keelhold::nacha
