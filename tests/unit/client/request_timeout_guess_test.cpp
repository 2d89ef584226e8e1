#include <gtest/gtest.h>

#include "client/core/request_timeout.hpp"

namespace keelhold {
namespace {

// As after a first request that was answered late, and only through a copy.
TEST(GuessedTimeouts, DelayNoQuestionThoughTheyHaveDoubled) {
  RequestTimeout timeout(3);
  timeout.on_told(20ms);
  timeout.back_off(100ms);
  EXPECT_EQ(timeout.get(), 800ms);
  EXPECT_EQ(timeout.ask_after(), 50ms);
  timeout.on_answer(400ms);
  EXPECT_EQ(timeout.ask_after(), 800ms);
}

}  // namespace
}  // namespace keelhold
