#include "payroll/sum_rows.hpp"

#include <gtest/gtest.h>

#include "payroll/payroll_file.hpp"

namespace keelhold {
namespace {

std::optional<std::size_t> sum_row_of(const std::string& rows) {
  const PayrollFile file = read_payroll("name,credit,amount\n" + rows, {.debit = 0}).value();
  EXPECT_TRUE(file.bad_rows.empty());
  const auto found = find_sum_row(file);
  return found ? std::optional(found->number) : std::nullopt;
}

TEST(SumRows, ATotalIsFoundWhateverItsLabelAccountOrPlace) {
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,250\nSumme,23,350\n"), 4);
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,250\n\n,2,350\n"), 5);
  EXPECT_EQ(sum_row_of("A,11,100\nSumme,23,350\nZ,12,250\n"), 3);
  EXPECT_EQ(sum_row_of("A,11,100\nSumme,11,100\n"), 3);
}

TEST(SumRows, SubtotalsDoNotHideEachOther) {
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,250\nNord,23,350\nC,13,70\nOst,13,70\nSumme,36,420\n"), 4);
  EXPECT_EQ(sum_row_of("C,13,70\nOst,13,70\nA,11,100\nB,12,250\nNord,23,350\n"), 6);
}

TEST(SumRows, ATotalIsFoundHoweverItWasRounded) {
  for (const char* total : {"723441", "723444", "723400", "723500", "723000", "720000"}) {
    EXPECT_EQ(sum_row_of(fmt::format("A,11,310033\nB,12,290055\nC,13,123354\nSumme,99,{}\n", total)), 5)
        << total;
  }
  EXPECT_EQ(sum_row_of("A,11,10\nB,12,25\nSumme,99,36\n"), 4);
  // The rows were rounded, and the total was not.
  EXPECT_EQ(sum_row_of("A,11,1000\nB,12,2000\nSumme,23,3080\n"), 4);
}

TEST(SumRows, ARoundedSubtotalIsFoundByAnySecondSign) {
  EXPECT_EQ(sum_row_of("A,11,1010\nB,12,2040\nNord,23,3000\nC,13,70\n"), 4) << "the accounts add up";
  EXPECT_EQ(sum_row_of("A,11,1010\nB,12,2040\nNord,2,3000\nC,13,70\n"), 4) << "or are counted";
  EXPECT_EQ(sum_row_of("A,11,1011\nB,12,2040\nNord,99,3052\nC,13,700\n"), 4) << "too many digits agree";
  EXPECT_EQ(sum_row_of("A,11,1001\nB,12,2004\nNord,98,3000\nC,13,701\nD,14,1100\nOst,99,1800\nE,15,5\n"), 4);
  EXPECT_EQ(sum_row_of("A,11,1001\nB,12,2004\nNord,98,3000\nC,13,701\nOst,99,701\n"), 4);
  EXPECT_EQ(sum_row_of("A,11,1001\nB,12,2004\nNord,98,3000\nC,13,701\nOst,99,701\nSumme,97,3700\n"), 4);
}

TEST(SumRows, ALoneRoundSubtotalNeedsNoSecondSign) {
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,200\nNord,13,300\nD,14,400\n"), 4);
  EXPECT_EQ(sum_row_of("Z,10,770\nA,11,1000\nB,12,2000\nNord,99,3000\nD,14,9400\n"), 5) << "an inner group";
  EXPECT_EQ(sum_row_of("Z,10,770\nA,11,1003\nB,12,2011\nNord,99,3000\nD,14,9400\n"), 5) << "rounded";
  EXPECT_EQ(sum_row_of("Z,10,770\nNord,99,3000\nA,11,1000\nB,12,2000\nD,14,9400\n"), 3) << "above its group";
  EXPECT_EQ(sum_row_of("Z,10,770\nA,11,1003\nB,12,2011\nC,99,3001\nD,14,9400\n"), std::nullopt);
}

TEST(SumRows, ASubtotalMayStandAboveItsGroup) {
  EXPECT_EQ(sum_row_of("Nord,98,3000\nA,11,1001\nB,12,2004\nOst,99,1800\nC,13,701\nD,14,1100\n"), 5);
}

TEST(SumRows, ARowWithoutANameNeedNotAddUp) {
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,250\nC,13,700\n,99,950\n"), 5);
  EXPECT_EQ(sum_row_of(",99,950\nA,11,100\nB,12,250\nC,13,777\n"), 2);
  EXPECT_EQ(sum_row_of("A,11,100\nB,12,250\nC,13,700\n,99,50\n"), std::nullopt);
  EXPECT_EQ(sum_row_of("A,11,100\n,12,250\n,13,700\n"), std::nullopt);
}

TEST(SumRows, OtherFilesHaveNone) {
  EXPECT_EQ(sum_row_of("A,11,310000\nB,12,309900\n"), std::nullopt);
  EXPECT_EQ(sum_row_of("A,1,1\nB,2,2\nC,3,4\n"), std::nullopt);
  EXPECT_EQ(sum_row_of("A,11,100\n"), std::nullopt);
  EXPECT_EQ(sum_row_of("A,11,100\nA,11,100\nA,11,100\nA,11,100\n"), std::nullopt);
  // The first three add up to 2^64 + 1.
  EXPECT_EQ(
      sum_row_of("A,11,8000000000000000000\nB,12,7000000000000000000\nC,13,3446744073709551617\nD,14,1\n"),
      std::nullopt);
}

}  // namespace
}  // namespace keelhold
