#pragma once

#include <utility>

#include "base/error.hpp"

namespace keelhold {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// "<action> <subject>: <what errno says>"
tl::unexpected<Error> system_failure(std::string_view action, std::string_view subject = {});

// Raises the soft limit on open files to the hard one, and returns it.
std::size_t raise_open_file_limit();

}  // namespace keelhold
