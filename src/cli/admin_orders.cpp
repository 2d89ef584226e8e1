#include "cli/admin_orders.hpp"

#include "cli/admin_draft.hpp"
#include "cli/admin_windows.hpp"
#include "cli/options.hpp"
#include "client/core/envelope.hpp"
#include "client/text_forms.hpp"
#include "os/clock.hpp"
#include "os/random.hpp"
#include "protocol/limits.hpp"

namespace keelhold::cli {
namespace {

constexpr const char* serial_help =
    "The order's number, if not the next: to ask again, or to propose several at once";

// 0 unless it is given.
std::shared_ptr<u64> add_serial(CLI::App& command, const char* description) {
  auto serial = std::make_shared<u64>();
  add_number(command, "--serial", *serial, description)->check(CLI::Range(u64{1}, ~u64{0}).description(""));
  return serial;
}

// An order about something that the ledger lacks is `invalid`, and is not drafted.
template <class Found>
Expected<Found> must_exist(const Expected<std::optional<Found>>& found, std::string_view what, u64 number,
                           const OperatorDesk& desk, Output& output) {
  KEELHOLD_TRY(found);
  if (const std::optional<Found>& one = *found) return *one;
  note_outcome(Disposition::invalid, desk.read_at(), output);
  return failure("there is no {} {}. Check the number", what, number);
}

Expected<Position> suspension_of(MemberId member, OperatorDesk& desk, Output& output) {
  const auto suspension = desk.member(member).map([](const std::optional<MemberReading>& reading) {
    return reading ? reading->suspension : std::nullopt;
  });
  return must_exist(suspension, "suspended institution", member, desk, output);
}

// For a command whose read got no answer. With a serial it may be asking again.
Expected<Matter> not_sent(u64 serial, const Error& trouble, Output& output) {
  if (serial == 0) return failure("the order was not sent: {}", trouble.message);
  output.json["outcome"] = "unknown";
  return failure(
      "the order was not sent this time, and an earlier copy may have been ({}): ask again by running this "
      "again",
      trouble.message);
}

Expected<Matter> draft_order(const CLI::App& command, NumberedMotion order, const Cluster& cluster,
                             const DraftOptions& options, Output& output) {
  const auto is_left_out = [&](const char* name) {
    const CLI::Option* option = command.get_option_no_throw(name);
    return option != nullptr && option->empty();
  };
  // Whoever asks again without these asks about another order, and would be told that it did nothing.
  for (const char* drawn : {"--reference", "--not-before", "--suspension"}) {
    if (order.serial != 0 && options.motion_file.empty() && is_left_out(drawn))
      return failure("--serial requires {}, unless the order is only proposed", drawn);
  }
  const bool is_proposed = !options.motion_file.empty();
  if (order.serial != 0 && is_proposed && !is_left_out("--suspension")) return order;
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
    if (is_left_out("--suspension")) {
      auto& resume = std::get<ResumeMember>(order.action);
      const auto suspension = suspension_of(resume.member, desk, output);
      KEELHOLD_TRY(suspension);
      resume.suspension = *suspension;
    }
    // That also shows who signs, which the directory may not know.
    const auto next = desk.next_serial();
    if (!next) return not_sent(order.serial, next.error(), output);
    if (order.serial != 0) return order;
    order.serial = *next;
    // So that nobody signs an order that `submit` would refuse.
    if (!options.motion_file.empty()) KEELHOLD_TRY(check_order(cluster, order, options, desk, output));
    if (is_proposed) warn_of_caps(order, desk, output);
    return order;
  });
}

// `describe` ties the command's own options to the fields of a NumberedAction.
template <class Kind>
Action order_action(CLI::App& command, void (*describe)(CLI::App&, Kind&)) {
  const auto serial = add_serial(command, serial_help);
  auto action = std::make_shared<Kind>();
  describe(command, *action);
  auto shared = std::make_shared<DraftOptions>();
  if constexpr (std::is_same_v<Kind, RaiseVersion>) add_ignored_seats(command, shared->ignored_seats);
  const auto draft = [serial, action, &command](const Cluster& cluster, const DraftOptions& options,
                                                Output& output) {
    return draft_order(command, {*serial, *action}, cluster, options, output);
  };
  return motion_action(command, draft, shared);
}

// For a funding or a defunding.
template <class Kind>
Action money_action(CLI::App& command, void (*describe)(CLI::App&, Kind&)) {
  const auto serial = add_serial(command, serial_help);
  auto action = std::make_shared<Kind>();
  describe(command, *action);
  auto member = std::make_shared<std::optional<MemberId>>();
  add_number(command, "--institution", *member,
             "Whose the account must be, so that a wrong number does nothing");
  return motion_action(command, [serial, action, member, &command](
                                    const Cluster& cluster, const DraftOptions& options, Output& output) {
    const std::optional<MemberId>& named = *member;
    return draft_order(command, {*serial, named ? NumberedAction(FundMember{*named, *action}) : *action},
                       cluster, options, output);
  });
}

CLI::Option* add_reference(CLI::App& command, Reference& reference, std::string_view purpose) {
  constexpr std::string_view forms = "up to 16 ASCII characters, or 32 hexadecimal digits";
  const auto parse = [&reference, needs = fmt::format("needs {}", forms)](const std::string& text) {
    const std::optional<Reference> parsed = parse_reference(text);
    if (!parsed) throw CLI::ValidationError("--reference", needs);
    reference = *parsed;
  };
  return command.add_option_function<std::string>("--reference", parse,
                                                  fmt::format("{}: {}", purpose, forms));
}

// It tells this order from an equal one that somebody else proposes under the same serial.
void add_random_reference(CLI::App& command, Reference& reference) {
  reference = random_bytes<Reference>();
  add_reference(command, reference, "For the journal, and random by default");
}

void describe_member(CLI::App& command, AddMember& add) {
  add_number(command, "--institution", add.member, "Its number, which no member has yet")->required();
}

void describe_listing(CLI::App& command, ListMember& list) {
  Listing& listing = list.listing;
  add_number(command, "--institution", list.member, "Whose listing this is. It replaces any earlier one")
      ->required();
  const auto take_name = [&listing](const std::string& text) {
    if (!is_name(text)) throw CLI::ValidationError("--name", "needs 1 to 70 bytes of UTF-8, on one line");
    listing.name = text;
  };
  command.add_option_function<std::string>("--name", take_name, "As other members will see it")->required();
  const auto take_routing = [&listing](const std::string& text) {
    const auto routing = parse_routing(text);
    if (!routing) throw CLI::ValidationError("--routing", "needs nine digits whose check digit is right");
    listing.routing = *routing;
  };
  command.add_option_function<std::string>("--routing", take_routing, "Its routing number")
      ->type_name("DIGITS")
      ->required();
  add_number(command, "--inbox", listing.inbox, "Its account that takes payments by routing number")
      ->required();
  const auto take_key = [&listing](const std::string& text) {
    if (!from_hex(text, listing.envelope_key) || !is_envelope_key(listing.envelope_key))
      throw CLI::ValidationError("--envelope-key",
                                 "needs the 64 hexadecimal digits that `keelhold admin make-key` printed");
  };
  command
      .add_option_function<std::string>("--envelope-key", take_key,
                                        "The public half of the key that opens its envelopes")
      ->type_name("HEX")
      ->required();
  command.add_flag("--inbox-only", listing.is_inbox_only,
                   "Decline other members' transfers and holds to any other account");
}

void describe_opening(CLI::App& command, OpenAccounts& open) {
  add_number(command, "--institution", open.institution, "Whose accounts they are")->required();
  add_number(command, "--count", open.count, "How many")
      ->required()
      ->check(CLI::Range(u64{1}, limits::accounts_per_order));
  add_random_reference(command, open.reference);
}

void describe_funding(CLI::App& command, FundAccount& fund) {
  add_number(command, "--account", fund.account, "The account to credit")->required();
  add_number(command, "--amount", fund.amount, "In minor units")
      ->required()
      ->check(CLI::Range(u64{1}, limits::money));
  add_random_reference(command, fund.reference);
}

void describe_admission(CLI::App& command, AdmitGateway& admit) {
  add_number(command, "--gateway", admit.gateway, "The next free number, or an old gateway's")->required();
  add_number(command, "--institution", admit.institution, "Whose gateway it is")->required();
  add_public_key(command, admit.key, "The gateway's Ed25519 public key")->required();
}

void add_stop(CLI::App& command, std::optional<Position>& stop) {
  const auto parse = [&stop](const std::string& text) {
    stop = text == "none" ? no_position : parse_whole_number(text);
    if (!stop) throw CLI::ValidationError("--stop", "needs a journal position, or `none`");
  };
  command
      .add_option_function<std::string>(
          "--stop", parse,
          "The journal position of the gateway's latest stop order. The cluster is asked by default, unless "
          "the order is proposed with --serial")
      ->type_name("POSITION|none");
}

// Reads the gateway's last stop, and warns if nothing bounds what its key could pay to other members.
Expected<Position> prepare_admission(const AdmitGateway& admit, bool is_limited, const Cluster& cluster,
                                     const DraftOptions& options, Output& output) {
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Position> {
    const auto member = desk.member(admit.institution);
    KEELHOLD_TRY(member);
    if (const auto& reading = *member; reading && !reading->limits.net_debit_cap && !is_limited) {
      const std::string warning = fmt::format(
          "institution {} has no net debit cap, and this order gives the key no --max-paid: see `keelhold "
          "admin "
          "set-limits`",
          admit.institution);
      output.json["warning"] = warning;
      output.say("Warning: {}.", warning);
    }
    return desk.gateway(admit.gateway).map([](const auto& report) {
      return report ? report->last_stop : no_position;
    });
  });
}

void describe_time(CLI::App& command, SetTime& set) {
  set.not_before = std::chrono::floor<std::chrono::seconds>(Clock().now());
  const auto parse = [&set](const std::string& text) {
    const std::optional<Time> time = parse_time(text);
    if (!time) throw CLI::ValidationError("--not-before", "needs a time such as 2030-01-31T12:00:00Z");
    set.not_before = *time;
  };
  command
      .add_option_function<std::string>("--not-before", parse,
                                        "The earliest time that the ledger may be set to; now by default")
      ->type_name("TIME");
}

void describe_defunding(CLI::App& command, DefundAccount& defund) {
  add_number(command, "--account", defund.account, "The account to debit")->required();
  add_number(command, "--amount", defund.amount, "In minor units; at most what no hold has reserved")
      ->required();
  add_random_reference(command, defund.reference);
}

void describe_limits(CLI::App& command, SetLimits& set) {
  add_number(command, "--institution", set.member, "Whose limits they are. Those that are not named stay")
      ->required();
  LimitChanges& changes = set.changes;
  const auto parse_cap = [&changes](const std::string& text) {
    const std::optional<Amount> cap = parse_whole_number(text);
    if (!cap && text != "none")
      throw CLI::ValidationError("--net-debit-cap", "needs a whole number of minor units, or `none`");
    changes.net_debit_cap.emplace(cap);
  };
  command
      .add_option_function<std::string>("--net-debit-cap", parse_cap,
                                        "The most that it may owe the other members, in minor units")
      ->type_name("AMOUNT|none");
  const auto add_quota = [&](const char* name, std::optional<u64>& quota, const char* description) {
    command.add_option_function<u64>(
               name, [&quota](u64 value) { quota = value; }, description)
        ->transform(whole_number());
  };
  add_quota("--max-accounts", changes.max_accounts, "How many accounts it may open itself");
  add_quota("--max-holds", changes.max_holds, "How many holds it may have open");
  add_quota("--max-returns", changes.max_returns, "How many payments of the last 30 days it may return");
}

void describe_resumption(CLI::App& command, ResumeMember& resume) {
  add_number(command, "--institution", resume.member, "The suspended member")->required();
  add_number(command, "--suspension", resume.suspension,
             "The journal position of its suspension; by default the one in force")
      ->check(CLI::Range(Position{0}, no_position - 1).description(""));
}

void describe_settlement(CLI::App& command, SettleWindow& settle) {
  add_number(command, "--window", settle.window, "The oldest that is closed and unsettled")->required();
  add_reference(command, settle.reference, "The central bank's")->required();
}

void describe_version(CLI::App& command, RaiseVersion& raise) {
  add_number(command, "--to", raise.version, "The version after the ledger's present one")->required();
}

}  // namespace

Action add_member_command(CLI::App& command) {
  return order_action(command, describe_member);
}

Action set_member_command(CLI::App& command) {
  return order_action(command, describe_listing);
}

Action open_accounts_command(CLI::App& command) {
  return order_action(command, describe_opening);
}

Action fund_command(CLI::App& command) {
  return money_action(command, describe_funding);
}

Action defund_command(CLI::App& command) {
  return money_action(command, describe_defunding);
}

Action admit_gateway_command(CLI::App& command) {
  const auto serial = add_serial(command, serial_help);
  auto admit = std::make_shared<AdmitGateway>();
  describe_admission(command, *admit);
  auto named = std::make_shared<std::optional<Position>>();
  add_stop(command, *named);
  auto narrowing = std::make_shared<Narrowing>();
  add_rights(command, *narrowing);
  const auto action_after = [admit, narrowing](Position stop) -> NumberedAction {
    if (const auto& rights = narrowing->rights)
      return AdmitWithRights{*admit, stop, {*rights, narrowing->max_paid}};
    return admission_after(stop, *admit);
  };
  return motion_action(
      command,
      [serial, admit, named, narrowing, action_after, &command](
          const Cluster& cluster, const DraftOptions& options, Output& output) -> Expected<Matter> {
        const bool is_offline = *serial != 0 && !options.motion_file.empty();
        const bool is_limited = narrowing->max_paid || !narrowing->rights.value_or(Rights()).pay;
        const Expected<Position> stop = *named || is_offline
                                            ? named->value_or(no_position)
                                            : prepare_admission(*admit, is_limited, cluster, options, output);
        if (!stop) return not_sent(*serial, stop.error(), output);
        return draft_order(command, {*serial, action_after(*stop)}, cluster, options, output);
      });
}

Action set_limits_command(CLI::App& command) {
  return order_action(command, describe_limits);
}

Action resume_member_command(CLI::App& command) {
  return order_action(command, describe_resumption);
}

Action settle_window_command(CLI::App& command) {
  const auto serial = add_serial(command, serial_help);
  auto settle = std::make_shared<SettleWindow>();
  describe_settlement(command, *settle);
  auto closed_at = std::make_shared<std::optional<Position>>();
  command
      .add_option_function<Position>(
          "--closed-at", [closed_at](Position position) { *closed_at = position; },
          "The journal position of its closing. Needed if that came after a recovery")
      ->transform(whole_number());
  return motion_action(
      command,
      [serial, settle, closed_at, &command](const Cluster& cluster, const DraftOptions& options,
                                            Output& output) -> Expected<Matter> {
        KEELHOLD_TRY(check_window_is_meant(cluster, settle->window, *closed_at, options, output));
        return draft_order(command, {*serial, *settle}, cluster, options, output);
      });
}

Action set_time_command(CLI::App& command) {
  return order_action(command, describe_time);
}

Action raise_version_command(CLI::App& command) {
  return order_action(command, describe_version);
}

Action suspend_member_command(CLI::App& command) {
  auto member = std::make_shared<MemberId>();
  add_number(command, "--institution", *member, "Its number")->required();
  return motion_action(
      command, [member](const Cluster& cluster, const DraftOptions& options, Output& output) {
        return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
          const auto reading = must_exist(desk.member(*member), "institution", *member, desk, output);
          KEELHOLD_TRY(reading);
          return StopMotion{
              SuspendMember{*member, reading->resumptions, reading->suspension.value_or(no_position)}};
        });
      });
}

Action revoke_gateway_command(CLI::App& command) {
  const auto serial = add_serial(command, "Make it the order with this number, and no stop order");
  auto gateway = std::make_shared<GatewayId>();
  add_number(command, "--gateway", *gateway, "Its number")->required();
  return motion_action(
      command,
      [serial, gateway, &command](const Cluster& cluster, const DraftOptions& options,
                                  Output& output) -> Expected<Matter> {
        if (*serial != 0)
          return draft_order(command, {*serial, RevokeGateway{*gateway}}, cluster, options, output);
        return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
          const auto report = must_exist(desk.gateway(*gateway), "gateway", *gateway, desk, output);
          KEELHOLD_TRY(report);
          return StopMotion{
              StopGateway{*gateway, report->admissions, report->stopped ? report->last_stop : no_position}};
        });
      });
}

}  // namespace keelhold::cli
