#pragma once

#include <sys/socket.h>

#include <cstring>

#include "os/descriptor.hpp"

namespace keelhold {

// A value and a descriptor, sent together over a Unix socket that keeps messages apart.
template <class Value>
class DescriptorMessage {
 public:
  // Never blocks, and may be called between fork and exec. A negative descriptor is left out.
  static bool send(int socket, Value value, int descriptor) {
    DescriptorMessage message(value);
    cmsghdr* rights = CMSG_FIRSTHDR(&message.header_);
    rights->cmsg_len = CMSG_LEN(sizeof descriptor);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
    if (descriptor < 0) message.header_.msg_controllen = 0;
    return ::sendmsg(socket, &message.header_, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
  }

  // Returns no descriptor if the message has none, or the other end has closed.
  static Descriptor receive(int socket, Value& value) {
    DescriptorMessage message(value);
    if (::recvmsg(socket, &message.header_, MSG_CMSG_CLOEXEC) != sizeof value) return {};
    int descriptor = -1;
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header_))
      std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
    return Descriptor(descriptor);
  }

  DescriptorMessage(const DescriptorMessage&) = delete;

 private:
  explicit DescriptorMessage(Value& value) : data_{&value, sizeof value} {}

  iovec data_;
  alignas(cmsghdr) char control_[CMSG_SPACE(sizeof(int))]{};
  msghdr header_{
      .msg_iov = &data_, .msg_iovlen = 1, .msg_control = control_, .msg_controllen = sizeof control_};
};

}  // namespace keelhold
