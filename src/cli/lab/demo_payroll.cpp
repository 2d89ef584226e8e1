#include "cli/lab/demo_payroll.hpp"

#include "client/text_forms.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view payroll = R"(
101 121042882 1210428822501060900A094101FIRST CU               ACME PAYROLL
5200ACME                                1234567890PPDPAYROLL         250107   1121042880000001
6222313801040012345          0000003100EMP-1          ADA BYRON               0121042880000001
632231380104778              0000002900EMP-2          GRACE HOPPER            0121042880000002
6220210000214711             0000001500EMP-3          ALAN TURING             0121042880000003
820000000300483760220000000000000000000075001234567890                         121042880000001
9000001000001000000030048376022000000000000000000007500
)";

// A member's number is also its gateway's, and its inbox's.
struct CreditUnion {
  const char* number;
  const char* name;
  const char* routing;
  const char* account;  // whose statement is shown
  std::int64_t gain;    // that it must show
};

constexpr std::array<CreditUnion, 3> unions{{{"1", "First CU", "121042882", "5", 10'000 - 7500 + 2900},
                                             {"2", "Second CU", "231380104", "2", 3100},
                                             {"3", "Third CU", "021000021", "3", 1500}}};

std::string text_at(const Json& json, const char* pointer) {
  return json.value(Json::json_pointer(pointer), "");
}

class Payday {
 public:
  Payday(std::filesystem::path directory, WindowNumber window, const RunCommand& run, Output& output)
      : directory_(std::move(directory)), window_(std::to_string(window)), run_(run), output_(output) {}

  Expected<> list() {
    for (const CreditUnion& one : unions) {
      const auto key = make_key(directory_ / "envelope-keys" / one.number);
      KEELHOLD_TRY(key);
      KEELHOLD_TRY(run({"admin", "set-member", "--institution", one.number, "--name", one.name, "--routing",
                        one.routing, "--inbox", one.number, "--envelope-key", *key}));
    }
    tell("the house", "lists three credit unions", "ok");
    KEELHOLD_TRY(run({"admin", "fund", "--institution", "1", "--account", "5", "--amount", "10000"}));
    tell("the house", "funds First CU's account 5 with 10000", "ok");
    return {};
  }

  Expected<> pay() {
    const std::filesystem::path file = directory_ / "payroll.ach";
    KEELHOLD_TRY(store_file(file, bytes_of(payroll), Readers::owner));
    for (const auto& [what, status] : {std::pair("pays a NACHA payroll of 7500 to the others", "paid"),
                                       std::pair("runs that file again", "already_paid")}) {
      const auto report = run({"pay-file", file, "--format", "nacha", "--debit", "5"});
      KEELHOLD_TRY(report);
      if (report->at(status).value("count", "") != "3") return failure("three entries should be {}", status);
      tell("First CU", what, fmt::format("3 {}", status));
    }
    return {};
  }

  Expected<> reject() {
    bool is_rejected = false;
    const auto answer = [&]() -> Expected<> {
      if (is_rejected) return {};
      const auto offer = find("3", "--end-to-end-id", "bonus-1");
      KEELHOLD_TRY(offer);
      if (offer->is_null()) return {};
      is_rejected = true;
      return run({"reject", text_at(*offer, "/position"), "--code", "AC01", "--gateway", "3"})
          .map([](auto&&) {});
    };
    const auto offered =
        run_({"pay", "5", "021000021:9999", "800", "--end-to-end-id", "bonus-1", "--wait", "60"}, answer);
    if (offered) return failure("the offer should have been rejected");
    if (offered.error().message.find("rejected as AC01") == std::string::npos)
      return tl::unexpected(offered.error());
    tell("First CU", "offers 800 to an account that Third CU lacks", "rejected as AC01");
    return {};
  }

  Expected<> give_back() {
    const auto salary = find("2", "--customer", "778");
    KEELHOLD_TRY(salary);
    if (salary->is_null()) return failure("Second CU has not got the salary");
    KEELHOLD_TRY(run(
        {"return", text_at(*salary, "/position"), "--amount", "2900", "--code", "R002", "--gateway", "2"}));
    tell("Second CU", "returns 2900, since that account is closed", "ok");

    const std::string reference = text_at(*salary, "/reference");
    const auto found = find("1", "--reference", reference);
    KEELHOLD_TRY(found);
    if (found->is_null() || text_at(*found, "/returns/0/code") != "R002")
      return failure("First CU has not found the payment and its return");
    tell("First CU", fmt::format("finds the reference {}", reference),
         fmt::format("{}, returned as R002", text_at(*found, "/creditor/name")));
    return {};
  }

  Expected<> add_up() {
    KEELHOLD_TRY(run({"admin", "close-window", "--window", window_}));
    tell("the house", "closes window " + window_, "ok");
    for (const CreditUnion& one : unions) {
      const auto statement =
          run({"export", "--gateway", one.number, "--account", one.account, "--window", window_});
      KEELHOLD_TRY(statement);
      const auto at = [&](const char* pointer) {
        return parse_whole_number(text_at(*statement, pointer)).value_or(0);
      };
      const u64 opening = at("/opening_balance");
      const u64 closing = at("/closing_balance");
      if (opening + at("/credits/sum") - at("/debits/sum") != closing || closing != opening + one.gain)
        return failure("{}'s statement does not add up", one.name);
      tell(one.name,
           fmt::format("account {}: {} + {} - {} = {}", one.account, opening, at("/credits/sum"),
                       at("/debits/sum"), closing),
           "the statement adds up");
    }
    return {};
  }

 private:
  Expected<Json> run(std::vector<std::string> words) const { return run_(std::move(words), {}); }

  static Expected<std::string> make_key(const std::filesystem::path& path) {
    KeySeed seed{};
    fill_random(seed);
    return store_key_seeds(path, std::span(&seed, 1)).map([&] {
      return to_hex(SigningKey(seed).public_key());
    });
  }

  // The newest. It is null if there is none.
  Expected<Json> find(const char* member, const char* by, const std::string& value) const {
    return run({"find", "--gateway", member, by, value}).map([](const Json& found) {
      return found.value(Json::json_pointer("/entries/0"), Json());
    });
  }

  void tell(std::string_view who, std::string_view what, std::string_view outcome) const {
    output_.say("  {:<9} {:<46} {}", who, what, outcome);
  }

  std::filesystem::path directory_;
  std::string window_;
  const RunCommand& run_;
  Output& output_;
};

}  // namespace

Expected<> show_payroll(const std::filesystem::path& directory, WindowNumber window, const RunCommand& run,
                        Output& output) {
  output.say("A payday, by routing and account number. No seat sees a customer's name or number.\n");
  Payday day(directory, window, run, output);
  for (const auto part : {&Payday::list, &Payday::pay, &Payday::reject, &Payday::give_back, &Payday::add_up})
    KEELHOLD_TRY((day.*part)());
  output.say("");
  return {};
}

}  // namespace keelhold::cli
