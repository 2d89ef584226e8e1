#include "cluster/host_names.hpp"

#include <arpa/inet.h>
#include <netdb.h>

#include <set>

#include "net/socket_address.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {

Expected<Address> resolve_address(std::string_view text) {
  auto literal = parse_address(text);
  const std::string name(text.substr(0, text.find(':')));
  const auto port = parse_address(fmt::format("0.0.0.0{}", text.substr(name.size())));
  // The resolver would take a slip such as 10.0.1 or 010.0.0.1 for some other address.
  if (literal || !port || name.empty() || ::inet_aton(name.c_str(), nullptr) != 0) return literal;
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &wanted, &first); error != 0)
    return failure("cannot look up {}: {}", name, ::gai_strerror(error));
  std::set<IpAddress> found;
  for (const addrinfo* one = first; one != nullptr; one = one->ai_next) {
    SocketAddress native;
    std::memcpy(native.get(), one->ai_addr, std::min(one->ai_addrlen, native.size));
    if (const auto address = native.address()) found.insert(address->ip);
  }
  ::freeaddrinfo(first);
  if (!std::ranges::all_of(found, &IpAddress::is_v6)) std::erase_if(found, std::mem_fn(&IpAddress::is_v6));
  if (found.size() != 1)
    return failure("{} has {} addresses: write the one that you mean", name, found.size());
  return Address{*found.begin(), port->port};
}

}  // namespace keelhold
