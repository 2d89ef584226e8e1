#include "payroll/payroll_file.hpp"

#include <gmock/gmock.h>

namespace keelhold {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::string parsed(const std::string& example, std::string_view text) {
  const auto amount = (example.empty() ? AmountFormat() : AmountFormat::like(example).value()).parse(text);
  return amount ? fmt::format("={}.", *amount) : amount.error().message;
}

TEST(AmountFormat, ReadsOnlyWhatItsExampleShows) {
  for (const auto& [example, text, expected] : std::initializer_list<std::array<const char*, 3>>{
           {"", "0123450", "=123450."},
           {"", "9223372036854775807", "=9223372036854775807."},
           {"", "9223372036854775808", "over the limit"},
           {"", "1,234.50", "ambiguous"},
           {"", "1.234", "ambiguous"},
           {"", "1 234", "ambiguous"},
           {"", "2500.00", "ambiguous"},
           {"", "1.2E+11", "rounded"},
           {"", "-5", "not above 0"},
           {"", "0", "not above 0"},
           {"", "#REF!", "not a number"},
           {"1,234.56", "1,234,567.5", "=123456750."},
           {"1,234.56", "1234", "=123400."},
           {"1,234.56", "0.07", "=7."},
           {"1,234.56", "1.234", "more than 2 decimals"},
           {"1,234.56", "3.100", "more than 2 decimals"},
           {"1,234.56", "3100.0010", "more than 2 decimals"},
           {"1,234.56", "3100.5000", "=310050."},
           {"1,234.56", "3100.500", "=310050."},
           {"1,234.56", "12,34", "not written like"},
           {"1,234.56", "0,234", "not written like"},
           {"1,234.56", ",234", "not written like"},
           {"1,234.56", "1234,567", "not written like"},
           {"1,234.56", "1.234,50", "not written like"},
           {"1,234.56", "", "not written like"},
           {"1,234.56", "(5.00)", "not above 0"},
           {"1,234.56", "184467440737095516.17", "over the limit"},
           {"1234.56", "1,234", "not written like"},
           {"1.234", "1.234", "=1234."},
           {"1.234,567", "1,234", "=1234."},
           {"1 234,56 €", "1\u202f234,5\u00a0€", "=123450."},
           {"$1,234.56", "$12", "=1200."},
           {"$1,234.56", "€12", "not written like"},
       }) {
    EXPECT_THAT(parsed(example, text), HasSubstr(expected)) << text << " like " << example;
  }
  for (const char* example : {"", "2", "234", "1,234,56", "1,234.5.6", "-1,234.56", "11234", "12345"})
    EXPECT_FALSE(AmountFormat::like(example)) << example;
}

TEST(PayrollFile, IsTheSameHoweverItWasSaved) {
  for (const char* text : {
           "debit,credit,amount,remittance\n0,1,5,\"a;b, \"\"c\"\"\"\n0,2,6,\n",
           "sep=;\r\nMay, 2027;;\r\n\r\nName;Remittance;AMOUNT; Credit ;Debit\r\n"
           "\"A\r\nB\";\"a;b, \"\"c\"\"\";005;1;0\r\n;;;;\r\nC;; 6 ;\"2\";0",
           "debit\tcredit\t\tamount\tremittance\r0\t1\t\t5\t\"a;b, \"\"c\"\"\"\r"
           "debit\tcredit\t\tamount\tremittance\r0\t2\t\t6\r",
       }) {
    const PayrollFile file = read_payroll(text, {}).value();
    ASSERT_EQ(file.rows.size(), 2) << text;
    EXPECT_TRUE(file.bad_rows.empty());
    EXPECT_EQ(file.rows[0].transfer, (MakeTransfer{0, 1, 5, {}, {.remittance = "a;b, \"c\""}}));
    EXPECT_EQ(file.rows[1].transfer, (MakeTransfer{0, 2, 6}));
  }
}

TEST(PayrollFile, ListsEveryBadRowByItsNumberInASpreadsheet) {
  const char* text =
      "7,1\r\ncredit,amount,remittance\r\n1,5,\"two\r\nin total\"\r\n\r\n1,1,234,\r\n12,5,Grand "
      "Total:\r\n1.2E+11,,\r\n1,"
      "5,caf\xe9\r\n0,5,\r\n"
      "\x1b[2J,5,\r\n1,25";
  const PayrollFile file = read_payroll(text, {.debit = 0}).value();
  EXPECT_EQ(file.rows.size(), 1);
  EXPECT_THAT(file.bad_rows,
              ElementsAre(FieldsAre(1, HasSubstr("above the header")), FieldsAre(5, HasSubstr("4 cells")),
                          FieldsAre(6, HasSubstr("may mark a sum")),
                          FieldsAre(7, HasSubstr("again; amount is empty")),
                          FieldsAre(8, HasSubstr("--encoding")), FieldsAre(9, HasSubstr("pay itself")),
                          FieldsAre(10, HasSubstr("\\x1b")), FieldsAre(11, HasSubstr("cut short"))));
}

TEST(PayrollFile, IsRefusedIfItsColumnsOrRowsAreInDoubt) {
  const auto error = [](std::string_view text, const PayrollLayout& layout = {.debit = 0}) {
    const auto file = read_payroll(text, layout);
    return file ? "" : file.error().message;
  };
  EXPECT_THAT(error(""), HasSubstr("headings"));
  EXPECT_THAT(error("0,1,5\n"), HasSubstr("headings"));
  EXPECT_THAT(error("credit,amount,Amount\n"), HasSubstr("2 columns"));
  EXPECT_THAT(error("debit,credit,amount\n"), HasSubstr("not in both"));
  EXPECT_THAT(error("credit,amount\n", {}), HasSubstr("--debit"));
  EXPECT_THAT(error("credit,amount,name\n1,5,\"Ada\n2,6,Grace\n"), HasSubstr("row 2 has a quotation mark"));
  EXPECT_THAT(error("credit,amount\n", {{{"remittance", "Text"}}, 0}), HasSubstr("no heading \"Text\""));
  EXPECT_THAT(error("credit,amount\n", {{{"text", "Text"}}, 0}), HasSubstr("is none of"));
  EXPECT_EQ(read_payroll("credit,amount,Net pay\n1,9,7\n", {{{"amount", "net_pay"}}, 0})
                .value()
                .rows.at(0)
                .transfer.amount,
            7);
}

}  // namespace
}  // namespace keelhold
