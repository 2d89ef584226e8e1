#include "bench/trace.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/text.hpp"

namespace keelhold::bench {
namespace {

constexpr std::size_t read_bytes = 128 * kib;
constexpr std::size_t longest_line = 4 * kib;
constexpr u64 latest_at_us = u64{1} << 48;

template <class Number>
bool parse(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

template <class Number>
bool parse_setting(std::string_view line, std::string_view name, Number& number) {
  const std::size_t start = line.find(fmt::format(" {}=", name));
  if (start == std::string_view::npos) return false;
  line.remove_prefix(start + name.size() + 2);
  return parse(line.substr(0, line.find(' ')), number);
}

Expected<Opening> parse_first_line(std::string_view line) {
  Opening opening;
  if (!line.starts_with("# keelhold-trace v1 ") || !parse_setting(line, "accounts", opening.accounts) ||
      !parse_setting(line, "gateways", opening.gateways) ||
      !parse_setting(line, "institutions", opening.institutions) ||
      !parse_setting(line, "opening_balance", opening.balance)) {
    return failure(
        "trace line 1: expected '# keelhold-trace v1 accounts=A gateways=G institutions=I "
        "opening_balance=B'");
  }
  if (opening.gateways == 0 || opening.gateways > TraceReader::most_gateways) {
    return failure("trace line 1: gateways must be from 1 to {}", TraceReader::most_gateways);
  }
  return opening;
}

// Not a row that begins with a spreadsheet's error, such as #REF! or #N/A.
bool is_comment(std::string_view line) {
  if (!line.starts_with('#')) return false;
  const std::string_view first = line.substr(0, line.find(','));
  return std::ranges::count(line, ',') != 5 ||
         !(first == "#N/A" || first.ends_with('!') || first.ends_with('?'));
}

Expected<Row> parse_row(std::string_view line) {
  std::array<std::string_view, 6> fields;
  for (std::string_view& field : fields) {
    const std::size_t comma = line.find(',');
    if ((comma == std::string_view::npos) != (&field == &fields.back())) {
      return failure("expected six fields, with commas between them: at_us,gateway,op,a,b,amount");
    }
    field = trimmed(line.substr(0, comma));
    line.remove_prefix(comma == std::string_view::npos ? line.size() : comma + 1);
  }
  const auto op = std::ranges::find(op_names, fields[2]);
  if (op == op_names.end())
    return failure("op must be transfer, balance, statement or resend, without quotes");
  Row row{.op = static_cast<Op>(op - op_names.begin())};
  const bool has_amount = row.op == Op::transfer || !fields[5].empty();
  const bool has_b = row.op == Op::transfer || row.op == Op::statement || !fields[4].empty();
  if (!parse(fields[0], row.at_us) || !parse(fields[1], row.gateway) || !parse(fields[3], row.a) ||
      (has_b && !parse(fields[4], row.b)) || (has_amount && !parse(fields[5], row.amount))) {
    return failure("at_us, gateway, a, b and amount must be whole numbers of at most 64 bits");
  }
  return row;
}

}  // namespace

Expected<std::unique_ptr<TraceReader>> TraceReader::open(const std::string& path) {
  Descriptor input(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) return system_failure("cannot open the trace", path);
  return from(std::move(input));
}

Expected<std::unique_ptr<TraceReader>> TraceReader::from(Descriptor input) {
  std::unique_ptr<TraceReader> reader(new TraceReader(std::move(input)));
  while (reader->first_line_.empty()) {
    const auto line = reader->take_line();
    if (!line && reader->has_ended_) break;
    if (!line) KEELHOLD_TRY(reader->fill());
    const auto text = as_text(bytes_of(line.value_or("")));
    if (!text) return failure("the trace {}", text.error().message);
    // A spreadsheet pads it to six fields.
    reader->first_line_ = trimmed(text->substr(0, text->find(',')));
  }
  const auto opening = parse_first_line(reader->first_line_);
  KEELHOLD_TRY(opening);
  reader->opening_ = *opening;
  reader->transfers_.resize(opening->gateways);
  return reader;
}

Expected<> TraceReader::fill() {
  buffer_.erase(0, std::exchange(taken_, 0));
  const std::size_t kept = buffer_.size();
  if (kept > longest_line) return failure("trace line {}: too long", line_number_ + 1);
  buffer_.resize(kept + read_bytes);
  ssize_t count = 0;
  do {
    count = ::read(input_.get(), buffer_.data() + kept, read_bytes);
  } while (count < 0 && errno == EINTR);
  if (count < 0) return system_failure("cannot read the trace");
  buffer_.resize(kept + static_cast<std::size_t>(count));
  has_ended_ = count == 0;
  if (has_ended_ && kept > 0) buffer_.push_back('\n');
  return {};
}

std::optional<std::string_view> TraceReader::take_line() {
  const std::size_t end = buffer_.find('\n', taken_);
  if (end == std::string::npos) return std::nullopt;
  const std::string_view line(buffer_.data() + taken_, end - taken_);
  taken_ = end + 1;
  ++line_number_;
  return trimmed(line);
}

Expected<Row> TraceReader::take_row(std::string_view line) {
  auto row = parse_row(line);
  KEELHOLD_TRY(row);
  if (row->at_us < last_at_us_) return failure("rows must be sorted by time");
  if (row->at_us > latest_at_us)
    return failure("at_us counts from the start of the run, and this is years away");
  if (row->gateway >= opening_.gateways) return failure("there are only {} gateways", opening_.gateways);
  u64& transfers = transfers_[row->gateway];
  if (row->op == Op::resend && (row->a == 0 || row->a > transfers)) {
    return failure("cannot resend at depth {}: gateway {} has sent {} transfers", row->a, row->gateway,
                   transfers);
  }
  if (row->op == Op::transfer) ++transfers;
  last_at_us_ = row->at_us;
  return row;
}

Expected<std::vector<Row>> TraceReader::next_chunk() {
  std::vector<Row> rows;
  while (true) {
    while (const auto line = take_line()) {
      if (line->find_first_not_of(',') == std::string_view::npos || is_comment(*line)) continue;
      const auto row = take_row(*line);
      if (!row) return failure("trace line {}: {}", line_number_, row.error().message);
      rows.push_back(*row);
    }
    // What has arrived is passed on before more is waited for, since the writer may keep pace with the clock.
    if (!rows.empty() || has_ended_) return rows;
    KEELHOLD_TRY(fill());
  }
}

}  // namespace keelhold::bench
