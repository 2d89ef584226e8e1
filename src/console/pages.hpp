#pragma once

// All that the console serves.

#include "console/overview.hpp"

namespace keelhold {

struct Page {
  std::string content_type;
  std::string body;
};

using Pages = std::map<std::string, Page>;  // by path

// The files in page/.
Pages page_files();

// What that page shows.
Page state_page(const Overview& overview);

// For Prometheus, of every process in the cluster: see docs/operator/monitoring.md.
Page metrics_page(const Overview& overview);

}  // namespace keelhold
