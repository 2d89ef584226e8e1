#pragma once

#include "base/codec.hpp"

namespace keelhold {

// IPv4 or IPv6. The first is encoded as a u32. The second is encoded as the u32 of 255.255.255.255, at which
// nothing can listen, and then its 16 bytes. An IPv4 address in IPv6's form (::ffff:1.2.3.4) is that IPv4
// address.
class IpAddress {
 public:
  using V6 = std::array<u8, 16>;

  constexpr IpAddress() = default;
  // In host byte order.
  constexpr explicit(false) IpAddress(u32 v4) : v4_(v4) {}
  static IpAddress from_v6(const V6& bytes);
  static std::optional<IpAddress> parse(const std::string& text);

  auto operator<=>(const IpAddress&) const = default;

  bool is_v6() const { return v4_ == v6_follows; }
  u32 v4() const { return v4_; }
  const V6& v6() const { return v6_; }
  bool is_loopback() const;

  ByteView encoding() const {
    return {reinterpret_cast<const u8*>(this), is_v6() ? sizeof *this : sizeof v4_};
  }
  bool decode_from(codec::Reader& reader);

 private:
  static constexpr u32 v6_follows = 0xffff'ffff;

  u32 v4_ = 0;
  V6 v6_{};
};

static_assert(sizeof(IpAddress) == sizeof(u32) + sizeof(IpAddress::V6));

std::string ip_to_string(const IpAddress& ip);

}  // namespace keelhold
