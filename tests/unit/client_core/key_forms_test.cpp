#include "protocol/key_forms.hpp"

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

TEST(KeyForms, OnlyQuotationMarksAndAUuidsCaseAreTakenOff) {
  EXPECT_EQ(bare_key(R"("Rent")"), "Rent");
  EXPECT_EQ(bare_key(R"("\"a\\b\"")"), R"(a\b)");
  EXPECT_EQ(bare_key("0190ABCD-0000-4000-8000-00000000000F"), "0190abcd-0000-4000-8000-00000000000f");
  for (const char* key : {"\"", "\"\"", "\"rent", R"(a\\b)", "ABCDEF"}) EXPECT_EQ(bare_key(key), key);
}

TEST(KeyForms, TheSecondFormIsRefusedFromMemoryFromFilesAndFromTheJournal) {
  PayerWorld world(0);
  MemoryFiles files;
  ProcessOptions options;
  options.payer.files = {.max_table_age = 5s};
  PayerProcess process(world, &files, options);
  process.meet_cluster();
  const std::string uuid = uuid_v7(world.scheduler.now(), 0xabc);
  std::string upper = uuid;
  for (char& letter : upper) letter = static_cast<char>(std::toupper(letter));
  const std::map<std::string, std::vector<std::string>> keys{
      {"rent", {"\"rent\""}}, {"\"fees\"", {"fees"}}, {uuid, {upper, '"' + uuid + '"', '"' + upper + '"'}}};
  for (const auto& [key, others] : keys) ASSERT_EQ(process.pay(request_of(key)).status, PayStatus::decided);
  const auto expect_refusals = [&](PayerProcess& at) {
    for (const auto& [key, others] : keys) {
      for (const std::string& form : others) {
        EXPECT_EQ(at.pay(request_of(form)).status, PayStatus::other_form) << form;
        EXPECT_EQ(at.pay({.key = form, .operations = {CancelKey{}}}).status, PayStatus::other_form) << form;
      }
      EXPECT_TRUE(at.pay(request_of(key)).is_replay);
    }
  };
  expect_refusals(process);
  process.run_for(10s);
  expect_refusals(process);
  PayerProcess without_files(world, nullptr);
  without_files.meet_cluster();
  expect_refusals(without_files);
  EXPECT_EQ(world.last_id(), keys.size());
}

TEST(KeyForms, TwoFormsThatRaceAtTwoGatewaysPayOnce) {
  PayerWorld world(100);
  PayerProcess first(world, nullptr);
  PayerProcess second(world, nullptr);
  first.meet_cluster();
  second.meet_cluster();
  const Reply bare = first.begin(request_of("rent"));
  const Reply quoted = second.begin(request_of("\"rent\""));
  EXPECT_EQ((std::set{first.wait_for(bare).status, second.wait_for(quoted).status}),
            (std::set{PayStatus::decided, PayStatus::other_form}));
  EXPECT_EQ(world.last_id(), 1U);
}

// Its entry would lie before the time from which the bare form is sought.
TEST(KeyForms, AQuotedUuidIsNotPaidBeforeItsDate) {
  PayerWorld world(0);
  PayerProcess process(world, nullptr);
  process.meet_cluster();
  const std::string key = fmt::format("\"{}\"", uuid_v7(world.scheduler.now() + 1h, 1));
  EXPECT_EQ(process.pay(request_of(key)).status, PayStatus::dated_ahead);
}

}  // namespace
}  // namespace keelhold::fakes
