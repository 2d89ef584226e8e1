#include "index/parameters.hpp"

#include <gmock/gmock.h>

#include "client/text_forms.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

TEST(Instants, TakeFractionsAndOffsets) {
  const Time noon = parse_time("2027-01-04T12:00:00Z").value();
  EXPECT_EQ(parse_instant("2027-01-04"), noon - 12h);
  EXPECT_EQ(parse_instant("2027-01-04T07:00:00-05:00"), noon);
  EXPECT_EQ(parse_instant("2027-01-04T17:30:00.25+05:30"), noon + 250ms);
  EXPECT_EQ(parse_instant("2027-01-04T12:00:00.0000019Z"), noon + 1us);
  for (const char* text :
       {"", "today", "2027-02-30", "2027-01-04T12:00:00", "2027-01-04T12:00:00.5", "2027-01-04T12:00:00.Z",
        "2027-01-04T12:00:00-25:00", "2027-01-04T12:00:00Zz", "01/04/2027"})
    EXPECT_EQ(parse_instant(text), std::nullopt) << text;
}

TEST(Parameters, APlusInAQueryIsASpaceUnlessItIsEscaped) {
  const Search search =
      Parameters::of_query("end_to_end_id=A+B%2BC&from=2027-01-04T01:00:00+01:00").search().value();
  EXPECT_EQ(search.filter.end_to_end_id, "A B+C");
  EXPECT_EQ(search.filter.period.from, parse_time("2027-01-04"));
}

TEST(Parameters, AProblemNamesTheOneThatIsWrong) {
  for (const std::string query :
       {"amount=25.00", "amount=0", "account=007", "reference=seventeen-letters", "open=false",
        "customer=%ff", "signer=4294967296", "limit=1001", "window=0", "to=2027-01-04&from=2027-01-04",
        "window=1&from=2027-01-04", "end_to_end_id=%0a"}) {
    const auto search = Parameters::of_query(query).search();
    ASSERT_FALSE(search) << query;
    EXPECT_THAT(search.error().detail, HasSubstr("`" + query.substr(0, query.find('=')) + "`"));
  }
  EXPECT_THAT(Parameters::of_options({{"end_to_end_id", "é"}}).search().error().detail,
              HasSubstr("--end-to-end-id"));
  EXPECT_THAT(Parameters::of_query("format=camt.053").statement_form().error().detail,
              HasSubstr("`currency`"));
}

TEST(Currencies, HaveTheirOwnDecimals) {
  EXPECT_EQ(Currency{"USD"}.written("5"), "0.05");
  EXPECT_EQ(Currency{"USD"}.written("2500"), "25.00");
  EXPECT_EQ(Currency{"KWD"}.written("2500"), "2.500");
  EXPECT_EQ(Currency{"JPY"}.written("2500"), "2500");
  EXPECT_EQ(Currency{}.written("0"), "0");
}

}  // namespace
}  // namespace keelhold
