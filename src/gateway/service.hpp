#pragma once

#include "gateway/access.hpp"
#include "gateway/endpoints.hpp"

namespace keelhold {

// One gateway as an HTTP service, without the sockets: it checks what all requests share, and hands each to
// its endpoint. It runs on the gateway's thread.
class Service {
 public:
  // `timeout` is for the cluster's answer to one request.
  Service(Backend backend, Access access, Duration timeout)
      : backend_(std::move(backend)), access_(std::move(access)), timeout_(timeout) {}

  void handle(const HttpRequest& request, Respond respond);

 private:
  struct Route;

  static const std::vector<Route>& routes();
  Respond counted(std::string_view path, Respond respond);
  void serve(const Route& route, std::string_view part, const HttpRequest& request, const CallerRights& grant, Respond respond);

  Backend backend_;
  Access access_;
  Duration timeout_;
};

}  // namespace keelhold
