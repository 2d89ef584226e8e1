#include "storage/log_gap.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

// The log has lost blocks 11 to 13.
class LogGaps : public testing::Test {
 protected:
  BlockChain end() const {
    Digest chain = from.digest;
    for (const Block& block : lost) chain = extend_chain(chain, digest_of(block));
    return {Height{13}, chain};
  }

  void offer(Seat seat, const std::vector<Block>& blocks) {
    for (const Block& block : blocks) gap.on_offer(seat, block);
  }

  const BlockChain from{Height{10}, Digest{7}};
  const std::vector<Block> lost{{.height = {11}}, {.height = {12}}, {.height = {13}}};
  LogGap gap{4, from, end()};
};

TEST_F(LogGaps, AreNotFilledIfAnyOneBlockDiffers) {
  for (std::size_t index = 0; index < lost.size(); ++index) {
    std::vector<Block> forged = lost;
    forged[index].leader = 1;
    offer(0, forged);
    EXPECT_FALSE(gap.is_known());
    EXPECT_FALSE(gap.holds(forged[index]));
    EXPECT_EQ(gap.wanted_from(0), Height{11});
  }
}

TEST_F(LogGaps, AreFilledByOneSeatWhateverAnotherSends) {
  const Block forged{.height = {12}, .leader = 1};
  offer(1, {lost[0]});
  offer(0, {lost[0], forged});
  EXPECT_FALSE(gap.holds(lost[0])) << "nothing counts before the end";
  offer(1, lost);
  for (const Block& block : lost) EXPECT_TRUE(gap.holds(block));
  for (const Block& block : {forged, Block{.height = {10}}, Block{.height = {14}}})
    EXPECT_FALSE(gap.holds(block));
}

}  // namespace
}  // namespace keelhold
