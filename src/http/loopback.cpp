#include "http/loopback.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "os/cluster_files.hpp"

namespace keelhold {

bool names_loopback(std::string_view host) {
  const std::string name(host.substr(0, host.find(':')));
  const auto address = parse_address(name + ":0");
  return address ? is_loopback(address->ip) : boost::iequals(name, "localhost");
}

}  // namespace keelhold
