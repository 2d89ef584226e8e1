#include <fcntl.h>
#include <unistd.h>

#include "cli/gateway/nacha_commands.hpp"
#include "cli/index_options.hpp"
#include "client/text_forms.hpp"
#include "os/descriptor.hpp"

namespace keelhold::cli {
namespace {

struct ExportOptions : IndexOptions {
  std::optional<AccountId> account;
  std::filesystem::path file;
};

// A file that gets its name only once it is whole. It may be too long for memory.
class GrowingFile {
 public:
  explicit GrowingFile(std::filesystem::path path)
      : path_(std::move(path)), draft_(path_.native() + ".XXXXXX") {}
  GrowingFile(const GrowingFile&) = delete;
  ~GrowingFile() {
    if (stream_) ::unlink(draft_.c_str());
  }

  Expected<> open() {
    std::error_code missing;
    const auto status = std::filesystem::symlink_status(path_, missing);
    if (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status))
      return failure("--output: {} is no regular file. Leave the option out to write to standard output",
                     path_.string());
    stream_.reset(::fdopen(::mkostemp(draft_.data(), O_CLOEXEC), "w"));
    if (!stream_) return failure("--output: cannot create a file beside {}", path_.string());
    return {};
  }

  Expected<> append(std::string_view text) {
    if (std::fwrite(text.data(), 1, text.size(), stream_.get()) == text.size()) return {};
    return system_failure("cannot write", path_.native());
  }

  Expected<> finish() {
    if (std::fflush(stream_.get()) != 0 || ::fsync(::fileno(stream_.get())) != 0 ||
        ::rename(draft_.c_str(), path_.c_str()) != 0)
      return system_failure("cannot write", path_.native());
    stream_.reset();
    return {};
  }

 private:
  std::filesystem::path path_;
  std::string draft_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream_{nullptr, std::fclose};
};

using Write = std::function<Expected<>(std::string_view)>;

Expected<> print(std::string_view lines) {
  if (!lines.empty()) Output::print_line(lines.substr(0, lines.size() - 1));
  return Output::check_written();
}

// The output gets the statement, with its lines unless they go into a file. Returns its sums, in words.
Expected<std::string> read_pages(const ExportOptions& options, const StatementQuestion& question,
                                 const std::optional<StatementForm>& form, const Write& write,
                                 Output& output) {
  std::string sums;
  const auto take = [&](Time now, const JsonValue& page) -> OrProblem<> {
    const bool is_first = sums.empty();
    if (is_first) {
      sums = fmt::format(
          "Account {}, from {} to {}: opening {} + {} credits of {} - {} debits of {} = closing {}.{}",
          question.account, text_at(page, "/from"), text_at(page, "/to"), text_at(page, "/opening_balance"),
          text_at(page, "/credits/count"), text_at(page, "/credits/sum"), text_at(page, "/debits/count"),
          text_at(page, "/debits/sum"), text_at(page, "/closing_balance"),
          page.at("final").as_bool() ? "" : " The period has not ended.");
      for (const auto& field : page.as_object()) {
        if (field.key() != "entries" && field.key() != "next_cursor")
          output.json[std::string(field.key())] = as_output(field.value());
      }
      if (!form) output.json["entries"] = nlohmann::ordered_json::array();
    }
    if (!form) {
      for (auto& line : as_output(page.at("entries"))) output.json["entries"].push_back(std::move(line));
      return {};
    }
    const auto part = form->part_of(page, is_first, now);
    KEELHOLD_TRY_READ(part);
    if (const auto written = write(*part); !written)
      return problem(problems::unavailable, written.error().message);
    return {};
  };
  KEELHOLD_TRY(options.ask(question.account, [&](BackOffice& office, const Patience& patience) {
    return read_whole_statement(office, question, form, patience,
                                std::bind_front(take, office.reader().runtime().now()));
  }));
  return sums;
}

Expected<> export_statement(ExportOptions& options, Output& output) {
  if (!options.account)
    return failure("give the --account whose statement you want. `keelhold accounts` lists them");
  const bool prints_json = output.as_json && options.file.empty();
  std::string& format = options.values["format"];
  if (prints_json && !format.empty())
    return failure("--json prints one object: give --output for the file, or no --format");
  if (!prints_json && format.empty()) format = "csv";
  Parameters parameters = options.parameters();
  const auto form = parameters.statement_form();
  const auto question = parameters.statement(*options.account);
  if (!question) return as_failure(question.error());
  if (options.file.empty())
    return read_pages(options, *question, *form, print, output).map([](const auto& /*sums*/) {});

  GrowingFile file(options.file);
  KEELHOLD_TRY(file.open());
  const auto sums =
      read_pages(options, *question, *form, std::bind_front(&GrowingFile::append, &file), output);
  KEELHOLD_TRY(sums);
  KEELHOLD_TRY(file.finish());
  output.say("{}", *sums);
  return {};
}

Expected<> run(ExportOptions& options, Output& output) {
  const auto given = [&](const char* name) {
    const auto found = options.values.find(name);
    return found != options.values.end() ? found->second : std::string();
  };
  if (given("format") != "nacha") return export_statement(options, output);
  const auto window = parse_canonical_number(given("window"));
  if (!window || !options.gateway || options.account || !(given("from") + given("to")).empty())
    return failure(
        "a NACHA file is of a member's whole window: give --gateway and --window, and no --account, --from "
        "or --to");
  if (!given("currency").empty() && given("currency") != "USD") return failure("a NACHA file is in USD");
  return export_nacha(options, *window, options.file, output);
}

}  // namespace

Action export_command(CLI::App& command) {
  auto options = std::make_shared<ExportOptions>();
  options->add_to(command);
  options->add_index(command);
  add_number(command, "--account", options->account, "The account whose statement to write");
  options->add_period(command);
  options->add_parameter(
      command, "format",
      "csv, which is the default; camt.053; or nacha, for all payments that came in a window");
  options->add_parameter(command, "currency",
                         "The ledger's, such as USD. Amounts then have their decimals. camt.053 needs it");
  command.add_option("--output", options->file,
                     "Write this file, once it is whole (default: standard output)");
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
