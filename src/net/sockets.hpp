#pragma once

// Non-blocking TCP sockets.

#include <optional>

#include "os/descriptor.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

Expected<Descriptor> listen_on(const Address& address);
Address local_address(const Descriptor& socket);

// The socket becomes writable once it has connected or failed to, and connect_result() then says which.
Expected<Descriptor> start_connecting(const Address& address);
Expected<> connect_result(const Descriptor& socket);

// Nothing if nobody is waiting.
Expected<std::optional<Descriptor>> accept_from(const Descriptor& listener, Address& peer);

// Keeps the kernel from growing the socket's buffers to megabytes.
void limit_kernel_buffers(const Descriptor& socket, std::size_t bytes);
// The memory of what is unread, also behind a gap, and of what is not yet acknowledged.
std::size_t bytes_in_kernel(const Descriptor& socket);
// Unless it is very little. The kernel would keep it for as long as the other end reads a bit now and then.
// In a sandbox this does nothing, and host/network_guard.cpp has made every close a reset.
void discard_unsent_on_close(const Descriptor& socket);

// Even if it has left input that is still unread.
bool has_hung_up(const Descriptor& socket);

// One system call each. Zero bytes means "not now"; the end of the stream is an error.
Expected<std::size_t> receive_some(const Descriptor& socket, std::span<u8> buffer);
Expected<std::size_t> send_some(const Descriptor& socket, ByteView bytes);

}  // namespace keelhold
