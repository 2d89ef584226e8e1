#include "os/logger.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "os/threads.hpp"

namespace keelhold {
namespace {

constexpr std::size_t queued_lines = 2048;
constexpr auto last_words_wait = 200ms;
constexpr const char* json_pattern = R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v)";

spdlog::level::level_enum level_of(Severity severity) {
  if (severity == Severity::debug) return spdlog::level::debug;
  return severity == Severity::info ? spdlog::level::info : spdlog::level::warn;
}

}  // namespace

struct Logger::State {
  void log(spdlog::level::level_enum level, std::string_view process, std::string_view message,
           const LogFields& more) const {
    if (!logger->should_log(level)) return;
    if (source.through_agent) return logger->log(level, message);
    nlohmann::ordered_json object{{"process", process}};
    for (const LogFields* fields : {&source.fields, &more}) {
      for (const auto& field : *fields) {
        std::visit([&](const auto& value) { object[std::string(field.first)] = value; }, field.second);
      }
    }
    object["message"] = message;
    // All in ASCII, so that nothing in a line means anything to a terminal. The pattern opens the object.
    const std::string text = object.dump(-1, ' ', true, nlohmann::ordered_json::error_handler_t::replace);
    logger->log(level, std::string_view(text).substr(1));
  }

  LogSource source;
  std::shared_ptr<spdlog::details::thread_pool> writer;
  std::shared_ptr<spdlog::async_logger> logger;
};

Logger::Logger(LogSource source) : state_(new State{std::move(source)}) {
  const SignalsBlocked blocked;
  state_->writer = std::make_shared<spdlog::details::thread_pool>(
      queued_lines, 1, [] { pthread_setname_np(pthread_self(), "stderr"); });
  state_->logger =
      std::make_shared<spdlog::async_logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                             state_->writer, spdlog::async_overflow_policy::overrun_oldest);
  state_->logger->set_pattern(state_->source.through_agent ? "%l %v" : json_pattern,
                              spdlog::pattern_time_type::utc);
  // Adds debug lines. Off, because they bury the others, and a full queue drops the oldest; turn it on while
  // looking for a fault. Neither gain nor cost was measured. No journal entry is about it;
  // journal/monitoring.md is the nearest.
  const char* debug = std::getenv("KEELHOLD_DEBUG");
  if (debug != nullptr && debug == std::string_view("1")) state_->logger->set_level(spdlog::level::debug);
}

Logger::~Logger() = default;

void Logger::write(Severity severity, std::string_view message, const LogFields& fields) {
  state_->log(level_of(severity), state_->source.process, message, fields);
}

void Logger::relay(std::string_view process, std::string_view line, const LogFields& fields) {
  for (const auto level :
       {spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err}) {
    const std::string prefix = fmt::format("{} ", spdlog::level::to_string_view(level));
    if (line.starts_with(prefix)) return state_->log(level, process, line.substr(prefix.size()), fields);
  }
  // From a failed assertion, the C library or bubblewrap.
  state_->log(spdlog::level::err, process, line, fields);
}

void Logger::exit(int status, std::string_view reason) {
  state_->log(status == 0 ? spdlog::level::info : spdlog::level::err, state_->source.process, reason, {});
  // The queue is empty only once the writer has taken the flush, and so has written the line before it.
  state_->logger->flush();
  const auto give_up = std::chrono::steady_clock::now() + last_words_wait;
  while (state_->writer->queue_size() > 0 && std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(100us);
  }
  std::_Exit(status);
}

}  // namespace keelhold
