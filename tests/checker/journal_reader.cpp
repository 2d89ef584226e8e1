#include "journal_reader.hpp"

#include <algorithm>
#include <array>
#include <ctime>

namespace checker {
namespace {

constexpr std::string_view header =
    "position,time,window,sequence,type,outcome,member,gateway,id,debit,credit,amount,debit_member,"
    "credit_member,net,related,details,reference,end_to_end_id,remittance\n";
constexpr std::array<std::string_view, 26> type_names{
    "transfer",  "hold",          "capture",        "void",     "expiry",     "return",
    "opening",   "account_state", "cancellation",   "void_ids", "funding",    "defunding",
    "admission", "revocation",    "member_added",   "limits",   "suspension", "resumption",
    "window",    "window_closed", "window_settled", "set_time", "version",    "recovery",
    "listing",   "delegation"};
constexpr std::array<std::string_view, 4> state_names{"active", "debits_blocked", "frozen", "closed"};

void read_transfers(LineReader& lines, std::vector<Entry>& entries) {
  while (lines.next_line()) {
    Entry entry{lines.number(),
                {lines.number(), lines.number(), lines.number(), lines.number(), lines.number()},
                lines.outcome()};
    if (!lines.at_end_of_line()) lines.fail("too many fields");
    entries.push_back(std::move(entry));
  }
}

class DetailedReader {
 public:
  static void read_all(LineReader& lines, std::vector<Entry>& entries) {
    for (DetailedReader reader(lines); lines.next_line();) entries.push_back(reader.read_entry());
  }

 private:
  explicit DetailedReader(LineReader& lines) : lines_(lines) {}

  Entry read_entry();
  int64_t read_time();
  std::optional<uint64_t> read_cell();
  Wide read_value(char separator);
  void skip_texts();

  LineReader& lines_;
  std::string_view last_time_cell_;  // with its comma
  int64_t last_time_ = 0;
};

Entry DetailedReader::read_entry() {
  const auto number = [this] { return read_cell().value_or(0); };
  Entry entry{lines_.number()};
  entry.time = read_time();
  entry.window = number();
  lines_.field();  // sequence
  entry.type = static_cast<Type>(lines_.word(type_names));
  entry.outcome = lines_.outcome();
  entry.member = number();
  entry.transfer = {number(), number(), number(), number(), number()};
  for (int skipped = 0; skipped < 3; ++skipped) lines_.field();  // debit_member, credit_member, net
  entry.related = read_cell();
  while (!lines_.skip(",")) {
    const std::string name(lines_.field('='));
    const char end = lines_.rest().find(' ') < lines_.rest().find(',') ? ' ' : ',';
    if (name == "public_key") {
      entry.public_key = lines_.field(end);
    } else if (name == "code" || name.ends_with("_key") || name == "rights" || name == "sharers" ||
               name == "officers") {
      entry.words[name] = lines_.field(end);
    } else {
      entry.details[name] = name == "state" ? lines_.word(state_names, end) : read_value(end);
    }
    if (end == ',') break;
  }
  skip_texts();
  entry.has_remittance = lines_.rest().ends_with('"');
  return entry;
}

// A block's entries share their time.
int64_t DetailedReader::read_time() {
  if (last_time_cell_.ends_with(',') && lines_.skip(last_time_cell_)) return last_time_;
  const std::string_view before = lines_.rest();
  last_time_ = static_cast<int64_t>(read_value(','));
  last_time_cell_ = before.substr(0, before.size() - lines_.rest().size());
  return last_time_;
}

std::optional<uint64_t> DetailedReader::read_cell() {
  if (lines_.skip(",")) return std::nullopt;
  return lines_.number();
}

Wide DetailedReader::read_value(char separator) {
  if (lines_.rest().substr(0, lines_.rest().find(separator)).ends_with('Z')) {
    const auto part = [this](char end) { return static_cast<int>(lines_.number(end)); };
    std::tm date{};
    date.tm_year = part('-') - 1900;
    date.tm_mon = part('-') - 1;
    date.tm_mday = part('T');
    date.tm_hour = part(':');
    date.tm_min = part(':');
    date.tm_sec = part('.');
    const Wide time = (Wide{timegm(&date)} * 1'000'000) + part('Z');
    lines_.field(separator);
    return time;
  }
  const int sign = lines_.skip("-") ? -1 : 1;
  const std::string_view text = lines_.field(separator);
  if (text == "true") return 1;
  if (text == "none" || text == "impossible") return -1;
  constexpr size_t max_digits = 38;
  if (text.empty() || text.size() > max_digits ||
      text.find_first_not_of("0123456789") != std::string_view::npos)
    lines_.fail("a detail is no number, time or known word");
  Wide value = 0;
  for (const char digit : text) value = (10 * value) + (digit - '0');
  return sign * value;
}

// A row goes on over the next line while a quote is open.
void DetailedReader::skip_texts() {
  for (auto quotes = std::ranges::count(lines_.rest(), '"'); quotes % 2 == 1;
       quotes += std::ranges::count(lines_.rest(), '"')) {
    if (!lines_.next_line()) lines_.fail("the last text is cut short");
  }
}

}  // namespace

const Entry* JournalReader::next() {
  if (!entries_) {
    const bool is_detailed = blocks_.first_line() == header;
    if (is_detailed) blocks_.take_first_line();
    entries_.emplace(blocks_, is_detailed ? DetailedReader::read_all : read_transfers);
  }
  return entries_->next();
}

}  // namespace checker
