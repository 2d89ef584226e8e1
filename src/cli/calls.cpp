// The commands that make one call, each as a POST of the HTTP gateway does.

#include "cli/arguments.hpp"
#include "cli/call_run.hpp"
#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

// For an option whose text `parse` turns into an optional value.
template <class Value>
CLI::Option* add_parsed(CLI::App& command, const std::string& name, Value& value,
                        std::optional<Value> (*parse)(std::string_view), const std::string& form) {
  const auto take = [=, &value](const std::string& text) {
    auto parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(fmt::format("{} takes {}", name.substr(0, name.find(',')), form));
    value = std::move(*parsed);
  };
  return command.add_option_function<std::string>(name, take, "Takes " + form);
}

template <bool (*is_valid)(std::string_view)>
std::optional<std::string> checked_text(std::string_view text) {
  return is_valid(text) ? std::optional<std::string>(text) : std::nullopt;
}

void add_reference(CLI::App& command, Reference& reference) {
  allow_empty(add_parsed(command, "--reference", reference, parse_reference,
                         "up to 16 ASCII characters, or 32 hexadecimal digits"));
}

void add_remittance(CLI::App& command, std::string& text) {
  add_parsed(command, "--remittance", text, checked_text<is_remittance>,
             "up to 140 characters, which can never be erased");
}

void add_transfer(CLI::App& command, MakeTransfer& transfer) {
  add_number(command, "from,--from,--debit", transfer.debit, "The account to debit")->required();
  add_number(command, "to,--to,--credit", transfer.credit, "The account to credit")->required();
  add_number(command, "amount,--amount", transfer.amount, "In minor units")->required();
  add_reference(command, transfer.reference);
  add_remittance(command, transfer.details.remittance);
  add_parsed(command, "--end-to-end-id", transfer.details.end_to_end_id, checked_text<is_end_to_end_id>,
             "up to 35 ASCII characters");
  add_number(command, "--credit-member", transfer.details.credit_member, "Whose the credit account must be");
}

void add_position(CLI::App& command, Position& position) {
  add_number(command, "position,--position", position, "Its place in the journal")->required();
}

// `account` lies in the operation. With none, --gateway is required.
template <class Operation>
Action calling(CLI::App& command, const std::shared_ptr<Operation>& operation,
               const AccountId* account = nullptr) {
  auto options = std::make_shared<CallOptions>();
  command.add_option_function<std::string>(
      "--id", [options](const std::string& id) { options->id = id; },
      "Ask again about an earlier run, by its id as it was told and with the same contents. Or name a new "
      "one by a UUIDv7 of your own. It never executes twice");
  options->add_to(command);
  add_number(command, "--book", options->book,
             "The book of the id (default: the number in --gateway). The same key in another book is another "
             "payment, so a UUIDv7 needs this unless that number is also the default book of HTTP");
  if (account == nullptr) command.get_option("--gateway")->required()->description("The gateway to act as");
  return [=](Output& output) {
    return make_call(*options, account != nullptr ? *account : 0, *operation, output);
  };
}

}  // namespace

Action transfer_command(CLI::App& command) {
  const auto transfer = std::make_shared<MakeTransfer>();
  add_transfer(command, *transfer);
  return calling(command, transfer, &transfer->debit);
}

Action hold_command(CLI::App& command) {
  const auto hold = std::make_shared<PlaceHold>();
  add_transfer(command, hold->transfer);
  add_number(command, "--hold-timeout", hold->timeout_seconds, "Seconds until the hold expires")
      ->check(CLI::Range(1U, static_cast<unsigned>(limits::max_hold_timeout.count())))
      ->required();
  return calling(command, hold, &hold->transfer.debit);
}

Action capture_command(CLI::App& command) {
  const auto capture = std::make_shared<CaptureHold>();
  add_position(command, capture->hold);
  add_number(command, "--amount", capture->amount, "In minor units (default: all of the hold)");
  return calling(command, capture);
}

Action void_command(CLI::App& command) {
  const auto voided = std::make_shared<VoidHold>();
  add_position(command, voided->hold);
  return calling(command, voided);
}

Action return_command(CLI::App& command) {
  const auto back = std::make_shared<ReturnPayment>();
  add_position(command, back->details.original);
  add_number(command, "--amount", back->amount, "In minor units")->required();
  add_parsed(command, "--code", back->details.code, parse_return_code,
             "four capital letters or digits, such as AC04")
      ->required();
  add_reference(command, back->reference);
  add_remittance(command, back->details.remittance);
  return calling(command, back);
}

Action open_account_command(CLI::App& command) {
  const auto opening = std::make_shared<OpenOwnAccounts>(OpenOwnAccounts{1});
  add_number(command, "--count", opening->count, "How many")
      ->check(CLI::Range(u64{1}, limits::accounts_per_operation))
      ->capture_default_str();
  add_reference(command, opening->reference);
  return calling(command, opening);
}

Action set_account_state_command(CLI::App& command) {
  const auto change = std::make_shared<SetAccountState>();
  add_number(command, "account,--account", change->account, "One of the member's own")->required();
  add_parsed(command, "state,--state", change->state, parse_account_state,
             "active, debits_blocked, frozen or closed")
      ->required();
  return calling(command, change, &change->account);
}

Action cancel_command(CLI::App& command) {
  Action action = calling(command, std::make_shared<CancelKey>());
  command.get_option("--id")->required()->description("The UUIDv7 of the run whose outcome is unknown");
  return action;
}

}  // namespace keelhold::cli
