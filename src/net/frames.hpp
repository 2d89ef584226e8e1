#pragma once

// A frame is a u32 length and that many bytes.

#include <functional>
#include <list>
#include <optional>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace keelhold {

struct FrameLimits {
  std::size_t frame_bytes = 0;       // a longer incoming frame ends the connection
  std::size_t send_queue_bytes = 0;  // no frame is accepted while this much waits
  // It is read in steps of at most this size, and its turn can end only between two of them.
  std::size_t read_step_bytes = 64 * kib;
};

// Never called from a constructor or from send().
struct FrameHandlers {
  std::function<void(ByteView frame)> on_frame;  // the view ends with the call
  std::function<void(const Error& reason)> on_closed;
  // If given, hears of TLS records that were neither full nor the end of a frame. A Connection sends none.
  // If nobody is there to charge for them, more than a few end the connection.
  std::function<void(std::size_t count)> on_scraps;
  // If given, hears that a read or a write has left some buffered_bytes().
  std::function<void()> on_holding;
};

void append_frame(Bytes& out, ByteView frame);

// Frames that wait to be written, in chunks. However long it grows, no step copies more than one.
class FrameQueue {
 public:
  static constexpr std::size_t chunk_bytes = 64 * kib;

  void push(ByteView frame);
  Bytes pop_chunk();

  bool empty() const { return last_.empty(); }
  std::size_t size() const { return full_.size() * chunk_bytes + last_.size(); }
  std::size_t buffered_bytes() const { return full_.size() * chunk_bytes + last_.capacity(); }

 private:
  void append(ByteView bytes);

  std::list<Bytes> full_;
  Bytes last_;
};

// Cuts a stream into frames. It holds memory only for bytes of an unfinished frame that have really arrived.
class FrameReader {
 public:
  explicit FrameReader(std::size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  // Takes the next frame from the front of `input`. Gives nothing once `input` is used up: what there was of
  // a frame is then kept for the next call. The view is valid until the next call.
  Expected<std::optional<ByteView>> next(ByteView& input);

  std::size_t buffered_bytes() const { return partial_.capacity(); }

 private:
  bool fill_to(std::size_t size, ByteView& input);

  std::size_t max_frame_bytes_;
  Bytes partial_;
  bool partial_was_given_ = false;
};

}  // namespace keelhold
