#pragma once

// A payroll is paid as a chain of batches, whose keys follow from its name and their place in the chain. So
// the journal alone says what has been paid, on any machine.
//
// A run sends a batch only once it has taken in all earlier ones, and fills it with rows that those left
// unpaid. The ledger executes one call under each key. So if another run, or a killed one's last request,
// gets that key first, nothing of this run's batch is paid, and it takes in the winner's instead. See
// journal/pay-file.md.

#include <map>

#include "client/core/call_fetcher.hpp"

namespace keelhold {

// What payrolls have been paid under depends on this, so it never changes.
class PayrollName {
 public:
  // A name that begins with a date may be paid from this long before it.
  static constexpr Duration lead = std::chrono::days{7};

  // 1 to 64 ASCII letters, digits, dots, dashes and underscores. Case does not count.
  static std::optional<PayrollName> parse(std::string_view text);

  std::string key_of_batch(u64 index) const;
  // The date of its keys, if it begins with one. The book then need not be read further back.
  std::optional<Time> not_before() const;

 private:
  std::string text_;
};

enum class RowStatus : u8 { unpaid, paid, already_paid, declined, unknown };

std::string_view to_string(RowStatus status);

struct PayrollRow {
  std::size_t number = 0;  // in the file
  MakeTransfer transfer;
  RowStatus status = RowStatus::unpaid;
  // Unless it is unpaid or unknown:
  Verdict verdict = Verdict::ok;
  TransferId id = 0;
  Position position = 0;
};

// One run's view of a payroll. It tries each unpaid row once.
class Payroll {
 public:
  explicit Payroll(std::vector<PayrollRow> rows) : rows_(std::move(rows)) {}

  const std::vector<PayrollRow>& rows() const { return rows_; }
  // The index of the first batch that it has not taken in.
  u64 batches() const { return batches_; }
  // Roughly how many rows need no more work.
  std::size_t progress() const { return progress_; }

  // Takes in the next batch, which another run sent. Call match() after the last.
  void take_earlier(const RecordedCall& call);
  // Gives each payment of those batches a row: an equal one, or else one with its accounts and amount. A row
  // that was declined just as it stands is not an earlier payment with changed texts. It may be a later
  // one, and is then unknown.
  void match();
  // Rows that were matched despite other texts, as after a spreadsheet has dropped leading zeros.
  std::size_t reworded() const { return reworded_; }
  // Payments that got no row. Any unpaid row may be one of them, changed.
  const std::vector<PayrollRow>& strays() const { return strays_; }

  // The next batch to send, whose rows become unknown. It is empty if no row is left. With strays it pays
  // nothing: it cancels the next key, under which a killed run's last request could still pay unpaid rows.
  std::vector<CallOperation> begin_batch();
  // The batch's key has these very operations. With `is_replay`, another run may have sent them.
  void finish_batch(const CallResult& result, bool is_replay);
  // The batch's key stands for another call.
  void abandon_batch();
  // The run ends before the chain does, so another's batch may pay, or have paid, any unpaid row.
  void give_up();

 private:
  std::vector<CallOperation> begin_closing();
  template <class Project>
  std::size_t match_by(Project project, const std::map<Bytes, Position>& left_out = {});

  std::vector<PayrollRow> rows_;
  std::vector<PayrollRow> strays_;
  std::map<Bytes, Position> declined_;  // the last decline of each encoded transfer
  std::vector<std::size_t> batch_;      // indexes of the rows in flight
  std::size_t next_row_ = 0;            // none before it is unpaid
  u64 batches_ = 0;
  std::size_t reworded_ = 0;
  std::size_t progress_ = 0;
  bool is_closed_ = false;  // this run's own cancellation ended the chain
};

}  // namespace keelhold
