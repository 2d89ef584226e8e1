// A list of direct deposits must not pay the ledger's accounts that have the same numbers.

#include <gmock/gmock.h>

#include "payroll/payroll_file.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

using Column = std::array<const char*, 3>;

std::string verdict_on(const Column& column, const PayrollLayout& layout = {.debit = 0}) {
  const auto& [heading, first, second] = column;
  const auto file =
      read_payroll(fmt::format("credit;amount;{}\n38;310;{}\n47;290;{}\n", heading, first, second), layout);
  return file ? fmt::format("pays {}", file->rows.size()) : file.error().message;
}

TEST(BankColumns, AreKnownByTheirHeadingsOrTheirCells) {
  for (const Column& column :
       std::initializer_list<Column>{{"Routing Number", "1", "2"},
                                     {"ABA #", "", "12345"},
                                     {"Sort code", "20-00-00", "40-47-84"},
                                     {"Bank name", "First CU", "Second CU"},
                                     {"Name of Bank", "Chase", "Ally"},
                                     {"EmployeeBankName", "Chase", "Ally"},
                                     {"Financial Institution", "Chase", "Ally"},
                                     {"Beneficiary Sort Code", "20-00-00", ""},
                                     {"Beneficiary BIC", "CHASUS33", ""},
                                     {"ABA Transit", "2.10E+07", "6.10E+07"},
                                     {"Deposit to", "Chase 021000021", "Fed (061000146)"},
                                     {"Reference", "021000021", "061000146"},
                                     {"Remittance", "21000021", "Fed 061000146"},
                                     {"Institut", "231380104", "061000146"},
                                     {"", "231380104", "231380104"},
                                     {"Nr", "21000021", "61000146"},
                                     {"Nr", "'021000021", "231380105"},
                                     {"Nr", "2313-8010-4", "N/A"},
                                     {"Nr", "231380104.0", "121042882.0"},
                                     {"Konto", "DE89 3704 0044 0532 0130 00", ""}})
    EXPECT_THAT(verdict_on(column), HasSubstr("names banks")) << column[0] << ' ' << column[1];
  EXPECT_THAT(verdict_on({"Routing", "231380104", ""}, {.headings = {{"reference", "Routing"}}, .debit = 0}),
              HasSubstr("names banks"));
}

TEST(BankColumns, OtherColumnsAndIgnoredOnesArePaid) {
  for (const Column& column :
       std::initializer_list<Column>{{"Routing", "", "-"},
                                     {"Pay date", "20270106", "20270106"},
                                     {"Pay date", "12-15-2027", "12-15-2027"},
                                     {"Pay date", "13-01-2027", "13 01 2027"},
                                     {"Pay date", "12152027", "12152027"},
                                     {"Reference", "21000021", "21000022"},
                                     {"Remittance", "RF18539007547034", "RF18539007547034"},
                                     {"Transit allowance", "8", "16"},
                                     {"Arabic name", "Ali", "Nur"},
                                     {"Gross", "2313801.04", "1210428.82"},
                                     {"Employee", "123456789", "987654320"},
                                     {"Bank holiday hours", "8", "16"}})
    EXPECT_EQ(verdict_on(column), "pays 2") << column[0];
  EXPECT_EQ(verdict_on({"ABA", "231380104", "231380104"}, {.debit = 0, .unchecked_columns = {"aba"}}),
            "pays 2");
}

}  // namespace
}  // namespace keelhold
