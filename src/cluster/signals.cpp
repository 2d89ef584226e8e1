#include "cluster/signals.hpp"

#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

namespace keelhold {

HeldSignals::HeldSignals(std::initializer_list<int> numbers) {
  sigset_t held;
  sigemptyset(&held);
  for (const int number : numbers) sigaddset(&held, number);
  ::pthread_sigmask(SIG_BLOCK, &held, &blocked_before_);
  descriptor_ = Descriptor(::signalfd(-1, &held, SFD_NONBLOCK | SFD_CLOEXEC));
  KEELHOLD_ASSERT(descriptor_);
}

HeldSignals::~HeldSignals() {
  ::pthread_sigmask(SIG_SETMASK, &blocked_before_, nullptr);
}

std::optional<int> HeldSignals::take(Duration limit) {
  pollfd waiting{descriptor(), POLLIN, 0};
  ::poll(&waiting, 1, static_cast<int>(limit / 1ms));
  signalfd_siginfo info{};
  if (::read(descriptor(), &info, sizeof info) != sizeof info) return {};
  return static_cast<int>(info.ssi_signo);
}

}  // namespace keelhold
