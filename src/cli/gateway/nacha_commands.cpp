#include "cli/gateway/nacha_commands.hpp"

#include <boost/json/serialize.hpp>

#include "cli/gateway/payroll_report.hpp"
#include "gateway/nacha_files.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

Json as_json(const std::function<void(JsonObject&)>& add) {
  JsonObject json = new_json_object();
  add(json);
  return Json::parse(boost::json::serialize(json));
}

std::string in_words(const nacha::Failure& failure, const Gateway& gateway) {
  using enum nacha::Failure::Kind;
  if (failure.kind == no_right)
    return fmt::format("the key of gateway {} lacks the right `pay`", gateway.id());
  if (failure.kind == unread) return explain(failure.error, gateway);
  // The options have the same names in HTTP.
  std::string why = failure.why;
  if (why.ends_with('`')) why.insert(why.rfind(" `") + 2, 2, '-');
  return why;
}

Expected<> check_options(const PayFileOptions& options) {
  if (!options.name.empty())
    return failure("a NACHA file takes no --name: its origin, date, time and modifier name it");
  if (!options.columns.empty() || !options.unchecked_columns.empty() || !options.amount_format.empty())
    return failure("--column, --ignore-column and --amount-format are for CSV");
  if (!options.currency.empty() && options.currency != "USD") return failure("a NACHA file is in USD");
  if (!options.debit && !options.gateway)
    return failure("give the paying account with --debit, or for a file of returns alone, --gateway");
  return {};
}

Expected<nacha::File> load(const PayFileOptions& options) {
  auto file = load_file(options.file, nacha::File::max_bytes).and_then([&](const Bytes& saved) {
    return nacha::File::read(saved, options.encoding);
  });
  KEELHOLD_TRY(file);
  ControlTotal credits;
  for (const nacha::FileEntry& entry : file->entries()) {
    if (!nacha::is_credit(entry.records)) continue;
    ++credits.count;
    credits.sum += entry.amount();
  }
  if (options.expected_count.value_or(credits.count) != credits.count ||
      options.expected_sum.value_or(credits.sum) != credits.sum)
    return failure("the file has {} credits, which add up to {} cents", credits.count, credits.sum);
  return file;
}

Expected<std::vector<nacha::File>> load_earlier(const PayFileOptions& options) {
  std::vector<nacha::File> files;
  if (options.earlier.size() == 1 && options.earlier.front() == "none") return files;
  for (const std::filesystem::path& path : options.earlier) {
    auto file = load_file(path, nacha::File::max_bytes).and_then([](const Bytes& saved) {
      return nacha::File::read(saved);
    });
    if (!file) return failure("--earlier {}: {}", path.string(), file.error().message);
    files.push_back(std::move(*file));
  }
  return files;
}

// It has only digits of the file's, so no cell needs quoting.
Expected<std::string> as_csv(const nacha::File& file, const nacha::Report& report) {
  std::string text = "line,trace,amount,status,reason,position\n";
  for (std::size_t index = 0; index < report.fates.size(); ++index) {
    const nacha::FileEntry& entry = file.entries()[index];
    const nacha::Fate& fate = report.fates[index];
    fmt::format_to(std::back_inserter(text), "{},{},{},{},{},{}\n", entry.line,
                   nacha::detail::trace.text(entry.records), entry.amount(), to_string(fate.status),
                   fate.verdict == Verdict::ok ? "" : to_string(fate.verdict),
                   fate.position == no_position ? "" : std::to_string(fate.position));
  }
  return text;
}

// Also those with no entry, so that an earlier payroll's is not handed on in their place.
Expected<> write_files(const PayFileOptions& options, const nacha::File& file, const nacha::Report& report) {
  const auto write = [&](const std::filesystem::path& path, auto make) {
    if (path.empty()) return Expected<>();
    return make(file, report).and_then([&](const std::string& text) {
      return store_file(path, bytes_of(text), Readers::owner);
    });
  };
  KEELHOLD_TRY(write(options.report, as_csv));
  if (options.is_dry_run || report.stopped_by) return {};
  KEELHOLD_TRY(write(options.rest, nacha::rest_file));
  return write(options.returns, nacha::returns_file);
}

void tell(const nacha::File& file, const nacha::Report& report, Output& output) {
  output.json = as_json([&](JsonObject& json) { add_report(json, file, report); });
  const auto text = [](const Json& value) { return value.get<std::string>(); };
  output.say("NACHA file {}", report.name);
  for (const Json& decline : output.json["declined_entries"]) {
    output.say("Line {} was declined as {} (journal position {}).", decline["line"].get<u64>(),
               text(decline["reason"]), text(decline["position"]));
  }
  for (const nacha::Status status : nacha::all_statuses) {
    std::string name(to_string(status));
    const Json& total = output.json[name];
    std::ranges::replace(name, '_', ' ');
    if (total["count"] != "0")
      output.say("{:<12} {:>9} entries {:>15} cents", name, text(total["count"]), text(total["sum"]));
  }
}

Expected<nacha::Report> settle(const PayFileOptions& options, const nacha::File& file) {
  const auto earlier = load_earlier(options);
  KEELHOLD_TRY(earlier);
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const auto key_files = open_disk_files(local->key_cache_directory());
  KEELHOLD_TRY(key_files);
  const auto acting = options.act_for(*local, options.debit.value_or(0));
  KEELHOLD_TRY(acting);
  nacha::Session session(**acting, options.timeout());
  const ProgressBar bar;
  auto report =
      nacha::pay(session, **key_files, file,
                 {.debit = options.debit,
                  .book = options.book,
                  .takes_rest = !options.rest.empty(),
                  .is_dry_run = options.is_dry_run,
                  .earlier = options.earlier.empty() ? std::nullopt : std::optional(std::span(*earlier)),
                  .on_progress = std::bind_front(&ProgressBar::show, &bar)});
  if (report) return std::move(*report);
  const std::string why = in_words(report.error(), (*acting)->gateway);
  if (report.error().kind != nacha::Failure::Kind::unknown) return failure("this run sent nothing: {}", why);
  return failure("some of the file may have been paid ({}): run this again, and nothing is paid twice", why);
}

}  // namespace

Expected<> pay_nacha(const PayFileOptions& options, Output& output) {
  KEELHOLD_TRY(check_options(options));
  const auto file = load(options);
  if (!file) return failure("this run sent nothing: {}", file.error().message);
  const auto report = settle(options, *file);
  KEELHOLD_TRY(report);
  tell(*file, *report, output);
  if (const auto written = write_files(options, *file, *report); !written)
    return failure("{}. What was paid stays paid: run this again for the files", written.error().message);
  const auto count = [&](nacha::Status status) {
    return std::ranges::count(report->fates, status, &nacha::Fate::status);
  };
  if (report->stopped_by) return failure("{}", nacha::explain_stop(*report));
  if (options.is_dry_run) output.say("This dry run sent nothing.");
  if (count(nacha::Status::rest) > 0 && options.rest.empty())
    return failure("{} entries are for your ACH operator: give --rest", count(nacha::Status::rest));
  if (count(nacha::Status::declined) == 0) return {};
  if (!report->returned_earlier.empty())
    output.say("{} of the declines are in an earlier file of returns, and not in this run's.",
               report->returned_earlier.size());
  return failure("{} entries were declined, for good: to pay them, put them in a new file",
                 count(nacha::Status::declined));
}

Expected<> export_nacha(const GatewayOptions& options, WindowNumber window, const std::filesystem::path& path,
                        Output& output) {
  const auto local = options.open_to_read();
  KEELHOLD_TRY(local);
  const auto acting = options.act_for(*local, 0);
  KEELHOLD_TRY(acting);
  nacha::Session session(**acting, options.timeout());
  const auto incoming = nacha::read_incoming(session, window);
  if (!incoming) return failure("{}", in_words(incoming.error(), (*acting)->gateway));
  output.json = as_json([&](JsonObject& json) { add_incoming(json, window, *incoming); });
  const std::string_view text = incoming->file;
  if (!path.empty()) {
    KEELHOLD_TRY(store_file(path, bytes_of(text), Readers::owner));
    output.say("Window {}: {} entries, of {} cents.", window, incoming->count, incoming->sum);
  } else if (output.as_json) {
    output.json["file"] = text;
  } else {
    Output::print_line(text.substr(0, text.size() - 1));
  }
  for (const nacha::LeftOut& one : incoming->left_out) {
    (*acting)->client.loop().warn("the file lacks {} cents at journal position {}, since {}", one.amount,
                                  one.position, one.why);
    output.status_if_done = exit_incomplete;
  }
  return {};
}

}  // namespace keelhold::cli
