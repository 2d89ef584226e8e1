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
// `applies` is for a parameterized test of which only some cases show the bug. Where a check can fail in
// other ways too, give the text that the bug's failure has, and any failure without it fails the test.
class KnownBug {
 public:
  struct Saying {
    std::string text;
  };

  KnownBug(std::string bug, Saying expected) : KnownBug(std::move(bug)) { expected_ = std::move(expected); }
  explicit KnownBug(std::string bug, bool applies = true) : bug_(std::move(bug)) {
    if (applies) reporter_.emplace(Reporter::INTERCEPT_ONLY_CURRENT_THREAD, &results_);
  }
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;

  ~KnownBug() {
    if (!reporter_) return;
    reporter_.reset();
    bool has_failed = false;
    for (int i = 0; i < results_.size(); ++i) {
      const testing::TestPartResult& result = results_.GetTestPartResult(i);
      if (!result.failed()) continue;
      if (std::string(result.message()).find(expected_.text) == std::string::npos) {
        ADD_FAILURE() << "This is not bug " << bug_ << ", which says \"" << expected_.text << "\": " << result;
      } else if (!has_failed) {
        std::cout << "[ KNOWN BUG] " << bug_ << ": " << result << std::endl;
      }
      has_failed = true;
    }
    if (has_failed) return;
    ADD_FAILURE() << "This test no longer shows bug " << bug_ << ". If that is fixed, remove the mark.";
  }

 private:
  using Reporter = testing::ScopedFakeTestPartResultReporter;

  std::string bug_;
  Saying expected_;
  testing::TestPartResultArray results_;
  std::optional<Reporter> reporter_;
};

}  // namespace keelhold
