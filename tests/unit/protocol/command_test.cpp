#include <gtest/gtest.h>

#include "protocol/command_result.hpp"
#include "protocol/gateway_command.hpp"
#include "protocol/limits.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {
namespace {

bool is_readable(const CommandBody& body, std::optional<u16> claimed = {}) {
  const GatewayCommand command{.operations = claimed.value_or(static_cast<u16>(body.operation_count())),
                               .body = encode(body)};
  CommandBody read;
  return read_body(command, read) && read == body;
}

Call call_of(std::size_t count, const CallOperation& operation = CancelKey{}) {
  return {.operations = std::vector<CallOperation>(count, operation)};
}

TEST(GatewayCommands, HaveBetweenOneOperationAndTheLimit) {
  constexpr std::size_t limit = limits::operations_per_request;
  EXPECT_FALSE(is_readable({}));
  EXPECT_TRUE(is_readable({std::vector<Call>(limit, call_of(1))}));
  EXPECT_FALSE(is_readable({std::vector<Call>(limit, call_of(1)), {ReadMember{}}}));
  EXPECT_TRUE(is_readable({.reads = std::vector<LedgerRead>(limit, ReadMember{})}));
  EXPECT_TRUE(is_readable({{call_of(1000)}}));
  EXPECT_FALSE(is_readable({{call_of(1001)}}));
  EXPECT_FALSE(is_readable({{call_of(0), call_of(1)}}));
}

TEST(GatewayCommands, CannotUnderstateTheirWork) {
  EXPECT_FALSE(is_readable({{call_of(3)}}, 2));
}

TEST(GatewayCommands, HoldOnlyValidTexts) {
  const MakeTransfer bad{.details = {.remittance = "\xff"}};
  EXPECT_FALSE(is_readable({{call_of(1, bad)}}));
  EXPECT_FALSE(is_readable({{call_of(1, PlaceHold{bad})}}));
  EXPECT_FALSE(is_readable({{call_of(1, ReturnPayment{})}}));
}

TEST(GatewayCommands, AreAtomicOnlyOverTransfersAndHolds) {
  EXPECT_TRUE(is_readable({{{.atomic = true, .operations = {MakeTransfer{}, PlaceHold{}}}}}));
  for (const CallOperation& other : std::vector<CallOperation>{
           CaptureHold{}, VoidHold{}, ReturnPayment{.details = {.code = {'A', 'C', '0', '4'}}},
           OpenOwnAccounts{}, SetAccountState{}, CancelKey{}}) {
    EXPECT_TRUE(is_readable({{{.operations = {MakeTransfer{}, other}}}}));
    EXPECT_FALSE(is_readable({{{.atomic = true, .operations = {MakeTransfer{}, other}}}})) << other.index();
  }
}

TEST(GatewayCommands, TakeUnderSixtyBytesForATransferOrAHoldBesidesItsTexts) {
  EXPECT_LE(encoded_size(CallOperation{PlaceHold{{.details = {.credit_member = 1}}}}), 60U);
}

TEST(NumberedCommands, HaveTheDigestsThatOperatorsSignedInFormat1) {
  const auto digest = [](const NumberedAction& action) {
    return to_hex(numbered_command(7, action).digest());
  };
  EXPECT_EQ(digest(OpenAccounts{1, 2, {3}}),
            "99b03c0b817386dd292bafe74e842768d83763ba054e3a9ffdc29bbffad12257");
  EXPECT_EQ(digest(FundAccount{1, 2, {3}}),
            "d0261f71cc9fbedd3616787a0cd0e70870a6dd32dc89e51fb0d4585f805ed27d");
  EXPECT_EQ(digest(AdmitGateway{1, 2, {3}}),
            "6bfeb07b959693c4986447792064e818f7da14cae9df7c0f7009bb0f3cc7b65e");
  EXPECT_EQ(digest(RevokeGateway{1}), "729a46f46c6cc042b397c8ef2925ebceb88b1bdbd84746ce7c2fb9f4259cb8fb");
  EXPECT_EQ(digest(SetTime{Time{1s}}), "db445854129921678dfd3b8a4f53d8de098fd2e3518beb90e54bd16553b84174");
}

TEST(KeyDigests, DependOnTheLedgerTheBookAndTheKey) {
  const KeyDigest digest = key_digest({1}, 2, "rent-for-may");
  EXPECT_NE(key_digest({2}, 2, "rent-for-may"), digest);
  EXPECT_NE(key_digest({1}, 3, "rent-for-may"), digest);
  EXPECT_NE(key_digest({1}, 2, "rent-for-june"), digest);
}

TEST(Sums, GoBeyond64BitsBothWays) {
  Sum sum;
  for (int count = 0; count < 5; ++count) sum += limits::money;
  EXPECT_EQ(fmt::to_string(sum.value()), "46116860184273879035");
  sum += -2 * sum.value();
  EXPECT_EQ(fmt::to_string(decode<Sum>(encode(sum))->value()), "-46116860184273879035");
}

}  // namespace
}  // namespace keelhold
