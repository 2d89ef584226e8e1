#pragma once

#include "gateway/endpoints.hpp"
#include "index/back_office.hpp"

namespace keelhold {

// Follows the feed, and answers the HTTP requests that need the index, all on threads of its own.
class IndexService final : public IndexedReads {
 public:
  // `loop` is the one on which requests come. `timeout` is for one page of the feed.
  IndexService(EventLoop& loop, std::unique_ptr<BackOffice> office, Duration timeout);
  ~IndexService() override;

  void serve(Kind kind, const HttpRequest& request, Exchange exchange) override;
  SequenceNumber events() const override { return office_->keeper().size(); }

 private:
  EventLoop& loop_;
  std::unique_ptr<BackOffice> office_;
  std::size_t unanswered_ = 0;  // jobs
  WorkerPool workers_;
  std::thread follower_;
};

}  // namespace keelhold
