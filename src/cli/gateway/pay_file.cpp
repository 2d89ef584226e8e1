#include "cli/gateway/pay_file.hpp"

#include "cli/gateway/nacha_commands.hpp"
#include "cli/gateway/payroll_report.hpp"
#include "cli/gateway/payroll_run.hpp"
#include "client/text_forms.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "payroll/row_marks.hpp"
#include "payroll/saved_file.hpp"
#include "payroll/sum_rows.hpp"

namespace keelhold::cli {
namespace {

constexpr std::size_t max_file_bytes = 256 * mib;
constexpr std::size_t reads_per_command = 1000;

Expected<PayrollLayout> layout_of(const PayFileOptions& options) {
  PayrollLayout layout{.debit = options.debit,
                       .currency = options.currency,
                       .unchecked_columns = options.unchecked_columns,
                       .has_control_total = options.expected_count || options.expected_sum};
  if (!options.currency.empty() &&
      (options.currency.size() != 3 || capitals_of(options.currency).size() != 3))
    return failure("--currency takes a code of three letters, such as USD");
  for (const std::string& column : options.columns) {
    const std::size_t sign = column.find('=');
    if (sign == std::string::npos || sign + 1 == column.size() ||
        !layout.headings.emplace(column.substr(0, sign), column.substr(sign + 1)).second)
      return failure("--column takes a field and its heading, once for each field, as in credit=Account");
  }
  if (options.amount_format.empty()) return layout;
  const auto format = AmountFormat::like(options.amount_format);
  if (!format) {
    return failure(
        "--amount-format takes 1234 as the file writes it, with as many decimals as the currency has: "
        "1,234.56 or 1.234,56");
  }
  layout.amounts = *format;
  return layout;
}

Expected<> check(const PayFileOptions& options, const PayrollFile& file, const ControlTotal& total) {
  if (file.rows.empty()) return failure("the file has no payment below its header");
  if (options.expected_count && *options.expected_count != total.count)
    return failure("nothing was sent, since the file has {} payments, not {}", total.count,
                   *options.expected_count);
  if (options.expected_sum && *options.expected_sum != total.sum)
    return failure("nothing was sent, since the file adds up to {} minor units, not {}", total.sum,
                   *options.expected_sum);
  if (options.expected_count || options.expected_sum) return {};
  if (const auto row = find_sum_row(file)) {
    return failure(
        "nothing was sent, since row {} {}, and may be a total. Remove every row of totals, or, if this one "
        "is a payment, give --expect-count or --expect-total",
        row->number, row->sign);
  }
  return {};
}

Expected<std::string> load_text_of(const PayFileOptions& options) {
  const auto bytes = load_file(options.file, max_file_bytes);
  KEELHOLD_TRY(bytes);
  return text_of_saved_file(*bytes, options.encoding);
}

Expected<PayrollFile> load(const PayFileOptions& options, Output& output) {
  const auto layout = layout_of(options);
  KEELHOLD_TRY(layout);
  const auto text = load_text_of(options);
  KEELHOLD_TRY(text);
  auto file = read_payroll(*text, *layout);
  if (!file && text->starts_with("101"))
    return failure("{}. For NACHA, give --format nacha", file.error().message);
  const ControlTotal total = file ? report_file(*file, output) : ControlTotal();
  if (file && !file->bad_rows.empty())
    file = failure("nothing was sent, since {} rows are bad", file->bad_rows.size());
  // Such bytes do no harm in a column that is left out, so they are named only beside another fault.
  if (!file && !is_utf8(*text))
    return failure("{}. The file is not UTF-8: give --encoding, such as windows-1252", file.error().message);
  KEELHOLD_TRY(file);
  KEELHOLD_TRY(check(options, *file, total));
  return file;
}

// Whether each paying account could pay its unpaid rows now. Nobody may read another member's accounts, so a
// dry run cannot check the payees.
Expected<> check_funds(const Payroll& payroll, ActingGateway& acting, Duration timeout, Output& output) {
  std::map<AccountId, ControlTotal> needs;
  for (const PayrollRow& row : payroll.rows()) {
    if (row.status == RowStatus::unpaid) needs[row.transfer.debit].add(row);
  }
  auto& listed = output.json["short_accounts"] = nlohmann::ordered_json::array();
  for (auto need = needs.begin(); need != needs.end();) {
    std::vector<LedgerRead> reads;
    for (auto next = need; next != needs.end() && reads.size() < reads_per_command; ++next)
      reads.emplace_back(ReadBalance{next->first});
    const auto readings = acting.await<Readings>(
        [&](auto done) { acting.gateway.read(reads, acting.client.now() + timeout, std::move(done)); });
    if (!readings) return failure("cannot read the balances: {}", explain(readings.error(), acting.gateway));
    for (const ReadResult& read : readings->reads) {
      const auto [account, total] = *need++;
      const auto* balance = std::get_if<BalanceReading>(&read);
      const bool can_pay = balance != nullptr && balance->state == AccountState::active;
      const Amount available = can_pay ? balance->balance - balance->reserved : 0;
      if (available >= total.sum) continue;
      listed.push_back({{"account", account},
                        {"needed", fmt::format("{}", total.sum)},
                        {"available", std::to_string(available)}});
      output.say(
          "Account {} is to pay {}, but {}.", account, total.sum,
          can_pay ? fmt::format("has {} available", available) : "is no active account of this member");
    }
  }
  if (!listed.empty())
    return failure("this dry run sent nothing; {} accounts could not pay all their rows", listed.size());
  output.say("This dry run sent nothing.");
  return {};
}

Expected<> settle(const PayFileOptions& options, const std::optional<PayrollName>& name, Payroll& payroll,
                  Output& output) {
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const auto key_files = open_disk_files(local->key_cache_directory());
  KEELHOLD_TRY(key_files);
  const auto opened = options.act_for(*local, payroll.rows().front().transfer.debit);
  KEELHOLD_TRY(opened);
  ActingGateway& acting = **opened;
  Expected<> sent;
  if (name) {
    if (name->not_before() > acting.client.now())
      return failure("a payroll with this date in its name cannot be paid before {}",
                     format_time(*name->not_before()));
    const auto member = read_member(acting, options.timeout());
    KEELHOLD_TRY(member);
    // Not this gateway's own, so that a run at any other finds the same keys.
    const BookId book = options.book.value_or(member->first_book.value());
    output.json["gateway"] = book;
    PayrollRun run(acting, **key_files, book, *name, options.timeout(), payroll);
    const ProgressBar bar;
    const auto show = [&] { bar.show(payroll.progress(), payroll.rows().size()); };
    KEELHOLD_TRY(run.catch_up(show));
    if (!options.is_dry_run) sent = run.pay(show);
    if (!sent) payroll.give_up();
    if (sent) run.save_keys();
  }
  const Expected<> complete = report_payroll(payroll, output);
  const Expected<> written = options.report.empty() ? Expected<>() : write_report(payroll, options.report);
  KEELHOLD_TRY(sent);
  if (!written)
    return failure("{}. What was paid stays paid: for the report, run this again with the same --name",
                   written.error().message);
  KEELHOLD_TRY(complete);
  return options.is_dry_run ? check_funds(payroll, acting, options.timeout(), output) : Expected<>();
}

// No file that a run writes may replace another that it names.
Expected<> check_outputs(const PayFileOptions& options) {
  std::error_code missing;
  std::vector<std::filesystem::path> taken;
  for (const auto& [flag, path] : {std::pair("--report", options.report), std::pair("--rest", options.rest),
                                   std::pair("--returns", options.returns)}) {
    if (path.empty()) continue;
    if (equivalent(options.file, path, missing)) return failure("{} would overwrite the payroll", flag);
    for (const std::filesystem::path& earlier : options.earlier) {
      if (equivalent(earlier, path, missing)) return failure("{} would overwrite an --earlier file", flag);
    }
    if (const auto old = symlink_status(path, missing); is_symlink(old) || is_other(old))
      return failure("{} would replace a link, a pipe or a device: name a plain file", flag);
    taken.push_back(weakly_canonical(absolute(path, missing), missing));
    if (std::ranges::count(taken, taken.back()) > 1) return failure("{} needs a file of its own", flag);
  }
  return {};
}

Expected<> run(const PayFileOptions& options, Output& output) {
  KEELHOLD_TRY(check_outputs(options));
  if (options.format == "nacha") return pay_nacha(options, output);
  if (!options.rest.empty() || !options.returns.empty() || !options.earlier.empty())
    return failure("--rest, --returns and --earlier take --format nacha");
  const auto name = PayrollName::parse(options.name);
  if (!name && !(options.is_dry_run && options.name.empty())) {
    return failure(
        "give this payroll a --name of up to 64 letters, digits, dots, dashes and underscores, such as "
        "{:.10}-salaries. Runs with one name pay each row once",
        format_time(Clock().now()));
  }
  auto file = load(options, output);
  KEELHOLD_TRY(file);
  Payroll payroll(std::move(file->rows));
  return settle(options, name, payroll, output);
}

}  // namespace

Action pay_file_command(CLI::App& command) {
  auto options = std::make_shared<PayFileOptions>();
  command
      .add_option("file", options->file,
                  "CSV with the columns debit, credit and amount, and any of reference, end_to_end_id, "
                  "remittance and credit_member; or a NACHA file")
      ->required();
  command.add_option("--format", options->format, "The file's")
      ->check(CLI::IsMember({"csv", "nacha"}))
      ->capture_default_str();
  command.add_option(
      "--rest", options->rest,
      "NACHA: write the entries that the ledger cannot carry to this file, for your ACH operator");
  command.add_option("--returns", options->returns, "NACHA: write declined credits to this file, as returns");
  command
      .add_option(
          "--earlier", options->earlier,
          "NACHA, after a recovery: a --rest or --returns file that a run wrote before it, or `none`. "
          "May be repeated")
      ->allow_extra_args(false);
  command.add_option("--name", options->name,
                     "The same for every run of this payroll, and new for the next. Best is one that begins "
                     "with its date: 2027-05-31-salaries");
  // Shows the totals before any money moves. Off, because the command is there to pay; turn it on for a new
  // file. See journal/pay-file.md.
  command.add_flag("--dry-run", options->is_dry_run,
                   "Check the file and the paying accounts' funds, and pay nothing");
  add_number(command, "--expect-count", options->expected_count,
             "Pay nothing unless the file has this many payments");
  add_number(command, "--expect-total", options->expected_sum,
             "Pay nothing unless they add up to this, in minor units");
  add_number(command, "--debit", options->debit, "The paying account, if the file has no such column");
  command
      .add_option("--column", options->columns,
                  "A column with another heading, as in 'amount=Net pay'. May be repeated")
      ->allow_extra_args(false);
  command
      .add_option("--ignore-column", options->unchecked_columns,
                  "A further column that seems to name a currency or banks, or to mark rows as debits or "
                  "void, and does not. May be repeated")
      ->allow_extra_args(false);
  command.add_option("--currency", options->currency,
                     "The ledger's, such as USD. Pay nothing if the file names another");
  command.add_option("--amount-format", options->amount_format,
                     "1234 as the file writes it, with the currency's decimals: 1,234.56 or 1.234,56 "
                     "(default: digits alone, in minor units)");
  command.add_option("--encoding", options->encoding,
                     "Such as windows-1252 or utf-16 (default: UTF-8, or what a byte order mark says)");
  command.add_option("--report", options->report,
                     "Write each row's status, id and position to this CSV file");
  options->add_to(command);
  add_number(
      command, "--book", options->book,
      "The book that holds the name (default: the member's first). In another book, it is another payroll");
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
