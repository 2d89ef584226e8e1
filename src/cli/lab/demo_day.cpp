#include "cli/lab/demo_day.hpp"

#include "client/acting_gateway.hpp"

namespace keelhold::cli {
namespace {

constexpr Duration timeout = 60s;
constexpr GatewayId shop = 1;  // the gateway of the shop's bank
constexpr GatewayId buyer = 0;

// What a member works out from its feed.
struct Books {
  void post(const Entry& event) {
    ++events;
    if (!event.moves_money_in(account)) return;
    const auto change = static_cast<std::int64_t>(event.amount) * (event.credit == account ? 1 : -1);
    balance += change;
    if (event.second_member) net += change;
  }

  FeedCursor cursor;
  AccountId account = 0;
  u64 events = 0;
  std::int64_t balance = 0;
  std::int64_t net = 0;
};

class Day {
 public:
  Day(const LocalGateways& gateways, const RunCommand& run, Output& output)
      : gateways_(gateways), run_(run), output_(output) {}

  Expected<> open() {
    KEELHOLD_TRY(order("closes window 1, which has that load", {"close-window", "--window", "1"}));
    KEELHOLD_TRY(order("settles it", {"settle-window", "--window", "1", "--reference", "CB-1"}));
    for (const GatewayId member : {buyer, shop}) {
      const auto reading = read<MemberReading>(member, ReadMember{});
      KEELHOLD_TRY(reading);
      const auto opened = call(member, "opens an account", OpenOwnAccounts{1});
      KEELHOLD_TRY(opened);
      books_[member] = {{reading->sequence}, opened->filled_in.at(0).credit};
    }
    return order("funds member 0's with 10000",
                 {"fund", "--account", std::to_string(books_[buyer].account), "--amount", "10000"});
  }

  Expected<> trade() {
    const auto paid = call(buyer, "pays 2500 to member 1", payment(2500));
    KEELHOLD_TRY(paid);
    const auto held = call(buyer, "reserves 3000 for it", PlaceHold{payment(3000), 3600});
    KEELHOLD_TRY(held);
    KEELHOLD_TRY(call(shop, "captures 2000 of that", CaptureHold{held->position, 2000}));
    const ReturnDetails original{paid->position, 2500, paid->time, {'A', 'M', '0', '9'}};
    KEELHOLD_TRY(call(shop, "returns 500 of the payment",
                      ReturnPayment{books_[shop].account, books_[buyer].account, 500, {}, original}));
    return {};
  }

  Expected<> stop() {
    KEELHOLD_TRY(order("caps member 0's debt, now 4000, at 4500",
                       {"set-limits", "--institution", "0", "--net-debit-cap", "4500"}));
    KEELHOLD_TRY(call(buyer, "tries to pay 600", payment(600), Verdict::exceeds_net_debit_cap));
    KEELHOLD_TRY(order("suspends member 0", {"suspend-member", "--institution", "0"}));
    KEELHOLD_TRY(call(buyer, "tries to pay 100", payment(100), Verdict::member_suspended));
    return {};
  }

  Expected<> settle() {
    KEELHOLD_TRY(order("closes window 2", {"close-window", "--window", "2"}));
    const auto window = run_({"admin", "show-window", "--window", "2"}, {});
    KEELHOLD_TRY(window);
    for (const GatewayId member : {buyer, shop})
      KEELHOLD_TRY(reconcile(member, window->at("members").at(member).value("net", "")));
    if (books_[buyer].net + books_[shop].net != 0) return failure("the nets do not add up to zero");
    output_.json["window"] = *window;
    KEELHOLD_TRY(
        order("settles it: the nets add up to 0", {"settle-window", "--window", "2", "--reference", "CB-2"}));
    return order("resumes member 0", {"resume-member", "--institution", "0"});
  }

 private:
  MakeTransfer payment(Amount amount) const { return {books_[buyer].account, books_[shop].account, amount}; }

  void tell(std::string_view who, std::string_view what, std::string_view outcome) const {
    output_.say("  {:<9} {:<42} {}", who, what, outcome);
  }

  Expected<> order(std::string_view what, std::vector<std::string> words) {
    words.insert(words.begin(), "admin");
    return run_(std::move(words), {}).map([&](const auto& said) {
      tell("the house", what, said.value("outcome", ""));
    });
  }

  // Each step starts a new one, which knows only what the journal tells it.
  Expected<std::unique_ptr<ActingGateway>> start(GatewayId member) const {
    return gateways_.key(member).map(
        [&](const SigningKey& key) { return std::make_unique<ActingGateway>(gateways_, member, key); });
  }

  Expected<CallResult> call(GatewayId member, std::string_view what, const CallOperation& operation,
                            Verdict expected = Verdict::ok) {
    std::optional<PayAnswer> answer;
    const auto started = start(member);
    KEELHOLD_TRY(started);
    auto& [client, gateway, payments] = **started;
    BookPayer& payer = gateway.open_book({.book = member, .has_only_new_keys = true});
    const Time deadline = client.now() + timeout;
    client.run_until(gateway, [&] { return !payer.refusal(); }, deadline);
    payer.pay({.key = new_dated_key(client.loop()), .operations = {operation}}, deadline,
              [&](PayAnswer told) { answer = std::move(told); });
    client.run_until(gateway, [&] { return answer.has_value(); });
    if (!answer || answer->status != PayStatus::decided)
      return failure("member {} got no verdict: {}", member, gateway.trouble());
    tell(fmt::format("member {}", member), what, to_string(answer->result.verdict));
    if (answer->result.verdict != expected)
      return failure("the verdict should have been {}", to_string(expected));
    return answer->result;
  }

  template <class Reading>
  Expected<Reading> read(GatewayId member, const LedgerRead& question) const {
    const auto started = start(member);
    KEELHOLD_TRY(started);
    ActingGateway& acting = **started;
    const auto reply = acting.await<Readings>(
        [&](auto done) { acting.gateway.read({question}, acting.client.now() + timeout, std::move(done)); });
    const auto* reading = reply ? std::get_if<Reading>(&reply->reads.front()) : nullptr;
    if (reading == nullptr) return failure("member {} could not read the ledger", member);
    return *reading;
  }

  Expected<> reconcile(GatewayId member, std::string_view net_of_house) {
    Books& books = books_[member];
    const auto account = read<BalanceReading>(member, ReadBalance{books.account});
    KEELHOLD_TRY(account);
    const auto started = start(member);
    KEELHOLD_TRY(started);
    ActingGateway& acting = **started;
    const auto feed = acting.await<FeedEvents>([&](auto done) {
      acting.gateway.events(books.cursor, PageQuery::max_entries, {}, acting.client.now() + timeout,
                            std::move(done));
    });
    if (!feed) return failure("member {} could not read its feed", member);
    for (const PageEntry& event : feed->entries)
      KEELHOLD_TRY(decode_view(event.view).map([&](const Entry& entry) { books.post(entry); }));
    if (std::cmp_not_equal(books.balance, account->balance) || std::to_string(books.net) != net_of_house)
      return failure("member {}'s books differ from the ledger", member);
    tell(fmt::format("member {}", member),
         fmt::format("posts {} events: balance {}, net {:+}", books.events, books.balance, books.net),
         "equal to the ledger");
    return {};
  }

  const LocalGateways& gateways_;
  const RunCommand& run_;
  Output& output_;
  std::array<Books, 2> books_;
};

}  // namespace

Expected<> show_clearing_day(const LocalGateways& gateways, const RunCommand& run, Output& output) {
  output.say("\nA clearing day, while the rebuilds go on. Each member keeps its books from its own feed.\n");
  Day day(gateways, run, output);
  for (const auto part : {&Day::open, &Day::trade, &Day::stop, &Day::settle}) KEELHOLD_TRY((day.*part)());
  output.say("");
  return {};
}

}  // namespace keelhold::cli
