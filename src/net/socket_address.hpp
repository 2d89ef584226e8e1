#pragma once

#include <netinet/in.h>

#include "protocol/genesis.hpp"

namespace keelhold {

// An Address as the kernel takes and gives it.
class SocketAddress {
 public:
  // With room for either family.
  SocketAddress() = default;

  explicit SocketAddress(const Address& address) {
    if (address.ip.is_v6()) {
      either_ = {.sin6_family = AF_INET6,
                 .sin6_port = htons(address.port),
                 .sin6_addr = std::bit_cast<in6_addr>(address.ip.v6())};
      return;
    }
    const sockaddr_in v4{
        .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip.v4())}};
    std::memcpy(&either_, &v4, size = sizeof v4);
  }

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&either_); }
  int family() const { return either_.sin6_family; }

  // Nothing if it is of another family.
  std::optional<Address> address() const {
    if (family() == AF_INET6)
      return Address{IpAddress::from_v6(std::bit_cast<IpAddress::V6>(either_.sin6_addr)),
                     ntohs(either_.sin6_port)};
    if (family() != AF_INET) return std::nullopt;
    sockaddr_in v4{};
    std::memcpy(&v4, &either_, sizeof v4);
    return Address{ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port)};
  }

  socklen_t size = sizeof(sockaddr_in6);

 private:
  sockaddr_in6 either_{};
};

}  // namespace keelhold
