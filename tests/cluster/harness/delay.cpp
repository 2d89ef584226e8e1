// keelhold-delay DEVICE MILLISECONDS [TICK]
//
// Gives back every packet of a TUN device that much later, until its input closes. It does the job of netem,
// which not every kernel has. A line of input, "MILLISECONDS SHARE", sets another delay and a share to lose.
//
// A packet may be up to 1 ms later still. With a tick, in microseconds, it is off by up to that either way.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <deque>
#include <random>
#include <string>
#include <thread>
#include <tuple>

int main(int count, char** words) {
  using Clock = std::chrono::steady_clock;
  constexpr std::size_t packets_max = 65'536;
  if (count != 3 && count != 4) return 2;
  const std::chrono::microseconds tick(count == 4 ? std::stoi(words[3]) : 0);
  double delay_ms = std::stod(words[2]);
  double loss = 0;
  std::mt19937 random;
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::string(words[1]).copy(request.ifr_name, IFNAMSIZ - 1);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(device, TUNSETIFF, &request) != 0) return 1;
  std::setvbuf(stdin, nullptr, _IONBF, 0);  // or poll() would miss a second line

  std::deque<std::pair<Clock::time_point, std::string>> on_the_way;
  std::array<pollfd, 2> watched{{{device, POLLIN}, {STDIN_FILENO, POLLIN}}};
  std::string packet(1 << 16, '\0');
  while (poll(watched.data(), watched.size(), on_the_way.empty() ? -1 : tick.count() > 0 ? 0 : 1) >= 0) {
    if (watched[1].revents != 0 && std::scanf("%lf %lf%*c", &delay_ms, &loss) != 2) return 0;
    for (ssize_t size = 0; (size = read(device, packet.data(), packet.size())) > 0;) {
      if (on_the_way.size() == packets_max || std::bernoulli_distribution(loss)(random)) continue;
      on_the_way.emplace_back(Clock::now() + std::chrono::microseconds(std::lround(1000 * delay_ms)) - tick,
                              packet.substr(0, static_cast<std::size_t>(size)));
    }
    for (; !on_the_way.empty() && on_the_way.front().first <= Clock::now(); on_the_way.pop_front())
      std::ignore = write(device, on_the_way.front().second.data(), on_the_way.front().second.size());
    if (!on_the_way.empty()) std::this_thread::sleep_for(tick);
  }
}
