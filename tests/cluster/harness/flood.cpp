// keelhold-flood SECONDS RATE silent|stalling IP:PORT...
//
// Opens RATE connections a second to each loopback address that listens, from 127.66.0.1, and proves no key.
// A stalling connection sends a true TLS ClientHello first. Prints the rate that it reached at a port, on
// average.

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <thread>

#include "net/tls.hpp"
#include "os/cluster_files.hpp"
#include "os/descriptor.hpp"

namespace keelhold {
namespace {

using Clock = std::chrono::steady_clock;

constexpr u32 source_ip = 0x7f420001;
// At each port: more than a listener has room for, and few enough for the limit on open files.
constexpr std::size_t connections_held = 1400;
// On loopback the caller's thread also does the listener's share of the kernel's work, and wakes the
// listener's threads. That can take longer than the 50 us between two connections of a peak flood.
constexpr std::size_t threads_per_port = 4;
constexpr Duration pause_at_an_empty_host = 2ms;
constexpr Duration most_catching_up = 50ms;

Descriptor try_connect(const Address& to) {
  Descriptor made(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const int yes = 1;
  const linger reset{1, 0};  // so that closing frees the port at once
  setsockopt(made.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  setsockopt(made.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(source_ip)}};
  const sockaddr_in target{
      .sin_family = AF_INET, .sin_port = htons(to.port), .sin_addr = {htonl(to.ip.v4())}};
  std::ignore = bind(made.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source);
  std::ignore = connect(made.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target);
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(made.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error == 0 ? std::move(made) : Descriptor();
}

struct Totals {
  std::atomic<u64> connections = 0;
  std::atomic<u64> listening_ns = 0;
};

void flood(const Address& target, Clock::time_point end, std::chrono::nanoseconds gap, ByteView hello,
           Totals& totals) {
  std::vector<Descriptor> held(connections_held / threads_per_port);
  u64 count = 0;
  for (auto due = Clock::now(), now = due; now < end; now = Clock::now()) {
    Descriptor socket = try_connect(target);
    if (!socket) {
      std::this_thread::sleep_for(pause_at_an_empty_host);
      due = Clock::now();
      continue;
    }
    if (!hello.empty()) send(socket.get(), hello.data(), hello.size(), MSG_NOSIGNAL);
    held[count++ % held.size()] = std::move(socket);
    due = std::max(due + gap, now - most_catching_up);
    if (due > now + 1ms) std::this_thread::sleep_until(due);
    totals.listening_ns += static_cast<u64>(std::chrono::nanoseconds(Clock::now() - now).count());
  }
  totals.connections += count;
}

int run(const std::vector<std::string>& words) {
  raise_open_file_limit();
  const auto end = Clock::now() + std::chrono::seconds(std::stoi(words.at(0)));
  const std::chrono::nanoseconds gap =
      std::chrono::nanoseconds(1s) * threads_per_port / std::stoi(words.at(1));
  Tls dialler(std::make_shared<const TlsContext>(), Side::dialler);
  if (words.at(2) == "stalling") std::ignore = dialler.handshake();
  Totals totals;
  std::vector<std::jthread> threads;
  for (const std::string& word : std::span(words).subspan(3)) {
    const Address target = parse_address(word).value();
    KEELHOLD_ASSERT(target.ip.v4() >> 24 == IN_LOOPBACKNET);
    for (std::size_t count = 0; count < threads_per_port; ++count)
      threads.emplace_back([&, target] { flood(target, end, gap, dialler.output(), totals); });
  }
  threads.clear();
  fmt::print("{}\n",
             totals.connections * threads_per_port * 1'000'000'000 / std::max<u64>(totals.listening_ns, 1));
  return 0;
}

}  // namespace
}  // namespace keelhold

int main(int count, char** words) {
  return keelhold::run({words + 1, words + count});
}
