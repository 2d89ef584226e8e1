#include "nacha/file.hpp"
#include "nacha/ascii.hpp"

#include <gmock/gmock.h>

#include "client/text_forms.hpp"
#include "nacha/checks.hpp"
#include "nacha/earlier_runs.hpp"
#include "nacha/parts.hpp"
#include "nacha/payments.hpp"
#include "nacha/report.hpp"
#include "nacha/writer.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::nacha {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t line_size = record_size + 1;

std::string fixture(const char* name = "payroll.ach") {
  return load_text(std::filesystem::path(NACHA_FIXTURES) / name, mib).value();
}

File read(std::string_view text) {
  return File::read(bytes_of(text)).value();
}

std::string changed(std::string text, std::size_t line, std::size_t column, std::string_view value) {
  return text.replace((line - 1) * line_size + column - 1, value.size(), value);
}

std::string replaced(std::string text, std::string_view old, std::string_view with) {
  for (std::size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size())
    text.replace(at, old.size(), with);
  return text;
}

std::string error_of(std::string_view text) {
  const auto file = File::read(bytes_of(text));
  return file ? "accepted" : file.error().message;
}

Report all(const File& file, Status status, Verdict verdict = Verdict::ok) {
  return {.fates = std::vector(file.entries().size(), Fate{status, verdict})};
}

std::vector<EntryKind> kinds_in(const File& file) {
  std::vector<EntryKind> kinds;
  for (const FileEntry& entry : file.entries()) kinds.push_back(entry.kind);
  return kinds;
}

TEST(NachaFiles, EachEntryHasItsKind) {
  using enum EntryKind;
  EXPECT_THAT(kinds_in(read(fixture())), ElementsAre(credit, credit, other, debit));
  EXPECT_THAT(kinds_in(read(changed(fixture(), 2, 51, "CTX"))), ElementsAre(other, other, other, debit));
  EXPECT_THAT(kinds_in(read(fixture("returns.ach"))), ElementsAre(returned, other));
  EXPECT_THAT(kinds_in(read(changed(fixture("returns.ach"), 3, 2, "22"))), ElementsAre(returned, other));
  EXPECT_THAT(kinds_in(read(changed(fixture("returns.ach"), 4, 4, "R68"))), ElementsAre(other, other));
}

TEST(NachaFiles, EverySavedFormReadsAlike) {
  const std::string clean = fixture();
  std::string trimmed = clean;
  while (trimmed.find(" \n") != std::string::npos) trimmed = replaced(trimmed, " \n", "\n");
  std::string utf16 = "\xFF\xFE";
  for (const char letter : clean) utf16 += {letter, '\0'};
  for (const std::string& saved :
       {clean, trimmed, utf16, replaced(clean, "\n", "\r\n") + "\x1a", replaced(clean, "\n", "\r"),
        replaced(clean, "\n", ""), replaced(clean, "\n", " \t\n\n"), "\xEF\xBB\xBF" + clean,
        clean.substr(0, 11 * line_size - 1), replaced(clean, "BYRON", "BYR\xC3\x96N"),
        replaced(clean, "BYRON ", "BYR\xC3\x96N"), replaced(clean, "BYRON", "BYR\xD6N"),
        replaced(clean, "BYRON", "BYRO\xCC\x88N")}) {
    ASSERT_EQ(error_of(saved), "accepted") << saved;
    const File file = read(saved);
    EXPECT_EQ(rest_file(file, all(file, Status::rest)), clean);
  }
}

TEST(NachaFiles, WithoutLineEndsARecordIsOf94BytesOrOf94Characters) {
  const std::string clean = fixture();
  const std::string by_bytes = replaced(clean, "BYRON ", "BYR\xC3\x96N");
  const std::string by_characters = replaced(clean, "BYRON", "BYR\xC3\x96N");
  // Its marks fill one more record exactly, so its size does not tell.
  std::string marked = "BYRON";
  while (marked.size() < record_size + 5) marked += "\xCC\x88";
  for (const std::string& lines : {by_bytes, by_characters, replaced(clean, "BYRON", marked)}) {
    const std::string saved = replaced(lines, "\n", "");
    ASSERT_EQ(error_of(saved), "accepted") << saved;
    const File file = read(saved);
    EXPECT_EQ(rest_file(file, all(file, Status::rest)), clean);
  }
}

TEST(NachaFiles, NoDigitOfAControlOrOfWhatItCoversMayChange) {
  struct Columns {
    std::size_t line, first, last;
  };
  const std::string clean = fixture();
  for (const auto& [line, first, last] :
       {Columns{3, 4, 12}, Columns{3, 30, 39}, Columns{7, 2, 54}, Columns{7, 80, 94}, Columns{11, 2, 55}}) {
    for (std::size_t column = first; column <= last; ++column) {
      const bool is_one = clean.at((line - 1) * line_size + column - 1) == '1';
      EXPECT_THAT(error_of(changed(clean, line, column, is_one ? "2" : "1")), testing::StartsWith("line "))
          << line << ':' << column;
    }
  }
}

TEST(NachaFiles, AnErrorNamesTheLineAndTheField) {
  const std::string clean = fixture();
  EXPECT_THAT(error_of("\r\n" + changed(clean, 3, 12, "5")), HasSubstr("line 4: the receiving DFI"));
  EXPECT_THAT(error_of(changed(clean, 5, 30, "2900.50   ")), HasSubstr("line 5: the amount (columns 30-39)"));
  EXPECT_THAT(error_of(changed(clean, 11, 22, "9")), HasSubstr("line 11: the entry hash"));
  EXPECT_THAT(error_of(changed(clean, 2, 70, "250231")), HasSubstr("line 2: the effective entry date"));
  EXPECT_THAT(error_of(changed(clean, 3, 2, "23")), HasSubstr("line 3: the amount"));
  EXPECT_THAT(error_of(changed(clean, 3, 2, "21")), HasSubstr("line 3: the transaction code"));
  EXPECT_THAT(error_of(changed(clean, 3, 13, "       ")), HasSubstr("line 3: the DFI account number"));
  EXPECT_THAT(error_of(changed(clean, 5, 79, "1")), HasSubstr("line 5: the addenda record indicator"));
  EXPECT_THAT(error_of(replaced(clean, "HOPPER", "HOPPERS")), HasSubstr("line 5 has 95 characters"));
  EXPECT_THAT(error_of(clean + clean), HasSubstr("line 21 follows the file control"));
  EXPECT_THAT(error_of(clean.substr(0, 7 * line_size)), HasSubstr("ends after line 7"));
  EXPECT_THAT(error_of("credit,amount\n"), HasSubstr("line 1: the record type code"));
  EXPECT_EQ(error_of(""), "the file is empty");
}

TEST(NachaFiles, OnlyTheMembersOwnOffsetIsAllowed) {
  const File file = read(fixture());
  EXPECT_TRUE(check_debits(file, 121042882));
  EXPECT_THAT(check_debits(file, 231380104).error().why, HasSubstr("line 9"));
  Report without_a_credit = all(file, Status::rest);
  without_a_credit.fates[0].status = Status::paid;
  EXPECT_THAT(check_debits(read(rest_file(file, without_a_credit).value()), 121042882).error().why,
              HasSubstr("no offset"));
}

TEST(NachaFiles, NothingIsPaidBeforeItsEffectiveDate) {
  const File file = read(fixture());
  const Time due = file.created() + std::chrono::days{1};
  const auto every = [](std::size_t /*entry*/) { return true; };
  EXPECT_TRUE(check_dates(file, every, due));
  EXPECT_THAT(check_dates(file, every, due - 1us).error().why, HasSubstr("2025-01-07"));
  for (const char* none : {"000000", "      ", "07    "})
    EXPECT_TRUE(check_dates(read(changed(fixture(), 2, 70, none)), every, file.created()));
}

TEST(NachaFiles, ADateThatCannotBeUnderstoodIsNotAnAbsentOne) {
  const auto every = [](std::size_t /*entry*/) { return true; };
  for (const char* date : {"50107 ", " 50107", "1/7/25", "JAN 07", "2501  ", "25    ", "AB    "}) {
    const File file = read(changed(fixture(), 2, 70, date));
    EXPECT_FALSE(check_dates(file, every, file.created() + std::chrono::days{300})) << date;
    EXPECT_TRUE(check_dates(file, std::not_fn(every), file.created()));
  }
}

TEST(NachaFiles, AnAccentMovesNoFieldOfARecordThatIsCountedInBytes) {
  struct Text {
    std::size_t line, column, width;
  };
  constexpr auto texts = std::to_array<Text>(
      {{2, 5, 16}, {2, 21, 20}, {2, 54, 10}, {2, 64, 6}, {3, 40, 15}, {3, 55, 22}, {3, 77, 2}});
  std::string full = fixture();
  for (const auto& [line, column, width] : texts) full = changed(full, line, column, std::string(width, 'X'));
  for (const auto& [line, column, width] : texts) {
    const std::string saved = changed(full, line, column, "\xC3\x93");
    const std::string expected = changed(full, line, column, "O" + std::string(width - 2, 'X') + ' ');
    for (const char* end : {"\n", " \r\n", ""}) {
      ASSERT_EQ(error_of(replaced(saved, "\n", end)), "accepted") << line << ':' << column;
      const File file = read(replaced(saved, "\n", end));
      EXPECT_EQ(rest_file(file, all(file, Status::rest)), expected);
    }
  }
}

TEST(NachaFiles, AnEntryOfCharactersWithNoTraceIsNotTakenForOneOfBytes) {
  for (const std::string indicator : {"0", " "}) {
    for (std::size_t accents = 1; accents <= 22; ++accents) {
      const auto entry = [&](std::string_view letter) {
        std::string line = "6222313801040012345          0000000310EMP-1          ";
        for (std::size_t index = 0; index < 22; ++index) line += index < accents ? letter : "X";
        return line + "S " + indicator + std::string(15, ' ');
      };
      EXPECT_EQ(line_to_ascii(entry("\xC3\x93")), entry("O")) << accents << indicator;
    }
  }
}

TEST(NachaFiles, OnlyABatchThatTheLedgerDoesNotPayMayLackTheCompanyInItsControl) {
  const std::string blank = changed(fixture(), 7, 45, std::string(10, ' '));
  EXPECT_THAT(error_of(blank), HasSubstr("line 7: the company identification"));
  EXPECT_EQ(error_of(changed(blank, 2, 51, "IAT")), "accepted");
}

TEST(NachaFiles, AFileWhoseBatchesMakeItTooLongIsNotWritten) {
  const File file = read(fixture());
  Writer writer(file.header());
  for (std::size_t batch = 0; batch <= max_records / 3; ++batch)
    writer.add(file.entries()[1].batch, file.entries()[1].records);
  EXPECT_FALSE(std::move(writer).finish());
}

TEST(NachaFiles, TheOpenWindowsCreditIsNoSureRoom) {
  Means means{.balance = BalanceReading{.balance = 900, .reserved = 100}, .debt_once_closed = 40};
  EXPECT_TRUE(sure_room(means, {10, 10}) == 800);
  means.member.limits.net_debit_cap = 100;
  means.member.debt += -500;
  EXPECT_TRUE(check_means(means, {600, 600}, true));
  EXPECT_TRUE(sure_room(means, {600, 600}) == 60 && sure_room(means, {600, 0}) == 800);
}

TEST(NachaFiles, EarlierFilesSayWhichEntriesWereHandedOn) {
  const File file = read(fixture());
  const Report first{
      .fates = {
          {Status::rest}, {Status::declined, Verdict::credit_closed}, {Status::rest}, {Status::offset}}};
  const std::array earlier{read(returns_file(file, first).value()), read(rest_file(file, first).value())};
  const HandedOn found = find_handed_on(file, all(file, Status::unpaid).fates, earlier).value();
  EXPECT_THAT(found.rest, ElementsAre(0, 2));
  EXPECT_THAT(found.returned, ElementsAre(1));
  for (const File& one : earlier)
    EXPECT_FALSE(find_handed_on(file, all(file, Status::paid).fates, {&one, 1}));
  EXPECT_FALSE(
      find_handed_on(read(changed(fixture(), 3, 13, "7")), all(file, Status::unpaid).fates, earlier));
}

TEST(NachaFiles, TheSecondFormHasTheWholeBatchAndDatesAReturnByItsOwnDay) {
  const File file = read(changed(changed(fixture(), 2, 21, "PLAN 401K"), 2, 54, "          JAN 25"));
  const PaymentOrder order = order_for(file.entries().front(), 4, {});
  const Listing payer{.routing = 121042882};
  RoutedPayment routed{order.payment, order.parties, payer, file.created(), 1, Form::second};
  const NewEntry back =
      return_for(routed, code_of_reason("R00"), 1, file.created() + 72h, Form::second).value();
  EXPECT_EQ(back.batch.substr(20, 58),
            fmt::format("{:20}1234567890PPDPAYMENT   JAN 25250106009", "PLAN 401K"));
  EXPECT_EQ(back.records.substr(record_size, 21), "799R23121042880000001");
  routed.form = Form::first;
  EXPECT_EQ(entry_for(routed).value().batch.substr(20, 58),
            fmt::format("{:20}1234567890PPD{:16}250106006", "", ""));
}

// Files that have been paid depend on these.
TEST(NachaFiles, KeysAndReferencesNeverChange) {
  const File file = read(fixture());
  const Parts parts(file);
  EXPECT_EQ(parts.name(), "121042882/250106/0900/A");
  EXPECT_EQ(parts.key_of(1), "019433c2-ec00-7524-a9af-d6b7c444cef6");
  EXPECT_EQ(format_reference(parts.reference_of(1)), "67173b63-0000002");
  EXPECT_EQ(Parts::entries_per_part, 140);

  const File small_modifier = read(changed(fixture(), 1, 34, "a"));
  EXPECT_EQ(Parts(small_modifier).key_of(1), parts.key_of(1));

  const File other_account = read(changed(fixture(), 3, 13, "7"));
  EXPECT_EQ(Parts(other_account).reference_of(1), parts.reference_of(1))
      << "a seat could try account numbers";
  const File other_trace = read(changed(fixture(), 5, 94, "7"));
  EXPECT_EQ(Parts(other_trace).entry_of(parts.reference_of(1)), std::nullopt);
}

TEST(NachaFiles, APartOfTheLongestPaymentsFitsOneCommand) {
  const CallOperation longest = MakePayment{.end_to_end_id = std::string(detail::trace.width, '1'),
                                            .remittance = std::string(batch_header::description.width, 'a'),
                                            .envelope = Envelope(limits::envelope_bytes)};
  EXPECT_LE(encoded_size(longest) * Parts::entries_per_part, 62'000);
}

TEST(NachaFiles, ACreditComesOutAsItWentIn) {
  const File file = read(fixture());
  const Listing payer{.routing = 121042882};
  for (const FileEntry& credit : std::span(file.entries()).first(2)) {
    const PaymentOrder order = order_for(credit, 4, {});
    const NewEntry entry = entry_for({order.payment, order.parties, payer, file.created()}).value();
    EXPECT_EQ(entry.records, credit.records);
    EXPECT_EQ(entry.batch.substr(4, 83),
              changed(std::string(credit.batch), 1, 70, "250106006").substr(4, 83));
  }
}

TEST(NachaFiles, APayersTextsStayInTheirFields) {
  const MakePayment payment{.amount = 5, .routing = 231380104, .remittance = "a\n9\xF0\x9F\x98\x80"};
  const Listing payer{.routing = 121042882,
                      .name =
                          "Cr\xC3\xA9"
                          "dit"};
  const Parties parties{.creditor = {"1", std::string(70, 'N')}, .ach = "27PPD\r\n"};
  const NewEntry entry = entry_for({payment, parties, payer, {}, 10'000'003}).value();
  EXPECT_EQ(entry.records.substr(0, record_size + 7),
            fmt::format("6222313801041{:16}0000000005{:15}{:N<22}  1121042880000003705a?9?", "", "", ""));
  EXPECT_EQ(batch_header::company_name.text(entry.batch), "Credit");
  EXPECT_FALSE(entry_for({payment, {.creditor = {std::string(18, '1')}}, payer}));
  EXPECT_FALSE(entry_for({{.amount = 10'000'000'000}, parties, payer}));
}

TEST(NachaFiles, DeclinedCreditsMakeAFileOfReturns) {
  const File file = read(fixture());
  const File returns = read(returns_file(file, all(file, Status::declined, Verdict::credit_closed)).value());
  ASSERT_THAT(kinds_in(returns), ElementsAre(EntryKind::returned, EntryKind::returned));
  const FileEntry& savings = returns.entries().front();
  EXPECT_EQ(savings.records.substr(0, 39), "63112104288277-8             0000290050");
  EXPECT_EQ(savings.addenda().substr(0, 35), "799R02121042880000002      02100002");
  EXPECT_EQ(batch_header::bank.in(savings.batch), "02100002");
}

}  // namespace
}  // namespace keelhold::nacha
