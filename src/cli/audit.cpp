#include <fmt/compile.h>

#include <fstream>

#include "audit/door_source.hpp"
#include "audit/net_positions.hpp"
#include "cli/options.hpp"
#include "client/socket_shell.hpp"
#include "client/text_forms.hpp"
#include "cluster/operator_keys.hpp"
#include "ledger/preload.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/private_files.hpp"

namespace keelhold::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path export_file;
  std::filesystem::path copy_file;
  std::vector<std::filesystem::path> key_files;
  u32 timeout_s = 60;
  std::string from;
  std::string to;
};

// A row for each transfer's verdict. If the audit fails, the file ends before the entry that is wrong.
class Export {
 public:
  explicit Export(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {}

  void add(Position position, const JournalEntry& entry) {
    if (!is_gateways_payment(entry.kind)) return;
    std::array<char, 160> row;  // six numbers of at most 20 digits, and an outcome
    const char* end =
        fmt::format_to(row.data(), FMT_COMPILE("{},{},{},{},{},{},{}\n"), position, entry.gateway, entry.id,
                       entry.debit, entry.credit, entry.amount, to_string(entry.outcome));
    file_.write(row.data(), end - row.data());
  }

  Expected<> check() const {
    if (!file_) return failure("cannot write {}", path_.string());
    return {};
  }

  Expected<> close() {
    file_.close();
    return check();
  }

 private:
  std::filesystem::path path_;
  std::ofstream file_;
};

Expected<std::vector<KeySeed>> load_gateway_seeds(const std::filesystem::path& directory) {
  const std::filesystem::path file = ClusterDirectory(directory).gateway_keys();
  if (!std::filesystem::exists(file)) return {};
  return load_key_seeds(file);
}

// A date without its dashes, from 2000 to next year. A long journal has such positions too.
bool looks_like_date(const std::string& digits) {
  if (digits.size() != std::string_view("YYYYMMDD").size() || !digits.starts_with("20")) return false;
  const auto day =
      parse_time(fmt::format("{}-{}-{}", digits.substr(0, 4), digits.substr(4, 2), digits.substr(6)));
  return day && *day < Clock().now() + std::chrono::years(1);
}

Expected<> parse_mark(const char* flag, const std::string& text, JournalMark& mark) {
  if (looks_like_date(text)) {
    return failure("{} {} may be a date or a position: write {}-{}-{} for the date, or +{} for the position",
                   flag, text, text.substr(0, 4), text.substr(4, 2), text.substr(6), text);
  }
  if (const auto position = parse_whole_number(text.substr(text.starts_with('+') ? 1 : 0))) {
    mark = *position;
  } else if (const auto time = parse_time(text)) {
    mark = *time;
  } else if (!text.empty()) {
    return failure("{} takes a journal position, or a time in UTC such as 2027-01-31 or 2027-01-31T18:30:00Z",
                   flag);
  }
  return {};
}

Expected<JournalRange> parse_range(const Options& options) {
  JournalRange range;
  KEELHOLD_TRY(parse_mark("--from", options.from, range.from));
  KEELHOLD_TRY(parse_mark("--to", options.to, range.to));
  if (range.from.index() == range.to.index() && range.to < range.from)
    return failure("--to is before --from");
  return range;
}

// The sums are strings, since they may pass 64 bits.
void print(const NetPositions& positions, bool is_closed, Output& output) {
  auto rows = nlohmann::ordered_json::array();
  constexpr std::string_view columns = "  {:>11} {:>17} {:>17} {:>17} {:>17} {:>17}";
  output.say(
      "Net positions for the entries from position {} up to {}{}:", positions.first(), positions.end(),
      is_closed ? "" : " (these positions are final, but the range that you asked for may still change)");
  output.say(columns, "institution", "received", "paid", "net", "within", "funded");
  for (const auto& [institution, flows] : positions.flows()) {
    output.say(columns, institution, flows.received, flows.paid, flows.net(), flows.within, flows.funded);
    rows.push_back({{"institution", institution},
                    {"received", fmt::format("{}", flows.received)},
                    {"paid", fmt::format("{}", flows.paid)},
                    {"net", fmt::format("{}", flows.net())},
                    {"within", fmt::format("{}", flows.within)},
                    {"funded", fmt::format("{}", flows.funded)}});
  }
  output.json["net_positions"] = {
      {"from", positions.first()}, {"to", positions.end()}, {"closed", is_closed}, {"institutions", rows}};
}

void print(const AuditReport& report, Output& output) {
  const BlockHeader& header = report.header;
  const ReplayTotals& totals = report.totals;
  const bool is_complete = report.accounts_compared == report.accounts;
  output.json = {{"ok", true},
                 {"height", header.height.value},
                 {"entries", header.journal_size},
                 {"journal_root", to_hex(header.journal_root)},
                 {"settled", totals.settled},
                 {"declined", totals.declined},
                 {"void_runs", totals.void_runs},
                 {"operator_orders", totals.operator_orders},
                 {"money", report.money},
                 {"funded", totals.funded},
                 {"accounts", report.accounts},
                 {"accounts_compared", report.accounts_compared},
                 {"complete", is_complete}};
  if (is_complete) {
    output.say("The audit is clean.");
  } else {
    output.say(
        "The journal is sound, but the audit is INCOMPLETE: {} of {} balances were not compared with it.",
        report.accounts - report.accounts_compared, report.accounts);
  }
  output.say("  journal   {} entries hash to the root attested at height {}: {}", header.journal_size,
             header.height, to_hex(header.journal_root));
  output.say("  verdicts  {} settled and {} declined, each as the rules say", totals.settled,
             totals.declined);
  output.say("  money     {} in all: the opening balances, and {} that operators funded", report.money,
             totals.funded);
  if (report.accounts_compared > 0 || is_complete) {
    output.say("  balances  {} of {} accounts were read, and equal the replay", report.accounts_compared,
               report.accounts);
  }
  if (!is_complete)
    output.say("  not read  a balance can be read only with an admitted key of its member, in keys/gateways");
}

Expected<> run_audit(const Options& options, Output& output) {
  output.json["ok"] = false;
  const auto range = parse_range(options);
  KEELHOLD_TRY(range);
  const auto cluster = ClusterDirectory(options.directory).load_cluster_with_hosts();
  KEELHOLD_TRY(cluster);
  const auto key = load_clerk_key(*cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  auto seeds = load_gateway_seeds(options.directory);
  KEELHOLD_TRY(seeds);
  std::optional<Export> rows;
  if (!options.export_file.empty()) {
    if (std::error_code none; equivalent(options.export_file, options.copy_file, none))
      return failure("--export would write over the file of --copy");
    KEELHOLD_TRY(make_private_file(options.export_file));
    KEELHOLD_TRY(rows.emplace(options.export_file).check());
  }
  NetPositions positions(cluster->genesis().opening, *range);
  InventedEntryCheck invented(*cluster);
  const auto observer = [&](Position position, const JournalEntry& entry) {
    invented.add(position, entry);
    positions.add(position, entry);
    if (rows) rows->add(position, entry);
  };
  SocketShell shell;
  DoorSource source(*cluster, shell, *key, std::move(*seeds), std::chrono::seconds(options.timeout_s));
  std::ifstream copy(options.copy_file, std::ios::binary);
  if (!options.copy_file.empty() && !copy) return failure("cannot open {}", options.copy_file.string());
  const auto report = audit(*cluster, source, observer, copy ? &copy : nullptr);
  KEELHOLD_TRY(report);
  KEELHOLD_TRY(invented.outcome());
  if (rows) KEELHOLD_TRY(rows->close());
  // An empty report would be true, but such a number is more likely a Unix time, or another ledger's.
  if (const auto* from = std::get_if<Position>(&range->from);
      from != nullptr && *from > report->header.journal_size) {
    return failure(
        "--from {} is past the end of the journal, which has {} entries. Write a time as "
        "2027-01-31T18:30:00Z",
        *from, report->header.journal_size);
  }
  print(*report, output);
  output.json["invented"] = cluster->invented_entries();
  if (cluster->invented_entries() > 0) {
    output.say(
        "  TRIAL     the first {} entries are invented, as the genesis file says: no gateway signed them",
        cluster->invented_entries());
  }
  print(positions, is_closed(*range, report->header), output);
  return {};
}

}  // namespace

Action audit_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  command.add_option("--export", options->export_file,
                     "Write every verdict here, as position,gateway,id,debit,credit,amount,outcome");
  command.add_option("--from", options->from, "Net positions start at this journal position, or time in UTC");
  command.add_option("--to", options->to, "Net positions end just before this one; all is audited anyway");
  command.add_option("--copy", options->copy_file,
                     "A file or pipe with the journal's first entries. They are checked, but not fetched");
  command.add_option("--key", options->key_files,
                     "The clerk's or an operator's key file, instead of the directory's");
  command.add_option("--timeout", options->timeout_s, "Give up after this many seconds without an answer")
      ->capture_default_str();
  return [options](Output& output) { return run_audit(*options, output); };
}

}  // namespace keelhold::cli
