#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// Chooses one socket's congestion control, since neither kind suits every path. Cubic and Reno slow down at
// each loss: with 30 ms and 1% loss they carry 0.6 MB a second. BBR ignores loss, but all but stops for 200
// ms in every 10 s, to measure the round trip. So a socket uses BBR only while loss would hold it up.
// journal/lossy-links.md has the measurements.
class CongestionChooser {
 public:
  enum class Kind : u8 { loss_based, bbr };

  // The socket's totals, and what waits in it now.
  struct Sample {
    u32 segments_sent = 0;
    u32 segments_lost = 0;
    u32 bytes_unsent = 0;
  };

  void on_sent(const Descriptor& socket, std::size_t bytes);
  // The rule by itself. Nothing if the choice stays as it is.
  std::optional<Kind> choose(const Sample& sample);

 private:
  std::optional<Kind> kind_;  // none while it is the system's default
  std::size_t bytes_since_sample_ = 0;
  u32 lost_ = 0;
  std::optional<u32> sent_at_last_loss_;
};

// Fails, and says what to set, unless this kernel lets a process without privileges choose BBR.
Expected<> check_congestion_control();

}  // namespace keelhold
