#include "base/error.hpp"

#include <cstdio>
#include <cstdlib>

namespace keelhold {

void invariant_broken(const char* condition, const char* file, int line) {
  fmt::print(stderr, "invariant broken at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace keelhold
