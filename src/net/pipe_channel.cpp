#include "net/pipe_channel.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace keelhold {
namespace {

Descriptor non_blocking(Descriptor pipe) {
  fcntl(pipe.get(), F_SETFL, fcntl(pipe.get(), F_GETFL) | O_NONBLOCK);
  return pipe;
}

}  // namespace

struct PipeChannel::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, Descriptor from, Descriptor to, FrameLimits frame_limits,
        FrameHandlers frame_handlers)
      : input(non_blocking(std::move(from))),
        output(non_blocking(std::move(to))),
        limits(frame_limits),
        handlers(std::move(frame_handlers)),
        reader(limits.frame_bytes) {
    input_watch.emplace(loop, input.get(), [this] { on_readable(); });
    output_watch.emplace(loop, output.get(), nullptr, [this] { flush(); });
  }

  bool is_open() const { return input_watch.has_value(); }

  void on_readable() {
    const auto alive = shared_from_this();
    const auto received = receive();
    if (received || !is_open()) return;
    hang_up();
    if (handlers.on_closed) handlers.on_closed(received.error());
  }

  Expected<> receive() {
    std::array<u8, 4 * kib> buffer{};
    const ssize_t size = read(input.get(), buffer.data(), buffer.size());
    if (size == 0) return failure("the control channel was closed");
    if (size < 0)
      return errno == EAGAIN || errno == EINTR ? Expected<>()
                                               : system_failure("cannot read the control channel");
    ByteView rest(buffer.data(), static_cast<std::size_t>(size));
    while (is_open()) {
      const auto frame = reader.next(rest);
      KEELHOLD_TRY(frame);
      if (!*frame) break;
      handlers.on_frame(**frame);
    }
    return {};
  }

  // If the other end has gone, the input says so, after what it had still sent.
  void flush() {
    const ssize_t size = write(output.get(), queued.data(), queued.size());
    if (size < 0 && errno != EAGAIN && errno != EINTR) return queued.clear();
    queued.erase(queued.begin(), queued.begin() + std::max<ssize_t>(size, 0));
    if (!queued.empty()) output_watch->await_writable();
  }

  void hang_up() {
    input_watch.reset();
    output_watch.reset();
    input = {};
    output = {};
  }

  Descriptor input;
  Descriptor output;
  FrameLimits limits;
  FrameHandlers handlers;
  FrameReader reader;
  Bytes queued;
  std::optional<Watch> input_watch;
  std::optional<Watch> output_watch;
};

PipeChannel::PipeChannel(EventLoop& loop, Descriptor input, Descriptor output, FrameLimits limits,
                         FrameHandlers handlers)
    : state_(
          std::make_shared<State>(loop, std::move(input), std::move(output), limits, std::move(handlers))) {}

PipeChannel::~PipeChannel() {
  state_->hang_up();
}

bool PipeChannel::send(ByteView frame) {
  if (!state_->is_open() || state_->queued.size() >= state_->limits.send_queue_bytes) return false;
  append_frame(state_->queued, frame);
  state_->flush();
  return true;
}

}  // namespace keelhold
