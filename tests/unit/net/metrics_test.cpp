#include "os/metrics.hpp"

#include <gmock/gmock.h>
#include <sys/prctl.h>

#include "os/logger.hpp"
#include "os/usage.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

TEST(MetricsPage, KeepsAFamilyTogetherAndEachSeriesOnce) {
  MetricsPage page;
  page.counter("a_total", "As", {{"seat", "0"}}, 1);
  page.gauge("b", "Bs", {}, 0.5);
  page.counter("a_total", "As", {{"seat", "1"}}, 2);
  page.counter("a_total", "As", {{"seat", "0"}}, 3);
  EXPECT_EQ(page.text(),
            "# HELP a_total As\n# TYPE a_total counter\na_total{seat=\"0\"} 1\na_total{seat=\"1\"} 2\n"
            "# HELP b Bs\n# TYPE b gauge\nb 0.5\n");
}

TEST(MetricsPage, NoLabelCanEndItsLine) {
  MetricsPage page;
  page.gauge("a", "As", {{"name", "\\\"} 1\nb\xff"}, {"long", std::string(1 * mib, 'x')}}, 1);
  EXPECT_THAT(page.text(), HasSubstr(R"(a{name="\\\"} 1?b?",long="xxx)"));
  EXPECT_LT(page.text().size(), 1 * kib);
}

TEST(MetricsPage, BucketsAreCumulative) {
  WaitHistogram waits;
  for (const Duration wait : {1ms, 25ms, 60'000ms}) waits.add(wait);
  MetricsPage page;
  page.histogram("w_seconds", "Waits", {}, waits);
  EXPECT_THAT(page.text(), HasSubstr("w_seconds_bucket{le=\"0.02\"} 1\nw_seconds_bucket{le=\"0.025\"} 2\n"));
  EXPECT_THAT(page.text(), HasSubstr("{le=\"+Inf\"} 3\nw_seconds_sum 60.026\nw_seconds_count 3\n"));
}

TEST(Logger, ARelayedLineCannotPassForAnother) {
  testing::internal::CaptureStderr();
  Logger({"agent", {{"seat", u64{2}}}})
      .relay("replica", "info \",\"process\":\"agent\x1b\xff", {{"bay", u64{0}}});
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::EndsWith(R"(Z","level":"info","process":"replica","seat":2,"bay":0,)"
                                R"("message":"\",\"process\":\"agent\u001b\ufffd"})"
                                "\n"));
}

TEST(Usage, IsNotMisledByAProcessName) {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  prctl(PR_SET_NAME, ") 1 2 3\n4 5");
  const Usage usage = usage_of(getpid());
  prctl(PR_SET_NAME, name.data());
  EXPECT_GT(usage.resident_bytes, 1 * mib);
  EXPECT_LT(usage.resident_bytes, 16'384 * mib);
  EXPECT_EQ(usage_of(0).resident_bytes, 0);
}

}  // namespace
}  // namespace keelhold
