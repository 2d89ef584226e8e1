#include <fmt/core.h>

#include <fstream>
#include <span>

#include "check.hpp"

namespace {

constexpr size_t max_records = 1 << 16;

constexpr std::string_view help =
    R"(keelhold-check [--whole-journal] [--rows-in-memory N] [--longest-statement N] [--gateway-keys FILE]
               --journal EXPORT RECORD...

Checks the files of `keelhold bench --record` against `keelhold audit --export`, taken after them, and against
a model of the test ledger that shares no code with Keelhold:
  - the replay gives every verdict, so money is conserved, and no id is settled twice
  - every answered transfer or resend is in the journal, at its position, with its contents and outcome
  - every balance and statement equals the replay at its position
  - within a record, positions respect real time, for reads too
  - every entry was sent by a client; an unanswered transfer may or may not be there

  --whole-journal     entries from before the earliest record need a sender too (not with `up --history`)
  --gateway-keys FILE the founding's `gateway-public-keys`. Without it, an entry's word is taken for who has them,
                      and a revocation is judged wrongly if one was admitted under a second number
  --rows-in-memory N  sort in runs of this many rows (default 2097152), four at a time. Each takes 72 bytes there,
                      and about 25 in $TMPDIR
  --longest-statement N
                      no statement lists more. Entries from before the earliest record are then replayed first,
                      so a long history can come through a pipe while bench still writes the record

The export and, without --longest-statement, the records may be pipes. Give it every run's record.
If the ledger has more than transfers, export it with --detailed. The replay then judges every operation,
expiry, operators' order and window too, though only transfers need a sender.
Exits with 0 if all is well, 1 at the first broken promise, and 2 if the input cannot be judged.
)";

// A count of four bytes, and then 32 for each key.
std::vector<std::string> read_keys(const char* path) {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes{std::istreambuf_iterator<char>(file), {}};
  if (bytes.size() % 32 != 4) throw checker::BadInput(fmt::format("{} is no list of keys", path));
  std::vector<std::string> keys(bytes.size() / 32);
  for (size_t at = 4; at < bytes.size(); ++at)
    keys[(at - 4) / 32] += fmt::format("{:02x}", static_cast<uint8_t>(bytes[at]));
  return keys;
}

checker::Options parse(std::span<char*> arguments) {
  checker::Options options;
  for (size_t i = 0; i < arguments.size(); ++i) {
    const std::string_view argument = arguments[i];
    const bool has_value = i + 1 < arguments.size();
    if (argument == "--whole-journal") {
      options.whole_journal = true;
    } else if (argument == "--journal" && has_value) {
      options.journal = arguments[++i];
    } else if (argument == "--gateway-keys" && has_value) {
      options.founding_keys = read_keys(arguments[++i]);
    } else if (argument == "--rows-in-memory" && has_value) {
      options.rows_in_memory = std::strtoull(arguments[++i], nullptr, 10);
    } else if (argument == "--longest-statement" && has_value) {
      options.longest_statement = std::strtoull(arguments[++i], nullptr, 10);
    } else if (argument.starts_with("-")) {
      throw checker::BadInput(fmt::format("cannot understand {}; see --help", argument));
    } else {
      options.records.emplace_back(argument);
    }
  }
  if (options.journal.empty() || options.records.empty() || options.records.size() > max_records) {
    throw checker::BadInput(fmt::format("needs --journal and 1 to {} records; see --help", max_records));
  }
  if (options.rows_in_memory == 0) throw checker::BadInput("--rows-in-memory needs a positive number");
  return options;
}

}  // namespace

int main(int count, char** arguments) {
  if (count == 2 && std::string_view(arguments[1]) == "--help") {
    fmt::print("{}", help);
    return 0;
  }
  try {
    const auto totals = checker::check(parse({arguments + 1, arguments + count}));
    fmt::print(
        "ok: {} entries; answered {} transfers, {} resends, {} reads; {} unknown, of which {} settled\n",
        totals.entries, totals.transfers, totals.resends, totals.reads, totals.unknown,
        totals.unknown_but_settled);
    return 0;
  } catch (const checker::Violation& violation) {
    fmt::print(stderr, "{}\n", violation.what());
    return 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "keelhold-check: {}\n", error.what());
    return 2;
  }
}
