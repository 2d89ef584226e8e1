#include "os/random.hpp"

#include <sys/random.h>

#include <bit>
#include <cerrno>

#include "base/error.hpp"

namespace keelhold {

void fill_random(std::span<u8> out) {
  while (!out.empty()) {
    const ssize_t filled = getrandom(out.data(), out.size(), 0);
    KEELHOLD_ASSERT(filled > 0 || errno == EINTR);
    if (filled > 0) out = out.subspan(static_cast<std::size_t>(filled));
  }
}

u64 random_u64() {
  return std::bit_cast<u64>(random_bytes<std::array<u8, sizeof(u64)>>());
}

}  // namespace keelhold
