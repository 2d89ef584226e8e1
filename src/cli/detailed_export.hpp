#pragma once

// Entries of every type as rows of a CSV file. docs/auditor/README.md describes the columns.

#include "protocol/entry.hpp"

namespace keelhold {

struct ExportScope {
  // Only the entries that name this member, and only as much of each as it may see.
  std::optional<MemberId> member;
  // Only the entries from this window's opening to its closing.
  std::optional<WindowNumber> window;
};

class DetailedExport {
 public:
  static constexpr std::string_view header =
      "position,time,window,sequence,type,outcome,member,gateway,id,debit,credit,amount,debit_member,"
      "credit_member,net,related,details,reference,end_to_end_id,remittance\n";

  explicit DetailedExport(const ExportScope& scope, LedgerVersion opening_version = first_ledger_version)
      : scope_(scope), opening_version_(opening_version) {}

  // For a replay that does not begin with the journal.
  void resume_in(WindowNumber open_window) { open_window_ = open_window; }
  // Call it for each entry in turn, with what an EntryObserver gets. Empty if the entry is out of scope.
  std::string row(Position position, const Entry& entry, ByteView stored);

  // The two halves of row(). Only the first must see each entry in turn. It returns the entry's window.
  std::optional<WindowNumber> follow(const Entry& entry, ByteView stored);
  void append_row(std::string& text, Position position, std::optional<WindowNumber> window,
                  const Entry& entry);

 private:
  ExportScope scope_;
  LedgerVersion opening_version_;
  WindowNumber open_window_ = 1;
  // A block's entries share their time.
  std::optional<Time> last_time_;
  std::string last_time_cell_;
};

}  // namespace keelhold
