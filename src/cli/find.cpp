// `find` and `accounts`. With --json each prints what its path under /v1 does.

#include "cli/entry_words.hpp"
#include "cli/index_options.hpp"
#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

void say_hit(const FoundEvents& found, const FoundEvents::Hit& hit, const Output& output) {
  const auto say = [&](std::string_view lead, const PageEntry& event) {
    output.say("{}position {}  {}  {}", lead, event.position, format_time(event.view.head.time),
               in_words(event, found.notes));
  };
  say("", hit.event);
  if (hit.end) say("  It ended at ", *hit.end);
  for (const PageEntry& back : hit.returns) say("  It was returned at ", back);
  if (hit.has_more_returns) output.say("  List all its returns with --original.");
}

// A page may be short, so it reads on until it has as many as were asked for.
OrProblem<> find_all(BackOffice& office, Search search, const Patience& patience, Output& output) {
  auto entries = nlohmann::ordered_json::array();
  u64 unreadable = 0;
  for (;;) {
    const auto found = find_events(office, search, patience);
    KEELHOLD_TRY_READ(found);
    for (const FoundEvents::Hit& hit : found->hits) say_hit(*found, hit, output);
    output.json = as_output(to_json(*found));
    for (auto& entry : output.json["entries"]) entries.push_back(std::move(entry));
    unreadable += found->unreadable;
    search.cursor = found->next_cursor;
    search.limit -= found->hits.size();
    if (search.cursor && search.limit > 0) continue;

    output.say("Found {} among the member's {} events.", entries.size(), found->complete_to);
    if (found->feed_began)
      output.say("Those began with the upgrade, at {}.", format_time(*found->feed_began));
    if (unreadable > 0)
      output.say("{} more may be that customer's: their envelopes do not open.", unreadable);
    if (search.cursor) output.say("There may be older ones: add --cursor {}", *search.cursor);
    output.json["entries"] = std::move(entries);
    if (unreadable > 0) output.json["unreadable"] = unreadable;
    return {};
  }
}

OrProblem<> list_all(BackOffice& office, const Patience& patience, Output& output) {
  auto accounts = nlohmann::ordered_json::array();
  output.say("{:>16} {:>20} {:>20}  state", "account", "balance", "reserved");
  for (AccountsQuestion question{.limit = PageQuery::max_entries};;) {
    auto read = list_accounts(office, question, patience);
    KEELHOLD_TRY_READ(read);
    const JsonValue page(std::move(*read));
    for (const JsonValue& one : page.at("accounts").as_array()) {
      if (output.as_json) accounts.push_back(as_output(one));
      output.say("{:>16} {:>20} {:>20}  {}", text_at(one, "/account"), text_at(one, "/balance"),
                 text_at(one, "/reserved"), text_at(one, "/state"));
    }
    question.after = parse_whole_number(text_at(page, "/next_after"));
    if (!question.after) break;
  }
  output.json["accounts"] = std::move(accounts);
  return {};
}

}  // namespace

Action find_command(CLI::App& command) {
  auto options = std::make_shared<IndexOptions>();
  options->add_for_member(command);
  options->add_index(command);
  options->add_parameter(command, "reference", "The payment's whole reference");
  options->add_parameter(command, "end_to_end_id", "Its whole end-to-end id");
  options->add_parameter(command, "customer", "The debtor's or the creditor's account, in its envelope");
  options->add_parameter(command, "amount", "In minor units");
  options->add_parameter(command, "account", "Either of its accounts in the ledger");
  options->add_parameter(command, "signer", "The gateway whose key signed the call");
  options->add_parameter(command, "original", "Only the returns of the payment at this position");
  command.add_flag_callback(
      "--open", [&values = options->values] { values["open"] = "true"; },
      "Only holds and offers that have not ended");
  options->add_period(command);
  options->add_parameter(command, "limit", "How many to list, newest first: 1 to 1000 (default: 100)");
  options->add_parameter(command, "cursor", "Go on where the same search stopped");
  return [options](Output& output) -> Expected<> {
    const auto search = options->parameters().search();
    if (!search) return as_failure(search.error());
    return options->ask(0, [&](BackOffice& office, const Patience& patience) {
      return find_all(office, *search, patience, output);
    });
  };
}

Action accounts_command(CLI::App& command) {
  auto options = std::make_shared<IndexOptions>();
  options->add_for_member(command);
  options->add_index(command);
  return [options](Output& output) {
    return options->ask(
        0, [&](BackOffice& office, const Patience& patience) { return list_all(office, patience, output); });
  };
}

}  // namespace keelhold::cli
