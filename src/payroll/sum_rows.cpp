#include "payroll/sum_rows.hpp"

namespace keelhold {
namespace {

using Wide = __int128;

// A spreadsheet adds up more digits than it shows, and people round a total to whole units or thousands. So
// a total need not be the sum of its rows. The rougher the match, the more other signs it takes.
enum class Match : u8 { none, within_a_tenth, within_a_hundredth, but_for_last_digits };

Match compare(Wide amount, Wide sum, std::size_t terms) {
  const Wide gap = amount > sum ? amount - sum : sum - amount;
  if (gap * 10 > amount) return Match::none;
  if (gap < terms) return Match::but_for_last_digits;
  // Two salaries are often that near to each other.
  if (terms == 1) return Match::none;
  return gap * 100 <= amount ? Match::within_a_hundredth : Match::within_a_tenth;
}

// Round amounts often add up to one another by chance.
bool is_round(Amount amount) {
  while (amount >= 10 && amount % 10 == 0) amount /= 10;
  return amount < 100;
}

SumRow sum_row(const PayrollRow& row, Wide sum, std::string_view terms) {
  if (row.transfer.amount == sum) return {row.number, fmt::format("is the sum of {}", terms)};
  return {row.number, fmt::format("is nearly the sum of {} ({} minor units, against {})", terms,
                                  row.transfer.amount, sum)};
}

// Sorting may have moved it, and its account may be anything.
std::optional<SumRow> find_total(std::span<const PayrollRow> rows) {
  Wide amounts = 0;
  for (const PayrollRow& row : rows) amounts += row.transfer.amount;
  std::optional<SumRow> last;
  for (const PayrollRow& row : rows) {
    const Wide others = amounts - row.transfer.amount;
    if (compare(row.transfer.amount, others, rows.size() - 1) >= Match::within_a_hundredth)
      last = sum_row(row, others, "the other rows");
  }
  return last;
}

// Where a group may begin: at the first row, or after one that may be a subtotal.
struct GroupStart {
  std::size_t index = 0;
  // Sums over the rows before it.
  Wide amounts = 0;
  Wide accounts = 0;
  Wide subtotals = 0;
  std::optional<SumRow> suspect;  // one of those subtotals, which alone may be chance
};

// `row_at` gives the rows in an order that has each subtotal after its group.
std::optional<SumRow> find_subtotal(std::size_t rows, const auto& row_at) {
  std::vector<GroupStart> starts(1);
  Wide amounts = 0;
  Wide accounts = 0;
  for (std::size_t index = 0; index < rows; ++index) {
    const PayrollRow& row = row_at(index);
    const Wide amount = row.transfer.amount;
    const AccountId account = row.transfer.credit;
    std::optional<GroupStart> next;
    for (auto start =
             std::ranges::lower_bound(starts, amounts - amount - (amount / 10), {}, &GroupStart::amounts);
         start != starts.end() && start->amounts <= amounts - amount + (amount / 10); ++start) {
      const std::size_t terms = index - start->index;
      const Match match = compare(amount, amounts - start->amounts, terms);
      if (match == Match::none) continue;
      std::optional<SumRow> suspect = start->suspect;
      // Two equal rows are more likely two payments than a group of one, unless there are larger groups.
      if (terms > 1) {
        if (suspect && match >= Match::within_a_hundredth) return suspect;
        const auto [first, last] = std::minmax(row_at(start->index).number, row_at(index - 1).number);
        suspect = sum_row(row, amounts - start->amounts, fmt::format("rows {} to {}", first, last));
        if (account == accounts - start->accounts || account == terms) return suspect;
        if (match == Match::but_for_last_digits && !is_round(row.transfer.amount)) return suspect;
      }
      if (match >= Match::within_a_hundredth)
        next = {index + 1, amounts + amount, accounts + account, start->subtotals + amount, suspect};
    }
    if (next) starts.push_back(*next);
    amounts += amount;
    accounts += account;
  }
  // It is no chance if the groups take up the whole file, but for a grand total.
  const auto whole = std::ranges::find_if(starts, [&](const GroupStart& start) {
    return start.suspect && start.index + 1 >= rows &&
           (start.index == rows || compare(amounts - start.amounts, start.subtotals, rows) != Match::none);
  });
  return whole != starts.end() ? whole->suspect : std::nullopt;
}

// Its formula may be stale, or leave rows out, so its amount need only reach that of a row beside it.
std::optional<SumRow> find_nameless_total(const PayrollFile& file) {
  if (file.nameless.size() * 2 >= file.rows.size()) return std::nullopt;
  for (const std::size_t index : file.nameless) {
    const auto reaches = [&](std::size_t other) {
      return other < file.rows.size() && file.rows[index].transfer.amount >= file.rows[other].transfer.amount;
    };
    if ((index > 0 && reaches(index - 1)) || reaches(index + 1))
      return SumRow{file.rows[index].number, "has nothing but accounts and an amount, unlike most rows"};
  }
  return std::nullopt;
}

}  // namespace

std::optional<SumRow> find_sum_row(const PayrollFile& file) {
  const std::vector<PayrollRow>& rows = file.rows;
  const auto downwards = [&](std::size_t index) -> const PayrollRow& { return rows[index]; };
  // A pivot table has each subtotal above its group.
  const auto upwards = [&](std::size_t index) -> const PayrollRow& { return rows[rows.size() - 1 - index]; };
  if (auto row = find_total(rows)) return row;
  if (auto row = find_subtotal(rows.size(), downwards)) return row;
  if (auto row = find_subtotal(rows.size(), upwards)) return row;
  return find_nameless_total(file);
}

}  // namespace keelhold
