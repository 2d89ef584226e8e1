#include "net/link_watch.hpp"

// The C library's tcp_info stops short of the counts.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace keelhold {
namespace {

// Loss in fewer seconds is one overflow of a queue, as when a successor begins to fetch. It counts as one
// packet.
constexpr std::size_t min_lossy_seconds = 4;

void add_increase(LinkObservation& sum, const LinkObservation& before, const LinkObservation& after) {
  sum.sent += after.sent - before.sent;
  sum.lost += after.lost - before.lost;
  sum.received += after.received - before.received;
  sum.out_of_order += after.out_of_order - before.out_of_order;
  sum.round_trip = std::max(sum.round_trip, after.round_trip);
}

}  // namespace

LinkObservation tcp_totals(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  // A receiver that is short of CPU acknowledges late, is sent the segment again, and reports a duplicate.
  return {.sent = info.tcpi_data_segs_out,
          .lost = info.tcpi_total_retrans - info.tcpi_dsack_dups,
          .received = info.tcpi_data_segs_in,
          .out_of_order = info.tcpi_rcv_ooopack,
          .round_trip = Duration(info.tcpi_rtt)};
}

void LinkWatch::add(std::map<u64, Link> links) {
  if (samples_.size() > observed_seconds) samples_.pop_front();
  samples_.push_back(std::move(links));
  for (std::size_t seat = 0; seat < by_seat_.size(); ++seat) {
    LinkObservation& sum = by_seat_[seat] = {};
    std::size_t lossy_seconds = 0;
    for (std::size_t index = 1; index < samples_.size(); ++index) {
      const LinkObservation earlier = sum;
      for (const auto& [id, link] : samples_[index]) {
        if (link.seat != seat) continue;
        const auto found = samples_[index - 1].find(id);
        add_increase(sum, found != samples_[index - 1].end() ? found->second.totals : LinkObservation{},
                     link.totals);
      }
      if (sum.lost != earlier.lost || sum.out_of_order != earlier.out_of_order) ++lossy_seconds;
    }
    // A duplicate of what was sent before these seconds takes the count below zero.
    if (sum.lost > sum.sent) sum.lost = 0;
    if (lossy_seconds >= min_lossy_seconds) continue;
    sum.lost = std::min(sum.lost, 1U);
    sum.out_of_order = std::min(sum.out_of_order, 1U);
  }
}

}  // namespace keelhold
