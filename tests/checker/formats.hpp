// bench's record, and what it has in common with audit's exports.
#pragma once

#include <compare>
#include <cstdint>
#include <fstream>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace checker {

// A file that cannot be read or is not in its format, so that nothing can be said about the cluster.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

enum class Op : uint8_t { transfer, resend, balance, statement };
enum class Outcome : uint8_t {
  ok,
  invalid,
  forbidden,
  insufficient_funds,
  unknown,
  member_suspended,
  debit_blocked,
  exceeds_net_debit_cap,
  wrong_member,
  credit_closed,
  credit_blocked,
  linked_failed,
  exceeds_quota,
  no_open_hold,
  exceeds_pending_amount,
  too_late,
  exceeds_returnable_amount,
  not_empty
};
std::string_view name(Outcome outcome);

struct Shape {
  uint64_t accounts, gateways, institutions, opening_balance;
  bool operator==(const Shape&) const = default;
};

struct Transfer {
  uint64_t gateway, id, debit, credit, amount;
  auto operator<=>(const Transfer&) const = default;
};

// Stands for a statement's list of positions, so that every row has the same size.
struct ListDigest {
  uint64_t length = 0;
  uint64_t hash = 0;
  void append(uint64_t position);
  bool operator==(const ListDigest&) const = default;
};

struct Row {
  uint64_t sent_us, done_us, position;
  uint64_t gateway, a, b;
  union {
    struct {
      uint64_t id, amount;
    } write;
    uint64_t balance;
    ListDigest statement{};
  };
  uint32_t line;
  uint16_t record;
  Op op;
  Outcome outcome;

  bool is_read() const { return op == Op::balance || op == Op::statement; }
  Transfer transfer() const { return {gateway, write.id, a, b, write.amount}; }
};

// Some consecutive lines of a file.
class LineReader {
 public:
  LineReader(std::string_view path, std::vector<char> text, uint64_t lines_before);
  // One that is cut short counts too.
  uint64_t lines() const { return lines_; }
  bool next_line();
  // The text up to the next separator, or to the end of the line if there is none.
  std::string_view field(char separator = ',');
  uint64_t number(char separator = ',');
  // The index of the next field among `names`.
  size_t word(std::span<const std::string_view> names, char separator = ',');
  Outcome outcome();
  // Consumes the text if the line goes on with it.
  bool skip(std::string_view text);
  bool at_end_of_line() const { return rest_.empty(); }
  // What has not been read of the line.
  std::string_view rest() const { return rest_; }
  uint64_t line_number() const { return line_number_; }
  [[noreturn]] void fail(std::string_view why) const;

 private:
  std::string_view path_;
  std::vector<char> text_;
  uint64_t lines_;
  size_t next_line_at_ = 0;
  std::string_view rest_;
  uint64_t line_number_;
};

// Cuts a file or a pipe into blocks of whole rows. A row goes on over the next line while a quote is open.
class BlockReader {
 public:
  explicit BlockReader(std::string path);

  // It stays unread. With its line break, if it has one.
  std::string_view first_line();
  LineReader take_first_line();
  // It has no line once the file has ended, and must not outlive this.
  LineReader next_block();

 private:
  LineReader take(size_t bytes);

  std::string path_;
  std::ifstream file_;
  std::vector<char> unread_;
  uint64_t lines_taken_ = 0;
};

struct RecordHeader {
  Shape shape;
  uint64_t first_position;
};

RecordHeader read_header(LineReader& record);
void read_rows(LineReader& record, std::vector<Row>& rows);

}  // namespace checker
