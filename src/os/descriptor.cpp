#include "os/descriptor.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

namespace keelhold {

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

tl::unexpected<Error> system_failure(std::string_view action, std::string_view subject) {
  const std::string reason = std::generic_category().message(errno);
  return failure("{}{}{}: {}", action, subject.empty() ? "" : " ", subject, reason);
}

std::size_t raise_open_file_limit() {
  rlimit limit{};
  KEELHOLD_ASSERT(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

}  // namespace keelhold
