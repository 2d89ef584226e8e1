#include "io/disk_call.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace keelhold {
namespace {

using namespace std::chrono_literals;

TEST(DiskCalls, HangOnlyWhileTheyMakeNoProgress) {
  {
    DiskCall call;
    std::this_thread::sleep_for(1100ms);
    EXPECT_TRUE(DiskCall::hangs(1s));
    call.on_progress();
    EXPECT_FALSE(DiskCall::hangs(1s));
  }
  EXPECT_FALSE(DiskCall::hangs(0s));
}

}  // namespace
}  // namespace keelhold
