#pragma once

#include <map>

#include "base/wait_histogram.hpp"
#include "client/core/gateway_tracer.hpp"

namespace keelhold {

// What the service has answered, for /metrics.
struct ServiceCounts {
  struct OfRoute {
    std::map<unsigned, u64> responses;  // by status
    WaitHistogram waits;
  };

  std::map<std::string_view, OfRoute> routes;  // by path
  // About transfers, by status. Prometheus sees no rise in a counter that first appears with the value 1.
  std::map<std::string_view, u64> first_answers{
      {"settled", 0}, {"declined", 0}, {"unknown", 0}, {"discarded", 0}};
  StageCounter stages;
};

}  // namespace keelhold
