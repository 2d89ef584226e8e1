#pragma once

// What `keelhold pay-file` tells.

#include <filesystem>

#include "cli/output.hpp"
#include "payroll/payroll_file.hpp"

namespace keelhold::cli {

struct ControlTotal {
  u64 count = 0;
  __int128 sum = 0;

  void add(const PayrollRow& row) {
    ++count;
    sum += row.transfer.amount;
  }
};

// Lists every bad row. Returns the total of the good ones.
ControlTotal report_file(const PayrollFile& file, Output& output);
// Lists every decline and stray, and totals each status. It fails if a row was declined, or is held back.
Expected<> report_payroll(const Payroll& payroll, Output& output);
Expected<> write_report(const Payroll& payroll, const std::filesystem::path& path);

// On standard error, if that is a terminal. It is wiped when this is destroyed.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { draw(""); }

  void show(std::size_t done, std::size_t rows) const;

 private:
  void draw(std::string_view line) const;

  bool is_visible_;
};

}  // namespace keelhold::cli
