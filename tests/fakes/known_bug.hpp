#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>
#include <optional>
#include <string>

namespace keelhold {

// Marks the rest of its scope as expected to fail, because of a bug that the README lists under "Known
// issues". The test still runs. It passes if a check in that scope fails, and fails if none does, so that the
// mark cannot outlive the bug. A crash or an exception is never expected.
//
//   TEST(Suite, Name) {
//     const KnownBug known("S5");
//
// `applies` is for a parameterized test of which only some cases show the bug.
class KnownBug {
 public:
  explicit KnownBug(std::string bug, bool applies = true) : bug_(std::move(bug)) {
    if (applies) reporter_.emplace(Reporter::INTERCEPT_ONLY_CURRENT_THREAD, &results_);
  }
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;

  ~KnownBug() {
    if (!reporter_) return;
    reporter_.reset();
    for (int i = 0; i < results_.size(); ++i) {
      const testing::TestPartResult& result = results_.GetTestPartResult(i);
      if (!result.failed()) continue;
      std::cout << "[ KNOWN BUG] " << bug_ << ": " << result << std::endl;
      return;
    }
    ADD_FAILURE() << "This test no longer shows bug " << bug_ << ". If that is fixed, remove the mark.";
  }

 private:
  using Reporter = testing::ScopedFakeTestPartResultReporter;

  std::string bug_;
  testing::TestPartResultArray results_;
  std::optional<Reporter> reporter_;
};

}  // namespace keelhold
