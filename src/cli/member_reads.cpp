// `member`, `members`, `rights`, `window` and `entry`. With --json each prints what its path under /v1 does.

#include "cli/entry_words.hpp"
#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/clearing_reads.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

struct MemberOptions : GatewayOptions {
  u64 number = 0;  // of a window, or a position
};

using Show = Expected<>(const MemberOptions& options, ActingGateway& acting, Output& output);

Expected<> show_member(const MemberOptions& options, ActingGateway& acting, Output& output) {
  const auto member = read_member(acting, options.timeout());
  KEELHOLD_TRY(member);
  output.json = as_in_http([&](JsonObject& json) { add_member(json, *member); });
  const MemberLimits& limits = member->limits;
  output.say("Member {} is {}. Its last event is number {}, and window {} is open.", member->member,
             member->suspension ? "suspended" : "active", member->sequence, member->window);
  output.say("Its debt is {}, and its net debit cap is {}.", member->debt.value(),
             limits.net_debit_cap ? std::to_string(*limits.net_debit_cap) : "not set");
  output.say("It may have {} accounts of its own opening, {} open holds and {} recent returns.",
             limits.max_accounts, limits.max_holds, limits.max_returns);
  return {};
}

Expected<> show_members(const MemberOptions& options, ActingGateway& acting, Output& output) {
  const auto listed = acting.await<std::vector<ListingReading>>([&](auto done) {
    acting.payments.directory().read_all(acting.client.now() + options.timeout(), std::move(done));
  });
  if (!listed) return failure("cannot read the members: {}", explain(listed.error(), acting.gateway));
  output.json["members"] = nlohmann::ordered_json::array();
  if (listed->empty()) output.say("No member is listed yet.");
  for (const ListingReading& one : *listed) {
    output.json["members"].push_back(
        as_in_http([&](JsonObject& json) { add_listing(json, one.member, one.listing); }));
    output.say("{}  member {:<6} {}  {}", format_routing(one.listing.routing), one.member,
               to_hex(one.listing.envelope_key), one.listing.name);
  }
  return {};
}

Expected<> show_rights(const MemberOptions& options, ActingGateway& acting, Output& output) {
  const auto reading = acting.await<RightsReading>([&](auto done) {
    read_rights(acting.gateway, acting.client.now() + options.timeout(), std::move(done));
  });
  if (!reading) return failure("cannot read the rights: {}", explain(reading.error(), acting.gateway));
  output.json = as_in_http([&](JsonObject& json) {
    json.emplace("gateway", acting.gateway.id());
    add_rights(json, *reading);
  });
  output.say("The key of gateway {} has the rights {}.", acting.gateway.id(),
             format_rights(reading->key.rights, ", "));
  if (const auto limit = reading->key.max_paid)
    output.say("It may pay or reserve {} in a window, and has used {} in this one.", *limit,
               reading->paid.value());
  return {};
}

Expected<> show_window(const MemberOptions& options, ActingGateway& acting, Output& output) {
  const auto window = acting.await<WindowReading>([&](auto done) {
    read_window(acting.gateway, options.number, acting.client.now() + options.timeout(), std::move(done));
  });
  if (!window && window.error() == ReadError::not_found)
    return failure("this member has no window {}: `keelhold member` names the open one", options.number);
  if (!window) return failure("cannot read the window: {}", explain(window.error(), acting.gateway));
  output.json = as_in_http([&](JsonObject& json) { add_window(json, options.number, *window); });
  output.say("Window {} is {}: {}.", options.number, to_string(window->state), in_words(window->totals));
  return {};
}

Expected<> show_entry(const MemberOptions& options, ActingGateway& acting, Output& output) {
  const auto event = acting.await<PageEntry>([&](auto done) {
    acting.gateway.entry_at(options.number, acting.client.now() + options.timeout(), std::move(done));
  });
  if (!event)
    return failure("cannot read position {}: {}", options.number, explain(event.error(), acting.gateway));
  const MemberId member = acting.gateway.member().value();
  const EntryNotes notes = acting.notes_on(std::span(&*event, 1), options.timeout());
  output.json = as_in_http([&](JsonObject& json) {
    add_event(json, member, *event);
    add_notes(json, event->position, notes);
  });
  output.say("{}", in_words(member, *event, notes));
  return {};
}

Action as_member(CLI::App& command, const std::shared_ptr<MemberOptions>& options, Show* show) {
  options->add_for_member(command);
  return [options, show](Output& output) -> Expected<> {
    const auto local = options->open_to_read();
    KEELHOLD_TRY(local);
    const auto acting = options->act_for(*local, 0);
    KEELHOLD_TRY(acting);
    return show(*options, **acting, output);
  };
}

}  // namespace

Action member_command(CLI::App& command) {
  return as_member(command, std::make_shared<MemberOptions>(), show_member);
}

Action members_command(CLI::App& command) {
  return as_member(command, std::make_shared<MemberOptions>(), show_members);
}

Action rights_command(CLI::App& command) {
  return as_member(command, std::make_shared<MemberOptions>(), show_rights);
}

Action window_command(CLI::App& command) {
  const auto options = std::make_shared<MemberOptions>();
  add_number(command, "window,--window", options->number, "Its number, from 1")->required();
  return as_member(command, options, show_window);
}

Action entry_command(CLI::App& command) {
  const auto options = std::make_shared<MemberOptions>();
  add_number(command, "position,--position", options->number, "Its place in the journal")->required();
  return as_member(command, options, show_entry);
}

}  // namespace keelhold::cli
