#include "cli/gateway/payroll_report.hpp"

#include <unistd.h>

#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

void report_total(std::string name, const ControlTotal& total, Output& output) {
  output.json[name] = {{"count", total.count}, {"sum", fmt::format("{}", total.sum)}};
  std::ranges::replace(name, '_', ' ');
  if (total.count > 0) output.say("{:<12} {:>9} rows {:>18} minor units", name, total.count, total.sum);
}

Json payment_json(const PayrollRow& row) {
  const MakeTransfer& sent = row.transfer;
  return {{"debit", sent.debit},
          {"credit", sent.credit},
          {"amount", sent.amount},
          {"id", row.id},
          {"position", row.position}};
}

std::string payment_words(const PayrollRow& row) {
  const MakeTransfer& sent = row.transfer;
  return fmt::format("{} from account {} to account {} (journal position {})", sent.amount, sent.debit,
                     sent.credit, row.position);
}

}  // namespace

ControlTotal report_file(const PayrollFile& file, Output& output) {
  output.json["header_row"] = file.header_row;
  if (file.header_row > 1) output.say("The header is row {}. What is above it is left out.", file.header_row);
  output.json["ignored_columns"] = file.ignored_columns;
  if (!file.ignored_columns.empty())
    output.say("These columns are left out: {:?}.", fmt::join(file.ignored_columns, ", "));
  if (!file.currency.empty()) {
    output.json["currency"] = file.currency;
    output.say("The amounts are in {:?}, which must be the ledger's currency.", file.currency);
  }
  output.json["zero_rows"] = file.zero_rows;
  if (!file.zero_rows.empty())
    output.say("These rows have an amount of 0, and are left out: {}.", fmt::join(file.zero_rows, ", "));
  Json& listed = output.json["bad_rows"] = Json::array();
  for (const BadRow& row : file.bad_rows) {
    if (output.as_json) listed.push_back({{"row", row.number}, {"problem", row.problem}});
    output.say("Row {}: {}.", row.number, row.problem);
  }
  ControlTotal total;
  for (const PayrollRow& row : file.rows) total.add(row);
  report_total(file.bad_rows.empty() ? "total" : "good", total, output);
  return total;
}

Expected<> report_payroll(const Payroll& payroll, Output& output) {
  std::map<RowStatus, ControlTotal> totals;
  Json declines = Json::array();
  for (const PayrollRow& row : payroll.rows()) {
    totals[row.status].add(row);
    if (row.status != RowStatus::declined) continue;
    if (output.as_json)
      declines.emplace_back(Json{{"row", row.number}, {"reason", to_string(row.verdict)}})
          .update(payment_json(row));
    output.say("Row {} was declined as {}: {}.", row.number, to_string(row.verdict), payment_words(row));
  }
  output.json["declined_rows"] = std::move(declines);
  Json& strays = output.json["not_in_file"] = Json::array();
  for (const PayrollRow& stray : payroll.strays()) {
    if (output.as_json) strays.push_back(payment_json(stray));
    output.say("Paid under this name, but not in this file: {}.", payment_words(stray));
  }
  output.json["reworded"] = payroll.reworded();
  if (payroll.reworded() > 0) output.say("{} rows had other texts when they were paid.", payroll.reworded());
  using enum RowStatus;
  for (const RowStatus status : {already_paid, paid, declined, unknown, unpaid})
    report_total(std::string(to_string(status)), totals[status], output);

  const u64 held_back = totals[unpaid].count + totals[unknown].count;
  if (!payroll.strays().empty() && held_back > 0) {
    return failure(
        "{} rows are held back, since they may be changed forms of the {} payments that are no longer in the "
        "file. Put those back as they were paid. Or run this without --dry-run, and pay under a new --name "
        "only what is then reported as unpaid and is still owed",
        held_back, payroll.strays().size());
  }
  if (totals[declined].count == 0) return {};
  return failure("{} rows were declined: fix the cause, and run this again with the same --name",
                 totals[declined].count);
}

// It has none of the file's texts, so no cell needs quoting, and none can be taken for a formula.
Expected<> write_report(const Payroll& payroll, const std::filesystem::path& path) {
  std::string text = "row,debit,credit,amount,status,reason,id,position\n";
  for (const PayrollRow& row : payroll.rows()) {
    const bool has_entry = row.status != RowStatus::unpaid && row.status != RowStatus::unknown;
    fmt::format_to(std::back_inserter(text), "{},{},{},{},{},{},{}\n", row.number, row.transfer.debit,
                   row.transfer.credit, row.transfer.amount, to_string(row.status),
                   row.verdict == Verdict::ok ? "" : to_string(row.verdict),
                   has_entry ? fmt::format("{},{}", row.id, row.position) : ",");
  }
  return store_file(path, bytes_of(text), Readers::owner);
}

ProgressBar::ProgressBar() : is_visible_(::isatty(STDERR_FILENO) == 1) {
  draw("Reading what has been paid...");
}

void ProgressBar::show(std::size_t done, std::size_t rows) const {
  constexpr std::size_t width = 40;
  done = std::min(done, rows);
  draw(fmt::format("[{:<{}}] {:>3}%  {} of {} rows", std::string(done * width / rows, '#'), width,
                   done * 100 / rows, done, rows));
}

void ProgressBar::draw(std::string_view line) const {
  if (is_visible_) std::fputs(fmt::format("\r{}\x1b[K", line).c_str(), stderr);
}

}  // namespace keelhold::cli
