#include "case_file.hpp"

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/overloaded.hpp"
#include "ledger/ledger_reads.hpp"

namespace keelhold {
namespace {

using Json = nlohmann::ordered_json;
using namespace fakes;

// A struct's name, and then its fields' names.
template <class T>
constexpr std::string_view names;
#define NAMES(Type, text) \
  template <>             \
  constexpr std::string_view names<Type> = text

NAMES(Opening, "opening accounts gateways institutions balance");
NAMES(BlockStart, "block time agreed batches");
NAMES(Recovery, "recovery time");
NAMES(PaymentDetails, "details credit_member end_to_end_id remittance");
NAMES(ReturnDetails, "details original original_amount original_time code remittance");
NAMES(WindowTotals, "totals paid_count paid received_count received funded defunded");
NAMES(MemberLimits, "limits net_debit_cap max_accounts max_holds max_returns");
NAMES(LimitChanges, "changes net_debit_cap max_accounts max_holds max_returns");
NAMES(Listing, "listing routing name inbox envelope_key is_inbox_only");
NAMES(PaymentRoute, "route routing envelope");
NAMES(Rights, "rights pay answer accounts");
NAMES(KeyRights, "rights rights max_paid");

NAMES(Entry,
      "entry verdict first_member second_member first_is_payee time debit credit amount reference seed first "
      "second tail");
NAMES(FirstSide, "side sequence previous book signer id key index count atomic");
NAMES(SecondSide, "side sequence previous");
NAMES(tail::Transfer, "transfer details route");
NAMES(tail::Hold, "hold timeout_seconds expires_at details route");
NAMES(tail::Capture, "capture hold is_whole accepted_into");
NAMES(tail::Void, "void hold rejected_as");
NAMES(tail::Expiry, "expiry hold");
NAMES(tail::Return, "return details");
NAMES(tail::Opening, "opening member");
NAMES(tail::State, "account_state state");
NAMES(tail::Cancellation, "cancellation");
NAMES(tail::VoidIds, "void_ids");
NAMES(tail::Funding, "funding named_member");
NAMES(tail::Defunding, "defunding named_member");
NAMES(tail::Admission, "admission gateway member key rights sharers");
NAMES(tail::Revocation, "revocation gateway key along_with");
NAMES(tail::MemberAdded, "member_added member");
NAMES(tail::Limits, "limits member changes");
NAMES(tail::Suspension, "suspension member");
NAMES(tail::Resumption, "resumption member suspension");
NAMES(tail::Window, "window window totals");
NAMES(tail::WindowClosed, "window_closed window");
NAMES(tail::WindowSettled, "window_settled window");
NAMES(tail::SetTime, "set_time not_before");
NAMES(tail::Version, "version version");
NAMES(tail::Recovery, "recovery date");
NAMES(tail::Listed, "listing member listing");
NAMES(tail::Delegated, "delegation delegation");

NAMES(GatewayCommand, "gateway version gateway key nonce admissions operations body");
NAMES(CommandBody, "body calls reads");
NAMES(Call, "call book key read_to atomic operations");
NAMES(MakeTransfer, "transfer debit credit amount reference details");
NAMES(PlaceHold, "hold transfer timeout_seconds");
NAMES(CaptureHold, "capture hold amount");
NAMES(VoidHold, "void hold");
NAMES(ReturnPayment, "return debit credit amount reference details");
NAMES(OpenOwnAccounts, "open_accounts count reference");
NAMES(SetAccountState, "set_state account state");
NAMES(CancelKey, "cancel");
NAMES(MakePayment, "pay debit amount reference routing wait_seconds end_to_end_id remittance envelope");
NAMES(AcceptOffer, "accept offer credit");
NAMES(RejectOffer, "reject offer code");
NAMES(ReadBalance, "balance account");
NAMES(ReadMember, "member");
NAMES(ReadBook, "book book");
NAMES(ReadWindow, "window window");
NAMES(ReadListing, "listing by number");
NAMES(ReadRights, "rights");

NAMES(NumberedCommand, "numbered serial action");
NAMES(OpenAccounts, "open_accounts member count reference");
NAMES(FundAccount, "fund account amount reference");
NAMES(AdmitGateway, "admit_gateway gateway member key");
NAMES(ReadmitGateway, "readmit_gateway admission stop");
NAMES(RevokeGateway, "revoke_gateway gateway");
NAMES(SetTime, "set_time not_before");
NAMES(AddMember, "add_member member");
NAMES(SetLimits, "set_limits member changes");
NAMES(DefundAccount, "defund account amount reference");
NAMES(ResumeMember, "resume_member member suspension");
NAMES(SettleWindow, "settle_window window reference");
NAMES(RaiseVersion, "raise_version version");
NAMES(ListMember, "list_member member listing");
NAMES(AdmitWithRights, "admit_with_rights admission stop rights");
NAMES(FundMember, "fund_member member order");
NAMES(StopCommand, "stop action");
NAMES(SuspendMember, "suspend_member member resumptions renews");
NAMES(StopGateway, "revoke_gateway gateway admissions renews");
NAMES(ClerkCommand, "clerk key nonce action");
NAMES(CloseWindow, "close_window window");
NAMES(ShowWindow, "show_window window first_member");
NAMES(ShowMember, "show_member member");
NAMES(ShowGateway, "show_gateway gateway");
NAMES(FindKey, "find_key key other_than wanted_for");
NAMES(ShowMembers, "show_members first_member");
NAMES(ShowBalances, "show_balances first_account");
NAMES(Delegation, "delegation number officers threshold clerk");
NAMES(DelegatedCommand, "delegated under command");

NAMES(GatewayResult, "result disposition admissions position calls reads");
NAMES(CallResult, "result disposition id position count time verdict verdicts filled_in");
NAMES(FilledIn, "filled_in index debit credit amount");
NAMES(DeclinedRead, "declined verdict");
NAMES(BalanceReading, "balance balance reserved state newest_entry");
NAMES(MemberReading, "member member suspension resumptions sequence window debt limits first_book");
NAMES(BookReading, "book last_id dropped_to format1 format1_ended admissions set_back_from");
NAMES(Format1Book, "format1 last_id last_payment last_origin");
NAMES(WindowReading, "window state totals entry");
NAMES(ListingReading, "listing member listing former_key changed_at");
NAMES(RightsReading, "rights key paid");
NAMES(OperatorResult, "result disposition verdict position next_serial first_account report");
NAMES(std::monostate, "none");
NAMES(WindowReport, "window state members totals first_entry");
NAMES(MemberTotals, "totals member totals");
NAMES(GatewayReport, "gateway member key revoked admissions last_stop gateway stopped");
NAMES(MemberFigures, "member reading highest_debt accounts holds returns listing");
NAMES(MembersReport, "members members");
NAMES(BalancesReport, "balances balances");

template <class T>
std::string name_of() {
  return std::string(names<T>.substr(0, names<T>.find(' ')));
}

template <class T>
Json json_of(const T& value);

// Without this, a change to "no cap" would look like no change.
Json json_of(const std::optional<std::optional<Amount>>& cap) {
  return cap && !*cap ? Json("none") : json_of(cap.value_or(std::nullopt));
}

template <class T>
Json json_of(const T& value) {
  if constexpr (std::is_same_v<T, u64>) {
    return fmt::to_string(value);
  } else if constexpr (std::is_same_v<T, Sum>) {
    return fmt::to_string(value.value());
  } else if constexpr (std::is_same_v<T, Time>) {
    return fmt::to_string(value.time_since_epoch().count());
  } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, std::string>) {
    return value;
  } else if constexpr (std::is_enum_v<T>) {
    return to_string(value);
  } else if constexpr (codec::is_byte_array<T> || std::is_same_v<T, Bytes>) {
    return to_hex(value);
  } else if constexpr (codec::is_a<T, std::optional>) {
    return value ? json_of(*value) : Json();
  } else if constexpr (codec::is_a<T, std::vector>) {
    Json list = Json::array();
    for (const auto& element : value) list.push_back(json_of(element));
    return list;
  } else if constexpr (codec::is_a<T, std::variant>) {
    return std::visit(
        []<class Kind>(const Kind& kind) {
          Json object{{"type", name_of<Kind>()}};
          object.update(json_of(kind));
          return object;
        },
        value);
  } else {
    static_assert(std::ranges::count(names<T>, ' ') == boost::pfr::tuple_size_v<T> && !names<T>.empty());
    Json object = Json::object();
    std::istringstream words{std::string(names<T>)};
    std::string word;
    words >> word;
    if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](const auto& field) {
        words >> word;
        object[word] = json_of(field);
      });
    }
    return object;
  }
}

template <class Action>
Json action_of(const Bytes& bytes) {
  const auto action = decode<Action>(bytes);
  return action ? json_of(*action) : Json();
}

template <class Command>
Json command_fields(const Command& command, const Digest& digest) {
  return {{"command", json_of(command)}, {"bytes", to_hex(encode(command))}, {"digest", to_hex(digest)}};
}

Json fields_of(const TestLedger& test, const LedgerInput& input) {
  const auto with = [](Json fields, const char* name, Json value) {
    fields[name] = std::move(value);
    return fields;
  };
  return std::visit(
      Overloaded{
          [&](const GatewayCommand& command) {
            Json fields = with(command_fields(command, digest_of(command)), "body", {});
            if (CommandBody body; read_body(command, body)) {
              fields["body"] = json_of(body);
              for (const Call& call : body.calls) fields["keys"].push_back(test.key_text(call.key));
            }
            return fields;
          },
          [&](const NumberedCommand& command) {
            return with(command_fields(command, command.digest()), "action",
                        action_of<NumberedAction>(command.action));
          },
          [&](const StopCommand& command) {
            return with(command_fields(command, digest_of(command)), "action",
                        action_of<StopAction>(command.action));
          },
          [&](const ClerkCommand& command) {
            return with(command_fields(command, digest_of(command)), "action",
                        action_of<ClerkAction>(command.action));
          },
          [](const Delegation& command) { return command_fields(command, digest_of(command)); },
          [](const DelegatedCommand& command) { return command_fields(command, digest_of(command)); },
          [](const auto& other) { return json_of(other); },
      },
      input);
}

Json fields_of(const LedgerOutput& output) {
  return std::visit(Overloaded{[](std::monostate /*none*/) { return Json::object(); },
                               [](const auto& result) {
                                 return Json{{"result", json_of(result)},
                                             {"result_bytes", to_hex(encode(result))}};
                               }},
                    output);
}

Json page_fields(MemberId member, const EntryPage& page) {
  Json fields{{"member", member}};
  for (const PageEntry& entry : page.entries) {
    fields["positions"].push_back(json_of(entry.position));
    fields["views"].push_back(to_hex(encode(entry.view)));
  }
  fields["proof"] = json_of(page.proof);
  const EntryView& last = page.entries.back().view;
  fields["cursor"] = to_string(FeedCursor::after(last.sequence_of(member), view_leaf(last).value()));
  return fields;
}

Json end_fields(const TestLedger& test) {
  const LedgerState& state = test.state();
  Json fields{{"journal_root", to_hex(test.journal_root())}};
  for (u64 index = 0; index < state.accounts().size(); ++index) {
    const AccountId number = state.accounts().numbers.number_of(index);
    const AccountRow row = state.accounts()[number];
    fields["accounts"].push_back(
        {state.owner_of(number).id, json_of(row.balance), json_of(row.reserved), json_of(row.state)});
  }
  for (const MemberRow& member : state.members()) {
    fields["members"].push_back(json_of(report_on(state, ShowMember{member.id})));
  }
  return fields;
}

}  // namespace

std::vector<std::string> case_lines(std::string_view name, const TestLedger& test) {
  std::vector<std::string> lines;
  const auto add = [&](std::string_view step, const Json& fields, const Json& more = Json::object()) {
    Json line{{"case", name}, {"step", step}};
    line.update(fields);
    line.update(more);
    lines.push_back(line.dump());
  };
  add("start", {{"opening", json_of(test.shape().opening)},
                {"keys", json_of(test.founding_keys())},
                {"ring", json_of(test.shape().ring)},
                {"ledger", json_of(TestLedger::ledger_id)}});
  Position position = 0;
  for (const TestLedger::Step& step : test.steps()) {
    add(std::visit([]<class Kind>(const Kind& /*kind*/) { return name_of<Kind>(); }, step.input),
        fields_of(test, step.input), fields_of(step.output));
    for (; position < step.journal_size; ++position) {
      const Bytes& bytes = test.journal()[position];
      add("entry", {{"position", json_of(test.state().positions().number_of(position))},
                    {"fields", json_of(test.entry_at(position))},
                    {"bytes", to_hex(bytes)},
                    {"leaf", to_hex(entry_leaf(bytes))}});
    }
  }
  for (const MemberRow& member : test.state().members()) {
    if (member.sequence > 0) add("page", page_fields(member.id, test.feed(member.id)));
  }
  add("end", end_fields(test));
  return lines;
}

std::vector<std::string> stored_case_lines(std::string_view name) {
  const std::string start = fmt::format(R"({{"case":"{}",)", name);
  std::vector<std::string> lines;
  std::ifstream file(LEDGER_CASES);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(start)) lines.push_back(line);
  }
  return lines;
}

void append_case_lines(const std::vector<std::string>& lines) {
  std::ofstream file(LEDGER_CASES, std::ios::app);
  for (const std::string& line : lines) file << line << '\n';
}

}  // namespace keelhold
