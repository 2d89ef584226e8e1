#include "os/resolve.hpp"

#include <netdb.h>

#include <memory>

#include "os/cluster_files.hpp"

namespace keelhold {

Expected<std::vector<Address>> resolve_address(const std::string& text) {
  if (const auto address = parse_address(text)) return std::vector{*address};
  const std::string name = text.substr(0, text.find(':'));
  const std::string port = text.substr(name.size());
  if (name.empty() || !parse_address("127.0.0.1" + port))
    return failure("{:?} is not a host and a port, as in door.example.net:7001 or 10.0.0.30:7001", text);
  addrinfo wanted{};
  wanted.ai_socktype = SOCK_STREAM;
  addrinfo* first = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &wanted, &first); error != 0)
    return failure("cannot find the address of {:?}: {}", name, ::gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> answers(first, ::freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* answer = first; answer != nullptr; answer = answer->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    if (::getnameinfo(answer->ai_addr, answer->ai_addrlen, ip.data(), ip.size(), nullptr, 0,
                      NI_NUMERICHOST) != 0)
      continue;
    const auto address = parse_address(answer->ai_family == AF_INET6 ? fmt::format("[{}]{}", ip.data(), port)
                                                                     : ip.data() + port);
    if (address) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace keelhold
