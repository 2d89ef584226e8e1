#pragma once

#include "http/https.hpp"
#include "http/messages.hpp"
#include "os/event_loop.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

struct HttpCapacity {
  std::size_t threads = 1;
  // When this many are being served, a new one displaces an idle one of a source address that holds more than
  // its own. Otherwise it waits its turn.
  std::size_t connections = 512;
  // For a request whose body has not been read. It runs on the server's threads. Without it, the limit is
  // HttpServer::most_body_bytes.
  std::function<std::size_t(const HttpRequest& head)> body_limit;
};

// HTTP/1.1 on threads of its own, so that no client's pace or handshakes hold up the loop that answers.
class HttpServer {
 public:
  static constexpr std::size_t most_waiting_connections = 4096;
  // While one waits, connections that have gone this long without a whole request are closed.
  static constexpr Duration patience_when_full = 1s;
  static constexpr std::size_t most_header_bytes = 8 * kib;
  static constexpr std::size_t most_body_bytes = 512 * kib;
  // For a handshake, for the whole of the next request, and for the client to take a response.
  static constexpr Duration patience = 30s;

  // Runs on the loop, and must call `respond` exactly once, sooner or later.
  using Handler = std::function<void(const HttpRequest& request, Respond respond)>;

  // Port 0 takes any that is free. The loop must not be running when the server is destroyed, nor run after.
  static Expected<std::unique_ptr<HttpServer>> open(EventLoop& loop, const Address& address,
                                                    const std::optional<HttpsFiles>& https, Handler handler,
                                                    HttpCapacity capacity = {});
  ~HttpServer();

  const Address& address() const { return address_; }
  // For an HTTPS server, on the loop's thread. New connections get this certificate.
  void use(const HttpsIdentity& identity);
  Time certificate_expiry() const;

 private:
  struct State;

  HttpServer(std::shared_ptr<State> state, Address address);

  std::shared_ptr<State> state_;
  Address address_;
  std::vector<std::thread> threads_;
};

}  // namespace keelhold
