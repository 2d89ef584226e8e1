#include "nacha/file.hpp"

#include <algorithm>

#include "nacha/ascii.hpp"
#include "payroll/saved_file.hpp"

namespace keelhold::nacha {
namespace {

// A file control without its trailing spaces.
constexpr std::size_t shortest_record = 55;
// Codes from this one to the next dishonour a return, or contest that.
constexpr std::string_view first_dispute = "R61";
constexpr std::string_view last_dispute = "R77";

struct Lines {
  std::vector<char> records;
  std::vector<u32> numbers;  // of each record's line
};

// Takes one off the front, with its end: CR, LF, or LF after any number of CRs.
std::string_view take_line(std::string_view& text) {
  const auto* end = std::ranges::find_if(text, [](char letter) { return letter == '\r' || letter == '\n'; });
  const std::string_view line(text.begin(), end);
  text.remove_prefix(line.size());
  const std::size_t returns = text.substr(0, 3).find_first_not_of('\r');
  const bool has_feed = returns != std::string_view::npos && text[returns] == '\n';
  text.remove_prefix(has_feed ? returns + 1 : std::min<std::size_t>(1, text.size()));
  return line;
}

// Editors drop trailing spaces, and a mainframe writes a block, or the whole file, as one line.
Expected<Lines> split(std::string_view text) {
  Lines lines;
  lines.records.reserve(text.size());
  for (u32 number = 1; !text.empty();) {
    const std::string_view saved = take_line(text);
    if (saved.find_first_not_of(" \t") == std::string_view::npos) {
      ++number;
      continue;
    }
    std::string line = line_to_ascii(saved.substr(0, saved.find_last_not_of('\t') + 1));
    line.resize(line.find_last_not_of(' ') + 1);
    if (line.size() > record_size && line.size() < record_size + shortest_record)
      return failure("line {} has {} characters, and a NACHA record has {}", number, line.size(),
                     record_size);
    const std::size_t count = std::max<std::size_t>(1, (line.size() + record_size - 1) / record_size);
    if (lines.numbers.size() + count > max_records)
      return failure("the file has over {} records", max_records);
    lines.records.insert(lines.records.end(), line.begin(), line.end());
    for (std::size_t record = 0; record < count; ++record) lines.numbers.push_back(number++);
    lines.records.resize(lines.numbers.size() * record_size, ' ');
  }
  return lines;
}

EntryKind kind_of(const FileEntry& entry) {
  const Record first = entry.addenda();
  const std::string_view type = first.empty() ? "05" : addenda::type.in(first);
  if (entry.amount() == 0) return EntryKind::other;
  if (!is_credit(entry.records))
    return detail::code.in(entry.records).back() == '6' || type == "99" ? EntryKind::other : EntryKind::debit;
  if (!is_paid_class(batch_header::entry_class.in(entry.batch)) || entry.records.size() > 2 * record_size)
    return EntryKind::other;
  if (type != "99") return type == "05" ? EntryKind::credit : EntryKind::other;
  const std::string_view reason = addenda::reason.in(first);
  return reason >= first_dispute && reason <= last_dispute ? EntryKind::other : EntryKind::returned;
}

class Parser {
 public:
  explicit Parser(const Lines& lines)
      : text_(lines.records.data(), lines.records.size()), lines_(lines.numbers) {}

  Expected<std::vector<FileEntry>> file() {
    if (lines_.empty()) return failure("the file is empty");
    KEELHOLD_TRY(header());
    u64 batches = 0;
    for (; is_next('5'); ++batches) KEELHOLD_TRY(batch());
    KEELHOLD_TRY(control(batches));
    return std::move(entries_);
  }

 private:
  Record record(std::size_t index) const { return text_.substr(index * record_size, record_size); }
  bool is_next(char type) const { return next_ < lines_.size() && record(next_).front() == type; }
  bool is_padding(std::size_t index) const {
    return record(index).find_first_not_of("9 ") == std::string_view::npos;
  }

  Expected<std::size_t> take(char type, std::string_view wanted) {
    if (next_ == lines_.size() || (next_ > 0 && is_padding(next_)))
      return failure("the file ends after line {}, where {} must follow", lines_[next_ - 1], wanted);
    if (!is_next(type))
      return wrong(next_, {"record type code", 1, 1}, fmt::format("{} must come here", wanted));
    return next_++;
  }

  tl::unexpected<Error> wrong(std::size_t index, const Field& field, std::string_view why) const {
    const std::string columns =
        field.width == 1 ? fmt::format("column {}", field.column)
                         : fmt::format("columns {}-{}", field.column, field.column + field.width - 1);
    return failure("line {}: the {} ({}) is {:?}, but {}", lines_[index], field.name, columns,
                   field.in(record(index)), why);
  }

  Expected<> check_digits(std::size_t index, std::initializer_list<Field> fields) const {
    for (const Field& field : fields) {
      if (!field.number(record(index)))
        return wrong(index, field, fmt::format("it takes {} digits", field.width));
    }
    return {};
  }

  Expected<> check_equal(std::size_t index, const Field& field, u64 actual) const {
    if (field.number(record(index)) == actual) return {};
    return wrong(index, field, fmt::format("the records before it give {:0{}}", actual, field.width));
  }

  // A count or a hash that overflows keeps its last digits. Money must fit.
  Expected<> check_totals(std::size_t index, const ControlFields& fields, const Totals& totals) const {
    KEELHOLD_TRY(check_equal(index, fields.records, totals.records % fields.records.limit()));
    KEELHOLD_TRY(check_equal(index, fields.hash, totals.hash % fields.hash.limit()));
    KEELHOLD_TRY(check_equal(index, fields.debits, totals.debits));
    return check_equal(index, fields.credits, totals.credits);
  }

  Expected<> header() {
    KEELHOLD_TRY(take('1', "a NACHA file header (1)"));
    const Record first = record(0);
    if (file_header::origin.text(first).empty()) return wrong(0, file_header::origin, "it names the file");
    if (!file_header::date.date(first)) return wrong(0, file_header::date, "it takes a date as YYMMDD");
    if (file_header::format.in(first) != "094101") return wrong(0, file_header::format, "it must be 094101");
    return {};
  }

  Expected<> batch() {
    const std::size_t start = next_++;
    const Record head = record(start);
    const std::string_view service = batch_header::service.in(head);
    if (service != "200" && service != "220" && service != "225")
      return wrong(start, batch_header::service, "it must be 200, 220 or 225");
    if (!std::ranges::all_of(batch_header::entry_class.in(head),
                             [](char one) { return one >= 'A' && one <= 'Z'; }))
      return wrong(start, batch_header::entry_class, "it takes three capital letters, such as PPD");
    // Other forms are left to the ACH operator, unless the ledger is to pay the batch: see check_dates().
    if (batch_header::effective.number(head).value_or(0) != 0 && !batch_header::effective.date(head))
      return wrong(start, batch_header::effective, "it takes a date as YYMMDD");
    KEELHOLD_TRY(check_digits(start, {batch_header::bank, batch_header::number}));

    Totals totals;
    while (is_next('6')) {
      KEELHOLD_TRY(entry(head));
      totals.add(entries_.back().records);
      totals_.add(entries_.back().records);
    }
    const auto end = take('8', "an entry (6) or a batch control (8)");
    KEELHOLD_TRY(end);
    for (const auto& [in_header, in_control] : {std::pair(batch_header::service, batch_control::service),
                                                std::pair(batch_header::company, batch_control::company),
                                                std::pair(batch_header::bank, batch_control::bank),
                                                std::pair(batch_header::number, batch_control::number)}) {
      const std::string_view repeated = in_control.text(record(*end));
      // Writers of international batches, which the ledger does not pay, leave the company out.
      const bool may_be_blank = in_control.column == batch_control::company.column &&
                                !is_paid_class(batch_header::entry_class.in(head));
      if (repeated == in_header.text(head) || (repeated.empty() && may_be_blank)) continue;
      return wrong(
          *end, in_control,
          fmt::format("the batch's header, on line {}, has {:?}", lines_[start], in_header.in(head)));
    }
    return check_totals(*end, batch_control::totals, totals);
  }

  Expected<> entry(Record head) {
    const std::size_t start = next_++;
    while (is_next('7')) ++next_;
    FileEntry one{text_.substr(start * record_size, (next_ - start) * record_size), head, lines_[start]};
    KEELHOLD_TRY(check_fields(start, one));
    KEELHOLD_TRY(check_action(start, one));
    one.kind = kind_of(one);
    if (one.kind != EntryKind::other && detail::account.text(one.records).empty())
      return wrong(start, detail::account, "it must not be blank");
    if (one.kind == EntryKind::returned) {
      const std::string_view reason = addenda::reason.in(one.addenda());
      if (reason.front() != 'R' || reason.find_first_not_of("0123456789", 1) != std::string_view::npos)
        return wrong(start + 1, addenda::reason, "it takes a code such as R03");
      KEELHOLD_TRY(check_digits(start + 1, {addenda::original_trace}));
    }
    entries_.push_back(one);
    return {};
  }

  Expected<> check_fields(std::size_t index, const FileEntry& one) const {
    if (!is_transaction_code(detail::code.in(one.records)))
      return wrong(index, detail::code, "NACHA has no such code for an entry");
    KEELHOLD_TRY(check_digits(index, {detail::routing, detail::amount}));
    if (!is_routing_number(one.routing()))
      return wrong(index, detail::routing, "its check digit does not fit");
    // An originator may leave it to its bank.
    if (!detail::trace.text(one.records).empty()) KEELHOLD_TRY(check_digits(index, {detail::trace}));
    const std::string_view indicator = detail::has_addenda.text(one.records);
    if (one.addenda().empty() ? indicator == "0" || indicator.empty() : indicator == "1") return {};
    return wrong(index, detail::has_addenda,
                 one.addenda().empty() ? "no addenda record follows" : "an addenda record follows");
  }

  Expected<> check_action(std::size_t index, const FileEntry& one) const {
    const std::string_view service = batch_header::service.in(one.batch);
    if (service == (is_credit(one.records) ? "225" : "220")) {
      return wrong(index, detail::code,
                   fmt::format("a batch of service class {} has only {}", service,
                               service == "225" ? "debits" : "credits"));
    }
    const char action = detail::code.in(one.records).back();
    if (std::string_view("3489").find(action) != std::string_view::npos && one.amount() != 0)
      return wrong(index, detail::amount, "an entry with this transaction code moves no money");
    const bool is_answer = action == '1' || action == '6';
    if (is_answer && (one.addenda().empty() || addenda::type.in(one.addenda()) == "05"))
      return wrong(index, detail::code,
                   "that is a return or a notice, and no addenda of type 99 or 98 follows");
    return {};
  }

  Expected<> control(u64 batches) {
    const auto end = take('9', "a batch header (5) or the file control (9)");
    KEELHOLD_TRY(end);
    for (std::size_t index = next_; index < lines_.size(); ++index) {
      if (!is_padding(index))
        return failure("line {} follows the file control, where only lines of 9s may", lines_[index]);
    }
    KEELHOLD_TRY(check_equal(*end, file_control::batches, batches % file_control::batches.limit()));
    // Some writers pad a full last block with another, and count it.
    if (file_control::blocks.number(record(*end)) != blocks_for(lines_.size()))
      KEELHOLD_TRY(check_equal(*end, file_control::blocks, blocks_for(next_)));
    return check_totals(*end, file_control::totals, totals_);
  }

  std::string_view text_;
  const std::vector<u32>& lines_;
  std::size_t next_ = 0;
  std::vector<FileEntry> entries_;
  Totals totals_;
};

}  // namespace

bool is_paid_class(std::string_view entry_class) {
  return entry_class == "PPD" || entry_class == "CCD" || entry_class == "WEB";
}

Expected<File> File::read(ByteView saved, const std::string& encoding) {
  const auto text = text_of_saved_file(saved, encoding);
  if (!text && encoding.empty())
    return failure("the file is not text in ASCII, UTF-8, or UTF-16 with its mark");
  auto lines = text.and_then(split);
  KEELHOLD_TRY(lines);
  auto entries = Parser(*lines).file();
  KEELHOLD_TRY(entries);
  File file;
  file.records_ = std::move(lines->records);
  file.entries_ = std::move(*entries);
  return file;
}

}  // namespace keelhold::nacha
