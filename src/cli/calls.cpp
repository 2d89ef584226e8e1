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

void add_end_to_end_id(CLI::App& command, std::string& text) {
  add_parsed(command, "--end-to-end-id", text, checked_text<is_end_to_end_id>, "up to 35 ASCII characters");
}

void add_code(CLI::App& command, ReturnCode& code) {
  add_parsed(command, "--code", code, parse_return_code, "four capital letters or digits, such as AC04")
      ->required();
}

void add_transfer(CLI::App& command, MakeTransfer& transfer) {
  add_number(command, "from,--from,--debit", transfer.debit, "The account to debit")->required();
  add_number(command, "to,--to,--credit", transfer.credit, "The account to credit")->required();
  add_number(command, "amount,--amount", transfer.amount, "In minor units")->required();
  add_reference(command, transfer.reference);
  add_remittance(command, transfer.details.remittance);
  add_end_to_end_id(command, transfer.details.end_to_end_id);
  add_number(command, "--credit-member", transfer.details.credit_member, "Whose the credit account must be");
}

void add_position(CLI::App& command, Position& position) {
  add_number(command, "position,--position", position, "Its place in the journal")->required();
}

// `account` lies in the operation. With none, --gateway is required.
template <class Operation>
Action calling(CLI::App& command, const std::shared_ptr<Operation>& operation,
               const AccountId* account = nullptr,
               const std::shared_ptr<CallOptions>& options = std::make_shared<CallOptions>()) {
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

Action pay_command(CLI::App& command) {
  const auto payment = std::make_shared<MakePayment>();
  const auto options = std::make_shared<CallOptions>();
  Parties& parties = options->parties;
  add_number(command, "from,--from,--debit", payment->debit, "The account to debit")->required();
  const auto take_payee = [payment, &parties](const std::string& text) {
    const std::size_t colon = std::min(text.find(':'), text.size());
    const auto routing = parse_routing(text.substr(0, colon));
    if (!routing)
      throw CLI::ValidationError(
          "to needs a routing number of nine digits whose check digit is right, as in 231380104:0012345");
    payment->routing = *routing;
    parties.creditor.account = text.substr(std::min(colon + 1, text.size()));
    if (parties.creditor.account.empty() || !is_customer_account(parties.creditor.account))
      throw CLI::ValidationError("to needs an account of 1 to 34 ASCII characters, as in 231380104:0012345");
  };
  command.add_option_function<std::string>("to,--to", take_payee, "The customer to pay")
      ->type_name("ROUTING:ACCOUNT")
      ->required();
  add_number(command, "amount,--amount", payment->amount, "In minor units")->required();
  add_number(command, "--wait", payment->wait_seconds,
             "Make it an offer, which the payee's member has this many seconds to accept")
      ->check(CLI::Range(1U, static_cast<unsigned>(limits::max_offer_wait.count())));
  add_parsed(command, "--name", parties.creditor.name, checked_text<is_name>,
             "the payee's name, in up to 70 bytes");
  add_parsed(command, "--debtor-name", parties.debtor.name, checked_text<is_name>,
             "the payer's name, in up to 70 bytes");
  add_parsed(command, "--debtor-account", parties.debtor.account, checked_text<is_customer_account>,
             "the payer's account number, in up to 34 ASCII characters");
  add_reference(command, payment->reference);
  add_parsed(command, "--remittance", payment->remittance, checked_text<is_routed_remittance>,
             "up to 140 characters and 420 bytes, which can never be erased");
  add_end_to_end_id(command, payment->end_to_end_id);
  return calling(command, payment, &payment->debit, options);
}

Action accept_command(CLI::App& command) {
  const auto acceptance = std::make_shared<AcceptOffer>();
  add_position(command, acceptance->offer);
  add_number(command, "--credit", acceptance->credit, "The member's account that takes the money")
      ->required();
  return calling(command, acceptance, &acceptance->credit);
}

Action reject_command(CLI::App& command) {
  const auto rejection = std::make_shared<RejectOffer>();
  add_position(command, rejection->offer);
  add_code(command, rejection->code);
  return calling(command, rejection);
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
  add_code(command, back->details.code);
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
