#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// While it exists, these signals end nothing, and wait to be taken from it instead.
class HeldSignals {
 public:
  explicit HeldSignals(std::initializer_list<int> numbers);
  HeldSignals(const HeldSignals&) = delete;
  ~HeldSignals();

  // Readable while one waits.
  int descriptor() const { return descriptor_.get(); }
  // Nothing if none comes within `limit`.
  std::optional<int> take(Duration limit = {});

 private:
  sigset_t blocked_before_{};
  Descriptor descriptor_;
};

}  // namespace keelhold
