#include "http/loopback.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "os/cluster_files.hpp"

namespace keelhold {

bool names_loopback(std::string_view host) {
  if (host == "[::1]" || host.starts_with("[::1]:")) return true;  // through a proxy
  std::string name(host.substr(0, host.find(':')));
  if (name.ends_with('.')) name.pop_back();
  const auto address = parse_address(name + ":0");
  return address ? address->ip.is_loopback() : boost::iequals(name, "localhost");
}

}  // namespace keelhold
