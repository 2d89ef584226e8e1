#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "os/event_loop.hpp"
#include "os/random.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// Only there so that a broken test ends. No test's verdict depends on speed.
inline constexpr Duration patience = 60s;

// Runs the loop until `condition` holds. False if it never does.
[[nodiscard]] inline bool run_until(EventLoop& loop, const std::function<bool()>& condition) {
  const Time give_up = loop.now() + patience;
  bool met = false;
  loop.run([&] {
    met = condition();
    if (met || loop.now() >= give_up) loop.stop();
    return loop.now() + 5ms;
  });
  return met;
}

inline void run_for(EventLoop& loop, Duration duration) {
  const Time end = loop.now() + duration;
  EXPECT_TRUE(run_until(loop, [&] { return loop.now() >= end; }));
}

inline constexpr Address any_loopback_port{0x7f000001, 0};

// A loopback address that no other test is likely to be using.
inline u32 private_loopback_ip() {
  return 0x7f800000U | (static_cast<u32>(random_u64()) & 0x007fff00U) | 1U;
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("keelhold-{:x}", random_u64());
};

}  // namespace keelhold
