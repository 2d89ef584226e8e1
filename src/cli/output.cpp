#include "cli/output.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "os/descriptor.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_quoted_bytes = 400;

// Strings, as in HTTP, since JavaScript and jq round a number above 2^53. Counts and measurements are not.
constexpr std::array<std::string_view, 14> wide_number_keys{
    "account", "amount", "balance", "credit", "debit",    "first_account", "from",
    "funded",  "id",     "money",   "new_id", "position", "serial",        "to"};

void quote_wide_numbers(Json& json) {
  if (!json.is_structured()) return;
  for (const auto& item : json.items()) {
    Json& value = item.value();
    if (value.is_number_integer() && std::ranges::count(wide_number_keys, item.key()) > 0)
      value = value.dump();
    quote_wide_numbers(value);
  }
}

// One for the process, like its standard output.
struct Loss {
  std::optional<Error> cause;
  std::string text;  // the start of what was not written
};

Loss& loss() {
  static Loss one;
  return one;
}

void note_loss(std::string_view text) {
  if (!loss().cause) loss().cause = system_failure("cannot write to standard output").value();
  if (loss().text.size() < max_quoted_bytes)
    loss().text += fmt::format(" {}", text.substr(0, max_quoted_bytes));
}

bool write_line(std::FILE* stream, std::string_view line) {
  const std::string whole = fmt::format("{}\n", line);
  return std::fwrite(whole.data(), 1, whole.size(), stream) == whole.size() && std::fflush(stream) == 0;
}

}  // namespace

void Output::print_line(std::string_view line) {
  // After a loss nothing more is written, so that what did arrive has no gap.
  if (loss().cause || !write_line(stdout, line)) note_loss(line);
}

Expected<> Output::check_written() {
  if (loss().cause) return tl::unexpected(*loss().cause);
  return {};
}

void Output::occupy_closed_descriptors() {
  // Read-only, so that a write still fails.
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) < 0) KEELHOLD_ASSERT(::open("/dev/null", O_RDONLY) == number);
  }
}

int Output::finish(int status, std::string reason) {
  std::ranges::replace(reason, '\n', ' ');
  if (status != 0) json["error"] = reason;
  if (as_json) {
    quote_wide_numbers(json);
    print_line(json.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  // A network file system reports a failed write only when a descriptor is closed.
  if (const int copy = ::dup(STDOUT_FILENO); copy >= 0 && ::close(copy) != 0) note_loss("");
  // The record that a report was delivered must not outlast the report. A pipe or a terminal has no sync.
  if (on_delivered && ::fsync(STDOUT_FILENO) != 0 && errno != EINVAL) note_loss("");
  if (status == 0 && loss().cause) {
    status = exit_failed;
    reason = fmt::format("{}. The command did its work, and this was its report:{}", loss().cause->message,
                         loss().text);
    std::ranges::replace(reason, '\n', ' ');
  }
  const bool is_reason_told = status == 0 || write_line(stderr, "keelhold: " + reason) || as_json;
  if (!on_delivered || !is_reason_told || loss().cause) return status;
  const Expected<> done = on_delivered();
  if (!done) write_line(stderr, "keelhold: " + done.error().message);
  return done ? status : exit_failed;
}

}  // namespace keelhold::cli
