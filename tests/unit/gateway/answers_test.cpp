#include "gateway/answers.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

// Clients and proxies try another gateway after a 5xx, and give up after a 4xx.
TEST(FailedReads, AreLeftToAnotherGatewayIfTheTroubleIsThisOnes) {
  for (const ReadError error : {ReadError::unavailable, ReadError::busy, ReadError::not_admitted})
    EXPECT_EQ(problem_of(error, "").type.status, 503);
}

}  // namespace
}  // namespace keelhold
