#include "nacha/checks.hpp"

#include "client/text_forms.hpp"
#include "nacha/parts.hpp"

namespace keelhold::nacha {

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
    if (const Time due = batch_header::effective.date(entry.batch).value_or(now); due > now) {
      return refuse(
          "line {}: the effective entry date of its batch is {:.10}. Pay the file from that day on, in UTC",
          entry.line, format_time(due));
    }
  }
  return {};
}

Outcome<> check_means(const Means& means, const Needs& needs) {
  if (needs.by_account.empty()) return {};
  if (means.member.suspension) return refuse("this member is suspended");
  __int128 total = 0;
  for (const auto& [account, sum] : needs.by_account) {
    total += sum;
    const auto read = means.accounts.find(account);
    if (read == means.accounts.end()) continue;
    const auto* balance = std::get_if<BalanceReading>(&read->second);
    if (balance == nullptr || balance->state != AccountState::active)
      return refuse("account {} is no active account of this member", account);
    if (const Amount available = balance->balance - balance->reserved; available < sum)
      return refuse("account {} is to pay {}, but has {} available", account, sum, available);
  }
  const auto& cap = means.member.limits.net_debit_cap;
  if (cap && needs.to_others > 0 && means.member.debt.value() + needs.to_others > *cap) {
    return refuse(
        "paying {} to other members would take the debt, of up to {} as windows are settled, above the net "
        "debit cap of {}",
        needs.to_others, means.member.debt.value(), *cap);
  }
  if (const auto& limit = means.key.key.max_paid; limit && means.key.paid.value() + total > *limit) {
    return refuse("this gateway's key may pay {} in a window, has paid {}, and the file needs {}", *limit,
                  means.key.paid.value(), total);
  }
  return {};
}

}  // namespace keelhold::nacha
