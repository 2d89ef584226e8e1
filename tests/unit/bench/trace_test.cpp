#include "bench/trace.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "bench/write_all.hpp"

namespace keelhold::bench {
namespace {

const std::string first_line =
    "# keelhold-trace v1 accounts=10 gateways=2 institutions=2 opening_balance=100\n";

Expected<std::vector<Row>> read_all(const std::string& text) {
  Descriptor file(::memfd_create("trace", 0));
  KEELHOLD_TRY(write_all(file, bytes_of(text), "the trace"));
  ::lseek(file.get(), 0, SEEK_SET);
  const auto reader = TraceReader::from(std::move(file));
  KEELHOLD_TRY(reader);
  for (std::vector<Row> rows;;) {
    const auto chunk = (*reader)->next_chunk();
    KEELHOLD_TRY(chunk);
    if (chunk->empty()) return rows;
    rows.insert(rows.end(), chunk->begin(), chunk->end());
  }
}

TEST(Trace, ReadsEveryKindOfRow) {
  const auto rows = read_all(first_line +
                             "0,0,transfer,2,3,18446744073709551615\r\n\n5,1,balance,1,,\n"
                             "5,1,statement,1,20,0\n9,0,resend,1,0,0");
  const std::vector<Row> expected{{0, 0, Op::transfer, 2, 3, ~u64{0}},
                                  {5, 1, Op::balance, 1},
                                  {5, 1, Op::statement, 1, 20},
                                  {9, 0, Op::resend, 1}};
  EXPECT_EQ(rows.value(), expected);
  EXPECT_TRUE(read_all(first_line).value().empty());
}

TEST(Trace, LosesNoRowBetweenReads) {
  std::string text = first_line;
  for (u64 row = 0; row < 50'000; ++row) text += fmt::format("{},1,transfer,1,2,{}\n", row, row);
  const std::vector<Row> rows = read_all(text).value();
  ASSERT_EQ(rows.size(), 50'000U);
  for (u64 row = 0; row < rows.size(); ++row) ASSERT_EQ(rows[row], (Row{row, 1, Op::transfer, 1, 2, row}));
}

TEST(Trace, NamesTheFirstBadLine) {
  for (const std::string& bad : std::vector<std::string>{
           "4,0,transfer,0,1,1", "5,2,transfer,0,1,1", "5,0,pay,0,1,1", "5,0,transfer,0,1",
           "5,0,transfer,0,1,1,1", "5,0,transfer,0,1,-1", "5,0,transfer,0,1,",
           "5,0,transfer,0,1,18446744073709551616", "5,0,transfer,0,1,1x", "5,0,resend,2,0,0",
           "5,0,resend,0,0,0", "5,1,resend,1,0,0", "18446744073709551615,0,balance,0,0,0",
           std::string(1'000'000, '5')}) {
    const auto rows = read_all(first_line + "5,0,transfer,0,1,1\n" + bad + "\n");
    ASSERT_FALSE(rows) << bad;
    EXPECT_THAT(rows.error().message, testing::StartsWith("trace line 3: "));
  }
}

TEST(Trace, RefusesABadFirstLine) {
  for (const char* bad : {"", "0,0,transfer,0,1,1\n", "# keelhold-trace v1 accounts=1 gateways=1\n",
                          "# keelhold-trace v2 accounts=1 gateways=1 institutions=1 opening_balance=1\n",
                          "# keelhold-trace v1 accounts=1 gateways=0 institutions=1 opening_balance=1\n"}) {
    EXPECT_FALSE(read_all(bad)) << bad;
  }
}

}  // namespace
}  // namespace keelhold::bench
