#include <gtest/gtest.h>

#include "payroll/payroll_file.hpp"

namespace keelhold {
namespace {

PayrollFile typed(std::string_view text, const std::string& format = "1,234.56") {
  PayrollLayout layout{.debit = 0};
  layout.amounts = AmountFormat::like(format).value();
  return read_payroll(text, layout).value();
}

TEST(TypedRows, DittoMarksSwallowNoRow) {
  EXPECT_EQ(typed("name,credit,amount,remittance\nA,1,10,May\nB,2,25,\"\nC,3,70,\"\n").bad_rows.size(), 1U);
  EXPECT_EQ(typed("credit,amount,branch,name\n1,10,Nord,A\n2,25,\",B\n3,70,\",C\n").bad_rows.size(), 1U);
  EXPECT_TRUE(typed("name,credit,amount,address\nA,1,10,\"1 High St,\nLeeds\"\n").bad_rows.empty());
}

TEST(TypedRows, AnAmountIsNotCutAtItsComma) {
  EXPECT_EQ(typed("name,credit,amount,remittance\nA,1,900.00\nB,3,4,250.75\n").bad_rows.size(), 1U);
  EXPECT_EQ(typed("name,credit,amount,\nA,1,900.00,\nB,3,4,250.75\n").bad_rows.size(), 1U);
  EXPECT_TRUE(typed("name,credit,amount,branch\nA,1,900,100\nB,3,4,250\n").bad_rows.empty());
}

TEST(TypedRows, NorIfTheCutsFillEveryRow) {
  EXPECT_EQ(typed("name,credit,amount,note\nA,1,4,250.75\nB,2,3,100.00\n").bad_rows.size(), 2U);
  EXPECT_TRUE(typed("name,credit,amount,tax\nA,1,4.00,250.75\n").bad_rows.empty());
}

TEST(TypedRows, NorAtADecimalComma) {
  EXPECT_EQ(typed("credit,amount,remittance\n1,3100,50\n2,2.900,75\n", "1.234,56").bad_rows.size(), 2U);
  EXPECT_TRUE(
      typed("credit,amount,remittance\n1,\"3100,00\",50\n2,2.900,May\n", "1.234,56").bad_rows.empty());
}

TEST(TypedRows, NorIfAnAmountIsCutTwiceOrHasItsCurrency) {
  EXPECT_EQ(typed("credit,amount,note,more\n1,1,234,567.00\n").bad_rows.size(), 1U);
  EXPECT_EQ(typed("credit,amount,remittance\n1,3100,50 €\n", "1.234,56 €").bad_rows.size(), 1U);
}

TEST(TypedRows, NorIfTheFilesFormatHasNoSuchComma) {
  for (const std::string amount : {"3,100.00", "1,234,567.5"}) {
    const std::string text = "credit,amount,note,more\n1," + amount + "\n";
    EXPECT_EQ(read_payroll(text, {.debit = 0}).value().bad_rows.size(), 1U) << amount;
    for (const char* format : {"1234.56", "1'234.56", "1.234,56"})
      EXPECT_EQ(typed(text, format).bad_rows.size(), 1U) << amount << " as " << format;
  }
  EXPECT_EQ(typed("credit,amount,note\n1,$3,100.00\n", "$1234.56").bad_rows.size(), 1U);
  EXPECT_TRUE(typed("credit,amount,tax\n1,3100,250.75\n2,900,756.1234.5\n", "1234.56").bad_rows.empty());
}

TEST(TypedRows, DittoMarksSwallowNoRowWithAnySeparator) {
  for (const char separator : {',', ';', '\t', '|'}) {
    for (std::string text : {"name,credit,amount,remittance\nA,1,10,May\nB,2,25,\"\nC,3,70,\"\n",
                             "branch,credit,amount\nNord,1,10\n\",2,25\n\",3,70\n"}) {
      std::ranges::replace(text, ',', separator);
      EXPECT_EQ(typed(text).bad_rows.size(), 1U) << text;
    }
  }
}

TEST(TypedRows, AnAmountWithItsDecimalsIsWhole) {
  EXPECT_TRUE(typed("credit,amount,credit_member\n1,\"3,100.00\",1\n").bad_rows.empty());
  EXPECT_TRUE(typed("credit,amount,credit_member,\n1,900.00,1\n").bad_rows.empty());
}

TEST(TypedRows, DittoMarksSwallowNoShortRow) {
  EXPECT_EQ(typed("name,credit,amount,month,note\nA,1,13.00,May,\"\nB,2,29.00,\"\n").bad_rows.size(), 1U);
}

TEST(TypedRows, NoLineThatReadsAsAPaymentIsPartOfAnotherRow) {
  for (const char separator : {',', ';', '\t', '|'}) {
    for (std::string text :
         {"branch,name,credit,amount,note\nNord,A,1,31,May\n\",B,2,29\n\",C,3,27,May\n",
          "name,credit,amount,note,more\nA,1,31,\"May\nB,2,29\",x\n",
          "name,credit,amount,note\r\nA,1,31,\"May\r\nA,1,31\"\r\n",
          "name,credit,amount,\"note\nA,1,31,size 12\"\nB,2,29,x\n",
          "\"Payroll\nA,1,31,size 12\"\nname,credit,amount,note\nB,2,29,x\n",
          "name,credit,amount,note\nA,1,31,\"\nB,2x,29,\"\n", "credit,name,amount\n1,\"A\n2,B\",29\n"}) {
      std::ranges::replace(text, ',', separator);
      EXPECT_EQ(typed(text).bad_rows.size(), 1U) << text;
    }
  }
}

TEST(TypedRows, DittoMarksSwallowNoBadRow) {
  for (const std::string row : {"C,,50", "C,3O,50", "C,3,", "B,2,2.9.5"})
    EXPECT_EQ(typed("name,credit,amount,note\nB,2,50,\"\n" + row + ",\"\n").bad_rows.size(), 1U) << row;
}

TEST(TypedRows, OtherCellsMayHaveSeveralLines) {
  for (const char* text : {"address,credit,amount\n\"1 High St,\nLeeds\",1,10\n",
                           "credit,address,amount\n1,\"Flat 2, 1 High St\nLeeds\",10\n",
                           "name,address,credit,amount,remittance\nA,\"High St\nLeeds\",1,10,May\n",
                           "name,address,credit,amount,reference\nA,\"High St, 1\nLeeds\",1,10,1001\n",
                           "credit,amount,note,reference\n1,10,\"Salary\n2027\",1001\n",
                           "credit,amount,\"Home\naddress\"\n1,10,\"Flat 2\n1 High St, Leeds\"\n"}) {
    EXPECT_TRUE(typed(text).bad_rows.empty()) << text;
    EXPECT_EQ(typed(text).rows.size(), 1U) << text;
  }
}

TEST(TypedRows, AColumnWithoutAHeadingIsNamedAsLeftOut) {
  EXPECT_EQ(typed(",credit,amount,\n0,1,900,\n").ignored_columns, std::vector<std::string>{"column 1"});
}

}  // namespace
}  // namespace keelhold
