// Nothing is paid that the file speaks against, and an ordinary file that has one reading is paid.

#include <gmock/gmock.h>

#include "payroll/payroll_file.hpp"
#include "payroll/saved_file.hpp"

namespace keelhold {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;

PayrollLayout written_like(const std::string& format) {
  return {.debit = 0, .amounts = AmountFormat::like(format).value()};
}

// The first thing that is wrong, or how many rows would be paid.
std::string verdict_on(std::string_view text, const PayrollLayout& layout = {.debit = 0}) {
  const auto file = read_payroll(text, layout);
  if (!file) return file.error().message;
  if (file->bad_rows.empty()) return fmt::format("pays {}", file->rows.size());
  return fmt::format("row {}: {}", file->bad_rows.front().number, file->bad_rows.front().problem);
}

std::string with_column(std::string_view heading, std::string_view first, std::string_view second) {
  return fmt::format("credit;amount;{}\n1;3100;{}\n2;450;{}\n", heading, first, second);
}

std::string text_of(std::string_view saved, const std::string& encoding = {}) {
  const auto text = text_of_saved_file(bytes_of(saved), encoding);
  return text ? *text : text.error().message;
}

TEST(Contradictions, RowsInTwoCurrenciesAreNotPaid) {
  for (const auto& [heading, first, second] :
       std::initializer_list<std::array<const char*, 3>>{{"Currency", "USD", "JPY"},
                                                         {"Pay CCY", "Dollar", "Yen"},
                                                         {"Währung", "Euro", "Franken"},
                                                         {"Para birimi", "try", "EUR"},
                                                         {"", "$", "€"}}) {
    EXPECT_THAT(verdict_on(with_column(heading, first, second)), HasSubstr("the ledger has one currency"));
    EXPECT_EQ(verdict_on(with_column(heading, first, first)), "pays 2");
    EXPECT_EQ(verdict_on(with_column(heading, first, "")), "pays 2");
  }
  EXPECT_EQ(verdict_on(with_column("Currency", "usd", "USD")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Name", "Bob", "All")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Team", "CAD", "OPS")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Currency rate", "1.1", "1.2")), "pays 2");
}

TEST(Contradictions, NorIsACurrencyThatAnOptionContradicts) {
  const std::string yen = with_column("Currency", "JPY", "JPY");
  EXPECT_THAT(verdict_on(yen, written_like("1,234.56")), HasSubstr("has 0 decimals"));
  EXPECT_THAT(verdict_on(yen, written_like("$1,234")), HasSubstr("--amount-format has $"));
  EXPECT_THAT(verdict_on(yen, written_like("1,234 KRW")), HasSubstr("--amount-format has KRW"));
  EXPECT_THAT(verdict_on(yen, {.debit = 0, .currency = "usd"}), HasSubstr("--currency is \"USD\""));
  EXPECT_EQ(verdict_on(yen, written_like("¥1,234")), "pays 2");
  EXPECT_EQ(verdict_on(yen, {.debit = 0, .currency = "jpy"}), "pays 2");
}

TEST(Contradictions, TheAmountsOwnHeadingMayNameTheirCurrency) {
  const auto verdict = [](const std::string& heading, PayrollLayout layout) {
    layout.headings = {{"amount", heading}};
    return verdict_on(fmt::format("credit;{}\n1;3100\n2;450\n", heading), layout);
  };
  const PayrollLayout dollars{.debit = 0, .currency = "USD"};
  for (const char* heading : {"Amount (JPY)", "Net pay in JPY", "amount_jpy", "JPY", "Net ¥"}) {
    EXPECT_THAT(verdict(heading, dollars), HasSubstr("--currency is \"USD\"")) << heading;
    EXPECT_THAT(verdict(heading, written_like("$1,234.56")), HasSubstr("--amount-format has $")) << heading;
    EXPECT_EQ(verdict(heading, {.debit = 0, .currency = "JPY"}), "pays 2") << heading;
    EXPECT_EQ(verdict(heading, {.debit = 0, .currency = "USD", .unchecked_columns = {heading}}), "pays 2");
  }
  for (const char* heading : {"Net pay", "Amount ($)", "TOP UP", "Pay All", "OVERALL"})
    EXPECT_EQ(verdict(heading, dollars), "pays 2") << heading;
}

TEST(Contradictions, NeitherASignOfTheSameCurrencyNorANameIsAnother) {
  const PayrollLayout dollars{.debit = 0, .currency = "USD"};
  EXPECT_EQ(verdict_on(with_column("Currency", "$", "$"), dollars), "pays 2");
  EXPECT_EQ(read_payroll(with_column("Currency", "€", "EUR"), {.debit = 0}).value().currency, "EUR");
  EXPECT_THAT(verdict_on(with_column("Currency", "$", "CAD"), dollars), HasSubstr("one currency"));
  EXPECT_THAT(verdict_on(with_column("Currency", "€", "€"), dollars), HasSubstr("one currency"));
  EXPECT_THAT(verdict_on(with_column("Currency", "USD", "CAD") + "3;7;$\n"), HasSubstr("one currency"));
  EXPECT_EQ(verdict_on(with_column("Manager", "Bob", "Ron")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Shift", "All", "All"), dollars), "pays 2");
}

TEST(Contradictions, ATitleMayNameTheCurrency) {
  const auto verdict = [](std::string_view title, const std::string& currency) {
    return verdict_on(fmt::format("{}\ncredit,amount\n1,3100\n2,450\n", title),
                      {.debit = 0, .currency = currency});
  };
  for (const char* title : {"Currency,JPY", "May,,Currency code:,,JPY", "Pay CCY: ¥", "May (amounts in JPY).",
                            "Currency,JPY,Department,ALL"}) {
    EXPECT_THAT(verdict(title, "USD"), testing::ContainsRegex("row 1 is in .*remove it")) << title;
    EXPECT_EQ(verdict(title, "JPY"), "pays 2") << title;
  }
  for (const char* title : {"Department,ALL", "Made by BOB", "Staff in all sites", "Currency,", "Pay in May"})
    EXPECT_EQ(verdict(title, "USD"), "pays 2") << title;
  EXPECT_THAT(verdict_on("Currency;JPY\n" + with_column("Currency", "USD", "USD")),
              HasSubstr("one currency"));
}

TEST(Contradictions, ACellThatSaysNothingIsAsGoodAsEmpty) {
  for (const char* heading : {"Curr Code", "Para birimi"}) {
    for (const char* nothing : {"-", "n/a", "NULL"}) {
      const std::string last = fmt::format("3;7;{}\n", nothing);
      EXPECT_THAT(verdict_on(with_column(heading, "USD", "JPY") + last), HasSubstr("one currency"));
      EXPECT_EQ(verdict_on(with_column(heading, "USD", "USD") + last), "pays 3");
    }
  }
  EXPECT_THAT(verdict_on(with_column("Curr Code", "840", "392")), HasSubstr("one currency"));
}

TEST(Contradictions, ACommonNameIsItsCurrency) {
  const PayrollLayout dollars{.debit = 0, .currency = "USD"};
  for (const char* name : {"US Dollar", "U.S. dollars", "Dollar"})
    EXPECT_EQ(verdict_on(with_column("Currency", name, "USD"), dollars), "pays 2") << name;
  for (const char* name : {"Canadian Dollar", "Yen", "Fiji Dollar"})
    EXPECT_THAT(verdict_on(with_column("Currency", name, name), dollars), HasSubstr("one currency")) << name;
  EXPECT_EQ(verdict_on(with_column("Currency", "Euro", "€"), {.debit = 0, .currency = "EUR"}), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Manager", "Sterling", "Yen"), dollars), "pays 2");
}

TEST(Contradictions, NorIsARowThatIsMarkedAsADebitOrVoid) {
  for (const auto& [heading, first, second] :
       std::initializer_list<std::array<const char*, 3>>{{"Type", "CR", "DR"},
                                                         {"Dr/Cr", "Cr", "Dr"},
                                                         {"D/C", "C", "D"},
                                                         {"Type", "C", "D"},
                                                         {"Entry type", "Cr.", "Dr."},
                                                         {"Status", "Cleared", "Void - reissued"},
                                                         {"Void flag", "N", "Y"},
                                                         {"Reversal", "0.00", "450.00"},
                                                         {"Deleted", "NULL", "2027-05-01"},
                                                         {"", "Credit", "debit"},
                                                         {"Status", "OK", "VOID"},
                                                         {"Name", "Ada", "** Void **"},
                                                         {"Note", "", "Do not pay"},
                                                         {"Is cancelled?", "no", "yes"},
                                                         {"Remittance", "May", "Cancelled"}}) {
    EXPECT_THAT(verdict_on(with_column(heading, first, second)),
                testing::ContainsRegex("row 3: .*marks the row"));
    EXPECT_EQ(verdict_on(with_column(heading, first, first)), "pays 2") << heading;
  }
  EXPECT_EQ(verdict_on(with_column("Title", "DR", "Dr")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Grade", "C", "D")), "pays 2");
  EXPECT_EQ(verdict_on(with_column("Remittance", "Void fill", "For the cancelled trip")), "pays 2");
}

TEST(Contradictions, AColumnThatOnlySeemsToIsIgnoredByName) {
  const PayrollLayout layout{.debit = 0, .unchecked_columns = {"home_currency"}};
  EXPECT_EQ(verdict_on(with_column("Home currency", "USD", "VOID"), layout), "pays 2");
  EXPECT_THAT(verdict_on(with_column("Currency", "USD", "USD"), layout), HasSubstr("no heading"));
  EXPECT_EQ(verdict_on(with_column("", "DR", "DR"), {.debit = 0, .unchecked_columns = {"column 3"}}),
            "pays 2");
}

TEST(Contradictions, AnAccountWithALeadingZeroIsAnotherSystems) {
  for (const char* row : {"0,0000567,5,1", "04,1,5,1", "00,1,5,1", "0,1,5,01"})
    EXPECT_THAT(verdict_on(fmt::format("debit,credit,amount,credit_member\n{}\n", row), {}),
                HasSubstr("leading zero"));
}

TEST(Contradictions, AnEncodingThatWouldGarbleTheFileIsRefused) {
  for (const auto saved : {"\xEF\xBB\xBFMärz"sv, "\xEF\xBB\xBFMay"sv, "März"sv, "\xFF\xFEM\0\xE4\0"sv})
    EXPECT_THAT(text_of(saved, "windows-1252"), HasSubstr("would garble"));
  EXPECT_THAT(text_of("\xFE\xFF\0M\0\xE4"sv, "utf-16le"), HasSubstr("would garble"));
  EXPECT_THAT(text_of("Mä", "martian"), HasSubstr("unknown"));
  EXPECT_EQ(text_of("M\xE4", "windows-1252"), "Mä");
  EXPECT_EQ(text_of("\xEF\xBB\xBFMä", "utf8"), "Mä");
  EXPECT_EQ(text_of("\xFF\xFEM\0\xE4\0"sv, "utf-16le"), "Mä");
  EXPECT_EQ(text_of("M\0\xE4\0"sv, "utf-16le"), "Mä");
}

TEST(OrdinaryFiles, AByteOrderMarkNamesTheEncodingAndAnEndMarkIsNoRow) {
  for (const auto saved : {"\xFF\xFEM\0\xE4\0"sv, "\xFE\xFF\0M\0\xE4"sv, "\xEF\xBB\xBFMä\x1a"sv})
    EXPECT_EQ(text_of(saved), "Mä");
  EXPECT_EQ(text_of(std::string(100'000, '\x80'), "windows-1252").size(), 300'000U);
}

TEST(OrdinaryFiles, EveryRowMayEndInASeparator) {
  EXPECT_EQ(verdict_on("name,credit,amount\nA,1,5,\nname,credit,amount\nB,2,7,"), "pays 2");
  const PayrollLayout layout = written_like("1,234.56");
  EXPECT_THAT(verdict_on("credit,amount,note\n1,4,250,\n2,900,\n", layout),
              HasSubstr("row 2: it has 4 cells"));
  EXPECT_THAT(verdict_on("credit,amount,note\n1,4,250,\n2,3,100,\n", layout), HasSubstr("may be one amount"));
}

TEST(OrdinaryFiles, ARowOfZeroIsLeftOutUnlessItsAmountWasCut) {
  const PayrollFile file = read_payroll("credit,amount\n1,5\n2,0.00\n", written_like("1,234.56")).value();
  EXPECT_EQ(file.rows.size(), 1U);
  EXPECT_THAT(file.zero_rows, ElementsAre(3));
  EXPECT_TRUE(file.bad_rows.empty());
  EXPECT_THAT(verdict_on("credit,amount,note\n1,0,50\n"), HasSubstr("may be one amount"));
}

TEST(OrdinaryFiles, AControlTotalCountsAPayeeWhoseNameReadsLikeALabel) {
  const PayrollLayout counted{.debit = 0, .has_control_total = true};
  for (const char* name : {"Sum", "Total", "Invoice total"}) {
    EXPECT_EQ(verdict_on(with_column("Name", "Ada", name), counted), "pays 2");
    EXPECT_THAT(verdict_on(with_column("Name", "Ada", name)), HasSubstr("count it in --expect-count"));
  }
  EXPECT_THAT(verdict_on("name,credit,amount\nA,1,5\nTotal,,5\n", counted), HasSubstr("may mark a sum"));
}

TEST(OrdinaryFiles, OneBeyondALimitIsRefusedWhole) {
  const std::string header = "credit,amount\n";
  for (const char end : {'\n', '\r'})
    EXPECT_THAT(verdict_on(header + std::string(max_payroll_lines + 1, end)),
                HasSubstr("more than 2000000 lines"));
  for (const char letter : {',', 'x'})
    EXPECT_THAT(verdict_on(header + "1,5\n" + std::string(200'000, letter)),
                HasSubstr("row 3 has more than"));
}

}  // namespace
}  // namespace keelhold
