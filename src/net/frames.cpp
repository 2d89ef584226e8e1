#include "net/frames.hpp"

#include "base/codec.hpp"

namespace keelhold {
namespace {

constexpr std::size_t header_bytes = sizeof(u32);

std::size_t announced_size(ByteView header) {
  u32 size = 0;
  std::memcpy(&size, header.data(), header_bytes);
  return size;
}

}  // namespace

void append_frame(Bytes& out, ByteView frame) {
  if (out.empty()) out.reserve(header_bytes + frame.size());
  append_encoded(out, static_cast<u32>(frame.size()));
  out.insert(out.end(), frame.begin(), frame.end());
}

void FrameQueue::push(ByteView frame) {
  if (last_.size() + header_bytes + frame.size() <= chunk_bytes) return append_frame(last_, frame);
  append(encode(static_cast<u32>(frame.size())));
  append(frame);
}

void FrameQueue::append(ByteView bytes) {
  while (!bytes.empty()) {
    if (last_.size() == chunk_bytes) full_.push_back(std::exchange(last_, {}));
    const ByteView part = bytes.first(std::min(bytes.size(), chunk_bytes - last_.size()));
    last_.insert(last_.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
  }
}

Bytes FrameQueue::pop_chunk() {
  if (full_.empty()) return std::exchange(last_, {});
  Bytes chunk = std::move(full_.front());
  full_.pop_front();
  return chunk;
}

Expected<std::optional<ByteView>> FrameReader::next(ByteView& input) {
  if (std::exchange(partial_was_given_, false)) partial_ = Bytes();
  const bool in_place = partial_.empty() && input.size() >= header_bytes;
  if (!in_place && !fill_to(header_bytes, input)) return std::nullopt;
  const std::size_t size = announced_size(in_place ? input : ByteView(partial_));
  if (size > max_frame_bytes_)
    return failure("a frame of {} bytes is over the limit of {}", size, max_frame_bytes_);
  if (in_place && input.size() >= header_bytes + size) {
    const ByteView frame = input.subspan(header_bytes, size);
    input = input.subspan(header_bytes + size);
    return frame;
  }
  if (!fill_to(header_bytes + size, input)) return std::nullopt;
  partial_was_given_ = true;
  return ByteView(partial_).subspan(header_bytes);
}

bool FrameReader::fill_to(std::size_t size, ByteView& input) {
  if (partial_.size() >= size) return true;
  const ByteView taken = input.first(std::min(input.size(), size - partial_.size()));
  partial_.insert(partial_.end(), taken.begin(), taken.end());
  input = input.subspan(taken.size());
  return partial_.size() == size;
}

}  // namespace keelhold
