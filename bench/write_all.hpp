#pragma once

#include <unistd.h>

#include <cerrno>

#include "base/bytes.hpp"
#include "os/descriptor.hpp"

namespace keelhold::bench {

// Blocks until it is done. `what` names the file in an error.
inline Expected<> write_all(const Descriptor& file, ByteView bytes, std::string_view what) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return system_failure("cannot write", what);
    if (written > 0) bytes = bytes.subspan(static_cast<std::size_t>(written));
  }
  return {};
}

}  // namespace keelhold::bench
