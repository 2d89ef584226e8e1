#include "formats.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace checker {
namespace {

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

LineReader::LineReader(std::string path) : path_(std::move(path)), file_(path_) {
  if (!file_) throw BadInput(fmt::format("cannot open {}", path_));
}

bool LineReader::next_line() {
  if (!std::getline(file_, line_)) {
    if (file_.bad()) fail("cannot read on");
    return false;
  }
  ++line_number_;
  if (file_.eof()) fail("the last line is cut short");
  rest_ = line_;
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

std::optional<Row> read_row(LineReader& record) {
  if (!record.next_line()) return std::nullopt;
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

}  // namespace checker
