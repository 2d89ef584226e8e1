#include "io/logger.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <cstdlib>

#include "io/threads.hpp"

namespace keelhold {
namespace {

constexpr std::size_t queued_lines = 2048;
constexpr auto last_words_wait = 200ms;

spdlog::level::level_enum level_of(Severity severity) {
  if (severity == Severity::debug) return spdlog::level::debug;
  return severity == Severity::info ? spdlog::level::info : spdlog::level::warn;
}

}  // namespace

struct Logger::State {
  std::shared_ptr<spdlog::details::thread_pool> writer;
  std::shared_ptr<spdlog::async_logger> logger;
};

Logger::Logger(const std::string& name) : state_(std::make_unique<State>()) {
  const SignalsBlocked blocked;
  state_->writer = std::make_shared<spdlog::details::thread_pool>(
      queued_lines, 1, [] { pthread_setname_np(pthread_self(), "stderr"); });
  state_->logger =
      std::make_shared<spdlog::async_logger>(name, std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                             state_->writer, spdlog::async_overflow_policy::overrun_oldest);
  state_->logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n: %v", spdlog::pattern_time_type::utc);
  if (std::getenv("KEELHOLD_DEBUG") != nullptr) state_->logger->set_level(spdlog::level::debug);
}

Logger::~Logger() = default;

void Logger::write(Severity severity, std::string_view line) {
  state_->logger->log(level_of(severity), line);
}

void Logger::exit(int status, std::string_view reason) {
  state_->logger->log(status == 0 ? spdlog::level::info : spdlog::level::err, reason);
  // The queue is empty only once the writer has taken the flush, and so has written the line before it.
  state_->logger->flush();
  const auto give_up = std::chrono::steady_clock::now() + last_words_wait;
  while (state_->writer->queue_size() > 0 && std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(100us);
  }
  std::_Exit(status);
}

}  // namespace keelhold
