#include "net/congestion.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <utility>

namespace keelhold {
namespace {

// A sample is a system call. At the rate that 1% loss leaves, this takes 50 ms.
constexpr std::size_t bytes_per_sample = 32 * kib;
// With less than one loss in so many, even Reno carries 18 MB a second over 30 ms.
constexpr u32 segments_to_forget_loss = 100'000;

bool try_to_set(const Descriptor& socket, std::string_view name) {
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(),
                    static_cast<socklen_t>(name.size())) == 0;
}

}  // namespace

void CongestionChooser::on_sent(const Descriptor& socket, std::size_t bytes) {
  bytes_since_sample_ += bytes;
  if (bytes_since_sample_ < bytes_per_sample) return;
  bytes_since_sample_ = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  const auto kind = choose(
      {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups, info.tcpi_notsent_bytes});
  if (kind == Kind::bbr) try_to_set(socket, "bbr");
  // Every kernel allows Reno.
  if (kind == Kind::loss_based && !try_to_set(socket, "cubic")) try_to_set(socket, "reno");
}

std::optional<CongestionChooser::Kind> CongestionChooser::choose(const Sample& sample) {
  // The count falls again when a segment turns out to have been only late.
  if (static_cast<std::int32_t>(sample.segments_lost - std::exchange(lost_, sample.segments_lost)) > 0)
    sent_at_last_loss_ = sample.segments_sent;
  if (sent_at_last_loss_ && sample.segments_sent - *sent_at_last_loss_ >= segments_to_forget_loss)
    sent_at_last_loss_.reset();
  const bool needs_bbr = sent_at_last_loss_ && (kind_ == Kind::bbr || sample.bytes_unsent > 0);
  const Kind wanted = needs_bbr ? Kind::bbr : Kind::loss_based;
  return std::exchange(kind_, wanted) != wanted ? kind_ : std::nullopt;
}

Expected<> check_congestion_control() {
  // Not by trying, since an agent may have privileges that its processes lack.
  std::ifstream allowed("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
  for (std::string name; allowed >> name;) {
    if (name == "bbr") return {};
  }
  return failure(
      "this kernel does not let Keelhold choose BBR, so a link that loses packets will be very slow. Run "
      "`modprobe tcp_bbr` and `sysctl net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'`");
}

}  // namespace keelhold
