#include "replica/eligibility.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

using enum Eligibility;

struct Row {
  // Unfit, recall (partial, unsure, sure), lacks copies, has joined, calls the roll, refuted. A dot is any.
  std::string_view evidence;
  Eligibility eligibility;
  std::optional<Memory> answer;
  bool takes_word;
};

constexpr auto table = std::to_array<Row>({
    {"1.....", unfit, Memory::lost, false},
    {"0p0...", reads_witnesses, {}, false},
    {"0p1..0", lacks_copies, {}, true},
    {"0p1..1", disk_is_old, {}, false},
    {"0u.0..", catches_up, {}, false},
    {"0s.0..", catches_up, {}, false},
    {"0u.110", calls_roll, Memory::unsure, true},
    {"0u.111", seat_was_restored, Memory::unsure, false},
    {"0u.10.", unsure, Memory::unsure, false},
    {"0s.1..", sure, Memory::sure, false},
});

TEST(Eligibilities, EveryCombinationOfEvidenceHasOneRow) {
  for (unsigned index = 0; index < 3 << 5; ++index) {
    const auto bit = [&](unsigned which) { return (index >> which & 1) != 0; };
    const VoteEvidence evidence{bit(0), Recall(index >> 5), bit(1), bit(2), bit(3), bit(4)};
    const std::string text =
        fmt::format("{:d}{}{:d}{:d}{:d}{:d}", bit(0), "pus"[index >> 5], bit(1), bit(2), bit(3), bit(4));
    const auto matches = [&](const Row& row) {
      return std::ranges::equal(row.evidence, text, [](char is, char of) { return is == '.' || is == of; });
    };
    ASSERT_EQ(std::ranges::count_if(table, matches), 1) << text;
    const Row& row = *std::ranges::find_if(table, matches);
    const Eligibility found = eligibility_of(evidence);
    EXPECT_EQ(found, row.eligibility) << text;
    EXPECT_EQ(roll_answer_of(found), row.answer) << text;
    EXPECT_EQ(takes_operators_word(found), row.takes_word) << text;
  }
}

TEST(Eligibilities, RecallTakesAllWitnessesButOneOrAFinalCopy) {
  for (const auto& [shown, recall] :
       std::initializer_list<std::pair<ShownCopies, Recall>>{{{0, 0, 0, 0, Recall::sure}, Recall::partial},
                                                             {{3, 3, 1, 1}, Recall::partial},
                                                             {{3, 2, 2, 1}, Recall::unsure},
                                                             {{3, 2, 2, 2}, Recall::sure},
                                                             {{4, 3, 2, 2}, Recall::partial},
                                                             {{4, 4, 2, 2}, Recall::unsure},
                                                             {{4, 4, 1, 1}, Recall::partial},
                                                             {{4, 3, 3, 2}, Recall::unsure},
                                                             {{4, 3, 3, 3}, Recall::sure},
                                                             {{4, 0, 0, 0, Recall::unsure}, Recall::unsure},
                                                             {{4, 3, 3, 3, Recall::unsure}, Recall::sure},
                                                             {{4, 0, 0, 0, Recall::sure}, Recall::sure}}) {
    EXPECT_EQ(recall_of(shown), recall)
        << shown.witnesses << ' ' << shown.answered << ' ' << shown.copies << ' ' << shown.marks;
  }
}

}  // namespace
}  // namespace keelhold
