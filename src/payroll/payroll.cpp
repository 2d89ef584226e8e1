#include "payroll/payroll.hpp"

#include "client/text_forms.hpp"
#include "payroll/lasting_keys.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_name_bytes = 64;
constexpr std::size_t date_bytes = std::string_view("2027-05-31").size();
// Of encoded operations. BookPayer takes a little more.
constexpr std::size_t max_batch_bytes = 62'000;

void record(PayrollRow& row, RowStatus if_ok, const CallResult& result, std::size_t index) {
  row.verdict = result.verdict_of(index);
  row.status = row.verdict == Verdict::ok ? if_ok : RowStatus::declined;
  row.id = result.id + index;
  row.position = result.position + index;
}

}  // namespace

std::optional<PayrollName> PayrollName::parse(std::string_view text) {
  PayrollName name;
  for (const unsigned char letter : text) name.text_ += static_cast<char>(std::tolower(letter));
  if (text.empty() || text.size() > max_name_bytes ||
      name.text_.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") != std::string::npos)
    return std::nullopt;
  return name;
}

std::optional<Time> PayrollName::not_before() const {
  const auto date = parse_time(text_.substr(0, date_bytes));
  return date && *date > Time{} + lead ? std::optional(*date - lead) : std::nullopt;
}

std::string PayrollName::key_of_batch(u64 index) const {
  std::string key = fmt::format("pay-file/{}/{}", text_, index);
  const auto date = not_before();
  if (!date) return key;
  return dated_key_for(key, *date);
}

std::string_view to_string(RowStatus status) {
  constexpr auto names =
      std::to_array<std::string_view>({"unpaid", "paid", "already_paid", "declined", "unknown"});
  return names.at(static_cast<std::size_t>(status));
}

void Payroll::take_earlier(const RecordedCall& call) {
  KEELHOLD_ASSERT(batch_.empty());
  for (std::size_t index = 0; index < call.operations.size(); ++index) {
    const auto* transfer = std::get_if<MakeTransfer>(&call.operations[index]);
    if (transfer != nullptr && call.result.verdict_of(index) != Verdict::ok)
      declined_[encode(*transfer)] = call.result.position + index;
    if (transfer == nullptr || call.result.verdict_of(index) != Verdict::ok) continue;
    record(strays_.emplace_back(PayrollRow{0, *transfer}), RowStatus::already_paid, call.result, index);
    ++progress_;
  }
  ++batches_;
}

// Returns how many strays got a row. Equal ones pair off in order.
template <class Project>
std::size_t Payroll::match_by(Project project, const std::map<Bytes, Position>& left_out) {
  if (strays_.empty()) return 0;
  std::vector<PayrollRow*> open;
  for (PayrollRow& row : rows_) {
    if (!left_out.empty() && left_out.contains(encode(row.transfer))) continue;
    if (row.status == RowStatus::unpaid || row.status == RowStatus::declined) open.push_back(&row);
  }
  std::vector<PayrollRow*> paid;
  paid.reserve(strays_.size());
  for (PayrollRow& stray : strays_) paid.push_back(&stray);
  const auto is_before = [&](const PayrollRow* one, const PayrollRow* other) {
    return project(one->transfer) < project(other->transfer);
  };
  const auto then_by_place = [&](const PayrollRow* row) { return std::pair(project(row->transfer), row); };
  std::ranges::sort(open, {}, then_by_place);
  std::ranges::sort(paid, {}, then_by_place);

  auto next = open.begin();
  for (PayrollRow* stray : paid) {
    while (next != open.end() && is_before(*next, stray)) ++next;
    if (next == open.end() || is_before(stray, *next)) continue;
    stray->number = (*next)->number;
    **next++ = *stray;
  }
  return std::erase_if(strays_, [](const PayrollRow& stray) { return stray.number != 0; });
}

void Payroll::match() {
  const auto payment = [](const MakeTransfer& one) {
    return std::tie(one.credit, one.amount, one.debit, one.reference, one.details.end_to_end_id,
                    one.details.remittance);
  };
  match_by([&](const MakeTransfer& one) { return std::pair(payment(one), one.details.credit_member); });
  match_by(payment, declined_);
  const auto movement = [](const MakeTransfer& one) { return std::tuple(one.credit, one.amount, one.debit); };
  reworded_ += match_by(movement, declined_);
  if (strays_.empty()) return;
  std::map<std::tuple<AccountId, Amount, AccountId>, Position> last_paid;
  for (const PayrollRow& stray : strays_) last_paid[movement(stray.transfer)] = stray.position;
  for (PayrollRow& row : rows_) {
    const auto decline = declined_.find(encode(row.transfer));
    if (row.status == RowStatus::unpaid && decline != declined_.end() &&
        decline->second < last_paid[movement(row.transfer)])
      row.status = RowStatus::unknown;
  }
}

std::vector<CallOperation> Payroll::begin_closing() {
  if (is_closed_) return {};
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (rows_[index].status != RowStatus::unpaid) continue;
    rows_[index].status = RowStatus::unknown;
    batch_.push_back(index);
  }
  if (batch_.empty()) return {};
  return {CancelKey{}};
}

std::vector<CallOperation> Payroll::begin_batch() {
  KEELHOLD_ASSERT(batch_.empty());
  std::vector<CallOperation> operations;
  if (!strays_.empty()) return begin_closing();
  for (std::size_t bytes = 0; next_row_ < rows_.size() && operations.size() < limits::operations_per_call;
       ++next_row_) {
    PayrollRow& row = rows_[next_row_];
    if (row.status != RowStatus::unpaid) continue;
    CallOperation operation = row.transfer;
    bytes += encoded_size(operation);
    if (bytes > max_batch_bytes) break;
    operations.push_back(std::move(operation));
    row.status = RowStatus::unknown;
    batch_.push_back(next_row_);
  }
  return operations;
}

void Payroll::finish_batch(const CallResult& result, bool is_replay) {
  ++batches_;
  if (!strays_.empty()) {
    is_closed_ = !is_replay;
    return abandon_batch();
  }
  KEELHOLD_ASSERT(result.count == batch_.size());
  for (std::size_t index = 0; index < batch_.size(); ++index)
    record(rows_[batch_[index]], is_replay ? RowStatus::already_paid : RowStatus::paid, result, index);
  progress_ += batch_.size();
  batch_.clear();
}

void Payroll::give_up() {
  for (PayrollRow& row : rows_) {
    if (row.status == RowStatus::unpaid) row.status = RowStatus::unknown;
  }
}

void Payroll::abandon_batch() {
  next_row_ = batch_.at(0);
  for (const std::size_t index : std::exchange(batch_, {})) rows_[index].status = RowStatus::unpaid;
}

}  // namespace keelhold
