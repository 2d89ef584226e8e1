#pragma once

#include "ordering/context.hpp"

namespace keelhold {

// Checks a few signatures on other threads, side by side, so that the thread that votes finds the good ones
// remembered by its Verifier. It is only ever a short cut: what counts is still the Verifier's word.
class Precheck {
 public:
  struct Claim {
    Endorsement endorsement;
    Digest subject{};
  };

  Precheck(const Process& process, std::vector<Claim> claims);

  bool is_done() const { return *jobs_left_ == 0; }

 private:
  std::shared_ptr<std::size_t> jobs_left_ = std::make_shared<std::size_t>();
};

}  // namespace keelhold
