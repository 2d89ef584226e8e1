#include "host/log_relay.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace keelhold {

LogRelay::LogRelay(EventLoop& loop, Descriptor pipe, std::function<void(std::string_view)> on_line)
    : loop_(loop),
      pipe_(std::move(pipe)),
      on_line_(std::move(on_line)),
      watch_(loop, pipe_.get(), [this] { on_readable(); }),
      refill_timer_(loop, [this] { refill(); }) {
  ::fcntl(pipe_.get(), F_SETFL, O_NONBLOCK);
  refill();
}

bool LogRelay::read_some() {
  std::array<char, line_bytes> buffer{};
  const ssize_t count = ::read(pipe_.get(), buffer.data(), buffer.size());
  ended_ = count == 0;
  if (count <= 0) return false;
  for (const char letter : std::string_view(buffer.data(), count)) {
    if (letter != '\n') line_ += letter;
    if (letter == '\n' || line_.size() == line_bytes) end_line();
  }
  return true;
}

void LogRelay::on_readable() {
  read_some();
  watch_.set_reading(allowance_ > 0 && !ended_);
}

// An empty line counts too, so that the allowance also bounds how much is read.
void LogRelay::end_line() {
  const std::string line = std::exchange(line_, {});
  if (allowance_ == 0) return void(++dropped_);
  --allowance_;
  if (!line.empty()) on_line_(line);
}

void LogRelay::refill() {
  if (dropped_ > 0)
    on_line_(fmt::format("warning {} lines too many were dropped", std::exchange(dropped_, 0)));
  allowance_ = std::min(allowance_ + lines_per_second, burst_lines);
  watch_.set_reading(!ended_);
  refill_timer_.set(loop_.now() + 1s);
}

void LogRelay::finish() {
  allowance_ = burst_lines;
  while (allowance_ > 0 && read_some()) {
  }
  end_line();
}

}  // namespace keelhold
