#include "cli/admin_members.hpp"

#include "cli/entry_words.hpp"
#include "client/text_forms.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

Expected<std::vector<MemberFigures>> read_members(OperatorDesk& desk) {
  auto read = desk.members();
  KEELHOLD_TRY(read);
  if (std::optional<std::vector<MemberFigures>>& members = *read) return std::move(*members);
  return failure("that takes version 3 of the ledger, which is at 2: see `keelhold admin raise-version`");
}

// In whole percent. Nothing without a cap, or with one of zero.
std::optional<u64> share_of_cap(const MemberFigures& member) {
  const Amount cap = member.reading.limits.net_debit_cap.value_or(0);
  if (cap == 0) return std::nullopt;
  return static_cast<u64>(std::max<__int128>(member.highest_debt.value(), 0) * 100 / cap);
}

nlohmann::ordered_json as_json(const MemberFigures& member) {
  return as_in_http([&](JsonObject& json) {
    add_member(json, member.reading);
    if (const auto share = share_of_cap(member)) json.emplace("cap_used_percent", *share);
    add_number(json, "accounts", member.accounts);
    add_number(json, "holds", member.holds);
    add_number(json, "returns", member.returns);
    if (!member.listing) return;
    add_listing(json, member.reading.member, *member.listing);
    add_number(json, "inbox", member.listing->inbox);
  });
}

Expected<> show_members(OperatorDesk& desk, Output& output) {
  const auto members = read_members(desk);
  KEELHOLD_TRY(members);
  output.json["members"] = nlohmann::ordered_json::array();
  const auto say_row = [&](const auto&... cells) {
    output.say("{:>11} {:<9} {:>16} {:>16} {:>5} {:>13} {:>13} {:>13} {:<9} {}", cells...);
  };
  say_row("institution", "status", "debt", "cap", "used", "accounts", "holds", "returns", "routing", "name");
  for (const MemberFigures& member : *members) {
    const MemberLimits& limits = member.reading.limits;
    const auto share = share_of_cap(member);
    const auto of = [](u64 used, u64 quota) { return fmt::format("{}/{}", used, quota); };
    output.json["members"].push_back(as_json(member));
    say_row(member.reading.member, member.reading.suspension ? "suspended" : "active",
            member.reading.debt.value(),
            limits.net_debit_cap ? std::to_string(*limits.net_debit_cap) : "none",
            share ? fmt::format("{}%", *share) : "-", of(member.accounts, limits.max_accounts),
            of(member.holds, limits.max_holds), of(member.returns, limits.max_returns),
            member.listing ? format_routing(member.listing->routing) : "-",
            member.listing ? member.listing->name : "-");
  }
  return {};
}

}  // namespace

Action show_members_command(CLI::App& command) {
  auto options = std::make_shared<AdminOptions>();
  add_clerk_options(command, *options);
  return [options](Output& output) -> Expected<> {
    const auto cluster = ClusterDirectory(options->directory).load_cluster_with_hosts();
    KEELHOLD_TRY(cluster);
    return with_desk(*cluster, *options, [&](OperatorDesk& desk) { return show_members(desk, output); });
  };
}

Expected<> check_later_order(const NumberedAction& action, OperatorDesk& desk) {
  if (!needs_version_3(action)) return {};
  const auto members = read_members(desk);
  KEELHOLD_TRY(members);
  const auto* list = std::get_if<ListMember>(&action);
  if (list == nullptr) return {};
  for (const MemberFigures& other : *members) {
    if (!other.listing || other.reading.member == list->member) continue;
    if (other.listing->routing == list->listing.routing)
      return failure("--routing {} is institution {}'s", format_routing(list->listing.routing),
                     other.reading.member);
    if (other.listing->envelope_key == list->listing.envelope_key)
      return failure("--envelope-key is institution {}'s, which could then read this one's envelopes",
                     other.reading.member);
  }
  return {};
}

}  // namespace keelhold::cli
