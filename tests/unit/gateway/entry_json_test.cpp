#include "gateway/entry_json.hpp"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace keelhold {
namespace {

// Without the fields that every event has.
JsonValue event_of(const EntryView& view, MemberId member) {
  JsonObject json;
  add_event(json, member, {9, view});
  for (const char* name : {"sequence", "position", "time"}) EXPECT_EQ(json.erase(name), 1U) << name;
  return json;
}

JsonValue event_of(const Entry& entry, MemberId member) {
  return event_of(view_of(encode_entry(entry), member).value(), member);
}

// Member 1 makes the call, and member 2 is the counterparty.
Entry call_with(EntryTail tail, bool first_is_payee) {
  return {.first_member = 1,
          .second_member = 2,
          .first_is_payee = first_is_payee,
          .debit = 10,
          .credit = 20,
          .amount = 5,
          .first = {.sequence = 3, .book = 7, .signer = 9, .id = 44, .count = 1},
          .second = {.sequence = 4},
          .tail = std::move(tail)};
}

TEST(Events, AHoldHasItsExpiry) {
  EXPECT_EQ(event_of(call_with(tail::Hold{60, Time{60s}}, false), 2), boost::json::parse(R"({
    "type":"hold","status":"pending","debit":"10","credit":"20","amount":"5","reference":"","pending":true,
    "timeout":"60","expires_at":"1970-01-01T00:01:00Z","debit_member":1,"credit_member":2})"));
}

TEST(Events, ThePayeesCaptureNamesEachMemberOnItsOwnSide) {
  const Entry entry = call_with(tail::Capture{8, true}, true);
  JsonValue expected = boost::json::parse(R"({"type":"capture","status":"settled","hold":"8",
    "debit":"10","credit":"20","amount":"5","debit_member":2,"credit_member":1})");
  EXPECT_EQ(event_of(entry, 2), expected);
  expected.as_object().insert({{"gateway", 7}, {"id", "44"}, {"signer", 9}});
  EXPECT_EQ(event_of(entry, 1), expected);
}

TEST(Events, AWindowsSumsGoBeyond64Bits) {
  const Entry entry{
      .first_member = 1, .first = {.sequence = 1}, .tail = tail::Window{2, {3, {0, 1}, 1, {5}}}};
  EXPECT_EQ(event_of(entry, 1), boost::json::parse(R"({"type":"window","status":"done","window":"2",
    "paid":{"count":"3","sum":"18446744073709551616"},"received":{"count":"1","sum":"5"},
    "net":"-18446744073709551611","funded":"0","defunded":"0"})"));
}

TEST(Events, OneFromALaterReleaseKeepsItsPlace) {
  EntryView view = view_of(encode_entry(call_with(tail::Transfer{}, false)), 2).value();
  view.head.type = 200;
  EXPECT_EQ(event_of(view, 2), boost::json::parse(R"({"type":"unknown","status":"done"})"));
}

}  // namespace
}  // namespace keelhold
