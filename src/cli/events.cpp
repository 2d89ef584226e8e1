#include <boost/json/serialize.hpp>

#include "cli/entry_words.hpp"
#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

// After this long with no event, a follower makes sure that the cluster still answers.
constexpr Duration follow_wait = 30s;

struct EventsOptions : GatewayOptions {
  std::string after = "0";
  std::optional<u64> count;
  bool follows = false;
  bool as_lines = false;
};

// As `GET /v1/events` has it, and with the cursor after it.
std::string as_json(MemberId member, const PageEntry& event, const EntryNotes& notes) {
  JsonObject json = new_json_object();
  add_event(json, member, event);
  add_notes(json, event.position, notes);
  json["cursor"] = to_string(cursor_after(event, member));
  return boost::json::serialize(json);
}

void show(const EventsOptions& options, MemberId member, std::span<const PageEntry> events,
          const EntryNotes& notes, Output& output) {
  std::vector<std::string> lines;
  for (const PageEntry& event : events) {
    if (output.as_json) {
      output.json["events"].push_back(nlohmann::ordered_json::parse(as_json(member, event, notes)));
    } else {
      lines.push_back(options.as_lines ? as_json(member, event, notes) : in_words(member, event, notes));
    }
  }
  if (!lines.empty()) output.say("{}", fmt::join(lines, "\n"));
}

Expected<> run(const EventsOptions& options, Output& output) {
  auto cursor = FeedCursor::parse(options.after);
  if (!cursor) return failure("--after takes a cursor as it was printed, or an event's number");
  if (output.as_json && (options.follows || options.as_lines)) {
    return failure(
        "--json prints one object at the end: to follow the feed as JSON, give --lines in its place");
  }
  const auto local = options.open_to_read();
  KEELHOLD_TRY(local);
  const auto acting = options.act_for(*local, 0);
  KEELHOLD_TRY(acting);
  Gateway& gateway = (*acting)->gateway;
  output.json = {{"events", nlohmann::ordered_json::array()}, {"next_after", to_string(*cursor)}};
  // One JSON object is held in memory until the end.
  u64 left = options.count.value_or(output.as_json ? PageQuery::max_entries : ~u64{0});
  while (left > 0) {
    const auto limit = static_cast<u16>(std::min<u64>(left, PageQuery::max_entries));
    const Time wait_until =
        (*acting)->client.now() + (options.follows ? std::min(follow_wait, 3 * options.timeout()) : 0s);
    const auto page = (*acting)->await<FeedEvents>([&](auto done) {
      gateway.events(*cursor, limit, wait_until, wait_until + options.timeout(), std::move(done));
    });
    if (!page) {
      const std::string why = fmt::format("cannot read the feed after {}: {}", to_string(*cursor),
                                          explain(page.error(), gateway));
      if (!options.follows || page.error() != ReadError::unavailable || gateway.router().is_key_refused())
        return failure("{}", why);
      (*acting)->client.loop().warn("{}; trying again", why);
      continue;
    }
    show(options, gateway.member().value_or(0), page->entries,
         (*acting)->notes_on(page->entries, options.timeout()), output);
    KEELHOLD_TRY(Output::check_written());
    *cursor = page->next;
    output.json["next_after"] = to_string(*cursor);
    left -= page->entries.size();
    if (!options.follows && page->entries.size() < limit) break;
  }
  return {};
}

}  // namespace

Action events_command(CLI::App& command) {
  auto options = std::make_shared<EventsOptions>();
  options->add_for_member(command);
  command.add_option("--after", options->after, "The cursor of the last event that you have")
      ->capture_default_str();
  add_number(command, "--limit,--count", options->count,
             "Stop after this many events (default: all, or 1000 with --json)");
  command.add_flag("--follow", options->follows, "Wait for new events, through any outage");
  command.add_flag("--lines", options->as_lines, "Print each event as one line of JSON");
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
