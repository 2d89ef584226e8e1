#include <fstream>

#include "audit/door_source.hpp"
#include "audit/net_positions.hpp"
#include "cli/export_file.hpp"
#include "cli/options.hpp"
#include "client/socket_shell.hpp"
#include "client/text_forms.hpp"
#include "cluster/operator_keys.hpp"
#include "cluster/provision.hpp"
#include "cluster/store_check.hpp"
#include "cluster/store_stream.hpp"
#include "host/open_store.hpp"
#include "ledger/preload.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/private_files.hpp"
#include "os/threads.hpp"

namespace keelhold::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path export_file;
  bool has_every_type = false;
  ExportScope scope;
  std::filesystem::path copy_file;
  std::filesystem::path new_copy_file;
  std::filesystem::path store;
  std::filesystem::path state_file;
  u64 key_span = Replay::default_key_span;
  std::vector<std::filesystem::path> key_files;
  u32 timeout_s = 60;
  std::string from;
  std::string to;
};

// More would only wait for the replay, which is one thread.
constexpr std::size_t max_workers = 8;

std::optional<DetailedExport> detailed_export(const Options& options, const Cluster& cluster) {
  if (!options.has_every_type && !options.scope.member && !options.scope.window) return std::nullopt;
  return DetailedExport(options.scope, cluster.opening_version());
}

Expected<> resume_export(ExportFile& rows, const ExportScope& scope, const replay::State& state) {
  rows.resume_in(state.open_window);
  if (!scope.window || *scope.window > state.open_window) return {};
  return failure(
      "window {} had begun when --state was saved: give an older copy of that file, or leave --state out",
      *scope.window);
}

// An export with no rows would pass for a day without payments.
Expected<> check_exists(const ExportScope& scope, const AuditReport& report) {
  if (scope.member && !report.members.contains(*scope.member))
    return failure("--institution: there is no institution {}", *scope.member);
  if (scope.window && (*scope.window == 0 || *scope.window > report.open_window))
    return failure("--window: there is no window {}: they are 1 to {}", *scope.window, report.open_window);
  return {};
}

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
  const Position first = positions.first();
  const Position end = positions.end();
  auto rows = nlohmann::ordered_json::array();
  constexpr std::string_view columns = "  {:>11} {:>17} {:>17} {:>17} {:>17} {:>17}";
  output.say(
      "Net positions for the entries from position {} up to {}{}:", first, end,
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
      {"from", first}, {"to", end}, {"closed", is_closed}, {"institutions", rows}};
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
                 {"funded", fmt::format("{}", totals.funded.value())},
                 {"defunded", fmt::format("{}", totals.defunded.value())},
                 {"stop_orders", totals.stop_orders},
                 {"repeated_keys", report.repeated_keys},
                 {"resumed_at", std::to_string(report.resumed_at)},
                 {"accounts", report.accounts},
                 {"accounts_compared", report.accounts_compared},
                 {"complete", is_complete}};
  if (is_complete) {
    output.say("The audit is clean.");
  } else {
    output.status_if_done = exit_incomplete;
    output.say(
        "The journal is sound, but the audit is INCOMPLETE: {} of {} balances were not compared with it.",
        report.accounts - report.accounts_compared, report.accounts);
  }
  output.say("  journal   {} entries hash to the root attested at height {}: {}", header.journal_size,
             header.height, to_hex(header.journal_root));
  output.say("  verdicts  {} settled and {} declined, each as the rules say", totals.settled,
             totals.declined);
  output.say("  money     {} in all: the opening balances, and {} that operators funded", report.money,
             totals.funded.value() - totals.defunded.value());
  if (report.resumed_at > 0)
    output.say("  resumed   earlier audits checked the entries before position {}", report.resumed_at);
  if (report.repeated_keys > 0) {
    output.say(
        "  WARNING   {} calls, the first at position {}, used a key again. Their gateways told the ledger "
        "that "
        "it was new",
        report.repeated_keys, report.first_repeated_key);
  }
  if (report.accounts_compared > 0 || is_complete) {
    output.say("  balances  {} of {} accounts were read, and equal the replay", report.accounts_compared,
               report.accounts);
  }
  if (!is_complete)
    output.say(
        "  not read  until `keelhold admin raise-version --to 3`, a balance can be read only with an "
        "admitted key of its member, in keys/gateways");
}

Expected<Bytes> load_progress(const std::filesystem::path& file) {
  if (file.empty() || !std::filesystem::exists(file)) return {};
  if (std::filesystem::is_empty(file))
    return failure("the saved state is damaged: {} is empty", file.string());
  return load_file(file, std::filesystem::file_size(file));
}

// The entries that earlier audits checked are not seen again, so they cannot be summed up anew.
Expected<> check_is_new(const JournalRange& range, bool has_start, const AuditReport& report) {
  const auto is_old = [&](const JournalMark& mark) {
    const auto* time = std::get_if<Time>(&mark);
    return time != nullptr ? *time <= report.resumed_after : std::get<Position>(mark) < report.resumed_at;
  };
  if (!is_old(range.to) && (!has_start || !is_old(range.from))) return {};
  return failure("that range has entries from before position {}, where --state resumes: leave --state out",
                 report.resumed_at);
}

Expected<> open_new_copy(const std::filesystem::path& path, std::ofstream& file) {
  if (path.empty()) return {};
  if (std::error_code none; exists(path, none))
    return failure("--save-copy would write over {}", path.string());
  KEELHOLD_TRY(make_private_file(path));
  file.open(path, std::ios::binary);
  if (!file) return failure("cannot write {}", path.string());
  return {};
}

Expected<> run_audit(const Options& options, Output& output) {
  output.json["ok"] = false;
  if (exists(options.state_file) && !(options.store.empty() && options.copy_file.empty()))
    return failure("an audit that resumes reads no store and no copy: leave --state out to check one");
  const auto range = parse_range(options);
  KEELHOLD_TRY(range);
  const auto cluster = ClusterDirectory(options.directory).load_cluster_with_hosts();
  KEELHOLD_TRY(cluster);
  const auto key = load_clerk_key(*cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  auto seeds = load_gateway_seeds(options.directory);
  KEELHOLD_TRY(seeds);
  // Most journals need none. The replay fails at the first entry that does.
  const auto founding_keys =
      load_gateway_keys(*cluster, ClusterDirectory(options.directory)).value_or(std::vector<PublicKey>{});
  const std::size_t threads = std::min(available_cores(), max_workers);
  WorkerPool pool("audit", Priority::lowered, threads);
  const Workers workers{[&](std::function<void()> job) { pool.submit(std::move(job)); }, threads};
  std::optional<ExportFile> rows;
  if (!options.export_file.empty()) {
    if (std::error_code none; equivalent(options.export_file, options.copy_file, none))
      return failure("--export would write over the file of --copy");
    // A pipe has no canonical path.
    if (std::error_code none; !options.state_file.empty() && weakly_canonical(options.export_file, none) ==
                                                                 weakly_canonical(options.state_file, none))
      return failure("--export would write over the file of --state");
    KEELHOLD_TRY(make_private_file(options.export_file));
    KEELHOLD_TRY(rows.emplace(options.export_file, detailed_export(options, *cluster), workers).check());
  }
  std::ofstream new_copy;
  KEELHOLD_TRY(open_new_copy(options.new_copy_file, new_copy));
  NetPositions positions(*range);
  InventedEntryCheck invented(*cluster);
  const auto observer = [&](Position position, const Entry& entry, ByteView bytes) {
    invented.add(position, bytes);
    positions.add(position, entry);
    if (rows) rows->add(position, entry, bytes);
    if (new_copy.is_open()) new_copy.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  };
  SocketShell shell;
  DoorSource source(*cluster, shell, *key, std::move(*seeds), std::chrono::seconds(options.timeout_s));
  std::ifstream copy(options.copy_file, std::ios::binary);
  if (!options.copy_file.empty() && !copy) return failure("cannot open {}", options.copy_file.string());
  std::optional<StoreStream> stored;
  if (!options.store.empty()) {
    const auto reader = open_existing_store(options.store);
    if (!reader) return in_context("--store", reader.error());
    if (const auto whole = check_has_no_gap(*cluster, **reader); !whole)
      return in_context(options.store.string(), whole.error());
    stored.emplace(*cluster, *reader, source, workers);
  }
  std::istream first_entries(copy ? copy.rdbuf() : nullptr);
  if (stored) first_entries.rdbuf(&*stored);
  auto progress = load_progress(options.state_file);
  KEELHOLD_TRY(progress);
  const auto report = audit(*cluster, source, observer,
                            {.key_span = options.key_span,
                             .copy = first_entries ? &first_entries : nullptr,
                             .progress = options.state_file.empty() ? nullptr : &*progress,
                             .on_resume =
                                 [&](const replay::State& state) {
                                   return rows ? resume_export(*rows, options.scope, state) : Expected<>();
                                 },
                             .nets = &positions,
                             .founding_keys = founding_keys,
                             .workers = workers});
  if (stored && !stored->outcome()) return in_context(options.store.string(), stored->outcome().error());
  KEELHOLD_TRY(report);
  // Any other store that ends early cannot be told from an older copy.
  if (const u64 full = report->header.journal_size / cluster->segment_entries();
      stored && stored->entries() == 0 && full > 0)
    return failure("{}: it has NO SEGMENT of this journal, which has filled {}", options.store.string(), full);
  const bool has_own_start = !options.from.empty() && range->from != JournalMark(positions.first());
  KEELHOLD_TRY(check_is_new(*range, has_own_start, *report));
  KEELHOLD_TRY(invented.outcome());
  KEELHOLD_TRY(check_exists(options.scope, *report));
  if (rows) KEELHOLD_TRY(rows->close());
  if (!new_copy.flush()) return failure("cannot write {}", options.new_copy_file.string());
  // An empty report would be true, but such a number is more likely a Unix time, or another ledger's.
  if (const auto* from = std::get_if<Position>(&range->from);
      from != nullptr && *from > cluster->positions().number_of(report->header.journal_size)) {
    return failure(
        "--from {} is past the end of the journal, which has {} entries. Write a time as "
        "2027-01-31T18:30:00Z",
        *from, report->header.journal_size);
  }
  // The next run leaves out whatever the state covers, so it moves only once this report is written.
  if (!options.state_file.empty()) {
    output.on_delivered = [file = options.state_file, state = std::move(*progress)] {
      return store_file(file, state, Readers::owner);
    };
  }
  print(*report, output);
  if (stored) {
    output.json["entries_from_store"] = stored->entries();
    const u64 behind = report->header.journal_size - std::min(report->header.journal_size, stored->entries());
    output.json["entries_from_cluster"] = behind;
    output.say("  store     the first {} entries were read from {}, whose segments lack the last {}",
               stored->entries(), options.store.string(), behind);
  }
  output.json["open_window"] = std::to_string(report->open_window);
  if (options.scope.window == report->open_window)
    output.say("  export    window {} is still OPEN, so more rows may follow", report->open_window);
  output.json["invented"] = cluster->invented_entries();
  if (cluster->invented_entries() > 0) {
    output.say(
        "  TRIAL     the first {} entries are invented, as the genesis file says: no gateway signed them",
        cluster->invented_entries());
  }
  print(positions, is_closed(*range, report->header, cluster->positions()), output);
  return {};
}

}  // namespace

Action audit_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  command.add_option("--export", options->export_file,
                     "Write every transfer here, as position,gateway,id,debit,credit,amount,outcome");
  command
      .add_flag("--detailed", options->has_every_type,
                "Export entries of every type, with a header, times and references")
      ->needs("--export");
  add_number(command, "--institution,--member", options->scope.member,
             "Likewise, but only this member's, and only what it may see")
      ->needs("--export");
  add_number(command, "--window", options->scope.window, "Likewise, but only this settlement window's")
      ->needs("--export");
  command.add_option("--from", options->from, "Net positions start at this journal position, or time in UTC");
  command.add_option("--to", options->to, "Net positions end just before this one; all is audited anyway");
  command.add_option("--copy", options->copy_file,
                     "A file or pipe with the journal's first entries. They are checked, but not fetched");
  command
      .add_option("--store", options->store,
                  "Likewise, a seat's store: a directory, or a bucket's .toml file")
      ->excludes("--copy");
  command.add_option("--state", options->state_file,
                     "Resume from this file if it exists, and save there how far a clean audit has come");
  command
      .add_option("--save-copy", options->new_copy_file,
                  "Write the whole journal to this new file, for a later --copy")
      ->excludes("--state");
  add_number(command, "--key-span", options->key_span,
             "Look for a repeated idempotency key this many calls back. Each takes 80 bytes of memory")
      ->capture_default_str();
  command.add_option("--key", options->key_files,
                     "The clerk's or an operator's key file, instead of the directory's");
  command.add_option("--timeout", options->timeout_s, "Give up after this many seconds without an answer")
      ->capture_default_str();
  return [options](Output& output) { return run_audit(*options, output); };
}

}  // namespace keelhold::cli
