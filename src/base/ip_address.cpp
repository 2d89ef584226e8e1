#include "base/ip_address.hpp"

#include <arpa/inet.h>

namespace keelhold {

IpAddress IpAddress::from_v6(const V6& bytes) {
  const auto words = std::bit_cast<std::array<u32, 4>>(bytes);
  if (words[0] == 0 && words[1] == 0 && ntohl(words[2]) == 0xffff && words[3] != v6_follows)
    return ntohl(words[3]);
  IpAddress ip(v6_follows);
  ip.v6_ = bytes;
  return ip;
}

std::optional<IpAddress> IpAddress::parse(const std::string& text) {
  if (u32 v4 = 0; ::inet_pton(AF_INET, text.c_str(), &v4) == 1 && v4 != v6_follows) return ntohl(v4);
  if (V6 v6{}; ::inet_pton(AF_INET6, text.c_str(), v6.data()) == 1) return from_v6(v6);
  return std::nullopt;
}

bool IpAddress::is_loopback() const {
  return v4_ >> 24 == IN_LOOPBACKNET || v6_ == std::bit_cast<V6>(in6addr_loopback);
}

bool IpAddress::decode_from(codec::Reader& reader) {
  v6_ = {};
  return reader.read(v4_) && (!is_v6() || (reader.read(v6_) && from_v6(v6_).is_v6()));
}

std::string ip_to_string(const IpAddress& ip) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const u32 v4 = htonl(ip.v4());
  return ip.is_v6() ? ::inet_ntop(AF_INET6, ip.v6().data(), text.data(), text.size())
                    : ::inet_ntop(AF_INET, &v4, text.data(), text.size());
}

}  // namespace keelhold
