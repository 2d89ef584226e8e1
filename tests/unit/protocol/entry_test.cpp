#include <gtest/gtest.h>

#include "protocol/entry_view.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {
namespace {

constexpr MemberId payer = 4'000'000'000;
constexpr MemberId payee = 7;

Entry payment(PaymentDetails details = {}) {
  return {.first_member = payer,
          .second_member = payee,
          .time = Time{5s},
          .debit = 1,
          .credit = 2,
          .amount = 3,
          .reference = {4},
          .seed = {5},
          .first = {.sequence = 6, .previous = 7, .book = 8, .signer = 9, .id = 10, .key = {11}, .count = 1},
          .second = {.sequence = 12, .previous = 13},
          .tail = tail::Transfer{std::move(details)}};
}

std::string repeated(std::string_view text, std::size_t times) {
  std::string result;
  while (times-- > 0) result += text;
  return result;
}

TEST(Entries, APlainTransferHasNoTail) {
  EXPECT_EQ(encoded_size(EntryFrame{}), EntryFrame::encoded_bytes);
  EXPECT_EQ(encode_entry(payment()).size(), 147U);
}

TEST(Entries, TheLongestFits) {
  Entry entry = payment();
  entry.tail = tail::Hold{1, Time{9s}, {payee, repeated("x", 35), repeated("\U0001F4B6", 140)}};
  const Bytes bytes = encode_entry(entry);
  EXPECT_EQ(entry_length(bytes), bytes.size());
  EXPECT_EQ(decode_entry(bytes).value(), entry);
}

TEST(Entries, ATextThatEndsInZeroBytesComesBackWhole) {
  const Entry entry = payment({.remittance = std::string("a\0\0", 3)});
  EXPECT_EQ(decode_entry(encode_entry(entry)).value(), entry);
}

TEST(Entries, HaveOneEncodingEach) {
  Entry no_members{.tail = tail::SetTime{Time{1s}}};
  for (const Bytes& bytes : {encode_entry(payment({payee, "e2e", "text"})), encode_entry(no_members)}) {
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      Bytes changed = bytes;
      changed[bit / 8] ^= 1U << bit % 8;
      if (const auto entry = decode_entry(changed)) {
        EXPECT_EQ(encode_entry(*entry), changed) << bit;
      }
    }
    for (const u8 extra : {u8{0}, u8{1}}) {
      Bytes longer = bytes;
      longer.insert(longer.end(), 9, extra);
      longer[1] += 9;
      EXPECT_FALSE(decode_entry(longer));
    }
  }
}

TEST(Entries, HoldNoInvalidText) {
  EXPECT_FALSE(decode_entry(encode_entry(payment({.remittance = "\xff"}))));
  for (const char* text : {"\xc0\x80", "\xed\xa0\x80", "\xf4\x90\x80\x80", "\xe2\x82", "\x80"}) {
    EXPECT_FALSE(is_remittance(text));
  }
  EXPECT_FALSE(is_remittance(repeated("x", 141)));
  EXPECT_FALSE(is_end_to_end_id(repeated("x", 36)));
  EXPECT_FALSE(is_end_to_end_id("a\n"));
  EXPECT_FALSE(is_end_to_end_id("\u00e9"));
  EXPECT_FALSE(is_return_code({'a', 'c', '0', '4'}));
}

TEST(Entries, OfBothFormatsAreMeasuredAndHashedSideBySide) {
  const JournalEntry old{.kind = EntryKind::set_time, .id = 3};
  Bytes bytes = encode(old);
  append_entry(bytes, payment({.remittance = "text"}));
  ASSERT_EQ(entry_length(bytes), JournalEntry::encoded_bytes);
  EXPECT_EQ(entry_leaf(ByteView(bytes).first(JournalEntry::encoded_bytes)), digest_of(old));
  const ByteView rest = ByteView(bytes).subspan(JournalEntry::encoded_bytes);
  EXPECT_EQ(entry_length(rest), rest.size());
  for (std::size_t size = 0; size < rest.size(); ++size) EXPECT_FALSE(entry_length(rest.first(size)));
  for (const u8 format : {u8{7}, u8{128}, u8{132}}) {
    Bytes unknown(rest.begin(), rest.end());
    unknown[0] = format;
    EXPECT_FALSE(entry_length(unknown));
  }
}

TEST(Entries, TheLeafCoversEveryByte) {
  const Bytes bytes = encode_entry(payment({.remittance = "text"}));
  for (std::size_t place = 3; place < bytes.size(); ++place) {
    Bytes changed = bytes;
    changed[place] ^= 1;
    EXPECT_NE(entry_leaf(changed), entry_leaf(bytes)) << place;
  }
}

TEST(EntryViews, OpenOnlyTheMembersOwnSide) {
  const Entry entry = payment({.remittance = "text"});
  const Bytes bytes = encode_entry(entry);
  for (const std::optional<MemberId> member : {std::optional(payer), {payee}, {0}, {}}) {
    const EntryView view = view_of(bytes, member).value();
    EXPECT_EQ(view_leaf(view), entry_leaf(bytes));
    Entry expected = entry;
    expected.seed = {};
    if (member != payer) expected.first = {};
    if (member != payee) expected.second = {};
    EXPECT_EQ(decode_view(view).value(), expected);
  }
}

TEST(EntryViews, DoNotLetASealBeGuessed) {
  Entry entry = payment();
  const EntryView view = view_of(encode_entry(entry), payer).value();
  const Salt& own_salt = std::get<OpenSide<FirstSide>>(view.first).salt;
  EXPECT_NE(seal_of(OpenSide<SecondSide>{own_salt, entry.second}), std::get<Seal>(view.second));
  entry.seed = {};
  const EntryView guess = view_of(encode_entry(entry), payer).value();
  EXPECT_NE(guess.first, view.first);
  EXPECT_NE(guess.second, view.second);
}

TEST(EntryViews, OfALaterTypeCanStillBeProved) {
  Bytes bytes = encode_entry(payment());
  bytes[3] = 200;
  const EntryView view = view_of(bytes, payee).value();
  EXPECT_EQ(view_leaf(view), entry_leaf(bytes));
  EXPECT_EQ(view.sequence_of(payee), 12U);
  EXPECT_FALSE(decode_view(view));
}

}  // namespace
}  // namespace keelhold
