#include "cli/admin_windows.hpp"

#include "cli/entry_words.hpp"
#include "cli/options.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

Expected<> close_window(OperatorDesk& desk, WindowNumber window, Output& output) {
  const auto result = desk.close_window(window);
  if (!result) return report_unknown(result.error(), output);
  note_outcome(result->disposition, result->position, output);
  if (result->disposition == Disposition::executed) {
    output.say("Closed window {}, and opened window {} (journal position {}).", window, window + 1,
               result->position);
  } else if (result->disposition == Disposition::already) {
    output.say("Window {} is closed already, since before journal position {}.", window, result->position);
  } else if (result->disposition == Disposition::too_early) {
    return failure(
        "it is too early to close window {}: it has not begun, {} closed windows are still unsettled, or the "
        "ledger has not been opened since its recovery",
        window, limits::unsettled_windows);
  } else {
    return failure("there is no window {}: the first is 1", window);
  }
  return {};
}

nlohmann::ordered_json as_json(const MemberTotals& member) {
  return as_in_http([&](JsonObject& json) {
    json.emplace("institution", member.member);
    add_totals(json, member.totals);
  });
}

Expected<> show_window(OperatorDesk& desk, WindowNumber window, Output& output) {
  const auto answer = desk.window(window);
  KEELHOLD_TRY(answer);
  const std::optional<WindowStatement>& statement = *answer;
  if (!statement)
    return failure("there is no window {}: the first is 1, and each opens when the one before it is closed",
                   window);
  output.json = {{"window", std::to_string(window)},
                 {"state", to_string(statement->state)},
                 {"members", nlohmann::ordered_json::array()}};
  output.say("Window {} is {}.", window, to_string(statement->state));
  const auto say_row = [&](const auto&... cells) {
    output.say("{:>11} {:>10} {:>16} {:>10} {:>16} {:>16} {:>16} {:>16}", cells...);
  };
  say_row("institution", "payments", "paid", "receipts", "received", "net", "funded", "defunded");
  for (const MemberTotals& member : statement->members) {
    const WindowTotals& totals = member.totals;
    output.json["members"].push_back(as_json(member));
    say_row(member.member, totals.paid_count, totals.paid.value(), totals.received_count,
            totals.received.value(), totals.net(), totals.funded.value(), totals.defunded.value());
  }
  if (const auto closed_at = statement->closed_at) {
    output.json["closed_at"] = std::to_string(*closed_at);
    output.say("It was closed at journal position {}.", *closed_at);
  }
  return {};
}

Action window_action(CLI::App& command, Expected<> (*act)(OperatorDesk&, WindowNumber, Output&)) {
  auto options = std::make_shared<AdminOptions>();
  auto window = std::make_shared<WindowNumber>();
  add_number(command, "--window", *window, "Its number; the first is 1")->required();
  add_clerk_options(command, *options);
  return [options, window, act](Output& output) -> Expected<> {
    const auto cluster = ClusterDirectory(options->directory).load_cluster_with_hosts();
    KEELHOLD_TRY(cluster);
    return with_desk(*cluster, *options, [&](OperatorDesk& desk) { return act(desk, *window, output); });
  };
}

Expected<> name_members_over_caps(OperatorDesk& desk, WindowNumber window, Output& output) {
  const auto answer = desk.window(window);
  KEELHOLD_TRY(answer);
  const std::optional<WindowStatement>& statement = *answer;
  if (!statement || statement->state == WindowState::open) return {};
  const bool is_settled = statement->state == WindowState::settled;
  nlohmann::ordered_json named = nlohmann::ordered_json::array();
  for (const auto& [member, totals] : statement->members) {
    if (totals.net() <= 0) continue;
    const auto read = desk.member(member);
    KEELHOLD_TRY(read);
    const std::optional<MemberReading>& reading = *read;
    const std::optional<Amount> cap = reading ? reading->limits.net_debit_cap : std::nullopt;
    if (!reading || !cap) continue;
    const __int128 debt = reading->debt.value() + (is_settled ? 0 : totals.net());
    if (debt <= *cap) continue;
    named.push_back(
        {{"institution", member}, {"debt", fmt::to_string(debt)}, {"net_debit_cap", fmt::to_string(*cap)}});
    output.say("WARNING: with window {} settled, institution {} {} {}, which is above its cap of {}.", window,
               member, is_settled ? "owes" : "would owe", debt, *cap);
  }
  output.json["over_cap"] = std::move(named);
  return {};
}

}  // namespace

Expected<> check_window_is_meant(const Cluster& cluster, WindowNumber window,
                                 std::optional<Position> closed_at, const AdminOptions& options,
                                 Output& output) {
  const std::vector<Leap>& leaps = cluster.positions().leaps;
  if (!closed_at && leaps.empty()) return {};
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<> {
    const auto answer = desk.closing_of(window);
    if (!answer) return report_unknown(answer.error(), output);
    const std::optional<Position> actual = *answer;
    if (actual && (closed_at ? closed_at == actual : *actual < leaps.front().number)) return {};
    note_outcome(Disposition::invalid, desk.read_at(), output);
    if (!actual) return failure("the order was not sent: window {} is not closed", window);
    return failure(
        "the order was not sent: window {} {}. Compare the nets in `keelhold admin show-window` with those "
        "that were paid, and have any difference paid. Then give --closed-at the position that it shows",
        window,
        closed_at ? fmt::format("was not closed at position {}", *closed_at)
                  : "was closed after a recovery, which may have lost another window with that number");
  });
}

void warn_of_caps(const NumberedMotion& order, OperatorDesk& desk, Output& output) {
  const auto* settle = std::get_if<SettleWindow>(&order.action);
  if (settle == nullptr) return;
  if (const auto named = name_members_over_caps(desk, settle->window, output); !named) {
    const std::string warning = fmt::format(
        "it is not known whether that puts a member above its cap, since the window's totals cannot "
        "be read ({}). See `keelhold admin show-members` once it is settled",
        named.error().message);
    output.json["warning"] = warning;
    output.say("WARNING: {}.", warning);
  }
}

Action close_window_command(CLI::App& command) {
  return [close = window_action(command, close_window)](Output& output) {
    return with_outcome(close(output), output);
  };
}

Action show_window_command(CLI::App& command) {
  return window_action(command, show_window);
}

}  // namespace keelhold::cli
