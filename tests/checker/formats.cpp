#include "formats.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

namespace checker {
namespace {

constexpr size_t block_bytes = size_t{512} << 10;

constexpr std::array<std::string_view, 4> op_names{"transfer", "resend", "balance", "statement"};
constexpr std::array<std::string_view, 18> outcome_names{"ok",
                                                         "invalid",
                                                         "forbidden",
                                                         "insufficient_funds",
                                                         "unknown",
                                                         "member_suspended",
                                                         "debit_blocked",
                                                         "exceeds_net_debit_cap",
                                                         "wrong_member",
                                                         "credit_closed",
                                                         "credit_blocked",
                                                         "linked_failed",
                                                         "exceeds_quota",
                                                         "no_open_hold",
                                                         "exceeds_pending_amount",
                                                         "too_late",
                                                         "exceeds_returnable_amount",
                                                         "not_empty"};

std::optional<uint64_t> read_optional_number(LineReader& reader) {
  if (reader.skip(",")) return std::nullopt;
  return reader.number();
}

uint64_t read_setting(LineReader& reader, std::string_view name) {
  if (!reader.skip(name)) reader.fail(fmt::format("expected '{}'", name));
  return reader.number(' ');
}

void read_value(LineReader& record, Row& row) {
  if (row.outcome == Outcome::ok && row.op == Op::balance) row.balance = record.number();
  if (row.outcome == Outcome::ok && row.op == Op::statement) {
    while (!record.at_end_of_line()) row.statement.append(record.number(';'));
  }
  if (!record.at_end_of_line()) record.fail("a value where none belongs");
}

// 0 if no line ends there. A quote that is never closed is for the rows' reader to find.
size_t end_of_rows(std::string_view text) {
  auto quotes = std::ranges::count(text, '"');
  for (size_t end = text.size(); end > 0; --end) {
    if (text[end - 1] == '\n' && quotes % 2 == 0) return end;
    if (text[end - 1] == '"') --quotes;
  }
  return text.rfind('\n') + 1;
}

}  // namespace

std::string_view name(Outcome outcome) {
  return outcome_names[static_cast<size_t>(outcome)];
}

// SplitMix64's finalizer. Only accidents need to be caught: a replica never learns of this hash.
void ListDigest::append(uint64_t position) {
  hash += position + 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  hash ^= hash >> 31;
  ++length;
}

BlockReader::BlockReader(std::string path) : path_(std::move(path)), file_(path_) {
  if (!file_) throw BadInput(fmt::format("cannot open {}", path_));
  // A pipe holds 64 KB by default, so its two ends would take turns eight times for a block.
  if (const int pipe = open(path_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC); pipe >= 0) {
    fcntl(pipe, F_SETPIPE_SZ, static_cast<int>(2 * block_bytes));
    close(pipe);
  }
}

std::string_view BlockReader::first_line() {
  if (std::string line; unread_.empty() && std::getline(file_, line)) {
    unread_.assign(line.begin(), line.end());
    if (!file_.eof()) unread_.push_back('\n');
  }
  if (file_.bad()) throw BadInput(fmt::format("cannot read {}", path_));
  return {unread_.data(), unread_.size()};
}

LineReader BlockReader::take_first_line() {
  return take(first_line().size());
}

LineReader BlockReader::next_block() {
  while (true) {
    const size_t held = unread_.size();
    unread_.resize(held + block_bytes);
    file_.read(&unread_[held], block_bytes);
    if (file_.bad()) throw BadInput(fmt::format("{}:{}: cannot read on", path_, lines_taken_));
    unread_.resize(held + static_cast<size_t>(file_.gcount()));
    if (file_.eof()) return take(unread_.size());
    if (const size_t end = end_of_rows({unread_.data(), unread_.size()}); end > 0) return take(end);
  }
}

LineReader BlockReader::take(size_t bytes) {
  auto text =
      std::exchange(unread_, std::vector(unread_.begin() + static_cast<ptrdiff_t>(bytes), unread_.end()));
  text.resize(bytes);
  LineReader block(path_, std::move(text), lines_taken_);
  lines_taken_ += block.lines();
  return block;
}

LineReader::LineReader(std::string_view path, std::vector<char> text, uint64_t lines_before)
    : path_(path),
      text_(std::move(text)),
      lines_(std::ranges::count(text_, '\n') + (text_.empty() || text_.back() == '\n' ? 0 : 1)),
      line_number_(lines_before) {}

bool LineReader::next_line() {
  if (next_line_at_ == text_.size()) return false;
  ++line_number_;
  const std::string_view unread(&text_[next_line_at_], text_.size() - next_line_at_);
  rest_ = unread.substr(0, unread.find('\n'));
  if (rest_.size() == unread.size()) fail("the last line is cut short");
  next_line_at_ += rest_.size() + 1;
  return true;
}

std::string_view LineReader::field(char separator) {
  const auto text = rest_.substr(0, rest_.find(separator));
  rest_.remove_prefix(std::min(text.size() + 1, rest_.size()));
  return text;
}

uint64_t LineReader::number(char separator) {
  const auto text = field(separator);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size())
    fail(fmt::format("'{}' is not a number", text));
  return value;
}

size_t LineReader::word(std::span<const std::string_view> names, char separator) {
  const auto text = field(separator);
  const auto found = std::ranges::find(names, text);
  if (found == names.end()) fail(fmt::format("unexpected word '{}'", text));
  return found - names.begin();
}

Outcome LineReader::outcome() {
  return static_cast<Outcome>(word(outcome_names));
}

bool LineReader::skip(std::string_view text) {
  if (!rest_.starts_with(text)) return false;
  rest_.remove_prefix(text.size());
  return true;
}

void LineReader::fail(std::string_view why) const {
  throw BadInput(fmt::format("{}:{}: {}", path_, line_number_, why));
}

RecordHeader read_header(LineReader& record) {
  if (!record.next_line() || !record.skip("# keelhold-trace v1 ")) record.fail("not a record");
  RecordHeader header{};
  header.shape.accounts = read_setting(record, "accounts=");
  header.shape.gateways = read_setting(record, "gateways=");
  header.shape.institutions = read_setting(record, "institutions=");
  header.shape.opening_balance = read_setting(record, "opening_balance=");
  header.first_position = read_setting(record, "first_position=");
  if (header.shape.institutions == 0) record.fail("no institutions");
  return header;
}

namespace {

Row read_row(LineReader& record) {
  Row row{};
  row.line = static_cast<uint32_t>(record.line_number());
  const auto due_us = record.number();
  row.sent_us = record.number();
  const auto done_us = read_optional_number(record);
  row.gateway = record.number();
  row.op = static_cast<Op>(record.word(op_names));
  const auto id = record.number();
  row.a = record.number();
  row.b = read_optional_number(record).value_or(0);
  const auto amount = read_optional_number(record).value_or(0);
  if (!row.is_read()) row.write = {id, amount};
  row.outcome = record.outcome();
  const auto position = read_optional_number(record);
  read_value(record, row);

  const bool answered = row.outcome != Outcome::unknown;
  if (done_us.has_value() != answered || position.has_value() != answered) {
    record.fail("done_us and position go with an answer, and only with one");
  }
  row.done_us = done_us.value_or(UINT64_MAX);
  row.position = position.value_or(0);
  if (due_us > row.sent_us || row.sent_us > row.done_us) record.fail("due, sent and done are out of order");
  if (row.is_read() && id != 0) record.fail("a read with an id");
  return row;
}

}  // namespace

void read_rows(LineReader& record, std::vector<Row>& rows) {
  while (record.next_line()) rows.push_back(read_row(record));
}

}  // namespace checker
