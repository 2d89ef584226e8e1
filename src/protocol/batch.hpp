#pragma once

#include "protocol/request.hpp"

namespace keelhold {

// A chain of batches with one writer at a time. Slot 0 is written by the seat's replica, and each other slot
// by the door whose lease names it.
struct LaneId {
  Seat seat = 0;
  u8 slot = 0;

  auto operator<=>(const LaneId&) const = default;
};

// A lane is written in runs, and a higher run supersedes whatever is left unexecuted of a lower. A writer
// that cannot go on with a chain starts a new run, so it needs no disk to keep its numbers unique.
struct RunId {
  u64 lease = 0;  // the number of the writer's lease, so that a later process always wins
  u32 attempt = 0;

  auto operator<=>(const RunId&) const = default;
};

// Orders the batches of one lane in one epoch. Each run counts from 1.
struct BatchId {
  RunId run;
  u64 number = 0;

  auto operator<=>(const BatchId&) const = default;
};

// The end of a lane so far. Number 0, with a zero digest, is a run that has been opened and has no batch yet.
struct Tip {
  LaneId lane;
  RunId run;
  u64 number = 0;
  Digest digest{};

  BatchId id() const { return {run, number}; }
  // How far this tip has come in `later`, which is its own run or a higher one.
  u64 number_in(RunId later) const { return later == run ? number : 0; }
  bool operator==(const Tip&) const = default;
};

struct BatchHeader {
  Epoch epoch;
  LaneId lane;
  RunId run;
  u64 number = 0;
  Digest parent{};  // so a tip vouches for the whole run below it
};

inline BatchHeader header_after(Epoch epoch, const Tip& parent) {
  return {epoch, parent.lane, parent.run, parent.number + 1, parent.digest};
}

// Some requests in one lane.
//
// It stays encoded. Whoever decodes it, which is not the thread that votes, hashes it once. Logging it or
// passing it on is then one copy, and freeing it costs the same however many requests it holds.
class Batch : public BatchHeader {
 public:
  static constexpr std::string_view domain = "keelhold/batch";

  Batch() = default;
  Batch(const BatchHeader& header, const std::vector<Request>& requests);

  const Digest& digest() const { return digest_; }
  BatchId id() const { return {run, number}; }
  Tip tip() const { return {lane, run, number, digest_}; }
  Tip parent_tip() const { return {lane, run, number - 1, parent}; }
  std::size_t bytes() const { return encoding_.size(); }
  std::size_t size() const { return entries_.size(); }
  u64 operations() const { return operations_; }
  // Some request in it does.
  bool needs_version_3() const { return needs_version_3_; }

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
  bool needs_version_3_ = false;
};

using SharedBatch = std::shared_ptr<const Batch>;

inline SharedBatch make_batch(const BatchHeader& header, const std::vector<Request>& requests) {
  return std::make_shared<const Batch>(header, requests);
}

}  // namespace keelhold
