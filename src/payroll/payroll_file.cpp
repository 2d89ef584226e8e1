#include "payroll/payroll_file.hpp"

#include <set>
#include <utility>

#include "client/text_forms.hpp"
#include "payroll/bank_column.hpp"
#include "payroll/csv_rows.hpp"
#include "payroll/row_marks.hpp"

namespace keelhold {
namespace {

// Named as in HTTP.
enum Field : u8 { debit, credit, amount, reference, credit_member, end_to_end_id, remittance };
constexpr std::array<std::string_view, 7> field_names{
    "debit", "credit", "amount", "reference", "credit_member", "end_to_end_id", "remittance"};

constexpr std::size_t max_bytes_before_header = 64 * kib;
constexpr std::size_t max_quoted_bytes = 60;
constexpr std::size_t max_commas_in_amount = 6;

// With escapes, so that a cell can neither break a line of the report nor drive the terminal.
std::string in_quotes(std::string_view cell) {
  return fmt::format("{:?}{}", cell.substr(0, max_quoted_bytes), cell.size() > max_quoted_bytes ? "..." : "");
}

// "End-to-end ID" and "end_to_end_id" are one heading.
std::string simplified(std::string_view heading) {
  std::string simple;
  for (const unsigned char letter : heading) {
    if (letter != ' ' && letter != '_' && letter != '-' && letter != '\n' && letter != '\r')
      simple += static_cast<char>(std::tolower(letter));
  }
  return simple;
}

// A spreadsheet adds up account numbers as readily as amounts, so such a row can look like a payment.
bool is_label_of_sum(std::string_view cell) {
  if (cell.ends_with(':')) cell.remove_suffix(1);
  const std::string last_word = simplified(cell.substr(cell.rfind(' ') + 1));
  return last_word == "total" || last_word == "totals" || last_word == "subtotal" ||
         simplified(cell) == "sum";
}

struct Header {
  char separator = ',';
  CsvRow row;
  std::multimap<Field, std::size_t> columns;
};

std::string name_of_column(const Header& header, std::size_t column) {
  const std::string& heading = header.row.cells[column];
  return heading.empty() ? fmt::format("column {}", column + 1) : heading;
}

Expected<std::map<std::string, Field>> fields_by_heading(const PayrollLayout& layout) {
  std::map<std::string, Field> fields;
  auto renamed = layout.headings;
  for (const std::string_view name : field_names) {
    const auto given = renamed.extract(std::string(name));
    const std::string_view heading = given ? given.mapped() : name;
    if (!fields.emplace(simplified(heading), static_cast<Field>(fields.size())).second)
      return failure("--column: {} would stand for two fields", in_quotes(heading));
  }
  if (renamed.empty()) return fields;
  return failure("--column: {} is none of {}", in_quotes(renamed.begin()->first),
                 fmt::join(field_names, ", "));
}

// The first row that names the credit account and the amount. Its separator is the file's.
Expected<Header> find_header(std::string_view text, const PayrollLayout& layout) {
  const auto fields = fields_by_heading(layout);
  KEELHOLD_TRY(fields);
  std::optional<Header> found;
  for (const char separator : {',', ';', '\t', '|'}) {
    // A wrong separator, or the cut, may well misplace a quotation mark.
    std::ignore = read_csv(text.substr(0, max_bytes_before_header), separator, [&](const CsvRow& row) {
      if (found && found->row.number <= row.number) return;
      Header header{separator, row};
      for (std::size_t column = 0; column < row.cells.size(); ++column) {
        if (const auto field = fields->find(simplified(row.cells[column])); field != fields->end())
          header.columns.emplace(field->second, column);
      }
      if (header.columns.contains(credit) && header.columns.contains(amount)) found = std::move(header);
    });
  }
  if (found) return *found;
  return failure(
      "no row near the top has the headings `credit` and `amount`. Add one, or name your own, as in --column "
      "credit=Account --column amount=Net. `credit` is an account of this ledger, and not one at a bank");
}

Expected<> check_header(const Header& header, const PayrollLayout& layout) {
  for (std::size_t field = 0; field < field_names.size(); ++field) {
    const std::size_t count = header.columns.count(static_cast<Field>(field));
    if (count > 1)
      return failure("row {} has {} columns for `{}`", header.row.number, count, field_names[field]);
    const auto named = layout.headings.find(std::string(field_names[field]));
    if (count == 0 && named != layout.headings.end())
      return failure("row {} has no heading {}", header.row.number, in_quotes(named->second));
  }
  if (header.columns.contains(debit) != layout.debit.has_value()) return {};
  return failure("name the paying account either in a column `debit` or with --debit, but not in both");
}

// Some programs end each row with a separator, but not the header. If only some rows have a cell too many,
// those may have been cut at a comma.
bool rows_end_in_separator(std::string_view text, const Header& header) {
  const std::string_view top = text.substr(0, 2 * max_bytes_before_header);
  std::set<bool> seen;
  std::ignore = read_csv(top, header.separator, [&](const CsvRow& row) {
    const bool is_whole = row.has_line_end || top.size() == text.size();
    if (row.number > header.row.number && row.cells != header.row.cells && is_whole)
      seen.insert(row.cells.size() == header.row.cells.size() + 1 && row.cells.back().empty());
  });
  return seen == std::set{true};
}

Expected<std::vector<ColumnMarks>> columns_to_check(const Header& header, const PayrollLayout& layout) {
  std::set<std::size_t> others;
  for (const auto& [field, column] : header.columns) others.insert(column);
  const std::vector<std::string>& headings = header.row.cells;
  for (const std::string& unchecked : layout.unchecked_columns) {
    bool is_found = false;
    for (std::size_t column = 0; column < headings.size(); ++column) {
      if (simplified(name_of_column(header, column)) != simplified(unchecked)) continue;
      others.insert(column);
      is_found = true;
    }
    if (!is_found) return failure("row {} has no heading {}", header.row.number, in_quotes(unchecked));
  }
  std::vector<ColumnMarks> checked;
  for (std::size_t column = 0; column < headings.size(); ++column) {
    if (!others.contains(column)) checked.emplace_back(column, headings[column]);
  }
  return checked;
}

Expected<> check_marks(const Header& header, const CsvRow& row, std::vector<ColumnMarks>& columns) {
  Expected<> outcome;
  for (ColumnMarks& marks : columns) {
    if (marks.column() >= row.cells.size()) break;
    const std::string& cell = row.cells[marks.column()];
    if (const auto why = marks.take(row.number, cell)) {
      outcome = failure("{} {}: remove the row, or if that is not what it means, give --ignore-column {}",
                        in_quotes(cell), *why, in_quotes(name_of_column(header, marks.column())));
    }
  }
  return outcome;
}

// How many cells name a bank, by column, among the texts that payments carry.
using BankCells = std::map<std::size_t, std::size_t>;

void count_banks(const Header& header, const CsvRow& row, BankCells& counts) {
  for (const auto& [field, column] : header.columns) {
    const bool is_text = field == reference || field == end_to_end_id || field == remittance;
    if (is_text && column < row.cells.size() && names_a_bank(row.cells[column])) ++counts[column];
  }
}

Expected<> check_banks(const Header& header, const std::vector<ColumnMarks>& columns, BankCells in_texts,
                       std::size_t rows, const PayrollLayout& layout) {
  std::set<std::size_t> found;
  for (const ColumnMarks& marks : columns) {
    if (marks.names_banks()) found.insert(marks.column());
  }
  // Calling it a reference changes nothing. A member's number is checked by the ledger.
  for (const auto& [field, column] : header.columns) {
    const std::string& heading = header.row.cells[column];
    const auto is_heading = [&](const std::string& given) {
      return simplified(given) == simplified(heading);
    };
    // One invoice's number may have the right check digit by chance.
    const bool has_banks = in_texts[column] > 1 && 2 * in_texts[column] >= rows;
    if (field != credit_member && field != amount && (has_banks || is_heading_of_banks(heading)) &&
        std::ranges::none_of(layout.unchecked_columns, is_heading))
      found.insert(column);
  }
  if (found.empty()) return {};
  return failure(
      "the column {0} names banks, so the file's accounts are not this ledger's. Pay those with a NACHA "
      "file. If "
      "they are the ledger's own numbers all the same, give --ignore-column {0}",
      in_quotes(name_of_column(header, *found.begin())));
}

// The first row of each currency.
using FirstRows = std::map<std::string, std::size_t>;

// The one that the file's rows are in, if it says. The ledger has one currency, and converts nothing.
Expected<std::string> currency_of(const Header& header, const std::vector<ColumnMarks>& columns,
                                  const FirstRows& in_titles, const PayrollLayout& layout) {
  std::string only = capitals_of(layout.currency);
  std::string source = "--currency is";
  if (!only.empty()) KEELHOLD_TRY(check_format_fits(layout.amounts, only));
  // By column. The titles have none.
  std::map<std::optional<std::size_t>, FirstRows> named;
  if (!in_titles.empty()) named[std::nullopt] = in_titles;
  for (const ColumnMarks& marks : columns) named[marks.column()] = marks.currencies();
  const std::size_t of_amounts = header.columns.find(amount)->second;
  const std::string& heading = header.row.cells[of_amounts];
  const auto is_heading = [&](const std::string& unchecked) {
    return simplified(unchecked) == simplified(heading);
  };
  if (const std::string currency = currency_in_heading(heading);
      !currency.empty() && std::ranges::none_of(layout.unchecked_columns, is_heading))
    named[of_amounts] = {{currency, header.row.number}};
  for (const auto& [column, currencies] : named) {
    const std::string advice =
        column ? fmt::format("If that column does not name the amounts' currency, give --ignore-column {}",
                             in_quotes(name_of_column(header, *column)))
               : "If the title above the header does not name the amounts' currency, remove it";
    for (const auto& [currency, row] : currencies) {
      if (currency == only || may_be_sign_of(currency, only)) continue;
      if (!only.empty() && !may_be_sign_of(only, currency)) {
        return failure("row {} is in {}, but {} {}, and the ledger has one currency. {}", row,
                       in_quotes(currency), source, in_quotes(only), advice);
      }
      source = fmt::format("row {} is in", row);
      only = currency;
    }
    if (const auto fits = check_format_fits(layout.amounts, only); !fits)
      return failure("{}. {}", fits.error().message, advice);
  }
  return only;
}

// In the file's format, or as 1,234.56 in any currency, which people type into a file of any format.
bool is_amount_with_decimals(std::string_view text, const AmountFormat& format) {
  if (format.has_decimals(text) && format.parse(text)) return true;
  static const AmountFormat typed = AmountFormat::like("1,234.56").value_or(AmountFormat{});
  constexpr std::string_view digits = "0123456789";
  return typed.has_decimals(text) &&
         typed.parse(text.substr(0, text.find_last_of(digits) + 1).substr(text.find_first_of(digits)));
}

struct SplitAmount {
  std::size_t row = 0;
  std::string joined;
  bool has_decimals = false;
};

// Reads one row, and gathers all that is wrong with it.
class RowReader {
 public:
  RowReader(const Header& header, const PayrollLayout& layout, const CsvRow& row)
      : header_(header), layout_(layout), row_(row) {}

  Expected<MakeTransfer> read() {
    const std::size_t width = header_.row.cells.size();
    if (row_.cells.size() > width) {
      return failure("it has {} cells, and the header {}: put any cell that contains {:?} in quotation marks",
                     row_.cells.size(), width, header_.separator);
    }
    if (row_.cells.size() < width && !row_.has_line_end)
      return failure("the file ends within it, and may have been cut short");
    // A text such as "Invoice total" is no label.
    const auto is_label = [&](const std::string& text) {
      return is_label_of_sum(text) && (text != cell(remittance) || text.find(' ') == std::string::npos ||
                                       simplified(text).starts_with("grandtotal"));
    };
    const auto label = std::ranges::find_if(row_.cells, is_label);
    MakeTransfer transfer{layout_.debit ? *layout_.debit : number<AccountId>(debit),
                          number<AccountId>(credit), read_amount(), read_reference()};
    if (!cell(credit_member).empty()) transfer.details.credit_member = number<MemberId>(credit_member);
    transfer.details.end_to_end_id = identifier(end_to_end_id);
    if (!is_end_to_end_id(cell(end_to_end_id))) refuse(end_to_end_id, "must be at most 35 ASCII characters");
    transfer.details.remittance = cell(remittance);
    if (!is_remittance(cell(remittance)))
      refuse(remittance,
             "must be at most 140 characters of UTF-8: if the file is not, give --encoding, such as "
             "windows-1252");
    for (const Field field : {reference, remittance}) {
      if (is_void_mark(cell(field)))
        refuse(field, "marks the row as void: remove the row, or reword that cell");
    }
    if (label != row_.cells.end() && (!problems_.empty() || !layout_.has_control_total)) {
      problems_.push_back(fmt::format(
          "{} may mark a sum of other rows: if it does, remove the row, and if it is a payment, count it in "
          "--expect-count or --expect-total",
          in_quotes(*label)));
    }
    if (problems_.empty()) return transfer;
    return failure("{}", fmt::join(problems_, "; "));
  }

  // Even if it is a bad one.
  bool looks_like_payment() const { return parse_whole_number(cell(credit)) && !cell(amount).empty(); }

  // A cell of several lines that may have swallowed rows. Bad ones show only by their separators.
  std::optional<std::string_view> further_rows(bool is_below_header) const {
    for (const auto& [column, whole] : row_.of_several_lines) {
      const std::string_view text = std::string_view(whole).substr(0, whole.find_last_not_of(' ') + 1);
      const auto separators = std::ranges::count(text, header_.separator);
      if (separators == 0) continue;
      // A ditto mark has a cell to itself, so a separator comes just before the one that closes.
      const bool has_their_shape =
          text.ends_with(header_.separator) || std::cmp_greater_equal(separators + 1, row_.cells.size());
      if ((is_below_header && has_their_shape) || holds_payment(column)) return text;
    }
    return std::nullopt;
  }

  // Its amount and the next cells, if they could be one number that commas have cut up.
  std::optional<SplitAmount> split_amount() const {
    const std::size_t next = header_.columns.find(amount)->second + 1;
    if (header_.separator != ',' || next >= row_.cells.size() || row_.cells[next].empty())
      return std::nullopt;
    if (layout_.amounts.has_decimals(cell(amount))) return std::nullopt;
    std::string joined(cell(amount));
    for (std::size_t more = next; more < std::min(row_.cells.size(), next + max_commas_in_amount); ++more) {
      joined += ',' + row_.cells[more];
      if (is_amount_with_decimals(joined, layout_.amounts)) return SplitAmount{row_.number, joined, true};
    }
    const std::string& rest = row_.cells[next];
    joined = fmt::format("{},{}", cell(amount), rest);
    const bool is_group = rest.size() <= 3 && parse_whole_number(rest);
    if (!is_group && !layout_.amounts.parse(joined)) return std::nullopt;
    return SplitAmount{row_.number, joined};
  }

  // For a row that is not bad.
  bool has_only_figures() const {
    const auto filled =
        std::ranges::count_if(row_.cells, [](const std::string& text) { return !text.empty(); });
    return filled == (layout_.debit ? 2 : 3);
  }

 private:
  bool holds_payment(std::size_t column) const {
    return std::ranges::any_of(lines_within(row_, column, header_.separator), [&](const InnerLine& line) {
      const auto is_within = [&](Field field) {
        const std::size_t place = header_.columns.find(field)->second;
        return line.begin <= place && place < line.end;
      };
      const RowReader alone(header_, layout_, line.row);
      return (is_within(credit) || is_within(amount)) && alone.looks_like_payment() &&
             layout_.amounts.parse(alone.cell(amount));
    });
  }

  std::string_view cell(Field field) const {
    const auto column = header_.columns.find(field);
    if (column == header_.columns.end() || column->second >= row_.cells.size()) return {};
    return row_.cells[column->second];
  }

  void refuse(Field field, std::string_view why) {
    problems_.push_back(cell(field).empty()
                            ? fmt::format("{} is empty", field_names[field])
                            : fmt::format("{} {} {}", field_names[field], in_quotes(cell(field)), why));
  }

  std::string_view identifier(Field field) {
    if (is_rounded_number(cell(field)))
      refuse(field, "has lost digits in a spreadsheet: format the column as text, and enter it again");
    return cell(field);
  }

  template <class Number>
  Number number(Field field) {
    const auto value = parse_canonical_number(identifier(field));
    if (value && std::in_range<Number>(*value)) return static_cast<Number>(*value);
    if (!value && parse_whole_number(cell(field)))
      refuse(field, "has a leading zero, so it is another system's number, and not this ledger's");
    else if (!is_rounded_number(cell(field)))
      refuse(field, field == credit_member ? "is not a member's number" : "is not an account's number");
    return 0;
  }

  Amount read_amount() {
    const auto value = layout_.amounts.parse_allowing_zero(cell(amount));
    if (!value) refuse(amount, value.error().message);
    return value.value_or(0);
  }

  Reference read_reference() {
    const auto value = parse_reference(identifier(reference));
    if (!value) refuse(reference, "must be at most 16 ASCII characters, or 32 hexadecimal digits");
    return value.value_or(Reference{});
  }

  const Header& header_;
  const PayrollLayout& layout_;
  const CsvRow& row_;
  std::vector<std::string> problems_;
};

}  // namespace

Expected<PayrollFile> read_payroll(std::string_view text, const PayrollLayout& layout) {
  if (std::cmp_greater(std::max(std::ranges::count(text, '\n'), std::ranges::count(text, '\r')),
                       max_payroll_lines))
    return failure("the file has more than {} lines: split it into payrolls with names of their own",
                   max_payroll_lines);
  auto header = find_header(text, layout);
  KEELHOLD_TRY(header);
  KEELHOLD_TRY(check_header(*header, layout));
  const std::vector<std::string> headings = header->row.cells;
  if (rows_end_in_separator(text, *header)) header->row.cells.emplace_back();
  auto checked = columns_to_check(*header, layout);
  KEELHOLD_TRY(checked);
  PayrollFile file{header->row.number};
  std::vector<std::string> unused = header->row.cells;
  for (const auto& [field, column] : header->columns) unused[column].clear();
  for (const std::string& heading : unused) {
    if (!heading.empty()) file.ignored_columns.push_back(heading.substr(0, max_quoted_bytes));
  }
  // A split amount gives its row a cell too many, unless the header has one to spare.
  std::vector<SplitAmount> split_amounts;
  bool has_spare_cell = header->row.cells.back().empty();
  std::set<std::size_t> unheaded;
  FirstRows in_titles;
  BankCells in_texts;
  const auto add = [&](const CsvRow& row) {
    const bool is_header = row.cells == headings;
    RowReader reader(*header, layout, row);
    if (const auto text = reader.further_rows(!is_header && row.number > file.header_row)) {
      return file.bad_rows.push_back(
          {row.number, fmt::format("{} may be further rows, between two stray quotation marks or ditto "
                                   "marks: remove those, or the cell's line breaks",
                                   in_quotes(*text))});
    }
    if (is_header) return;
    if (row.number < file.header_row) {
      for (const std::string& currency : currencies_in_title(row)) in_titles.emplace(currency, row.number);
      if (reader.looks_like_payment())
        file.bad_rows.push_back({row.number, "it looks like a payment, but is above the header"});
      return;
    }
    auto transfer = reader.read();
    if (transfer && transfer->debit == transfer->credit)
      transfer = failure("account {} would pay itself", transfer->debit);
    if (!transfer) return file.bad_rows.push_back({row.number, std::move(transfer.error().message)});
    has_spare_cell = has_spare_cell || row.cells.size() < header->row.cells.size();
    if (auto split = reader.split_amount()) {
      split->has_decimals = split->has_decimals || transfer->amount == 0;
      split_amounts.push_back(std::move(*split));
    }
    if (transfer->amount == 0) return file.zero_rows.push_back(row.number);
    if (const auto allowed = check_marks(*header, row, *checked); !allowed)
      return file.bad_rows.push_back({row.number, allowed.error().message});
    count_banks(*header, row, in_texts);
    for (std::size_t column = 0; column < row.cells.size(); ++column) {
      if (header->row.cells[column].empty() && !row.cells[column].empty()) unheaded.insert(column);
    }
    if (!file.ignored_columns.empty() && reader.has_only_figures()) file.nameless.push_back(file.rows.size());
    file.rows.push_back({row.number, std::move(*transfer)});
  };
  KEELHOLD_TRY(read_csv(text, header->separator, add));
  KEELHOLD_TRY(check_banks(*header, *checked, in_texts, file.rows.size(), layout));
  auto currency = currency_of(*header, *checked, in_titles, layout);
  KEELHOLD_TRY(currency);
  file.currency = std::move(*currency);
  for (const std::size_t column : unheaded) file.ignored_columns.push_back(name_of_column(*header, column));
  for (const auto& [number, joined, has_decimals] : split_amounts) {
    // The cuts themselves may have filled every short row. Then only the next cell's decimals give one away.
    if (!has_spare_cell && !has_decimals) continue;
    file.bad_rows.push_back(
        {number,
         fmt::format(
             "{} may be one amount: put it in quotation marks, or else write the amount "
             "with its decimals, and give every row a cell for each heading, and every column a heading",
             in_quotes(joined))});
  }
  return file;
}

}  // namespace keelhold
