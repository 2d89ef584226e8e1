#pragma once

// NACHA files over HTTP. Each request runs as a command would, with a gateway of its own on another thread:
// a file takes seconds of work, and its keys must not expire as those of the service's books do.

#include <atomic>

#include "gateway/access.hpp"
#include "gateway/json.hpp"
#include "nacha/incoming.hpp"
#include "nacha/pay.hpp"

namespace keelhold {

class NachaDesk {
 public:
  // Each may take a gigabyte.
  static constexpr std::size_t max_jobs = 4;
  static constexpr std::size_t max_body_bytes = 128 * mib;

  // What it refers to outlives the runtime's threads.
  struct Settings {
    const LocalGateways& local;
    GatewayId gateway = 0;
    Files& key_files;
    Duration timeout;
  };

  NachaDesk(Runtime& runtime, const Settings& settings) : runtime_(runtime), settings_(settings) {}
  NachaDesk(const NachaDesk&) = delete;
  NachaDesk& operator=(const NachaDesk&) = delete;
  ~NachaDesk() { *is_stopped_ = true; }

  using Job = std::function<HttpResponse(nacha::Session& session, Files& key_files)>;
  // With `max_jobs` under way, it refuses at once.
  void run(Job job, Respond respond);

 private:
  Runtime& runtime_;
  Settings settings_;
  std::size_t jobs_ = 0;
  std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>(false);
};

// Only a caller that may pay a file may send that much. Any thread may call it.
std::size_t body_limit_for(const HttpRequest& head, const Access& access);

// For the commands too. Neither has a file's text.
void add_report(JsonObject& json, const nacha::File& file, const nacha::Report& report);
void add_incoming(JsonObject& json, WindowNumber window, const nacha::Incoming& incoming);

}  // namespace keelhold
