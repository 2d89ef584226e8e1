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

// How far a sum may be from this amount, and yet be shown as it: less than its last digit that is not zero,
// and at most 1%.
Wide rounding_of(Wide amount) {
  Wide unit = 1;
  while (unit < amount && amount % (unit * 10) == 0) unit *= 10;
  return std::min(unit - 1, amount / 100);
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

// Over the rows before some row.
struct Sums {
  Wide amounts = 0;
  Wide accounts = 0;
};

// Any row that adds up the two or more rows before it. `row_at` gives the rows in an order that has each
// subtotal after its group.
std::optional<SumRow> find_subtotal(std::size_t rows, const auto& row_at) {
  std::vector<Sums> before(1);
  for (std::size_t index = 0; index < rows; ++index) {
    const PayrollRow& row = row_at(index);
    const Wide amount = row.transfer.amount;
    const AccountId account = row.transfer.credit;
    const Sums all = before.back();
    // The groups that begin here, and one row earlier, come nearest to its amount.
    const auto nearest = static_cast<std::size_t>(
        std::ranges::lower_bound(before, all.amounts - amount, {}, &Sums::amounts) - before.begin());
    for (const std::size_t first : {nearest, std::max<std::size_t>(nearest, 1) - 1, std::size_t{0}}) {
      const std::size_t terms = index - first;
      const Wide sum = all.amounts - before[first].amounts;
      const Match match = compare(amount, sum, terms);
      if (terms < 2 || match == Match::none) continue;
      // Two equal rows are two payments, also with trifles beside or between them.
      if (row_at(first).transfer.amount == amount || row_at(index - 1).transfer.amount == amount) continue;
      const bool is_shown_so =
          match == Match::but_for_last_digits || std::max(amount - sum, sum - amount) <= rounding_of(amount);
      // A rougher match takes a second sign, or a group at the file's edge, where it is seldom chance.
      const bool accounts_agree = account == all.accounts - before[first].accounts || account == terms;
      if (is_shown_so || accounts_agree || (first == 0 && match == Match::within_a_hundredth)) {
        const auto [top, bottom] = std::minmax(row_at(first).number, row_at(index - 1).number);
        return sum_row(row, sum, fmt::format("rows {} to {}", top, bottom));
      }
    }
    before.push_back({all.amounts + amount, all.accounts + account});
  }
  return std::nullopt;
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
