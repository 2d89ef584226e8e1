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
  const auto check = [](const auto& action) {
    EXPECT_EQ(numbered_command(7, action).digest(), digest_of(OperatorOrder{7, action}));
  };
  check(OpenAccounts{1, 2, {3}});
  check(FundAccount{1, 2, {3}});
  check(AdmitGateway{1, 2, {3}});
  check(RevokeGateway{1});
  check(SetTime{Time{1s}});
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
