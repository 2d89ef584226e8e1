#include <gtest/gtest.h>

#include "gateway/call_requests.hpp"
#include "gateway/transfer_name.hpp"

namespace keelhold {
namespace {

constexpr std::string_view plain = R"({"debit":"0","credit":"1","amount":"25"})";

OrProblem<PayRequest> read(std::string_view body, const std::string& key = "rent") {
  return read_transfer({.headers = {{"content-type", "application/json"}, {"idempotency-key", key}},
                        .body = std::string(body)});
}

TEST(CallRequests, QuotationMarksArePartOfAKey) {
  EXPECT_EQ(read(plain, "\"rent\"").value().key, "\"rent\"");
}

TEST(CallRequests, EverySpellingOfAPaymentIsTheSameCall) {
  const std::vector<CallOperation> meant{MakeTransfer{0, 1, 25}};
  for (const std::string& body : {
           std::string(plain),
           fmt::format("\xEF\xBB\xBF\r\n{}\r\n", plain),
           std::string(R"({"\u0061mount":"2\u0035", "credit":"1", "debit":"0", "reference":""})"),
           std::string(R"({"debit":"0","credit":"1","amount":"25","remittance":null,"credit_member":null})"),
       })
    EXPECT_EQ(read(body).value().operations, meant) << body;
}

TEST(CallRequests, NoCutOfABodyIsAPayment) {
  for (std::size_t size = 0; size < plain.size(); ++size)
    EXPECT_EQ(read(plain.substr(0, size)).error().type.name, "bad-json") << size;
}

TEST(CallRequests, AFieldIsRepeatedAlsoAcrossANestedObject) {
  EXPECT_EQ(read(R"({"amount":{"a":1},"debit":"0","credit":"1","amount":"25"})").error().detail,
            "Give `amount` only once.");
}

TEST(CallRequests, ARemittanceIsCountedInCharacters) {
  const auto with_houses = [](std::size_t count) {
    return read(fmt::format(R"({{"debit":"0","credit":"1","amount":"25","remittance":"{}"}})",
                            fmt::join(std::vector<std::string>(count, R"(\ud83c\udfe0)"), "")));
  };
  EXPECT_EQ(std::get<MakeTransfer>(with_houses(140).value().operations.at(0)).details.remittance.size(),
            560U);
  EXPECT_EQ(with_houses(141).error().pointer, "#/remittance");
}

TEST(TransferNames, OneLeadsOnlyToItsOwnOperation) {
  const RecordedCall call{{1, 2, 3}, false, {MakeTransfer{0, 1, 25}, MakeTransfer{0, 1, 25}}};
  TransferName name = TransferName::pending(call.key, call.atomic, call.operations);
  EXPECT_EQ(TransferName::parse(to_string(name)), name);
  EXPECT_EQ(name.key_prefix(), (KeyPrefix{1, 2, 3}));
  EXPECT_EQ(name.index_in(call), 0U);
  EXPECT_FALSE(name.index_in({call.key, true, call.operations}));
  EXPECT_FALSE(name.index_in({call.key, false, {MakeTransfer{0, 1, 25}}}));
  EXPECT_FALSE(name.index_in({{1, 2, 3, 0, 0, 0, 0, 0, 9}, false, call.operations}));
  ++name.check;
  EXPECT_EQ(name.index_in(call), 1U);
  ++name.check;
  EXPECT_FALSE(name.index_in(call));
}

TEST(TransferNames, ThatOfAPaymentOutlastsItsEnvelope) {
  const RecordedCall call{{1, 2, 3}, false, {MakePayment{.amount = 5, .envelope = {1}}}};
  const auto name_of = [&](const MakePayment& sent) {
    return TransferName::pending(call.key, false, {sent});
  };
  EXPECT_EQ(name_of({.amount = 5, .envelope = {2}}).index_in(call), 0U);
  EXPECT_EQ(name_of({.amount = 5}).index_in(call), 0U);
  EXPECT_FALSE(name_of({.amount = 6, .envelope = {1}}).index_in(call));

  TransferName old = name_of({});
  old.check =
      std::bit_cast<std::array<u64, 4>>(sha256({call.key, encode(false), encode(call.operations)}))[0];
  old.check -= old.check % 1024;
  EXPECT_EQ(old.index_in(call), 0U) << "as release 0.4.0 told it";
}

}  // namespace
}  // namespace keelhold
