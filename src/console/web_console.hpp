#pragma once

#include <future>

#include "console/pages.hpp"
#include "http/server.hpp"
#include "os/clock.hpp"

namespace keelhold {

// For as long as it exists, one thread asks the wardens once a second and makes the pages, and another hands
// those out. So no request, and no number of them, makes any process of the cluster do anything.
class WebConsole {
 public:
  static Expected<std::unique_ptr<WebConsole>> open(const Surveyor& surveyor, const Address& listen);
  ~WebConsole();

  std::string url() const { return fmt::format("http://{}/", to_string(server_->address())); }

 private:
  WebConsole(Cluster cluster, Surveyor surveyor)
      : cluster_(std::move(cluster)), surveyor_(std::move(surveyor)) {}

  Pages survey();
  void keep_surveying();
  HttpResponse answer(const HttpRequest& request, const Address& listen) const;

  const Cluster cluster_;
  const Surveyor surveyor_;
  Clock clock_;
  Overview overview_{cluster_};
  std::promise<void> ending_;
  std::thread surveying_;

  Pages pages_ = survey();  // the serving thread's
  LoopThread serving_{"pages", Priority::normal};
  std::unique_ptr<HttpServer> server_;
};

}  // namespace keelhold
