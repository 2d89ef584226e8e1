#pragma once

#include "protocol/request.hpp"

namespace keelhold {

struct BatchHeader {
  Epoch epoch;
  Seat lane = 0;
  u64 number = 0;
  Digest parent{};  // so a tip vouches for the whole lane below it
  // This many batches before it are withdrawn: a block that takes them in along with this one skips them.
  u32 withdraws = 0;
};

// A run of requests in one lane.
//
// It stays encoded. Whoever decodes it, which is not the thread that votes, hashes it once. Logging it or
// passing it on is then one copy, and freeing it costs the same however many requests it holds.
class Batch : public BatchHeader {
 public:
  static constexpr std::string_view domain = "keelhold/batch";

  Batch() = default;
  Batch(const BatchHeader& header, const std::vector<Request>& requests);

  const Digest& digest() const { return digest_; }
  std::size_t bytes() const { return encoding_.size(); }
  std::size_t size() const { return entries_.size(); }
  u64 operations() const { return operations_; }

  Request request(std::size_t index) const;
  // The same, reusing the memory of the request before. For going through a whole batch.
  void read(std::size_t index, Request& request) const;
  const Digest& request_digest(std::size_t index) const { return entries_[index].digest; }
  std::vector<Request> requests() const;

  // For the codec: the header, then the requests as a vector.
  ByteView encoding() const { return encoding_; }
  bool decode_from(codec::Reader& reader);

 private:
  struct Entry {
    Digest digest{};
    u32 offset = 0;
  };

  void note(const Request& request, std::size_t offset);

  Bytes encoding_;
  Digest digest_{};
  std::vector<Entry> entries_;
  u64 operations_ = 0;
};

using SharedBatch = std::shared_ptr<const Batch>;

inline SharedBatch make_batch(const BatchHeader& header, const std::vector<Request>& requests) {
  return std::make_shared<const Batch>(header, requests);
}

}  // namespace keelhold
