#pragma once

#include "base/versioned.hpp"
#include "net/frames.hpp"
#include "os/descriptor.hpp"
#include "os/event_loop.hpp"
#include "protocol/control_messages.hpp"

namespace keelhold {

// Frames over two pipes, which it makes non-blocking. The process must ignore SIGPIPE.
class PipeChannel {
 public:
  PipeChannel(EventLoop& loop, Descriptor input, Descriptor output, FrameLimits limits,
              FrameHandlers handlers);
  PipeChannel(const PipeChannel&) = delete;
  ~PipeChannel();

  // False, and nothing of it is sent, if the send queue is full or the channel has ended.
  bool send(ByteView frame);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// One end of the control channel between a host agent and a process that it started.
template <class Incoming, class Outgoing>
class ControlChannel {
 public:
  static constexpr FrameLimits frame_limits{.frame_bytes = 64 * kib, .send_queue_bytes = 64 * kib};

  // Either handler may destroy the channel. `on_closed` is the last call, and follows a malformed message
  // too.
  ControlChannel(EventLoop& loop, Descriptor input, Descriptor output,
                 std::function<void(Incoming)> on_message, std::function<void(const Error&)> on_closed) {
    auto on_frame = [this, on_message = std::move(on_message), on_closed](ByteView frame) {
      auto message = decode_for<Incoming>(frame, version_);
      if (message) return on_message(std::move(*message));
      pipes_.reset();
      on_closed(message.error());
    };
    pipes_.emplace(loop, std::move(input), std::move(output), frame_limits,
                   FrameHandlers{std::move(on_frame), std::move(on_closed)});
  }

  // For all messages from now on, in both directions.
  void set_version(codec::Version version) { version_ = version; }

  bool send(const Outgoing& message) {
    return pipes_ && exists_in(message, version_) && pipes_->send(encode_for(message, version_));
  }

 private:
  codec::Version version_ = codec::first_version;
  std::optional<PipeChannel> pipes_;
};

using ChannelToProcess = ControlChannel<FromProcess, ToProcess>;
using ChannelToAgent = ControlChannel<ToProcess, FromProcess>;

}  // namespace keelhold
