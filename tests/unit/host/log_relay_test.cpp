#include "host/log_relay.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "os/spawn.hpp"
#include "unit/net/loop_helpers.hpp"

namespace keelhold {
namespace {

class LogRelays : public testing::Test {
 protected:
  void say(std::string_view text) { std::ignore = write(pipe.write.get(), text.data(), text.size()); }

  EventLoop loop;
  Pipe pipe = *Pipe::open();
  std::vector<std::string> lines;
  LogRelay relay{loop, std::move(pipe.read), [this](std::string_view line) { lines.emplace_back(line); }};
};

TEST_F(LogRelays, PassOnLastWordsAndCutLongLines) {
  say("one\n\n" + std::string(LogRelay::line_bytes, 'x') + "unfinished");
  pipe.write = {};
  relay.finish();
  EXPECT_THAT(lines, testing::ElementsAre("one", std::string(LogRelay::line_bytes, 'x'), "unfinished"));
}

TEST_F(LogRelays, HoldAFloodToItsAllowanceAndSaySo) {
  fcntl(pipe.write.get(), F_SETFL, O_NONBLOCK);
  const Time start = loop.now();
  ASSERT_TRUE(run_until(loop, [&] {
    for (int count = 0; count < 1000; ++count) say("flood\n");
    return std::ranges::any_of(lines, [](const std::string& line) { return line.ends_with("dropped"); });
  }));
  const std::size_t seconds = (loop.now() - start) / 1s + 1;
  EXPECT_LE(lines.size(), LogRelay::burst_lines + seconds * (LogRelay::lines_per_second + 1));
}

}  // namespace
}  // namespace keelhold
